#pragma once

#include <map>

#include "runtime/context.h"

namespace vmesh::transcode {

// Decides whether a rendition is encoded. One of an on-demand channel needs the channel's threshold
// of viewers, and one that joins omit as larger than the input needs a viewer of its own. Each also
// runs for a minute afterwards.
class RenditionDemand {
 public:
  // `checkpoint` is the one from which the primary continues.
  RenditionDemand(const Context& context, LogId log_id, const pb::Checkpoint& checkpoint);

  void handle_report(const NodeId& replica, const pb::Demand& demand);
  // Call for each frame.
  void observe_input(const pb::FrameState& input);

  [[nodiscard]] bool is_required() const;
  // False until the replicas have had the time to report.
  [[nodiscard]] bool is_known() const;
  // Estimated viewers of this rendition.
  [[nodiscard]] std::uint64_t get_audience() const { return sum_reports(&pb::Demand::audience); }
  // Lets a successor continue the minute.
  void fill_checkpoint(pb::Checkpoint& checkpoint) const;

 private:
  struct Report {
    pb::Demand demand;
    MonotonicTime time;
  };

  [[nodiscard]] const pb::ChannelConfig& get_channel() const;
  [[nodiscard]] bool needs_viewers() const;
  [[nodiscard]] bool reaches_threshold() const;
  [[nodiscard]] Duration get_demand_age() const {
    return context_.get_time() - (is_unlisted_ ? viewer_time_ : threshold_time_);
  }
  [[nodiscard]] std::uint64_t sum_reports(std::uint32_t (pb::Demand::*get_count)() const) const;

  const Context& context_;
  LogId log_id_;
  MonotonicTime start_time_ = context_.get_time();
  MonotonicTime threshold_time_ = kDistantPast;  // When the channel last had enough viewers.
  MonotonicTime viewer_time_ = kDistantPast;     // When the rendition last had one.
  std::map<NodeId, Report> reports_;             // By replica.
  bool is_unlisted_ = false;
};

}  // namespace vmesh::transcode
