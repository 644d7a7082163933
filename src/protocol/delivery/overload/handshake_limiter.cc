#include "delivery/overload/handshake_limiter.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

// The steps are small, since a standing delay follows them only after several samples.
constexpr double kDecreaseFactor = 0.96;
constexpr double kIncreaseFactor = 1.015;
constexpr double kMinRate = 10;
constexpr double kMaxIdleShare = 0.5;
constexpr int kMaxIdleCount = 8;

}  // namespace

void HandshakeLimiter::add_sample(double rate, bool is_excessive) {
  idle_count_ = rate < kMaxIdleShare * limit_ && !is_excessive ? idle_count_ + 1 : 0;
  if (is_excessive) {
    limit_ = std::max(kDecreaseFactor * std::min(limit_, rate / kDecreaseFactor), kMinRate);
  } else if (idle_count_ >= kMaxIdleCount) {
    *this = {};
  } else {
    limit_ = std::min(kIncreaseFactor * limit_, kUnlimitedRate);
  }
}

}  // namespace vmesh::delivery
