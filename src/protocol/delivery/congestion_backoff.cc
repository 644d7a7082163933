#include "delivery/congestion_backoff.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace vmesh::delivery {
namespace {

constexpr int kMaxLevel = std::bit_width(unsigned{CongestionBackoff::kMaxFactor});
// Well above any round trip at which leases work.
constexpr Duration kLateReplyDelay = 300ms;
constexpr Duration kIncreaseInterval = 250ms;
constexpr Duration kDecreaseInterval = 4s;

}  // namespace

void CongestionBackoff::record_reply(MonotonicTime request_time) {
  const MonotonicTime now = context_.get_time();
  if (request_time > now - kLateReplyDelay || now - increase_time_ < kIncreaseInterval) return;
  const int old_factor = get_factor();
  level_ = std::min(get_level() + 1, kMaxLevel);
  increase_time_ = now;
  if (get_factor() == old_factor) return;
  context_.report({.name = "delivery_backoff", .detail = fmt::format("factor={}", get_factor())});
}

int CongestionBackoff::get_factor() const { return 1 << std::max(get_level() - 1, 0); }

int CongestionBackoff::get_level() const {
  const auto decrease = (context_.get_time() - increase_time_) / kDecreaseInterval;
  return decrease >= level_ ? 0 : level_ - static_cast<int>(decrease);
}

}  // namespace vmesh::delivery
