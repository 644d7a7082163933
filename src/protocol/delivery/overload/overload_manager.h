#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "delivery/admission/join_forecast.h"
#include "delivery/overload/audience_limiter.h"
#include "delivery/overload/connection_limiter.h"
#include "delivery/overload/cpu_limiter.h"
#include "delivery/overload/demand_meter.h"
#include "delivery/overload/handshake_limiter.h"
#include "delivery/overload/join_rate_limiter.h"
#include "delivery/overload/load_triggers.h"
#include "delivery/overload/peak_hold.h"
#include "delivery/overload/relay_withdrawals.h"
#include "delivery/overload/retry_schedule.h"
#include "delivery/overload/withdrawal_ladder.h"
#include "delivery/relay/token_bucket.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// In the order in which a node takes them. The level is one more than the last that is in force.
enum class Action : std::uint8_t { kRewind, kParts, kStream, kJoin, kRendition, kViewer };
inline constexpr std::array<std::string_view, 6> kActionNames{"rewind", "parts",     "stream",
                                                              "join",   "rendition", "viewer"};

// Decides all that a node sheds of its viewers and its relaying, from the pressures of
// LoadTriggers. It takes an action on a channel only with all actions that relieve it on those of
// lower priority. Performs no I/O. See journal/overload-manager.md.
class OverloadManager {
 public:
  struct Status {
    int level = 0;
    std::array<double, kTriggerNames.size()> pressures{};
    std::array<std::uint64_t, kActionNames.size()> shed_counts{};
    std::size_t withdrawn_count = 0;  // Of the lowest priority that the node serves.
    double utilization = 0;
    // The limits of the viewer server. See http::ViewerLimits.
    double egress_limit_bps = 0;
    double cpu_limit_cores = 0;
    double join_share = 0;
    double connection_share = 1;
    double handshake_limit = 0;
    bool is_short_of_cpu = false;
    bool deflects_viewers = false;
    ViewerOrder max_viewer_order = kLastViewerOrder;
    Duration shed_retry_delay{};
    Duration steering_interval{};
    bool repeats_refusals = false;
    bool sends_progress = false;
  };

  explicit OverloadManager(Context& context);

  // `stream_count` renditions are subscribed.
  void handle_resource_sample(const ResourceSample& sample, std::size_t stream_count = 0);
  void set_log_delay(Duration delay) { triggers_.set_log_delay(delay); }
  // Call for each request of the viewer server, and for its response.
  void record_request(const ViewerRequest& request) {
    triggers_.get_confirmations().record_request(request, context_.get_time());
  }
  void record_response(const ViewerResponse& response) {
    triggers_.get_confirmations().record_response(response, context_.get_time());
  }
  void record_peer(const NodeId& peer) { triggers_.record_peer(peer); }
  // Records that viewers or peers request `config`, so that shedding can reach its lowest
  // rendition.
  void register_ladder(const pb::ChannelConfig& config);
  // Records `request_count` requests for a live segment of log `number`.
  void record_segment_requests(const pb::ChannelConfig& config, LogNumber number,
                               std::uint32_t request_count);

  // Call before any work for a join. Reserves capacity for the viewer if it is admitted, and unless
  // the node already carries the channel, for its stream too.
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::ChannelConfig& config,
                                            const pb::AdmitRequest& request, bool is_carried);
  // Call at the entry node, before any work for the join of a viewer that is admitted already.
  [[nodiscard]] bool admit_rejoin();
  // True while a queue limits joins, and so is why one may time out.
  [[nodiscard]] bool is_congested() const;
  // Call before sending an AdmitRequest. While this node is busy, each takes from a budget that
  // record_remote_admission refills, so a full fleet refuses joins without messages.
  [[nodiscard]] bool admit_remote_request();
  void record_remote_admission();
  // Call before subscribing to a channel that the node does not carry, for a peer or for a viewer.
  [[nodiscard]] bool admit_channel(const pb::ChannelConfig& config);
  [[nodiscard]] bool admit_viewer_channel(const pb::ChannelConfig& config);
  // Call before subscribing to the segments of log `number`.
  [[nodiscard]] bool admit_rendition(const pb::ChannelConfig& config, LogNumber number);
  // Returns whether a segment of `size` bytes that has left its playlist may be served. While
  // rewind is refused, a small share of the capacity remains for it.
  [[nodiscard]] bool admit_rewind(const pb::ChannelConfig& config, std::uint64_t size);
  [[nodiscard]] bool is_refusing_rewind(const pb::ChannelConfig& config) const;
  // False while queues delay refusals anyway. A client whose timeout comes first gets no
  // Retry-After, and returns at once.
  [[nodiscard]] bool may_delay_refusals() const;
  // Counts `count` joins that the viewer threads have refused, and schedules their retries.
  void record_refusals(std::uint32_t count, bool is_secure);
  // Returns Retry-After for a refused join, and counts it.
  [[nodiscard]] int schedule_retry_s(bool is_secure);

  // The top renditions of `config` that this node does not offer.
  [[nodiscard]] std::size_t get_withdrawn_count(const pb::ChannelConfig& config) const;
  [[nodiscard]] bool is_withdrawing() const { return ladder_.get_max_count() > 0; }
  // Those that its subscribers must not offer either. See DeliveryMessage.withdrawn_count.
  [[nodiscard]] std::size_t get_unrelayed_count(const pb::ChannelConfig& config) const;
  // Call for each message of another node.
  void record_source_withdrawal(const NodeId& source, ChannelId channel_id,
                                const pb::DeliveryMessage& message);
  // True if a rendition has been withdrawn since the last call.
  [[nodiscard]] bool take_withdrawal() { return std::exchange(has_withdrawn_, false); }

  // Without queue pressure, which a move of viewers to further nodes would only raise.
  [[nodiscard]] double get_spare_utilization() const;
  // True if the viewer threads are busier than the uplink.
  [[nodiscard]] bool is_cpu_bound() const { return triggers_.is_cpu_bound(); }
  [[nodiscard]] bool is_delivery_dominant() const { return triggers_.is_delivery_dominant(); }
  [[nodiscard]] Status get_status() const;
  void fill_report(pb::NodeReport& report) const;

 private:
  using Bound = pb::AdmitRequest::Bound;

  // 0 unless the node has enough viewers or streams that shedding them could shorten a queue.
  [[nodiscard]] double get_queue_pressure() const;
  [[nodiscard]] double get_stream_pressure() const;
  [[nodiscard]] bool refuse_stream();  // Counts it, and returns false.
  [[nodiscard]] bool has_load() const;
  [[nodiscard]] double get_delay_ratio() const;
  [[nodiscard]] double get_forecast_utilization() const;
  [[nodiscard]] double predict_utilization() const;
  // The same, once every viewer up to `rank` has stepped down to its lowest rendition.
  [[nodiscard]] double predict_lowest_utilization(int rank) const;
  // Likewise, of the queues.
  [[nodiscard]] double predict_queue_pressure(int rank) const;
  // Of the delivery core, with the streams that have just been opened or reserved.
  [[nodiscard]] double predict_relay_pressure() const;
  [[nodiscard]] double get_busy_queue_pressure() const;

  [[nodiscard]] bool has_capacity(Bound bound, int rank, bool is_carried = true) const;
  // False if only a burst of joins can be why one is refused.
  [[nodiscard]] bool is_loaded() const;
  [[nodiscard]] AudienceLimiter::Load classify_load() const;
  // True while a queue is long enough that every further packet and wakeup matters.
  [[nodiscard]] bool has_queue() const;
  [[nodiscard]] bool are_handshakes_excessive() const;
  [[nodiscard]] bool is_short_of_cpu() const;
  [[nodiscard]] bool is_short_of_rewind_capacity() const;
  [[nodiscard]] bool is_withholding_parts() const;
  // True shortly after a refusal of `min_rank` or above.
  [[nodiscard]] bool is_refusing_joins(int min_rank = 0) const;
  // True while ranks below `rank` can still free capacity, or have just done so.
  [[nodiscard]] bool is_spared(int rank) const;
  [[nodiscard]] bool needs_withdrawal() const;
  [[nodiscard]] bool needs_relay_withdrawal() const;
  void update_limits();
  void update_audience_limits(const ResourceSample& sample, Duration interval);
  void update_peaks(Duration interval);
  void update_withdrawals();
  void handle_withdrawal_change(bool is_withdrawal);
  [[nodiscard]] int get_level() const;
  void report_level();
  void count_action(Action action) { ++shed_counts_.at(static_cast<std::size_t>(action)); }

  Context& context_;
  LoadTriggers triggers_;
  JoinForecast forecast_;
  DemandMeter demand_;
  WithdrawalLadder ladder_;
  RelayWithdrawals source_withdrawals_;
  RetrySchedule retry_schedule_;
  AudienceLimiter audience_limiter_;
  JoinRateLimiter join_limiter_;
  TokenBucket rejoins_{/*capacity=*/8, /*tokens_per_second=*/1};
  TokenBucket stray_channels_{/*capacity=*/16, /*tokens_per_second=*/0.3};
  ConnectionLimiter connection_limiter_;
  CpuLimiter cpu_limiter_;
  HandshakeLimiter handshake_limiter_;
  TokenBucket remote_requests_{/*capacity=*/32, /*tokens_per_second=*/4};
  std::uint64_t viewer_connection_count_ = 0;
  std::size_t stream_count_ = 0;
  // What the admitted viewers may reach at their lowest renditions.
  double full_utilization_ = 0;
  double full_queue_pressure_ = 0;
  double refusal_count_ = 0;  // Of the joins that entered here. It decays.
  bool has_waiting_viewers_ = false;
  double held_delay_ratio_ = 1;  // See JoinRateLimiter::add_sample.
  std::uint64_t admission_total_ = 0;
  // These decay until the triggers show their load.
  double new_viewer_count_ = 0;
  double new_stream_count_ = 0;
  MonotonicTime sample_time_ = kDistantPast;
  // The channels that the node did not carry when it admitted a viewer, with the time of that.
  std::map<ChannelId, MonotonicTime> reserved_channels_;
  // Of the last join at BOUND_CAPACITY, by rank.
  std::array<MonotonicTime, kPriorityCount> refusal_times_{kDistantPast, kDistantPast,
                                                           kDistantPast};
  MonotonicTime episode_time_;  // Of the last sample before the present series of refusals.
  PeakHold held_utilization_;
  PeakHold held_queue_pressure_;
  MonotonicTime stream_refusal_time_ = kDistantPast;
  MonotonicTime busy_time_ = kDistantPast;  // Of the last change, refusal or high pressure.
  MonotonicTime next_rewind_time_ = kDistantPast;
  bool has_withdrawn_ = false;
  bool withdraws_from_peers_ = false;  // Relaying was the load at one of the present withdrawals.
  int reported_level_ = 0;
  Throttle report_throttle_;
  std::array<std::uint64_t, kActionNames.size()> shed_counts_{};
};

// True if a node that withdraws `withdrawn_count` top renditions does not offer log `number`. Never
// true for the lowest rendition.
[[nodiscard]] bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number,
                                std::size_t withdrawn_count);

}  // namespace vmesh::delivery
