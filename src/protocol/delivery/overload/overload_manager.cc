#include "delivery/overload/overload_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/channel.h"
#include "delivery/relay/relay_tree.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/steering.h"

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
// Each rank of priority above normal adds this to the limits of joins, and each below takes it off.
constexpr double kRankMargin = 0.02;
// Lower ranks are worth shedding first if at most this share of the load would remain.
constexpr double kMaxRelievedShare = 0.98;

// Joins are refused from a pressure of the queues in this range, and the earlier actions begin
// below it by the margin.
constexpr double kMinFullQueuePressure = 0.7;
constexpr double kMaxFullQueuePressure = 0.8;
constexpr double kBusyQueueMargin = 0.04;
constexpr double kRelayWithdrawPressure = 0.82;
constexpr double kLateQueuePressure = 0.87;  // Playing viewers begin to time out.
// New channels are refused from above it by this. Admitted viewers need them after a failover.
constexpr double kNewChannelMargin = 0.05;
constexpr double kSaturatedQueuePressure = 0.92;
constexpr double kLateBarrierPressure = 0.91;  // Polls wait 0.8 s.
constexpr double kMaxIdlePressure = 0.15;
// The rate of joins is limited from a delay ratio of 1, which is this far below a full queue.
constexpr double kJoinRateMargin = 0.08;
// The ratio then stays lower by this multiple of the largest cabinet's share of the nodes.
constexpr double kReserveFactor = 3;
constexpr double kMinHeldDelayRatio = 0.5;
constexpr double kMaxSpareDelayRatio = 0.8;  // Above it, no shed viewer returns.
constexpr double kMaxRejoinDelayRatio = 2;   // Above it, a join would probably time out.
// While there is a queue, these shares of the audience join again, or retry, in each second.
constexpr double kRejoinShare = 0.02;
constexpr double kRetryShare = 0.04;
constexpr double kMinRetryRate = 2;
constexpr Duration kBusySteeringInterval = 30s;
// With less of each, a queue has another cause than this node's viewers and relaying.
constexpr std::uint64_t kMinConnectionCount = 24;
// Unless the fleet refuses the joins that enter here. Otherwise the nodes with the fewest viewers
// would keep admitting them.
constexpr double kMinRefusalCount = 12;
constexpr double kMinLastingRefusalCount = 2;
constexpr Duration kRefusalTimeConstant = 10s;
constexpr std::size_t kMinStreamCount = 128;
constexpr std::size_t kMinSaturatedStreamCount = 16;
constexpr double kMinReceivedBps = 40e6;
// These bound the growth that new viewers or streams predict, so that an idle node refuses none.
constexpr double kPriorCount = 16;
constexpr double kMaxGrowth = 0.5;
constexpr Duration kMeasurementDelay = 2500ms;  // Until a new viewer or stream shows in a queue.
constexpr Duration kReservationLifetime = 10s;

// A new viewer first fills its buffer, at a multiple of its bitrate. With a larger forecast than
// the maximum, first segments would take over 2 s.
constexpr double kStartupFactor = 2;
constexpr double kMaxForecastUtilization = 0.3;

// One segment duration for viewers to switch, and one for the meter to show it.
constexpr Duration kSettleDuration = 2 * kTargetDuration;
// A viewer steps down by one rendition per slow segment.
constexpr Duration kStepDownDuration = 3 * kTargetDuration;
constexpr Duration kRefusalLifetime = 1s;
// Lower ranks wait this long after a refusal, since the refused viewers retry.
constexpr Duration kRankRefusalLifetime = 4s;
constexpr Duration kEpisodeGap = 4s;  // Between two refusals of one overload.
constexpr double kUtilizationNoise = 0.1;
constexpr Duration kReportInterval = 1s;

// A join that gets no answer has no Retry-After and returns at once, whereas a viewer whose segment
// is slow steps down. So joins have most of a busy viewer thread, until playing viewers are late.
constexpr double kJoinShare = 0.8;
constexpr double kLateJoinShare = 0.5;
constexpr double kLateHandshakeShare = 0.25;
constexpr double kMinHandshakeShare = 0.25;  // Of the CPU time. With less, they are not limited.
constexpr double kRequestsPerAdmission = 3;
// On a saturated host, each of a retry's wakeups and packets is handled alone.
constexpr double kSharedRetryCostFactor = 4;
constexpr int kRetrySpreadS = 3;
constexpr double kRewindShare = 0.03;

int get_rank(const pb::ChannelConfig& config) { return get_priority_rank(config.priority()); }

double get_margin(int rank) {
  return kRankMargin * (rank - get_priority_rank(pb::PRIORITY_NORMAL));
}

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

OverloadManager::OverloadManager(Context& context) : context_(context), triggers_(context) {
  update_limits();
}

void OverloadManager::handle_resource_sample(const ResourceSample& sample,
                                             std::size_t stream_count) {
  const MonotonicTime now = context_.get_time();
  triggers_.handle_resource_sample(sample);
  cpu_limiter_.add_sample(now, sample, triggers_.get_log_delay());
  forecast_.advance_time(now);
  forecast_.record_starts(sample.viewer_start_total);
  demand_.add_sample(now);
  const Duration interval = now - std::exchange(sample_time_, now);
  const double decay = std::exp(-to_seconds(interval) / to_seconds(kMeasurementDelay));
  new_viewer_count_ *= decay;
  new_stream_count_ *= decay;
  has_waiting_viewers_ =
      refusal_count_ >= (has_waiting_viewers_ ? kMinLastingRefusalCount : kMinRefusalCount);
  refusal_count_ *= std::exp(-to_seconds(interval) / to_seconds(kRefusalTimeConstant));
  viewer_connection_count_ = sample.viewer_connection_count;
  stream_count_ = stream_count;
  std::erase_if(reserved_channels_,
                [&](const auto& entry) { return now - entry.second >= kReservationLifetime; });
  source_withdrawals_.remove_expired(now);
  update_limits();
  update_peaks(interval);
  handshake_limiter_.add_sample(triggers_.get_handshake_rate(), are_handshakes_excessive());
  update_withdrawals();
  update_audience_limits(sample, interval);
  report_level();
}

void OverloadManager::register_ladder(const pb::ChannelConfig& config) {
  ladder_.register_channel(context_.get_time(), get_rank(config),
                           static_cast<std::size_t>(config.renditions_size()));
}

void OverloadManager::record_segment_requests(const pb::ChannelConfig& config, LogNumber number,
                                              std::uint32_t request_count) {
  demand_.add_requests(get_rank(config), request_count,
                       static_cast<double>(get_rendition(config, number).bitrate_bps()),
                       static_cast<double>(config.renditions().rbegin()->bitrate_bps()));
}

pb::AdmitReply OverloadManager::admit_viewer(const pb::ChannelConfig& config,
                                             const pb::AdmitRequest& request, bool is_carried) {
  const MonotonicTime now = context_.get_time();
  const int rank = get_rank(config);
  pb::AdmitReply reply;
  reply.set_token(request.token());
  if (context_.is_draining()) return reply;
  register_ladder(config);
  forecast_.advance_time(now);
  if (!has_capacity(request.bound(), rank,
                    is_carried || reserved_channels_.contains(config.id()))) {
    if (request.bound() == pb::AdmitRequest::BOUND_CAPACITY) refusal_times_.at(rank) = now;
    join_limiter_.record_refusal(now);
    return reply;
  }
  const std::size_t withdrawn_count = get_withdrawn_count(config);
  reply.set_admitted(true);
  reply.set_withdrawn_count(static_cast<std::uint32_t>(withdrawn_count));
  reply.set_refuses_rewind(is_refusing_rewind(config));
  reply.set_withholds_parts(is_withholding_parts() && !is_spared(rank));
  if (reply.withholds_parts() && config.low_latency()) count_action(Action::kParts);
  if (!is_carried && reserved_channels_.insert_or_assign(config.id(), now).second) {
    ++new_stream_count_;
  }
  // With every candidate busy, as many admitted viewers leave this node as arrive.
  if (request.bound() != pb::AdmitRequest::BOUND_NONE) {
    forecast_.add_join(estimate_bitrate_bps(request, withdrawn_count));
    ++new_viewer_count_;
    join_limiter_.record_admission();
    ++admission_total_;
  }
  return reply;
}

// Viewers that time out join again, and each such join sends messages and may open a stream.
bool OverloadManager::admit_rejoin() {
  return !is_congested() || rejoins_.try_remove_tokens(1, context_.get_time());
}

bool OverloadManager::is_congested() const {
  return join_limiter_.is_limiting() || get_queue_pressure() >= get_busy_queue_pressure();
}

bool OverloadManager::admit_remote_request() {
  return has_capacity(pb::AdmitRequest::BOUND_SPILL, kPriorityCount - 1) ||
         remote_requests_.try_remove_tokens(1, context_.get_time());
}

void OverloadManager::record_remote_admission() {
  remote_requests_.add_tokens(kRequestsPerAdmission);
}

bool OverloadManager::admit_channel(const pb::ChannelConfig& config) {
  const double limit = full_queue_pressure_ + kNewChannelMargin + get_margin(get_rank(config));
  return get_stream_pressure() < limit || reserved_channels_.contains(config.id()) ||
         refuse_stream();
}

// The backups of a cold channel's viewers are first relays, so their streams are bounded. But a
// client whose request is late may also ask ever new nodes, and each such stream outlasts its
// request by seconds.
bool OverloadManager::admit_viewer_channel(const pb::ChannelConfig& config) {
  const double pressure = get_stream_pressure();
  if (pressure < kPackUtilization || reserved_channels_.contains(config.id())) return true;
  const std::vector<NodeId> relay_ids =
      select_relays(context_.get_directory(), config, context_.get_settings().self.cabinet());
  if (!relay_ids.empty() && relay_ids.front() == context_.get_node_id()) {
    return pressure < kSaturatedQueuePressure || refuse_stream();
  }
  return admit_channel(config) &&
         (stray_channels_.try_remove_tokens(1, context_.get_time()) || refuse_stream());
}

bool OverloadManager::admit_rendition(const pb::ChannelConfig& config, LogNumber number) {
  const int rank = get_rank(config);
  if (number + 1 < get_log_count(config) && triggers_.is_relaying_bytes() && !is_spared(rank) &&
      get_queue_pressure() >= get_busy_queue_pressure() &&
      predict_relay_pressure() >= get_busy_queue_pressure() + get_margin(rank)) {
    return refuse_stream();
  }
  ++new_stream_count_;
  return true;
}

bool OverloadManager::admit_rewind(const pb::ChannelConfig& config, std::uint64_t size) {
  if (!is_refusing_rewind(config)) return true;
  if (context_.get_time() < next_rewind_time_) {
    count_action(Action::kRewind);
    return false;
  }
  const double rewind_bps = kRewindShare * triggers_.get_capacity_bps();
  next_rewind_time_ =
      context_.get_time() + from_seconds(8 * static_cast<double>(size) / rewind_bps);
  return true;
}

bool OverloadManager::is_refusing_rewind(const pb::ChannelConfig& config) const {
  return is_short_of_rewind_capacity() && !is_spared(get_rank(config));
}

bool OverloadManager::may_delay_refusals() const {
  return !has_queue() && !triggers_.is_cpu_bound();
}

void OverloadManager::record_refusals(std::uint32_t count, bool is_secure) {
  if (count == 0) return;
  refusal_count_ += count;
  shed_counts_.at(static_cast<std::size_t>(Action::kJoin)) += count;
  // Threads that keep waiting have no more CPU time than they get.
  const double cores = has_queue()
                           ? std::min(triggers_.get_capacity_cores(), triggers_.get_used_cores()) /
                                 kSharedRetryCostFactor
                           : triggers_.get_capacity_cores();
  const double max_rate = has_queue() ? kRetryShare * demand_.count_viewers() + kMinRetryRate
                                      : std::numeric_limits<double>::infinity();
  retry_schedule_.add_retries(context_.get_time(), count, is_secure, cores,
                              triggers_.get_egress_limit_bps(), max_rate);
}

int OverloadManager::schedule_retry_s(bool is_secure) {
  record_refusals(1, is_secure);
  return static_cast<int>(retry_schedule_.get_delay(context_.get_time()) / 1s) + 1 +
         static_cast<int>(context_.generate_token() % kRetrySpreadS);
}

std::size_t OverloadManager::get_withdrawn_count(const pb::ChannelConfig& config) const {
  return std::max(ladder_.get_count(get_rank(config)), source_withdrawals_.get_count(config.id()));
}

std::size_t OverloadManager::get_unrelayed_count(const pb::ChannelConfig& config) const {
  return withdraws_from_peers_ ? get_withdrawn_count(config)
                               : source_withdrawals_.get_count(config.id());
}

void OverloadManager::record_source_withdrawal(const NodeId& source, ChannelId channel_id,
                                               const pb::DeliveryMessage& message) {
  has_withdrawn_ |=
      source_withdrawals_.handle_message(source, channel_id, message, context_.get_time());
}

double OverloadManager::get_spare_utilization() const {
  return std::max(1 - predict_utilization(), 0.0);
}

OverloadManager::Status OverloadManager::get_status() const {
  const bool are_viewers_late = triggers_.get_segment_delay() >= kTargetDuration ||
                                triggers_.get_pressure(Trigger::kViewerQueue) >= kLateQueuePressure;
  const double late_join_share = triggers_.get_pressure(Trigger::kHandshakes) >= kPackUtilization
                                     ? kLateHandshakeShare
                                     : kLateJoinShare;
  return {.level = get_level(),
          .pressures = triggers_.get_pressures(),
          .shed_counts = shed_counts_,
          .withdrawn_count = ladder_.get_max_count(),
          .utilization = triggers_.get_utilization(),
          .egress_limit_bps = triggers_.get_egress_limit_bps(),
          .cpu_limit_cores = cpu_limiter_.get_limit_cores(),
          .join_share = are_viewers_late ? late_join_share : kJoinShare,
          .connection_share = connection_limiter_.get_share(),
          .handshake_limit = handshake_limiter_.get_limit(),
          .is_short_of_cpu = is_short_of_cpu(),
          // Viewers that arrive from their other pathway would stay, since slow viewers never try
          // a withdrawn rendition again.
          .deflects_viewers = triggers_.is_saturated() && ladder_.is_exhausted(kPriorityCount - 1),
          .max_viewer_order = audience_limiter_.get_max_order(),
          .shed_retry_delay = audience_limiter_.get_retry_delay(),
          .steering_interval = has_queue() ? kBusySteeringInterval : kSteeringInterval,
          .repeats_refusals = !may_delay_refusals(),
          .sends_progress = is_congested()};
}

void OverloadManager::fill_report(pb::NodeReport& report) const {
  report.set_egress_bps(static_cast<std::uint64_t>(triggers_.get_egress_bps()));
  report.set_viewer_connection_count(viewer_connection_count_);
}

bool OverloadManager::has_load() const {
  return viewer_connection_count_ >= kMinConnectionCount || stream_count_ >= kMinStreamCount ||
         triggers_.get_received_bps() >= kMinReceivedBps || connection_limiter_.is_limiting() ||
         has_waiting_viewers_;
}

double OverloadManager::get_queue_pressure() const {
  return has_load() ? triggers_.get_queue_pressure() : 0;
}

// On a shared host, many nodes with a few streams each are the load.
double OverloadManager::get_stream_pressure() const {
  return stream_count_ >= kMinSaturatedStreamCount ? triggers_.get_queue_pressure()
                                                   : get_queue_pressure();
}

bool OverloadManager::refuse_stream() {
  stream_refusal_time_ = context_.get_time();
  count_action(Action::kStream);
  return false;
}

double OverloadManager::get_delay_ratio() const {
  return has_load() ? triggers_.get_delay_ratio(full_queue_pressure_ - kJoinRateMargin) : 0;
}

// Uses the present capacity, which the first viewers of a surge reveal after their admission.
double OverloadManager::get_forecast_utilization() const {
  return forecast_.get_egress_bps() / triggers_.get_capacity_bps();
}

// Includes the viewers that have just been admitted.
double OverloadManager::predict_utilization() const {
  return triggers_.get_utilization() + kStartupFactor * get_forecast_utilization();
}

// Of the handshakes, only those of retries continue after a surge.
double OverloadManager::predict_lowest_utilization(int rank) const {
  const double dip = std::max(
      held_utilization_.get_pressure() - triggers_.get_utilization() - kUtilizationNoise, 0.0);
  if (ladder_.is_exhausted(rank)) return predict_utilization() + dip;
  const double utilization =
      dip + std::min(triggers_.get_utilization(),
                     triggers_.get_playing_utilization() + RetrySchedule::kCpuShare);
  const double peer_utilization = std::min(utilization, triggers_.get_peer_utilization());
  return peer_utilization +
         demand_.get_lowest_share(rank, triggers_.is_cpu_bound() ? kRequestOverheadBps : 0) *
             (utilization - peer_utilization + kStartupFactor * get_forecast_utilization());
}

double OverloadManager::predict_queue_pressure(int rank) const {
  const double growth = new_viewer_count_ / (demand_.count_viewers() + kPriorCount);
  // A refusal costs a handshake too, so refusals would not shorten a queue that handshakes cause.
  const double relief = triggers_.get_viewer_cpu_share() *
                        (1 - (1 - triggers_.get_handshake_cpu_share()) *
                                 demand_.get_lowest_share(rank, kRequestOverheadBps));
  const double network_pressure =
      std::min(get_queue_pressure(), triggers_.get_pressure(Trigger::kNetwork));
  const double pressure =
      std::max(held_queue_pressure_.get_pressure() * (1 - relief), network_pressure);
  // Barriers also wait for other nodes, so they do not follow this node's audience.
  const double local_pressure = std::min(pressure, triggers_.get_local_pressure());
  return std::max(pressure, local_pressure * (1 + std::min(growth, kMaxGrowth)));
}

double OverloadManager::predict_relay_pressure() const {
  return std::min(get_queue_pressure(), triggers_.get_pressure(Trigger::kDeliveryCore)) *
         (1 + std::min(new_stream_count_ / (static_cast<double>(stream_count_) + kPriorCount),
                       kMaxGrowth));
}

// Admitted viewers stay admitted, so the other cabinets keep capacity for those of the largest.
void OverloadManager::update_limits() {
  std::size_t node_count = 0;
  std::size_t largest_count = 0;
  for (const auto& [cabinet, node_ids] : context_.get_directory().get_cabinets()) {
    node_count += node_ids.size();
    largest_count = std::max(largest_count, node_ids.size());
  }
  const double surviving_share =
      largest_count == node_count
          ? 1
          : 1 - static_cast<double>(largest_count) / static_cast<double>(node_count);
  full_utilization_ =
      std::clamp(kWithdrawUtilization * surviving_share, kMinFullUtilization, kMaxFullUtilization);
  full_queue_pressure_ = std::max(kMaxFullQueuePressure * surviving_share, kMinFullQueuePressure);
  held_delay_ratio_ = std::max(1 - kReserveFactor * (1 - surviving_share), kMinHeldDelayRatio);
}

double OverloadManager::get_busy_queue_pressure() const {
  return full_queue_pressure_ - kBusyQueueMargin;
}

bool OverloadManager::has_capacity(Bound bound, int rank, bool is_carried) const {
  if (bound == pb::AdmitRequest::BOUND_NONE) return true;
  const double forecast = get_forecast_utilization();
  const auto now_ms = static_cast<std::uint64_t>(context_.get_unix_time_ms());
  if (create_viewer_order(rank, now_ms) > audience_limiter_.get_max_order() ||
      !join_limiter_.has_credit() || context_.is_saturated() || triggers_.is_saturated() ||
      forecast >= kMaxForecastUtilization || get_queue_pressure() >= kSaturatedQueuePressure ||
      (is_refusing_joins(rank + 1) && is_loaded())) {
    return false;
  }
  const double margin = get_margin(rank);
  if (!is_carried && predict_relay_pressure() >= full_queue_pressure_ + margin) return false;
  if (bound != pb::AdmitRequest::BOUND_CAPACITY) {
    // A queue does not end packing, since more streams would lengthen it.
    const double limit =
        bound == pb::AdmitRequest::BOUND_PACK ? kPackUtilization : kBusyUtilization;
    return ladder_.get_count(rank) == 0 && triggers_.get_utilization() + forecast < limit &&
           predict_queue_pressure(/*rank=*/-1) < get_busy_queue_pressure();
  }
  return predict_utilization() < kSheddableUtilization &&
         predict_lowest_utilization(rank) < full_utilization_ + margin &&
         predict_queue_pressure(rank) < full_queue_pressure_ + margin;
}

bool OverloadManager::is_loaded() const {
  return join_limiter_.is_limiting() || triggers_.is_saturated() ||
         triggers_.get_sustained_utilization() >= kPackUtilization ||
         held_queue_pressure_.get_pressure() * (1 + kMaxGrowth) >= get_busy_queue_pressure();
}

AudienceLimiter::Load OverloadManager::classify_load() const {
  using Load = AudienceLimiter::Load;
  const double pressure = get_queue_pressure();
  // A withdrawal makes viewers reconnect too, and may be enough.
  if (is_withdrawing() && context_.get_time() - ladder_.get_change_time() < 2 * kSettleDuration)
    return Load::kBusy;
  if (has_load() && triggers_.get_local_pressure() >= kLateQueuePressure &&
      triggers_.get_pressure(Trigger::kBarriers) >= kLateBarrierPressure) {
    return Load::kLate;
  }
  if (pressure >= full_queue_pressure_ + kNewChannelMargin) return Load::kFull;
  if (pressure >= full_queue_pressure_ || get_delay_ratio() >= kMaxSpareDelayRatio)
    return Load::kBusy;
  return pressure >= kMaxIdlePressure ? Load::kSpare : Load::kIdle;
}

bool OverloadManager::has_queue() const {
  return is_congested() || held_queue_pressure_.get_pressure() >= kPackUtilization;
}

bool OverloadManager::are_handshakes_excessive() const {
  return get_queue_pressure() >= full_queue_pressure_ &&
         triggers_.get_viewer_cpu_share() * triggers_.get_handshake_cpu_share() >=
             kMinHandshakeShare &&
         (triggers_.get_pressure(Trigger::kLogCore) >= kBusyUtilization ||
          get_queue_pressure() >= kMaxFullUtilization);
}

bool OverloadManager::is_short_of_cpu() const {
  return triggers_.is_cpu_bound() &&
         !has_capacity(pb::AdmitRequest::BOUND_SPILL, kPriorityCount - 1);
}

// Renditions return in steps of several seconds, and rewind need not wait for the last of them.
bool OverloadManager::is_short_of_rewind_capacity() const {
  return triggers_.is_saturated() || triggers_.get_sustained_utilization() >= kRewindUtilization ||
         get_queue_pressure() >= get_busy_queue_pressure() ||
         ((ladder_.get_max_count() > 0 || is_refusing_joins()) &&
          triggers_.get_utilization() >= kBusyUtilization);
}

// Parts cost CPU but no bandwidth, so on the CPU they end before the lowest full utilization.
bool OverloadManager::is_withholding_parts() const {
  return ladder_.get_max_count() > 0 || is_refusing_joins() || is_short_of_rewind_capacity() ||
         is_short_of_cpu();
}

bool OverloadManager::is_refusing_joins(int min_rank) const {
  const Duration lifetime = min_rank == 0 ? kRefusalLifetime : kRankRefusalLifetime;
  return std::any_of(refusal_times_.begin() + min_rank, refusal_times_.end(),
                     [&](MonotonicTime time) { return context_.get_time() - time < lifetime; });
}

bool OverloadManager::is_spared(int rank) const {
  if (ladder_.get_count(rank) > 0 || is_refusing_joins(rank)) return false;
  return (triggers_.is_relaying_bytes() && !ladder_.is_exhausted(rank - 1)) ||
         (rank > 0 && demand_.get_lowest_share(rank - 1, kRequestOverheadBps) < kMaxRelievedShare);
}

// A withdrawal makes viewers reconnect, which costs about as much CPU as it frees. So on the CPU it
// waits until the viewers have failed to step down by themselves. Refused joins may never fetch
// anything, so they withdraw only on an uplink that viewers have filled.
bool OverloadManager::needs_withdrawal() const {
  if (triggers_.is_cpu_bound()) {
    return triggers_.get_saturation_duration() >= kStepDownDuration &&
           triggers_.get_sustained_playing_utilization() >= kWithdrawUtilization;
  }
  return triggers_.get_sustained_utilization() >= kWithdrawUtilization ||
         (is_refusing_joins() && triggers_.get_utilization() >= full_utilization_);
}

// Top renditions cost no more messages than others, so only bytes are worth a withdrawal.
bool OverloadManager::needs_relay_withdrawal() const {
  return triggers_.is_relaying_bytes() && get_queue_pressure() >= kRelayWithdrawPressure &&
         triggers_.get_pressure(Trigger::kDeliveryCore) >= kRelayWithdrawPressure;
}

void OverloadManager::update_peaks(Duration interval) {
  const MonotonicTime now = context_.get_time();
  if (now - std::ranges::max(refusal_times_) >= kEpisodeGap) episode_time_ = now;
  const bool has_changed = now - ladder_.get_change_time() < kSettleDuration;
  held_utilization_.add_sample(triggers_.get_utilization(), demand_.count_viewers(), interval,
                               has_changed ? 0s : now - episode_time_);
  held_queue_pressure_.add_sample(get_queue_pressure(), demand_.count_viewers(), interval,
                                  has_changed ? 0s : now - episode_time_);
}

void OverloadManager::update_audience_limits(const ResourceSample& sample, Duration interval) {
  const MonotonicTime now = context_.get_time();
  const double viewer_count = demand_.count_viewers();
  // The queue is short only because connections are dropped, and the viewers among those come
  // first.
  const double min_delay_ratio = connection_limiter_.is_limiting() ? 1 : 0;
  join_limiter_.add_sample(now, std::max(get_delay_ratio(), min_delay_ratio), held_delay_ratio_,
                           viewer_count);
  audience_limiter_.add_sample(now, sample.viewer_orders, admission_total_, classify_load());
  connection_limiter_.add_sample(
      now, {.congestion_delay = context_.get_link(context_.get_node_id()).congestion_delay,
            .dropped_total = sample.dropped_syn_total,
            .viewer_count = viewer_count,
            .has_load = viewer_connection_count_ >= kMinConnectionCount});
  if (get_delay_ratio() < kMaxRejoinDelayRatio) {
    rejoins_.add_tokens(kRejoinShare * viewer_count * to_seconds(interval));
  }
}

void OverloadManager::update_withdrawals() {
  const MonotonicTime now = context_.get_time();
  const double pressure = std::max(predict_utilization(), get_queue_pressure());
  // Refused joins get free capacity before a rendition returns.
  if (is_refusing_joins() || triggers_.is_saturated() || pressure >= kBusyUtilization) {
    busy_time_ = now;
  }
  // The capacity for a refused join comes from lower ranks at once, if they have any.
  for (int rank = kPriorityCount - 1; rank > 0; --rank) {
    if (is_refusing_joins(rank) && is_loaded() &&
        (triggers_.get_utilization() >= kBusyUtilization ||
         get_queue_pressure() >= get_busy_queue_pressure()) &&
        demand_.get_lowest_share(rank - 1, kRequestOverheadBps) < kMaxRelievedShare &&
        ladder_.withdraw_below(now, rank)) {
      return handle_withdrawal_change(true);
    }
  }
  if (now - ladder_.get_change_time() < kSettleDuration) return;
  if (needs_withdrawal() || needs_relay_withdrawal()) {
    withdraws_from_peers_ |= needs_relay_withdrawal();
    // If the lowest renditions keep the uplink busy, no others fit.
    const bool needs_lowest = !triggers_.is_cpu_bound() && is_refusing_joins() &&
                              predict_lowest_utilization(kPriorityCount - 1) >= kBusyUtilization;
    if (needs_lowest ? ladder_.withdraw_below(now, kPriorityCount) : ladder_.withdraw_next(now)) {
      handle_withdrawal_change(true);
    }
  } else if (busy_time_ < now) {
    WithdrawalLadder::Shares shares{};
    for (int rank = 0; rank < kPriorityCount; ++rank) {
      shares.at(rank) = withdraws_from_peers_ ? 1 : demand_.get_share(rank);
    }
    if (ladder_.restore_renditions(now, pressure, shares, now - busy_time_ >= kSettleDuration)) {
      handle_withdrawal_change(false);
    }
    withdraws_from_peers_ &= ladder_.get_max_count() > 0;
  }
}

void OverloadManager::handle_withdrawal_change(bool is_withdrawal) {
  busy_time_ = context_.get_time();
  has_withdrawn_ |= is_withdrawal;
  if (is_withdrawal) count_action(Action::kRendition);
  context_.report(
      {.severity = Severity::kWarning,
       .name = "bandwidth_shedding_changed",
       .detail = fmt::format("utilization={:.2f}, capacity_mbps={:.0f}, withdrawn={}, "
                             "withdrawn_low={}, withdrawn_high={}",
                             triggers_.get_utilization(), triggers_.get_capacity_bps() / 1e6,
                             ladder_.get_count(1), ladder_.get_count(0), ladder_.get_count(2))});
}

int OverloadManager::get_level() const {
  const std::array<bool, kActionNames.size()> is_in_force{
      is_short_of_rewind_capacity(),
      is_withholding_parts(),
      (context_.get_time() - stream_refusal_time_ < kRefusalLifetime),
      is_refusing_joins(),
      is_withdrawing(),
      audience_limiter_.is_shedding()};
  return static_cast<int>(is_in_force.rend() -
                          std::find(is_in_force.rbegin(), is_in_force.rend(), true));
}

void OverloadManager::report_level() {
  const int level = get_level();
  if (level == reported_level_ ||
      !report_throttle_.try_acquire(context_.get_time(), kReportInterval)) {
    return;
  }
  reported_level_ = level;
  const auto& pressures = triggers_.get_pressures();
  const auto highest = std::ranges::max_element(pressures);
  context_.report({.name = "overload_level_changed",
                   .detail = fmt::format("level={}, trigger={}, pressure={:.2f}", level,
                                         kTriggerNames.at(highest - pressures.begin()), *highest)});
}

bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number, std::size_t withdrawn_count) {
  return number - kSourceLog < withdrawn_count && number + 1 < get_log_count(config);
}

}  // namespace vmesh::delivery
