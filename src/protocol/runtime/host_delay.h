#pragma once

#include <array>
#include <cstddef>

#include "core/time.h"

namespace vmesh {

// How long this process typically waits for a CPU: the median of its processing delay over 16 s. A
// burst of work or a single stall does not raise it, but a host that is persistently slow does.
class HostDelay {
 public:
  // Call at each tick.
  void add_sample(Duration processing_delay, MonotonicTime now);
  [[nodiscard]] Duration get_delay() const;

 private:
  std::array<Duration, 32> samples_{};
  std::size_t sample_count_ = 0;
  Throttle throttle_;
};

// True if a host with the HostDelay `delay` is slower than one with `alternative` by more than
// equal hosts differ.
[[nodiscard]] inline bool is_slower_host(Duration delay, Duration alternative) {
  return delay > 2 * alternative + 10ms;
}

}  // namespace vmesh
