#pragma once

#include <cstddef>
#include <unordered_set>

#include "core/time.h"

namespace vmesh::http {

// Measures the bytes that one worker has written to its sockets, and that viewers have not yet
// acknowledged. Not thread-safe.
class SocketBacklog {
 public:
  void record_write(int descriptor, MonotonicTime now);
  // Call before `descriptor` is closed.
  void remove_socket(int descriptor) { descriptors_.erase(descriptor); }

  // MonotonicTime::max() while the last measurement found nothing, and no write has followed.
  [[nodiscard]] MonotonicTime get_next_measurement_time() const { return next_measurement_time_; }
  [[nodiscard]] std::size_t measure_size(MonotonicTime now);

 private:
  std::unordered_set<int> descriptors_;
  MonotonicTime next_measurement_time_ = MonotonicTime::max();
};

}  // namespace vmesh::http
