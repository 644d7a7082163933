#pragma once

#include <cstdint>

#include "delivery/load_monitor.h"
#include "delivery/load_shedder.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// Keeps a node's viewers within its measured capacity. LoadMonitor has the triggers. The actions,
// in order, are to pace viewers, refuse rewind, withdraw top renditions, and refuse joins.
class OverloadController {
 public:
  explicit OverloadController(Context& context) : context_(context), monitor_(context) {}

  void record_peer(const NodeId& peer) { monitor_.record_peer(peer); }
  void handle_resource_sample(const ResourceSample& sample);
  // Records that viewers watch `config`, so that shedding can reach its lowest rendition.
  void register_ladder(const pb::ChannelConfig& config);
  // Reserves capacity for the viewer if it is admitted.
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::AdmitRequest& request);
  [[nodiscard]] int draw_retry_after_s();  // For a refused join.

  // Returns whether a segment of `size` bytes that has left its playlist may be served. While
  // rewind is shed, a small share of the capacity remains for it.
  [[nodiscard]] bool admit_rewind(std::uint64_t size);
  [[nodiscard]] bool is_refusing_rewind() const { return shedder_.is_refusing_rewind(); }

  [[nodiscard]] std::size_t get_withdrawn_count() const { return shedder_.get_withdrawn_count(); }
  [[nodiscard]] const LoadMonitor& get_monitor() const { return monitor_; }
  void fill_report(pb::NodeReport& report) const;

 private:
  void decay_rates();
  [[nodiscard]] double estimate_demand() const;
  // Returns the utilization that the viewer of `request` is expected to add.
  [[nodiscard]] double estimate_join_load(const pb::AdmitRequest& request) const;
  [[nodiscard]] bool has_capacity(pb::AdmitRequest::Bound bound) const;

  Context& context_;
  LoadMonitor monitor_;
  LoadShedder shedder_;
  std::size_t max_withdrawn_count_ = 0;
  std::uint64_t viewer_connection_count_ = 0;
  std::uint64_t viewer_start_total_ = 0;
  double retry_factor_ = 1;
  // These decay from decay_time_. A join is due once its viewer has had the time to start.
  double reserved_utilization_ = 0;  // Of the joins that the monitor does not show yet.
  double new_join_count_ = 0;
  double due_join_count_ = 0;
  double start_count_ = 0;
  MonotonicTime decay_time_ = kDistantPast;
  // When the viewers admitted so far will have their first segments.
  MonotonicTime startup_drain_time_ = kDistantPast;
  MonotonicTime refusal_time_ = kDistantPast;  // Of the last join, at BOUND_CAPACITY.
  MonotonicTime next_rewind_time_ = kDistantPast;
};

// True if a node that withdraws `withdrawn_count` top renditions does not offer log `number`. Never
// true for the lowest rendition.
[[nodiscard]] bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number,
                                std::size_t withdrawn_count);

}  // namespace vmesh::delivery
