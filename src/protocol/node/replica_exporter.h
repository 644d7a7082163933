#pragma once

#include <map>
#include <set>

#include "log/replica_service.h"
#include "node/update_publisher.h"

namespace vmesh::node {

// The log core's side of ReplicaMirror. It publishes the replicas of the channels that the delivery
// core mirrors, and costs nothing for the others.
class ReplicaExporter {
 public:
  ReplicaExporter(Context& context, log::ReplicaService& replicas, UpdatePublisher& publisher);
  ReplicaExporter(const ReplicaExporter&) = delete;
  ReplicaExporter& operator=(const ReplicaExporter&) = delete;

  void start_export(ChannelId channel_id);
  void handle_status(const DeliveryStatus& status);
  void handle_audience(const AudienceGained& gain);
  void handle_read(const ReadRequest& request);
  void handle_channel_change(ChannelId channel_id);
  // Call for each input that may add a record or an incarnation to the channel's replica.
  void mark_changed(ChannelId channel_id);
  // Call at the end of each input.
  void publish_changes();

  // Returns the estimated viewers that this node's replica of `log_id` supplies.
  [[nodiscard]] std::uint32_t get_audience(LogId log_id) const;

 private:
  struct ExportedRendition {
    RenditionState state;        // As the mirror has it.
    LogIndex edge_index = 0;     // See log::RenditionView.
    std::size_t chunk_size = 0;  // Published bytes of the segment in progress.
    bool has_new_edge = false;   // Since the last ReplicaState.
  };
  struct ExportedChannel {
    pb::Incarnations incarnations;
    std::map<LogNumber, ExportedRendition> renditions;
    std::map<LogNumber, std::uint32_t> audiences;
    bool is_new = true;
    bool needs_full_state = true;
  };

  void publish_live_edge(LogId log_id, const pb::LiveEdge& live_edge,
                         const SegmentPointer& segment);
  void publish_chunks(LogId log_id, const PartialSegment& partial);
  void publish_state(ChannelId channel_id, ExportedChannel& channel);
  // Returns true if the state has changed.
  bool update_rendition(LogId log_id, ExportedRendition& rendition, bool replaces_edge);
  // Finds the changes that time causes, such as a higher listing floor.
  void refresh_channels();

  Context& context_;
  log::ReplicaService& replicas_;
  UpdatePublisher& publisher_;
  std::map<ChannelId, ExportedChannel> channels_;
  std::set<ChannelId> changed_channels_;
  Throttle refresh_throttle_;
};

}  // namespace vmesh::node
