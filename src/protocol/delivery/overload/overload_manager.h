#pragma once

#include <cstdint>

#include "delivery/admission/join_forecast.h"
#include "delivery/overload/bitrate_meter.h"
#include "delivery/overload/load_monitor.h"
#include "delivery/relay/token_bucket.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// Keeps a node's viewers within its measured capacity. LoadMonitor has the one trigger, a
// utilization. As that rises, the actions are to refuse rewind, offer no parts to joins, withdraw
// top renditions, and refuse joins. See journal/overload-controller.md.
class OverloadManager {
 public:
  explicit OverloadManager(Context& context) : context_(context), monitor_(context) {}

  void record_peer(const NodeId& peer) { monitor_.record_peer(peer); }
  void handle_resource_sample(const ResourceSample& sample);
  // Records that viewers watch `config`, so that shedding can reach its lowest rendition.
  void register_ladder(const pb::ChannelConfig& config);
  // Records `request_count` requests for a live segment of log `number`.
  void record_segment_requests(const pb::ChannelConfig& config, LogNumber number,
                               std::uint32_t request_count);
  void set_log_delay(Duration delay) { log_delay_ = delay; }
  [[nodiscard]] bool is_delivery_dominant() const { return monitor_.is_delivery_dominant(); }
  // Call before any work for a join. Reserves capacity for the viewer if it is admitted, and unless
  // the node already carries the channel, for its stream too.
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::ChannelConfig& config,
                                            const pb::AdmitRequest& request, bool is_carried);
  // Call before sending an AdmitRequest. While this node is busy, each takes from a budget that
  // record_remote_admission refills, so a full fleet refuses joins without messages.
  [[nodiscard]] bool admit_remote_request();
  void record_remote_admission();
  // Returns Retry-After for a refused join. Each gets the next free time in a schedule, so retries
  // take a fixed share of the node, however many viewers wait.
  [[nodiscard]] int schedule_retry_s(bool is_secure);

  // Returns whether a segment of `size` bytes that has left its playlist may be served. While
  // rewind is refused, a small share of the capacity remains for it.
  [[nodiscard]] bool admit_rewind(const pb::ChannelConfig& config, std::uint64_t size);
  [[nodiscard]] bool is_refusing_rewind() const;
  [[nodiscard]] bool is_refusing_rewind(const pb::ChannelConfig&) const {
    return is_refusing_rewind();
  }

  // True while the viewer threads are the busiest resource, and joins go to other nodes first.
  [[nodiscard]] bool is_short_of_cpu() const;
  // True if the node is saturated with nothing left to withdraw. Viewers that arrive from their
  // other pathway would stay, since slow viewers never try a withdrawn rendition again.
  [[nodiscard]] bool is_deflecting_viewers() const;

  [[nodiscard]] double get_spare_utilization() const;
  [[nodiscard]] std::size_t get_withdrawn_count() const { return withdrawn_count_; }
  [[nodiscard]] std::size_t get_withdrawn_count(const pb::ChannelConfig&) const {
    return withdrawn_count_;
  }
  // True if a rendition has been withdrawn since the last call.
  [[nodiscard]] bool take_withdrawal() { return std::exchange(has_withdrawn_, false); }
  [[nodiscard]] const LoadMonitor& get_monitor() const { return monitor_; }
  void fill_report(pb::NodeReport& report) const;

 private:
  struct Restoration {
    MonotonicTime time = kDistantPast;
    std::size_t withdrawn_count = 0;  // Before it, like the utilization.
    double utilization = 0;
  };

  [[nodiscard]] bool is_withholding_parts() const;
  [[nodiscard]] bool is_refusing_joins() const;
  [[nodiscard]] double get_forecast_utilization() const;
  [[nodiscard]] double predict_utilization() const;
  // The same, once every viewer has stepped down to its lowest rendition.
  [[nodiscard]] double predict_lowest_utilization() const;
  [[nodiscard]] bool needs_withdrawal() const;
  void withdraw_rendition();
  void restore_renditions();
  void set_withdrawn_count(std::size_t count);
  [[nodiscard]] bool has_capacity(pb::AdmitRequest::Bound bound) const;
  // Returns the utilization that the admitted viewers may reach at their lowest renditions.
  [[nodiscard]] double compute_full_utilization() const;

  Context& context_;
  LoadMonitor monitor_;
  JoinForecast forecast_;
  BitrateMeter bitrates_;
  std::uint64_t viewer_connection_count_ = 0;
  TokenBucket remote_requests_{32, 8};
  Duration log_delay_{};
  bool has_withdrawn_ = false;
  std::size_t withdrawn_count_ = 0;
  std::size_t max_withdrawn_count_ = 0;
  MonotonicTime change_time_ = kDistantPast;   // Of withdrawn_count_.
  MonotonicTime refusal_time_ = kDistantPast;  // Of the last join, at BOUND_CAPACITY.
  MonotonicTime busy_time_ = kDistantPast;     // Of the last change, refusal or high utilization.
  Restoration restoration_;                    // The last one.
  Restoration failed_restoration_;             // The last that a withdrawal soon followed.
  MonotonicTime next_retry_time_ = kDistantPast;
  MonotonicTime next_rewind_time_ = kDistantPast;
};

// True if a node that withdraws `withdrawn_count` top renditions does not offer log `number`. Never
// true for the lowest rendition.
[[nodiscard]] bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number,
                                std::size_t withdrawn_count);

}  // namespace vmesh::delivery
