#include "delivery/admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "core/channel.h"
#include "delivery/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr double kPackUtilization = 0.50;
constexpr double kSpillUtilization = 0.70;
constexpr double kRefusalUtilization = 0.85;
// Each withdrawal takes seconds, so admission runs ahead by no more than one of them can free.
constexpr double kSheddableUtilization = 1.25;
// A new viewer first fills its buffer, at a multiple of its bitrate.
constexpr double kStartupFactor = 2;
// Its first two segments share half of the uplink with those of the other new viewers.
constexpr double kStartupCostS = 8;
constexpr Duration kMaxStartupBacklog = 2s;
// Time constant of a reservation: about the delay until a new viewer shows in the meter.
constexpr Duration kReservationLifetime = 2500ms;
// Pacing keeps the meter below 100%, so only the queue shows more demand: by its length, or by
// never draining. Viewers that refill their buffers after a cabinet loss stay below both limits.
constexpr Duration kSaturatedQueueDelay = 4s;
constexpr Duration kSaturatedBusyDuration = 8s;
constexpr Duration kDrainedQueueDelay = 250ms;
// Below this utilization the server threads cause the queue, not the pacer. They can be busy
// without a pause and still keep up, so their queue counts only while it exceeds a segment's
// duration.
constexpr double kPacedUtilization = 0.80;
// Recent refused joins that would take a fifth of the uplink count as a full uplink.
constexpr double kRefusalWeight = 5;
constexpr double kShedRewindShare = 0.03;
constexpr Duration kSaturationLifetime = 1s;

}  // namespace

void Admission::handle_resource_sample(const ResourceSample& sample) {
  viewer_connection_count_ = sample.viewer_connection_count;
  meter_.add_sample(context_.get_time(), sample.viewer_bytes_total + sample.peer_bytes_total);
  const std::pair previous_state{is_refusing_rewind(), get_withdrawn_count()};
  const MonotonicTime now = context_.get_time();
  const bool is_paced = compute_utilization(meter_.get_rate_bps()) >= kPacedUtilization;
  if (sample.viewer_queue_delay < (is_paced ? kDrainedQueueDelay : kTargetDuration))
    drained_time_ = now;
  if (sample.viewer_queue_delay >= kSaturatedQueueDelay ||
      now - drained_time_ >= kSaturatedBusyDuration) {
    saturation_time_ = now;
  }
  decay_rates();
  const double utilization = estimate_demand();
  shedder_.update(context_.get_time(), utilization, max_withdrawn_count_);
  if (previous_state == std::pair{is_refusing_rewind(), get_withdrawn_count()}) return;
  context_.report(
      {.severity = Severity::kWarning,
       .name = "bandwidth_shedding_changed",
       .detail = fmt::format("utilization={:.2f}, refusing_rewind={}, withdrawn={}", utilization,
                             is_refusing_rewind(), get_withdrawn_count())});
}

void Admission::register_ladder(const pb::ChannelConfig& config) {
  const auto withdrawable_count =
      static_cast<std::size_t>(std::max(config.renditions_size() - 1, 0));
  max_withdrawn_count_ = std::max(max_withdrawn_count_, withdrawable_count);
}

pb::AdmitReply Admission::admit_viewer(const pb::AdmitRequest& request) {
  decay_rates();
  pb::AdmitReply reply;
  reply.set_token(request.token());
  if (context_.is_draining()) return reply;  // Not demand that shedding could meet.
  reply.set_admitted(has_room(request));
  reply.set_withdrawn_count(static_cast<std::uint32_t>(get_withdrawn_count()));
  const double bitrate_bps = estimate_bitrate_bps(request);
  if (!reply.admitted()) {
    if (request.bound() == pb::AdmitRequest::BOUND_CAPACITY) {
      refused_utilization_ =
          std::min(refused_utilization_ + kRefusalWeight * compute_utilization(bitrate_bps), 1.0);
    }
  } else if (request.bound() != pb::AdmitRequest::BOUND_NONE) {
    // With every candidate busy, as many admitted viewers leave this node as arrive.
    reserved_bps_ += bitrate_bps;
    startup_drain_time_ = std::max(startup_drain_time_, context_.get_time()) +
                          from_seconds(kStartupCostS * compute_utilization(bitrate_bps));
  }
  return reply;
}

bool Admission::admit_rewind(std::uint64_t size) {
  // Renditions return in steps of several seconds. Rewind need not wait for the last of them, and
  // after it has only the limit at which shedding begins.
  const bool is_busy =
      is_saturated() ||
      (get_withdrawn_count() > 0 ? compute_utilization(meter_.get_rate_bps()) >= kSpillUtilization
                                 : estimate_demand() >= LoadShedder::kRewindUtilization);
  if (!is_refusing_rewind() || !is_busy) return true;
  if (context_.get_time() < next_rewind_time_) return false;
  next_rewind_time_ =
      context_.get_time() +
      from_seconds(compute_utilization(8 * static_cast<double>(size)) / kShedRewindShare);
  return true;
}

void Admission::fill_report(pb::NodeReport& report) const {
  report.set_egress_bps(static_cast<std::uint64_t>(meter_.get_rate_bps()));
  report.set_viewer_connection_count(viewer_connection_count_);
}

void Admission::decay_rates() {
  const Duration elapsed = context_.get_time() - std::exchange(decay_time_, context_.get_time());
  const double decay = std::exp(-to_seconds(elapsed) / to_seconds(kReservationLifetime));
  reserved_bps_ *= decay;
  refused_utilization_ *= decay;
}

bool Admission::is_saturated() const {
  return context_.get_time() - saturation_time_ < kSaturationLifetime;
}

double Admission::compute_utilization(double rate_bps) const {
  const auto uplink_bps = static_cast<double>(context_.get_settings().self.uplink_bps());
  return uplink_bps == 0 ? 0 : rate_bps / uplink_bps;
}

// The queue absorbs a short peak, such as viewers that refill their buffers after a failover.
// Refused joins count, so that renditions are withdrawn to make room for them.
double Admission::estimate_demand() const {
  const double utilization = compute_utilization(meter_.get_sustained_rate_bps());
  return std::max(utilization,
                  is_saturated() ? 1 : std::min(utilization + refused_utilization_, 1.0));
}

// Viewers of a withdrawn rendition take the highest that remains, and each step doubles the
// bitrate.
double Admission::estimate_bitrate_bps(const pb::AdmitRequest& request) const {
  const auto mean_bps = static_cast<double>(request.mean_bitrate_bps());
  if (get_withdrawn_count() == 0) return mean_bps;
  const auto step_count = static_cast<double>(max_withdrawn_count_ - get_withdrawn_count());
  return std::min(mean_bps,
                  static_cast<double>(request.lowest_bitrate_bps()) * std::exp2(step_count));
}

bool Admission::has_room(const pb::AdmitRequest& request) const {
  if (request.bound() == pb::AdmitRequest::BOUND_NONE) return true;
  if (is_saturated() || startup_drain_time_ - context_.get_time() > kMaxStartupBacklog)
    return false;
  const double rate_bps = meter_.get_rate_bps();
  if (request.bound() != pb::AdmitRequest::BOUND_CAPACITY) {
    const bool is_packing = request.bound() == pb::AdmitRequest::BOUND_PACK;
    return get_withdrawn_count() == 0 && compute_utilization(rate_bps + reserved_bps_) <
                                             (is_packing ? kPackUtilization : kSpillUtilization);
  }
  const bool can_withdraw = get_withdrawn_count() < max_withdrawn_count_;
  return compute_utilization(rate_bps + kStartupFactor * reserved_bps_) <
         (can_withdraw ? kSheddableUtilization : kRefusalUtilization);
}

bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number, std::size_t withdrawn_count) {
  return number - kSourceLog < withdrawn_count && number + 1 < get_log_count(config);
}

}  // namespace vmesh::delivery
