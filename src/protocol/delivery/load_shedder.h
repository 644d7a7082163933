#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "core/time.h"

namespace vmesh::delivery {

// Decides what a node sheds from its utilization: first rewind, then top renditions.
//
// A withdrawal lowers the utilization, so low utilization alone is no reason to undo it. Each
// withdrawal records the factor by which it lowered the load, and is undone when the load times
// that factor fits. A probe with exponential backoff covers a factor that was overestimated.
class LoadShedder {
 public:
  static constexpr double kRewindUtilization = 0.85;

  // `max_withdrawn_count` is the length of the longest ladder, less its lowest rendition.
  void update(MonotonicTime now, double utilization, std::size_t max_withdrawn_count);

  [[nodiscard]] bool is_refusing_rewind() const { return refusing_rewind_; }
  [[nodiscard]] std::size_t get_withdrawn_count() const { return withdrawals_.size(); }

 private:
  struct Withdrawal {
    double previous_utilization = 0;
    std::optional<double> load_factor;  // Empty until the utilization has settled.
    bool was_insufficient = false;      // The node stayed full, so load_factor is a lower bound.
  };

  void withdraw_rendition(MonotonicTime now, double utilization);
  void restore_renditions(MonotonicTime now, double utilization);

  bool refusing_rewind_ = false;
  std::vector<Withdrawal> withdrawals_;       // From the top rendition down.
  MonotonicTime settle_time_ = kDistantPast;  // When the last change shows in the utilization.
  MonotonicTime high_time_ = kDistantPast;    // Last change, or utilization above the low mark.
  MonotonicTime restore_time_ = kDistantPast;
  double restore_utilization_ = 0;    // Before the last restoration.
  double premature_utilization_ = 0;  // Before the last premature one; 0 if there was none.
  Duration probe_interval_{};
};

}  // namespace vmesh::delivery
