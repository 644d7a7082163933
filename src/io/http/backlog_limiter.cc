#include "http/backlog_limiter.h"

#include <algorithm>
#include <cmath>

namespace vmesh::http {
namespace {

constexpr Duration kMaxWait = 200ms;
constexpr Duration kMaxLateDuration = 500ms;  // Outlasts most bursts.
constexpr Duration kDecreaseInterval = 250ms;
constexpr Duration kDoublingInterval = 1s;
constexpr int kMaxReducedLength = 1024;
constexpr int kMinLength = 32;

}  // namespace

std::optional<int> BacklogLimiter::record_wait(Duration wait, MonotonicTime now) {
  int length = length_;
  if (wait > kMaxWait) {
    if (!late_time_) late_time_ = now;
    if (now - *late_time_ >= kMaxLateDuration && now - change_time_ >= kDecreaseInterval) {
      length = std::clamp(length_ / 2, kMinLength, kMaxReducedLength);
      change_time_ = now;
    }
  } else {
    late_time_.reset();
    if (length_ < kMaxLength && now - change_time_ >= kDoublingInterval) {
      const double factor = std::exp2((now - change_time_) / kDoublingInterval);
      length = static_cast<int>(std::min<double>(factor * length_, kMaxLength));
      change_time_ = now;
    }
  }
  if (length == length_) return std::nullopt;
  return length_ = length;
}

}  // namespace vmesh::http
