#include "delivery/overload_controller.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/channel.h"

namespace vmesh::delivery {
namespace {

constexpr double kPackUtilization = 0.50;
constexpr double kSpillUtilization = 0.70;
constexpr double kRefusalUtilization = 0.85;
// Each withdrawal takes seconds, so admission runs ahead by no more than one of them can free.
constexpr double kSheddableUtilization = 1.25;
// A new viewer first fills its buffer, at a multiple of its bitrate.
constexpr double kStartupFactor = 2;
// Its first two segments share half of the capacity with those of the other new viewers.
constexpr double kStartupCostS = 8;
constexpr Duration kMaxStartupBacklog = 2s;
// Time constant of a reservation: about the delay until a new viewer shows in the utilization.
constexpr Duration kReservationLifetime = 2500ms;
constexpr Duration kRefusalLifetime = 1s;
constexpr Duration kStartDelay = 1s;  // From a join to the request for its first segment.
// Added to the counts of starts and joins, so that a few abandoned joins change little.
constexpr double kPriorJoinCount = 4;
// Over HTTPS a refusal costs a handshake, so Retry-After grows while those queue.
constexpr Duration kMaxHandshakeBacklogAge = 100ms;
constexpr double kRetryIncrease = 1.1;  // Per sample, like kRetryDecrease.
constexpr double kRetryDecrease = 0.98;
constexpr double kMaxRetryFactor = 10;
constexpr int kRetrySpreadS = 3;
constexpr double kShedRewindShare = 0.03;

}  // namespace

void OverloadController::handle_resource_sample(const ResourceSample& sample) {
  viewer_connection_count_ = sample.viewer_connection_count;
  monitor_.handle_resource_sample(sample);
  decay_rates();
  start_count_ += static_cast<double>(
      sample.viewer_start_total - std::exchange(viewer_start_total_, sample.viewer_start_total));
  const bool has_backlog = sample.handshake_backlog_age >= kMaxHandshakeBacklogAge;
  retry_factor_ = std::clamp(retry_factor_ * (has_backlog ? kRetryIncrease : kRetryDecrease), 1.0,
                             kMaxRetryFactor);
  const std::pair previous_state{is_refusing_rewind(), get_withdrawn_count()};
  const double utilization = estimate_demand();
  shedder_.update(context_.get_time(), utilization, max_withdrawn_count_);
  if (previous_state == std::pair{is_refusing_rewind(), get_withdrawn_count()}) return;
  context_.report({.severity = Severity::kWarning,
                   .name = "bandwidth_shedding_changed",
                   .detail = fmt::format("utilization={:.2f}, capacity_mbps={:.0f}, "
                                         "refusing_rewind={}, withdrawn={}",
                                         utilization, monitor_.get_capacity_bps() / 1e6,
                                         is_refusing_rewind(), get_withdrawn_count())});
}

void OverloadController::register_ladder(const pb::ChannelConfig& config) {
  const auto withdrawable_count =
      static_cast<std::size_t>(std::max(config.renditions_size() - 1, 0));
  max_withdrawn_count_ = std::max(max_withdrawn_count_, withdrawable_count);
}

pb::AdmitReply OverloadController::admit_viewer(const pb::AdmitRequest& request) {
  decay_rates();
  pb::AdmitReply reply;
  reply.set_token(request.token());
  if (context_.is_draining()) return reply;
  reply.set_admitted(has_capacity(request.bound()));
  reply.set_withdrawn_count(static_cast<std::uint32_t>(get_withdrawn_count()));
  reply.set_refuses_rewind(is_refusing_rewind());
  reply.set_withholds_parts(is_refusing_rewind());
  if (!reply.admitted() && request.bound() == pb::AdmitRequest::BOUND_CAPACITY) {
    refusal_time_ = context_.get_time();
  }
  // With every candidate busy, as many admitted viewers leave this node as arrive.
  if (!reply.admitted() || request.bound() == pb::AdmitRequest::BOUND_NONE) return reply;
  const double load = estimate_join_load(request);
  ++new_join_count_;
  reserved_utilization_ += load;
  startup_drain_time_ =
      std::max(startup_drain_time_, context_.get_time()) + from_seconds(kStartupCostS * load);
  return reply;
}

bool OverloadController::admit_rewind(std::uint64_t size) {
  // Renditions return in steps of several seconds. Rewind need not wait for the last of them, and
  // after it has only the limit at which shedding begins.
  const bool is_busy =
      get_withdrawn_count() > 0
          ? monitor_.is_saturated() || monitor_.get_utilization() >= kSpillUtilization
          : monitor_.get_sustained_utilization() >= LoadShedder::kRewindUtilization;
  if (!is_refusing_rewind() || !is_busy) return true;
  if (context_.get_time() < next_rewind_time_) return false;
  const double rewind_bps = kShedRewindShare * monitor_.get_capacity_bps();
  next_rewind_time_ =
      context_.get_time() + from_seconds(8 * static_cast<double>(size) / rewind_bps);
  return true;
}

// Jitter keeps refused viewers from returning together.
int OverloadController::draw_retry_after_s() {
  const auto base_s = static_cast<double>(1 + context_.generate_token() % kRetrySpreadS);
  return static_cast<int>(std::lround(base_s * retry_factor_));
}

void OverloadController::fill_report(pb::NodeReport& report) const {
  report.set_egress_bps(static_cast<std::uint64_t>(monitor_.get_egress_bps()));
  report.set_viewer_connection_count(viewer_connection_count_);
}

// A refused join may never fetch anything, so it is no demand by itself. On a node that is already
// full, it withdraws a rendition without waiting for the sustained utilization, and it gets free
// capacity before a rendition returns.
double OverloadController::estimate_demand() const {
  const double utilization = monitor_.get_sustained_utilization();
  if (context_.get_time() - refusal_time_ >= kRefusalLifetime) return utilization;
  if (monitor_.get_utilization() >= kRefusalUtilization) return 1;
  return get_withdrawn_count() > 0 ? std::max(utilization, kRefusalUtilization) : utilization;
}

void OverloadController::decay_rates() {
  const Duration elapsed = context_.get_time() - std::exchange(decay_time_, context_.get_time());
  const auto compute_decay = [&](Duration lifetime) {
    return std::exp(-to_seconds(elapsed) / to_seconds(lifetime));
  };
  const double due_count = new_join_count_ * (1 - compute_decay(kStartDelay));
  const double decay = compute_decay(kReservationLifetime);
  new_join_count_ -= due_count;
  due_join_count_ = (due_join_count_ + due_count) * decay;
  start_count_ *= decay;
  reserved_utilization_ *= decay;
}

// Viewers of a withdrawn rendition take the highest that remains. A join counts only with the share
// of recent joins that went on to fetch a segment.
double OverloadController::estimate_join_load(const pb::AdmitRequest& request) const {
  const auto& bitrates_bps = request.bitrates_bps();
  if (bitrates_bps.empty()) return 0;
  double bitrate_bps =
      std::accumulate(bitrates_bps.begin(), bitrates_bps.end(), 0.0) / bitrates_bps.size();
  const int top_index = std::min(static_cast<int>(get_withdrawn_count()), bitrates_bps.size() - 1);
  bitrate_bps = std::min(bitrate_bps, static_cast<double>(bitrates_bps[top_index]));
  const double start_ratio = (start_count_ + kPriorJoinCount) / (due_join_count_ + kPriorJoinCount);
  return std::min(start_ratio, 1.0) * bitrate_bps / monitor_.get_capacity_bps();
}

bool OverloadController::has_capacity(pb::AdmitRequest::Bound bound) const {
  if (bound == pb::AdmitRequest::BOUND_NONE) return true;
  if (monitor_.is_saturated() || startup_drain_time_ - context_.get_time() > kMaxStartupBacklog) {
    return false;
  }
  if (bound != pb::AdmitRequest::BOUND_CAPACITY) {
    const bool is_packing = bound == pb::AdmitRequest::BOUND_PACK;
    return get_withdrawn_count() == 0 && monitor_.get_utilization() + reserved_utilization_ <
                                             (is_packing ? kPackUtilization : kSpillUtilization);
  }
  // A withdrawal frees little CPU time, so admission must not run ahead of it then.
  const bool can_withdraw =
      get_withdrawn_count() < max_withdrawn_count_ && !monitor_.is_cpu_bound();
  return monitor_.get_utilization() + kStartupFactor * reserved_utilization_ <
         (can_withdraw ? kSheddableUtilization : kRefusalUtilization);
}

bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number, std::size_t withdrawn_count) {
  return number - kSourceLog < withdrawn_count && number + 1 < get_log_count(config);
}

}  // namespace vmesh::delivery
