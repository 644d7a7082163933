#include "delivery/overload/overload_manager.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/channel.h"
#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

// The utilization at which each action begins.
constexpr double kPackUtilization = 0.50;  // Joins of a cold channel no longer go to its relay.
constexpr double kBusyUtilization = 0.70;  // Joins go to other nodes, and no rendition returns.
constexpr double kRewindUtilization = 0.85;
constexpr double kWithdrawUtilization = 0.92;
// Joins are refused once the viewers would reach a utilization in this range even at their lowest
// renditions.
constexpr double kMinFullUtilization = 0.72;
constexpr double kMaxFullUtilization = 0.85;
// Before that, admission runs ahead by what viewers free when they step down.
constexpr double kSheddableUtilization = 1.25;
// A viewer's requests take as much CPU as sending this bitrate does.
constexpr double kRequestOverheadBps = 1.5e6;

// A new viewer first fills its buffer, at a multiple of its bitrate. With a larger forecast than
// the maximum, first segments would take over 2 s.
constexpr double kStartupFactor = 2;
constexpr double kMaxForecastUtilization = 0.3;

// One segment duration for viewers to switch, and one for the meter to show it.
constexpr Duration kSettleDuration = 2 * kTargetDuration;
// A viewer steps down by one rendition per slow segment.
constexpr Duration kStepDownDuration = 3 * kTargetDuration;
constexpr Duration kRefusalLifetime = 1s;
constexpr Duration kRestoreBackoff = 60s;
constexpr Duration kPrematureRestoreInterval = 15s;
constexpr double kFallenLoadRatio = 0.8;

struct RetryCost {
  double cpu_s = 0;
  double bits = 0;
  Duration max_backlog{};  // Enough for five times the viewers that the node can serve.
};
constexpr RetryCost kPlainRetryCost{100e-6, 8e3, 20s};
constexpr RetryCost kSecureRetryCost{600e-6, 32e3, 120s};
constexpr double kRetryCpuShare = 0.1;
constexpr double kRetryUplinkShare = 0.05;
constexpr double kRequestsPerAdmission = 3;
constexpr int kRetrySpreadS = 3;
constexpr double kRewindShare = 0.03;

// Viewers of a withdrawn rendition take the highest that remains.
double estimate_bitrate_bps(const pb::AdmitRequest& request, std::size_t withdrawn_count) {
  const auto& bitrates_bps = request.bitrates_bps();
  if (bitrates_bps.empty()) return 0;
  const int top_index = std::min(static_cast<int>(withdrawn_count), bitrates_bps.size() - 1);
  return std::min(
      std::accumulate(bitrates_bps.begin(), bitrates_bps.end(), 0.0) / bitrates_bps.size(),
      static_cast<double>(bitrates_bps[top_index]));
}

}  // namespace

void OverloadManager::handle_resource_sample(const ResourceSample& sample) {
  const MonotonicTime now = context_.get_time();
  viewer_connection_count_ = sample.viewer_connection_count;
  monitor_.handle_resource_sample(sample);
  forecast_.advance_time(now);
  forecast_.record_starts(sample.viewer_start_total);
  // Refused joins get free capacity before a rendition returns.
  if (is_refusing_joins() || monitor_.is_saturated() || predict_utilization() >= kBusyUtilization) {
    busy_time_ = now;
  }
  if (now - change_time_ < kSettleDuration) return;
  if (needs_withdrawal()) {
    withdraw_rendition();
  } else if (busy_time_ < now) {
    restore_renditions();
  }
}

void OverloadManager::register_ladder(const pb::ChannelConfig& config) {
  const auto withdrawable_count =
      static_cast<std::size_t>(std::max(config.renditions_size() - 1, 0));
  max_withdrawn_count_ = std::max(max_withdrawn_count_, withdrawable_count);
}

void OverloadManager::record_segment_requests(const pb::ChannelConfig& config, LogNumber number,
                                              std::uint32_t request_count) {
  bitrates_.add_requests(context_.get_time(), request_count,
                         static_cast<double>(get_rendition(config, number).bitrate_bps()),
                         static_cast<double>(config.renditions().rbegin()->bitrate_bps()));
}

pb::AdmitReply OverloadManager::admit_viewer(const pb::ChannelConfig& config,
                                             const pb::AdmitRequest& request, bool /*is_carried*/) {
  register_ladder(config);
  pb::AdmitReply reply;
  reply.set_token(request.token());
  if (context_.is_draining()) return reply;
  forecast_.advance_time(context_.get_time());
  if (!has_capacity(request.bound())) {
    if (request.bound() == pb::AdmitRequest::BOUND_CAPACITY) refusal_time_ = context_.get_time();
    reply.set_spare_utilization(get_spare_utilization());
    return reply;
  }
  reply.set_admitted(true);
  reply.set_withdrawn_count(static_cast<std::uint32_t>(withdrawn_count_));
  reply.set_refuses_rewind(is_refusing_rewind());
  reply.set_withholds_parts(is_withholding_parts());
  // With every candidate busy, as many admitted viewers leave this node as arrive.
  if (request.bound() != pb::AdmitRequest::BOUND_NONE) {
    forecast_.add_join(estimate_bitrate_bps(request, withdrawn_count_));
  }
  return reply;
}

bool OverloadManager::admit_remote_request() {
  return has_capacity(pb::AdmitRequest::BOUND_SPILL) ||
         remote_requests_.try_remove_tokens(1, context_.get_time());
}

void OverloadManager::record_remote_admission() {
  remote_requests_.add_tokens(kRequestsPerAdmission);
}

int OverloadManager::schedule_retry_s(bool is_secure) {
  const MonotonicTime now = context_.get_time();
  const RetryCost& cost = is_secure ? kSecureRetryCost : kPlainRetryCost;
  const double interval_s =
      std::max(cost.cpu_s / (kRetryCpuShare * monitor_.get_capacity_cores()),
               cost.bits / (kRetryUplinkShare * monitor_.get_egress_limit_bps()));
  next_retry_time_ =
      std::min(std::max(next_retry_time_, now) + from_seconds(interval_s), now + cost.max_backlog);
  return static_cast<int>((next_retry_time_ - now) / 1s) + 1 +
         static_cast<int>(context_.generate_token() % kRetrySpreadS);
}

bool OverloadManager::admit_rewind(const pb::ChannelConfig& /*config*/, std::uint64_t size) {
  if (!is_refusing_rewind()) return true;
  if (context_.get_time() < next_rewind_time_) return false;
  const double rewind_bps = kRewindShare * monitor_.get_capacity_bps();
  next_rewind_time_ =
      context_.get_time() + from_seconds(8 * static_cast<double>(size) / rewind_bps);
  return true;
}

// Renditions return in steps of several seconds, and rewind need not wait for the last of them.
bool OverloadManager::is_refusing_rewind() const {
  return monitor_.is_saturated() || monitor_.get_sustained_utilization() >= kRewindUtilization ||
         ((withdrawn_count_ > 0 || is_refusing_joins()) &&
          monitor_.get_utilization() >= kBusyUtilization);
}

bool OverloadManager::is_short_of_cpu() const {
  return monitor_.is_cpu_bound() && !has_capacity(pb::AdmitRequest::BOUND_SPILL);
}

bool OverloadManager::is_deflecting_viewers() const {
  return monitor_.is_saturated() && withdrawn_count_ >= max_withdrawn_count_;
}

// Parts cost CPU but no bandwidth, so on the CPU they end before the lowest full utilization.
bool OverloadManager::is_withholding_parts() const {
  return withdrawn_count_ > 0 || is_refusing_joins() || is_refusing_rewind() || is_short_of_cpu();
}

bool OverloadManager::is_refusing_joins() const {
  return context_.get_time() - refusal_time_ < kRefusalLifetime;
}

void OverloadManager::fill_report(pb::NodeReport& report) const {
  report.set_egress_bps(static_cast<std::uint64_t>(monitor_.get_egress_bps()));
  report.set_viewer_connection_count(viewer_connection_count_);
}

// A withdrawal makes viewers reconnect, which costs about as much CPU as it frees. So on the CPU it
// waits until the viewers have failed to step down by themselves. Refused joins may never fetch
// anything, so they withdraw only on an uplink that viewers have filled.
bool OverloadManager::needs_withdrawal() const {
  if (monitor_.is_cpu_bound()) {
    return monitor_.get_saturation_duration() >= kStepDownDuration &&
           monitor_.get_sustained_playing_utilization() >= kWithdrawUtilization;
  }
  return monitor_.get_sustained_utilization() >= kWithdrawUtilization ||
         (is_refusing_joins() && monitor_.get_utilization() >= compute_full_utilization());
}

void OverloadManager::withdraw_rendition() {
  if (withdrawn_count_ >= max_withdrawn_count_) return;
  if (restoration_.time == change_time_ &&
      context_.get_time() - change_time_ < kPrematureRestoreInterval) {
    failed_restoration_ = restoration_;
  }
  has_withdrawn_ = true;
  set_withdrawn_count(withdrawn_count_ + 1);
}

// Only a trial shows how many viewers prefer a withdrawn rendition. Those that would fit if each
// doubled the load return at once, and otherwise one per kSettleDuration. A restoration that has
// failed is repeated only after a backoff, or at a lower load.
void OverloadManager::restore_renditions() {
  const MonotonicTime now = context_.get_time();
  double utilization = predict_utilization();
  std::size_t count = withdrawn_count_;
  for (bool may_probe = now - busy_time_ >= kSettleDuration; count > 0; may_probe = false) {
    const bool has_failed = count == failed_restoration_.withdrawn_count &&
                            now - failed_restoration_.time < kRestoreBackoff &&
                            utilization >= kFallenLoadRatio * failed_restoration_.utilization;
    if (has_failed || (!may_probe && 2 * utilization >= kRewindUtilization)) break;
    restoration_ = {now, count--, std::exchange(utilization, 2 * utilization)};
  }
  if (count < withdrawn_count_) set_withdrawn_count(count);
}

double OverloadManager::get_spare_utilization() const {
  return std::max(1 - predict_utilization(), 0.0);
}

// Uses the present capacity, which the first viewers of a surge reveal after their admission.
double OverloadManager::get_forecast_utilization() const {
  return forecast_.get_egress_bps() / monitor_.get_capacity_bps();
}

// Includes the viewers that have just been admitted.
double OverloadManager::predict_utilization() const {
  return monitor_.get_utilization() + kStartupFactor * get_forecast_utilization();
}

// Of the handshakes, only those of retries continue after a surge.
double OverloadManager::predict_lowest_utilization() const {
  if (withdrawn_count_ >= max_withdrawn_count_) return predict_utilization();
  const double utilization =
      std::min(monitor_.get_utilization(), monitor_.get_playing_utilization() + kRetryCpuShare);
  const double peer_utilization = std::min(utilization, monitor_.get_peer_utilization());
  return peer_utilization +
         bitrates_.get_lowest_share(monitor_.is_cpu_bound() ? kRequestOverheadBps : 0) *
             (utilization - peer_utilization + kStartupFactor * get_forecast_utilization());
}

void OverloadManager::set_withdrawn_count(std::size_t count) {
  withdrawn_count_ = count;
  change_time_ = busy_time_ = context_.get_time();
  context_.report({.severity = Severity::kWarning,
                   .name = "bandwidth_shedding_changed",
                   .detail = fmt::format("utilization={:.2f}, capacity_mbps={:.0f}, withdrawn={}",
                                         monitor_.get_utilization(),
                                         monitor_.get_capacity_bps() / 1e6, count)});
}

bool OverloadManager::has_capacity(pb::AdmitRequest::Bound bound) const {
  if (bound == pb::AdmitRequest::BOUND_NONE) return true;
  const double forecast = get_forecast_utilization();
  if (context_.is_saturated()) return false;
  if (monitor_.is_saturated() || forecast >= kMaxForecastUtilization) return false;
  if (bound != pb::AdmitRequest::BOUND_CAPACITY) {
    const double limit =
        bound == pb::AdmitRequest::BOUND_PACK ? kPackUtilization : kBusyUtilization;
    return withdrawn_count_ == 0 && monitor_.get_utilization() + forecast < limit;
  }
  return predict_utilization() < kSheddableUtilization &&
         predict_lowest_utilization() < compute_full_utilization();
}

// Admitted viewers are never refused, so the other cabinets keep capacity for those of the largest.
double OverloadManager::compute_full_utilization() const {
  std::size_t node_count = 0;
  std::size_t largest_count = 0;
  for (const auto& [cabinet, node_ids] : context_.get_directory().get_cabinets()) {
    node_count += node_ids.size();
    largest_count = std::max(largest_count, node_ids.size());
  }
  if (largest_count == node_count) return kMaxFullUtilization;
  const double surviving_share =
      1 - static_cast<double>(largest_count) / static_cast<double>(node_count);
  return std::clamp(kWithdrawUtilization * surviving_share, kMinFullUtilization,
                    kMaxFullUtilization);
}

bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number, std::size_t withdrawn_count) {
  return number - kSourceLog < withdrawn_count && number + 1 < get_log_count(config);
}

}  // namespace vmesh::delivery
