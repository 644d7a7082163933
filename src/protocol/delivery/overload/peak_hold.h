#pragma once

#include "core/time.h"

namespace vmesh::delivery {

// The recent peak of a pressure, for admission. An admitted viewer stays, so with joins waiting,
// the audience would otherwise grow at every dip of the measurement, until even the dips are at the
// limit. The peak therefore falls ever more slowly while joins are refused, but at once with the
// audience.
class PeakHold {
 public:
  // Joins have been refused for `refusal_duration`, which is 0 if they are not.
  void add_sample(double pressure, double viewer_count, Duration interval,
                  Duration refusal_duration);
  [[nodiscard]] double get_pressure() const { return pressure_; }

 private:
  double pressure_ = 0;
  double recent_pressure_ = 0;
  double peak_ = 0;
  double peak_viewer_count_ = 0;
};

}  // namespace vmesh::delivery
