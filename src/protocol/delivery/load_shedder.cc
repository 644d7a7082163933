#include "delivery/load_shedder.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr double kLowUtilization = 0.70;
constexpr double kRestoreUtilization = 0.80;
constexpr double kWithdrawUtilization = 0.92;
constexpr double kMaxLoadFactor = 2.5;
constexpr double kLadderStepFactor = 2;
// One segment duration for viewers to switch, and one for the meter to show it.
constexpr Duration kSettleDuration = 4s;
constexpr Duration kRewindSettleDuration = 1s;
constexpr Duration kMinProbeInterval = 8s;
constexpr Duration kMaxProbeInterval = 128s;
// A withdrawal this soon after a restoration shows that the restoration was premature.
constexpr Duration kPrematureRestoreInterval = 15s;
// Backoff ends when the load falls to this fraction of the load at the premature restoration.
constexpr double kFallenLoadRatio = 0.8;

}  // namespace

void LoadShedder::update(MonotonicTime now, double utilization, std::size_t max_withdrawn_count) {
  if (utilization >= kLowUtilization) high_time_ = now;
  if (!refusing_rewind_ && utilization >= kRewindUtilization) {
    refusing_rewind_ = true;
    settle_time_ = now + kRewindSettleDuration;
  }
  if (now < settle_time_) return;
  if (!withdrawals_.empty() && !withdrawals_.back().load_factor) {
    Withdrawal& last = withdrawals_.back();
    last.load_factor = utilization * kMaxLoadFactor <= last.previous_utilization
                           ? kMaxLoadFactor
                           : std::max(1.0, last.previous_utilization / utilization);
    last.was_insufficient = utilization >= kWithdrawUtilization;
  }
  if (utilization >= kWithdrawUtilization) {
    if (withdrawals_.size() < max_withdrawn_count) withdraw_rendition(now, utilization);
  } else if (!withdrawals_.empty()) {
    restore_renditions(now, utilization);
  } else if (now - high_time_ >= kSettleDuration) {
    refusing_rewind_ = false;
  }
}

void LoadShedder::withdraw_rendition(MonotonicTime now, double utilization) {
  if (now - restore_time_ < kPrematureRestoreInterval) {
    probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
    premature_utilization_ = restore_utilization_;
  } else if (withdrawals_.empty()) {
    probe_interval_ = kMinProbeInterval;
    premature_utilization_ = 0;
  }
  withdrawals_.push_back({.previous_utilization = utilization});
  settle_time_ = now + kSettleDuration;
}

void LoadShedder::restore_renditions(MonotonicTime now, double utilization) {
  const std::size_t previous_count = withdrawals_.size();
  double predicted = utilization;
  while (!withdrawals_.empty()) {
    const Withdrawal& last = withdrawals_.back();
    const double load_factor = last.load_factor.value_or(kMaxLoadFactor);
    if (predicted * load_factor >= kRestoreUtilization) break;
    predicted *= last.was_insufficient ? kLadderStepFactor : load_factor;
    withdrawals_.pop_back();
  }
  if (withdrawals_.size() == previous_count) {
    const bool has_load_fallen = utilization < kFallenLoadRatio * premature_utilization_;
    if (now - high_time_ < (has_load_fallen ? kSettleDuration : probe_interval_)) return;
    withdrawals_.pop_back();
  }
  restore_time_ = high_time_ = now;
  restore_utilization_ = utilization;
  settle_time_ = now + kSettleDuration;
}

}  // namespace vmesh::delivery
