#pragma once

// Helpers for the messages that replicas and relays both send.

#include "core/parts.h"
#include "proto/delivery.pb.h"
#include "runtime/context.h"

namespace vmesh::delivery {

inline constexpr Duration kMinReplyTimeout = 150ms;

// Returns the time after which a peer counts as having left a request unanswered.
[[nodiscard]] Duration get_reply_timeout(const LinkEstimate& link);
[[nodiscard]] inline Duration get_reply_timeout(const Context& context, const NodeId& peer) {
  return get_reply_timeout(context.get_link(peer));
}

// Sends `body` in an envelope for `log_id`, on Lane::kBulk if it carries bytes of a segment.
void send_message(Context& context, const NodeId& destination, LogId log_id,
                  pb::DeliveryMessage body, Payload payload = {});

// Returns the value of a next_log_index field. `live_edge` may be null.
[[nodiscard]] inline LogIndex get_next_log_index(const pb::LiveEdge* live_edge) {
  return live_edge == nullptr ? 0 : live_edge->log_index() + 1;
}

// Returns the entry of live_edge.window for `sequence`, or null.
[[nodiscard]] const pb::SegmentInfo* find_window_entry(const pb::LiveEdge& live_edge,
                                                       Sequence sequence);

// Returns the digest that `live_edge` has for a segment of its window or an open part, or null.
[[nodiscard]] const std::string* find_digest(const pb::LiveEdge& live_edge, MediaId media_id);

// What a replica or a relay has of one rendition.
struct RenditionView {
  const pb::LiveEdge* live_edge = nullptr;
  Sequence retention_floor = 0;
};

void fill_rendition_notice(LogNumber number, const RenditionView& view, bool includes_live_edge,
                           pb::RenditionNotice& notice);

// Returns 0 if `request` states none for the rendition.
[[nodiscard]] LogIndex find_next_log_index(const pb::Subscribe& request, LogNumber number);

// The reply has no rendition.
[[nodiscard]] pb::DeliveryMessage create_barrier_reply(const pb::BarrierRequest& request);
void add_reply_rendition(const pb::BarrierRequest& request, LogNumber number,
                         const RenditionView& view, bool is_confirmed, pb::BarrierReply& reply);

// Returns the Subscribe that `body` is or has, or an empty one.
[[nodiscard]] inline const pb::Subscribe& get_subscription(const pb::DeliveryMessage& body) {
  return body.has_barrier_request() ? body.barrier_request().subscription() : body.subscribe();
}

// True for a request for a subscription, a barrier, a fetch or a reply, but not for a cancellation.
[[nodiscard]] bool is_demand(const pb::DeliveryMessage& body);

// Requires is_demand(request).
[[nodiscard]] pb::DeliveryMessage create_busy_reply(const pb::DeliveryMessage& request,
                                                    Duration retry_delay);

// The reply has no segment.
[[nodiscard]] pb::DeliveryMessage create_fetch_reply(const pb::FetchRequest& request, bool expired);

}  // namespace vmesh::delivery
