#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "delivery/relay/subscriber_table.h"
#include "log/saved_segments.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Serves subscriptions, barriers and fetches from this node's own replicas. Never forwards a
// request. `saved_segments` must run no callback after this object is destroyed.
class Origin {
 public:
  Origin(Context& context, SegmentSender& sender, log::SavedSegments& saved_segments);
  Origin(const Origin&) = delete;
  Origin& operator=(const Origin&) = delete;

  void handle_request(const NodeId& source, const pb::ChannelConfig& config, LogNumber number,
                      const pb::DeliveryMessage& request);
  // Call after each batch of the replicas' changes, so that a ladder's renditions share messages.
  void finish_batch();
  void remove_expired();
  [[nodiscard]] std::uint32_t get_audience(LogId log_id) const;

 private:
  // The last published live edge of a rendition.
  struct Position {
    MediaId next_part{0, 0};
    MonotonicTime tail_time = kDistantPast;  // When the next segment is nearly complete.
  };
  struct Publication {
    Publication(Origin& origin, const pb::ChannelConfig& config);

    SubscriberTable subscribers;
    std::vector<Position> positions;  // By log number.
  };
  struct Barrier {
    NodeId source;
    ChannelId channel_id = 0;
    pb::BarrierRequest request;
    pb::Incarnations incarnations;
    pb::DeliveryMessage reply;
    bool is_collecting = true;  // A send of `reply` will follow.
  };
  struct Read {
    MonotonicTime start_time;
    std::map<std::pair<NodeId, MediaId>, pb::FetchRequest> requests;
  };

  [[nodiscard]] Sequence get_retention_floor(LogId log_id) const;
  [[nodiscard]] RenditionView get_view(LogId log_id) const;
  void handle_subscribe(const NodeId& source, const pb::ChannelConfig& config,
                        const pb::Subscribe& request);
  void handle_barrier(const NodeId& source, const pb::ChannelConfig& config,
                      const pb::BarrierRequest& request);
  void send_reply(Barrier& barrier);
  void handle_fetch(const NodeId& source, LogId log_id, const pb::FetchRequest& request);
  void finish_read(SegmentKey key, const log::SegmentRead& result);
  void publish_change(LogId log_id, const pb::LiveEdge& live_edge, const SegmentPointer& segment);
  void publish_chunks(LogId log_id, const PartialSegment& partial);

  Context& context_;
  SegmentSender& sender_;
  log::SavedSegments& saved_segments_;
  std::map<ChannelId, Publication> publications_;
  std::set<ChannelId> changed_channels_;                      // In the current batch.
  std::vector<std::shared_ptr<Barrier>> confirmed_barriers_;  // Likewise.
  // Retention floors from barrier requests, until the replica has reached them.
  std::map<LogId, Sequence> raised_floors_;
  std::map<SegmentKey, Read> reads_;  // Concurrent fetches of a segment share one read.
};

}  // namespace vmesh::delivery
