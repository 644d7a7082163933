#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/partial_segment.h"
#include "delivery/relay/log_mask.h"
#include "delivery/relay/messages.h"
#include "delivery/relay/segment_sender.h"
#include "proto/delivery.pb.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// The subscribers of one channel at a replica or a relay. A subscription lapses unless renewed.
//
// A relay pushes to about the square root of its edges, and assigns each other edge one of those as
// its feeder. Invariant: a subscriber's feeder is a subscriber that has `accepts_feeder` and no
// feeder.
class SubscriberTable {
 public:
  using ViewSource = std::function<RenditionView(LogNumber)>;

  SubscriberTable(Context& context, SegmentSender& sender, ChannelId channel_id,
                  LogNumber log_count, ViewSource get_view);

  // Applies `request`, and answers it if it needs a reply or changes what this node sends.
  void handle_subscribe(const NodeId& source, const pb::Subscribe& request);
  void remove_expired();

  // Each makes the next send_notices tell the subscribers.
  void set_connected(bool connected);
  void record_live_edge_change(LogNumber number) { changed_mask_ |= get_log_bit(number); }
  // Sends each subscriber one notice of the changes since its last. One that gains nothing from
  // them yet gets it up to 30 ms later, together with the rest of the ladder.
  void send_notices();

  // Sends each subscriber for which is_pushed is true the bytes of `partial` that it lacks, unless
  // they are fewer than `min_size` or the uplink is busy.
  void publish_chunks(LogNumber number, const PartialSegment& partial, std::size_t min_size);
  // Sends those subscribers `segment`, which may be a part, without the bytes that they have got as
  // chunks or parts. A small segment travels in the next notice instead.
  void publish_segment(LogNumber number, const pb::LiveEdge& live_edge,
                       const SegmentPointer& segment);
  // Makes later notices state that nothing before `media_id` will be pushed.
  void skip_pushes(LogNumber number, MediaId media_id);

  [[nodiscard]] bool is_pushed(const NodeId& node_id, LogNumber number, MediaId media_id) const;
  // Each is the union over the subscribers.
  [[nodiscard]] LogMask get_notice_mask() const { return notice_mask_; }
  [[nodiscard]] LogMask get_push_mask() const { return push_mask_; }
  // Returns the sum of the audiences that the push subscribers reported.
  [[nodiscard]] std::uint32_t get_audience(LogNumber number) const;
  [[nodiscard]] bool is_empty() const { return subscribers_.empty(); }

 private:
  struct PushState {
    std::uint32_t audience = 0;
    std::optional<MediaId> first_push_id;  // Empty unless this node pushes.
    Sequence chunk_sequence = 0;
    std::size_t sent_chunk_size = 0;  // Of segment chunk_sequence.
    SegmentPointer inline_segment;    // For the next notice.

    [[nodiscard]] bool includes(MediaId media_id) const {
      return first_push_id && *first_push_id <= media_id;
    }
    [[nodiscard]] std::size_t get_sent_size(Sequence sequence) const {
      return sequence == chunk_sequence ? sent_chunk_size : 0;
    }
  };
  struct Subscriber {
    std::uint64_t token = 0;
    std::uint64_t request_number = 0;
    MonotonicTime renewal_time;
    LogMask notice_mask = 0;
    LogMask push_mask = 0;
    LogMask changed_mask = 0;     // The live edges that the next notice must have.
    bool needs_notice = false;    // At the next send_notices.
    bool accepts_feeder = false;  // Implies a push_mask.
    NodeId feeder_id;             // Empty unless another edge supplies the segments.
    Throttle feeder_throttle;
    std::vector<PushState> pushes;  // By log number.
  };

  // Returns true if the subscriber must learn of the result.
  bool apply_request(const NodeId& source, const pb::Subscribe& request, Subscriber& subscriber);
  [[nodiscard]] bool is_inline_size(const pb::SegmentInfo& info) const;
  // True if the subscriber's changes can wait for further ones.
  [[nodiscard]] bool can_defer_notice(const Subscriber& subscriber) const;
  void send_deferred_notices();
  // The notice has the live edges of `live_edge_mask`, and those that have changed.
  void send_notice(const NodeId& node_id, Subscriber& subscriber, LogMask live_edge_mask,
                   bool is_reply);
  void update_masks();
  // Returns the feeder for `node_id`, or an empty id if this node should push to it.
  [[nodiscard]] NodeId select_feeder(const NodeId& node_id, LogMask push_mask) const;
  // Makes this node push to the subscribers whose feeder is `feeder_id`.
  void release_leaves(const NodeId& feeder_id);

  Context& context_;
  SegmentSender& sender_;
  ChannelId channel_id_;
  LogNumber log_count_;
  ViewSource get_view_;
  std::map<NodeId, Subscriber> subscribers_;  // PeerLimiter bounds it.
  LogMask notice_mask_ = 0;
  LogMask push_mask_ = 0;
  LogMask changed_mask_ = 0;
  bool has_published_ = false;  // Since the last send_notices.
  bool connected_ = true;
  bool has_connection_changed_ = false;
  Timer deferral_timer_{context_.get_timers(), [this] { send_deferred_notices(); }};
};

}  // namespace vmesh::delivery
