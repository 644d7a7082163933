#include "delivery/overload/connection_limiter.h"

#include <algorithm>
#include <utility>

namespace vmesh::delivery {
namespace {

// A handshake and a request then outlast a timeout of 1 s.
constexpr Duration kLongDelay = 550ms;
constexpr Duration kShortDelay = 200ms;
constexpr Duration kStepInterval = 1s;
constexpr Duration kLoadLifetime = 30s;
constexpr Duration kRestartDelay = 4s;
// Only the dropped attempts can be counted, so a limit drops at least a tenth.
constexpr double kMaxShare = 0.9;
constexpr double kMinShare = 0.01;
// The limit is at least this share of the audience in each second, plus kMinLimit.
constexpr double kAudienceShare = 0.05;
constexpr double kMinLimit = 15;
constexpr double kDecreaseFactor = 0.5;
constexpr double kIncreaseFactor = 1.2;

}  // namespace

void ConnectionLimiter::add_sample(MonotonicTime now, const Sample& sample) {
  if (sample.has_load) load_time_ = now;
  if (sample.congestion_delay < kLongDelay) short_queue_time_ = now;
  const double min_limit = kAudienceShare * sample.viewer_count + kMinLimit;
  if (!is_limiting()) {
    if (now - short_queue_time_ < kStepInterval || now - load_time_ >= kLoadLifetime ||
        now - end_time_ < kRestartDelay) {
      return;
    }
    share_ = kMaxShare;
    limit_ = min_limit;
    step_time_ = now;
    dropped_total_ = sample.dropped_total;
  }
  if (now - step_time_ < kStepInterval) return;
  const double attempt_rate =
      static_cast<double>(sample.dropped_total -
                          std::exchange(dropped_total_, sample.dropped_total)) /
      (1 - share_) / to_seconds(now - std::exchange(step_time_, now));
  if (sample.congestion_delay >= kLongDelay) limit_ = std::max(kDecreaseFactor * limit_, min_limit);
  if (sample.congestion_delay < kShortDelay) limit_ *= kIncreaseFactor;
  if (attempt_rate > limit_) {
    share_ = std::clamp(limit_ / attempt_rate, kMinShare, kMaxShare);
  } else {
    share_ = 1;
    end_time_ = now;
  }
}

}  // namespace vmesh::delivery
