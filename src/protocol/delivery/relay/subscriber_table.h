#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "core/partial_segment.h"
#include "delivery/relay/segment_sender.h"
#include "proto/delivery.pb.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// The subscribers of one rendition at a replica or a relay. A subscription lapses unless renewed.
//
// A relay pushes to about the square root of its edges, and assigns each other edge one of those as
// its feeder. Invariant: a subscriber's feeder is a subscriber that has `accepts_feeder` and no
// feeder.
class SubscriberTable {
 public:
  SubscriberTable(Context& context, SegmentSender& sender, LogId log_id)
      : context_(context), sender_(sender), log_id_(log_id) {}

  // Applies `request` and answers it. `live_edge` is null if the publisher has none yet.
  void handle_subscribe(const NodeId& source, const pb::Subscribe& request,
                        const pb::LiveEdge* live_edge, bool connected);

  // Sends a notice to every subscriber.
  void publish_live_edge(const pb::LiveEdge& live_edge);
  // Sends each subscriber for which is_pushed is true the bytes of `partial` that it lacks, unless
  // they are few or the uplink is busy.
  void publish_chunks(const PartialSegment& partial);
  // Sends those subscribers `segment`, which may be a part, without the bytes that they have got as
  // chunks or parts.
  void publish_segment(const pb::LiveEdge& live_edge, const SegmentPointer& segment);
  // Makes later notices state that nothing before `media_id` will be pushed.
  void skip_pushes(MediaId media_id);

  void remove_expired();
  // Later notices carry the highest such value.
  void raise_retention_floor(Sequence floor) {
    retention_floor_ = std::max(retention_floor_, floor);
  }

  [[nodiscard]] Sequence get_retention_floor() const { return retention_floor_; }
  [[nodiscard]] bool is_pushed(const NodeId& node_id, MediaId media_id) const;
  [[nodiscard]] bool has_push_subscriber() const { return push_count_ > 0; }
  // Returns the sum of the audiences that the push subscribers reported.
  [[nodiscard]] std::uint32_t get_audience() const;
  [[nodiscard]] bool is_empty() const { return subscribers_.empty(); }

 private:
  struct Subscriber {
    std::uint64_t token = 0;
    MonotonicTime renewal_time;
    bool push = false;
    bool accepts_feeder = false;  // Implies `push`.
    NodeId feeder_id;             // Empty unless another edge supplies the segments.
    std::uint32_t audience = 0;
    std::optional<MediaId> first_push_id;  // Empty unless this node pushes.
    bool accepts_chunks = false;
    Sequence chunk_sequence = 0;
    std::size_t sent_chunk_size = 0;  // Of segment chunk_sequence.

    [[nodiscard]] std::size_t get_sent_size(Sequence sequence) const {
      return sequence == chunk_sequence ? sent_chunk_size : 0;
    }
  };

  [[nodiscard]] pb::DeliveryMessage create_notice(Subscriber& subscriber,
                                                  const pb::LiveEdge* live_edge) const;
  void set_push(Subscriber& subscriber, bool push);
  // Returns the feeder for `node_id`, or an empty id if this node should push to it.
  [[nodiscard]] NodeId select_feeder(const NodeId& node_id) const;
  // Makes this node push to the subscribers whose feeder is `feeder_id`.
  void release_leaves(const NodeId& feeder_id);

  Context& context_;
  SegmentSender& sender_;
  LogId log_id_;
  std::map<NodeId, Subscriber> subscribers_;
  std::size_t push_count_ = 0;
  Sequence retention_floor_ = 0;
};

}  // namespace vmesh::delivery
