#include "log/move_policy.h"

#include <algorithm>
#include <cmath>

#include "core/channel.h"
#include "log/link_delay.h"
#include "runtime/congestion.h"

namespace vmesh::log {
namespace {

constexpr Duration kMinPenalty = 500ms;
constexpr Duration kMaxPenalty = 1min;
constexpr Duration kPenaltyHalfLife = 10s;
constexpr int kPeakDecayDivisor = 4;
constexpr Duration kMinSampleInterval = 10ms;
constexpr std::size_t kMaxSampleCount = 256;
// Replicas that share the cause of a lag have measured it this long after it exceeds the budget.
constexpr Duration kReportMargin = 400ms;
// Below it, no burst is long enough to silence a link that has just become slow.
constexpr std::uint64_t kMinBurstBytesPerSecond = 16 << 10;
constexpr double kDegradedLossRatio = 0.1;

Duration get_round_trip(const Context& context, const NodeId& peer) {
  return context.get_link(peer).round_trip;
}

}  // namespace

void MovePolicy::record_lag(Duration network_lag, Duration backlog) {
  // A queue on this node's link also delays the release, so the decision comes that much earlier.
  if (network_lag > context_.get_settings().heartbeat_interval) {
    const Duration round_trip = get_quorum_delay(context_, get_voters(), get_round_trip);
    network_lag += round_trip - std::min(round_trip, get_best_link_delay());
  }
  const Duration lag = std::max(network_lag, backlog);
  const Duration budget = context_.get_settings().lease_duration;
  if (lag <= budget) return lags_.clear();
  // A wait for a protocol thread is due to neither the link nor the encoder, and a move adds to it.
  const Duration processing_delay = get_quorum_processing_delay(context_, get_voters());
  if (lag <= budget + processing_delay) return lags_.clear();
  network_lag_ = network_lag - processing_delay;
  // Thins the samples of a holder that has many inputs.
  if (lags_.size() >= 2 &&
      context_.get_time() - lags_[lags_.size() - 2].first < kMinSampleInterval) {
    lags_.pop_back();
  }
  if (lags_.size() == kMaxSampleCount) lags_.pop_front();
  lags_.emplace_back(context_.get_time(), lag);
}

void MovePolicy::handle_heartbeat_reply(const NodeId& replica, const pb::Heartbeat::Lease& lease) {
  if (!lease.has_best_link_delay_ms()) return;
  // A fault that all nodes share comes in waves, which reach them at different times. A peak
  // therefore falls only slowly.
  auto& [delay, time] = best_link_delays_[replica];
  const Duration decay = (context_.get_time() - time) / kPeakDecayDivisor;
  delay = std::max<Duration>(std::chrono::milliseconds(lease.best_link_delay_ms()), delay - decay);
  time = context_.get_time();
}

bool MovePolicy::is_lagging(Duration period) const {
  if (lags_.empty() || lags_.back().first - lags_.front().first < period) return false;
  return std::ranges::none_of(lags_, [&](const auto& sample) {
    const Duration age = lags_.back().first - sample.first;
    return age >= period / 2 && age <= period && sample.second > lags_.back().second;
  });
}

bool MovePolicy::should_leave_link(Duration alternative_delay) const {
  // Two heartbeats' replies show whether the lag shrinks.
  if (!is_lagging(2 * context_.get_settings().heartbeat_interval) ||
      !is_worth_moving(lags_.back().second) ||
      network_lag_ < context_.get_settings().lease_duration / 2) {
    return false;
  }
  // Any successor would meet the replicas' congestion, and add to it.
  if (is_quorum_congested(context_, get_voters()) || awaits_reports()) return false;
  // A protocol thread that is late also sends and acknowledges packets late.
  const Duration uncertainty = get_quorum_processing_delay(context_, get_voters()) +
                               2 * get_quorum_grace(context_, get_voters());
  return is_measurably_lower(context_,
                             std::max({alternative_delay, get_best_link_delay(), uncertainty}),
                             get_quorum_delay(context_, get_voters(), get_session_delay));
}

// On a busy link, silence may be a burst at a new rate limit that all nodes share. Once this node
// has measured the queue, its links presume that of their peers until a later report.
bool MovePolicy::awaits_reports() const {
  if (context_.get_link(context_.get_node_id()).congestion_delay > kSevereCongestionDelay)
    return false;
  return !has_quorum(get_voters(), [&](const NodeId& replica) {
    const LinkEstimate link = context_.get_link(replica);
    return link.loss_ratio > kDegradedLossRatio ||
           link.delivery_bytes_per_second < kMinBurstBytesPerSecond ||
           link.last_ack_time - link.network_queue_delay >= lags_.front().first + kReportMargin;
  });
}

// A new member that does not vote yet would delay every other node too.
pb::Membership MovePolicy::get_voters() const {
  pb::Membership membership = context_.get_directory().find_channel(channel_id_)->membership();
  membership.clear_next_replicas();
  return membership;
}

Duration MovePolicy::get_best_link_delay() const {
  return get_quorum_delay(context_, get_voters(), [&](const Context&, const NodeId& replica) {
    const auto entry = best_link_delays_.find(replica);
    return entry == best_link_delays_.end() ? Duration::max() / 4 : entry->second.first;
  });
}

Duration MovePolicy::get_penalty() const {
  const double age = to_seconds(context_.get_time() - penalty_time_) / to_seconds(kPenaltyHalfLife);
  return from_seconds(to_seconds(penalty_) * std::exp2(-age));
}

void MovePolicy::raise_penalty() {
  penalty_ = std::min(2 * get_penalty() + kMinPenalty, kMaxPenalty);
  penalty_time_ = context_.get_time();
}

}  // namespace vmesh::log
