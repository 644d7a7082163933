#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "log/saved_segments.h"
#include "node/request_queue.h"

namespace vmesh::node {

// The delivery core's copy of this node's replicas, for the channels that are in use. Only
// read_segment involves the log core. A read barrier does not: the log core publishes each record
// that will change a playlist before it acknowledges the record.
class ReplicaMirror : public log::SavedSegments {
 public:
  ReplicaMirror(Context& context, RequestQueue& requests)
      : context_(context), requests_(requests) {}

  // True if the channel is mirrored. Any other one appears to have no replica. A mirror ends when
  // neither this function nor one of SavedSegments has named its channel for 15 s.
  [[nodiscard]] bool use_channel(ChannelId channel_id) const;
  // Runs `action` once the channel is mirrored. Drops it if too many are waiting.
  void start_mirror(ChannelId channel_id, std::function<void()> action);
  // Runs `handle_request` for a peer's request. Wakes the log core if that brings the first viewer
  // of a rendition, and the channel has an idle one.
  void observe_request(ChannelId channel_id, const std::function<void()>& handle_request);

  void apply_update(ReplicaState update);
  void apply_update(const LiveEdgeAdvanced& update);
  void apply_update(ChunksCommitted update);
  void apply_update(MirrorExpired update);
  void apply_update(const ReadResponse& update);
  // Call after each batch of updates. Until then, the mirror may disagree with the directory.
  void finish_batch();

  void remove_expired();
  // Sets `audiences`.
  void fill_status(DeliveryStatus& status) const;

  void set_listener(Listener listener) override { listener_ = std::move(listener); }
  [[nodiscard]] const pb::LiveEdge* find_live_edge(LogId log_id) const override;
  void confirm_live_edge(LogId log_id, std::function<void(const pb::LiveEdge&)> callback) override;
  [[nodiscard]] Sequence get_listing_floor(LogId log_id) const override;
  [[nodiscard]] pb::Incarnations get_incarnations(ChannelId channel_id) const override;
  [[nodiscard]] SegmentPointer find_open_part(LogId log_id, MediaId media_id) const override;
  void read_segment(SegmentKey key, std::function<void(const log::SegmentRead&)> callback) override;

 private:
  struct Confirmation {
    LogIndex last_index = 0;  // Of the pending changes at the request.
    MonotonicTime deadline;
    std::function<void(const pb::LiveEdge&)> callback;
  };
  struct Channel {
    std::optional<ReplicaState> state;  // Empty until the log core has answered StartMirror.
    std::map<LogNumber, std::deque<Confirmation>> confirmations;
    std::map<LogNumber, std::string> chunks;  // The payloads of each segment in progress.
    std::vector<std::function<void()>> actions;
    mutable MonotonicTime use_time;
    Throttle audience_throttle;
  };
  struct Read {
    MonotonicTime deadline;
    std::function<void(const log::SegmentRead&)> callback;
  };

  // Each returns null unless the channel is mirrored.
  [[nodiscard]] Channel* find_channel(ChannelId channel_id);
  [[nodiscard]] const RenditionState* find_rendition(LogId log_id) const;
  [[nodiscard]] std::map<LogNumber, std::uint32_t> get_audiences(ChannelId channel_id,
                                                                 const Channel& channel) const;
  void complete_confirmations(Channel& channel);

  Context& context_;
  RequestQueue& requests_;
  Listener listener_;
  std::map<ChannelId, Channel> channels_;
  std::set<ChannelId> updated_channels_;  // In the current batch.
  std::size_t action_count_ = 0;
  std::map<RequestId, Read> reads_;
  RequestId next_request_id_ = 1;
};

}  // namespace vmesh::node
