#pragma once

#include <chrono>

namespace vmesh {

using MonotonicClock = std::chrono::steady_clock;
using MonotonicTime = MonotonicClock::time_point;
using Duration = MonotonicClock::duration;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

// Precedes every clock reading by years, so that `now - kDistantPast` exceeds every timeout.
inline constexpr MonotonicTime kDistantPast{-std::chrono::hours{24 * 365 * 10}};

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Permits an action at most once per interval. The first call is always permitted.
class Throttle {
 public:
  [[nodiscard]] bool try_acquire(MonotonicTime now, Duration interval) {
    if (now - last_time_ < interval) return false;
    last_time_ = now;
    return true;
  }
  void reset() { last_time_ = kDistantPast; }

 private:
  MonotonicTime last_time_ = kDistantPast;
};

}  // namespace vmesh
