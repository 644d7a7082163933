#pragma once

#include <cstdint>

#include "delivery/egress_meter.h"
#include "delivery/load_shedder.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::delivery {

// A node's uplink budget: which joins it admits, and what it sheds. With
// Settings::self.uplink_bps = 0 the budget is unlimited.
class Admission {
 public:
  explicit Admission(Context& context) : context_(context) {}

  void handle_resource_sample(const ResourceSample& sample);
  // Records that viewers watch `config`, so that shedding can reach its lowest rendition.
  void register_ladder(const pb::ChannelConfig& config);
  // Reserves bandwidth for the viewer if it is admitted.
  [[nodiscard]] pb::AdmitReply admit_viewer(const pb::AdmitRequest& request);

  // Returns whether a segment of `size` bytes that has left its playlist may be served. While
  // rewind is shed, a small share of the uplink remains for it.
  [[nodiscard]] bool admit_rewind(std::uint64_t size);
  [[nodiscard]] bool is_refusing_rewind() const { return shedder_.is_refusing_rewind(); }

  [[nodiscard]] std::size_t get_withdrawn_count() const { return shedder_.get_withdrawn_count(); }
  void fill_report(pb::NodeReport& report) const;

 private:
  void decay_rates();
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] double compute_utilization(double rate_bps) const;
  [[nodiscard]] double estimate_demand() const;
  [[nodiscard]] double estimate_bitrate_bps(const pb::AdmitRequest& request) const;
  [[nodiscard]] bool has_room(const pb::AdmitRequest& request) const;

  Context& context_;
  EgressMeter meter_;
  LoadShedder shedder_;
  std::size_t max_withdrawn_count_ = 0;
  std::uint64_t viewer_connection_count_ = 0;
  // Bitrates of recent joins, which decay as the meter starts to include them.
  double reserved_bps_ = 0;
  // Weighted share of the uplink of the joins refused at BOUND_CAPACITY. Decays likewise.
  double refused_utilization_ = 0;
  MonotonicTime decay_time_ = kDistantPast;
  MonotonicTime drained_time_ = context_.get_time();  // When responses last had almost no queue.
  MonotonicTime saturation_time_ = kDistantPast;      // When responses last waited too long.
  // When the viewers admitted so far will have their first segments.
  MonotonicTime startup_drain_time_ = kDistantPast;
  MonotonicTime next_rewind_time_ = kDistantPast;
};

// True if a node that withdraws `withdrawn_count` top renditions does not offer log `number`. Never
// true for the lowest rendition.
[[nodiscard]] bool is_withdrawn(const pb::ChannelConfig& config, LogNumber number,
                                std::size_t withdrawn_count);

}  // namespace vmesh::delivery
