#pragma once

#include <optional>

#include "core/time.h"

namespace vmesh::http {

// Keeps the wait in a listening socket's queue short. The kernel serves that queue oldest first, so
// once it outlasts the clients' timeout, none gets a Retry-After and all keep returning. A shorter
// queue drops their excess at almost no cost, and the rest are answered in time. Performs no I/O.
class BacklogLimiter {
 public:
  static constexpr int kMaxLength = 65535;  // The kernel lowers it to net.core.somaxconn.

  // `wait` is that of the last accepted connection, or 0 if the queue is empty. Returns the
  // argument of listen if it has changed.
  [[nodiscard]] std::optional<int> record_wait(Duration wait, MonotonicTime now);

 private:
  int length_ = kMaxLength;
  std::optional<MonotonicTime> late_time_;  // Since when every wait has been too long.
  MonotonicTime change_time_ = kDistantPast;
};

}  // namespace vmesh::http
