#pragma once

#include <string>

#include "core/time.h"

namespace vmesh::log {

// Detects a disk that stores no segments, although its write-ahead log works or is idle.
class SegmentWriteMonitor {
 public:
  // `error` is empty for a write that succeeded.
  void record_result(const std::string& error, MonotonicTime now) {
    if (error_.empty() || now - last_failure_time_ >= kErrorLifetime) first_failure_time_ = now;
    last_failure_time_ = now;
    error_ = error;
  }

  // Returns an empty string unless every write has failed for kFailureTimeout.
  [[nodiscard]] std::string describe_error(MonotonicTime now) const {
    const bool has_failed = !error_.empty() && now - last_failure_time_ < kErrorLifetime &&
                            last_failure_time_ - first_failure_time_ >= kFailureTimeout;
    return has_failed ? "segment_write_failed: " + error_ : std::string();
  }

 private:
  static constexpr Duration kFailureTimeout = 10s;
  // A node whose replicas have moved writes nothing that could show a repair of its disk.
  static constexpr Duration kErrorLifetime = 60s;

  std::string error_;
  MonotonicTime first_failure_time_;
  MonotonicTime last_failure_time_;
};

}  // namespace vmesh::log
