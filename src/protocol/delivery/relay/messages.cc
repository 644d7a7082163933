#include "delivery/relay/messages.h"

#include "delivery/relay/push_message.h"

namespace vmesh::delivery {
namespace {

// A reply to a barrier or an admission request completes work that has begun, like a push.
MessageClass get_message_class(const pb::DeliveryMessage& body) {
  if (body.has_barrier_request()) return MessageClass::kBarrier;
  if (body.has_fetch_request() || body.has_fetch_reply()) return MessageClass::kFetch;
  return body.has_admit_request() ? MessageClass::kAdmission : MessageClass::kPush;
}

}  // namespace

Duration get_reply_timeout(const Context& context, const NodeId& peer) {
  return std::max(kMinReplyTimeout, 2 * context.get_link(peer).get_reply_timeout());
}

void send_message(Context& context, const NodeId& destination, LogId log_id,
                  pb::DeliveryMessage body, Payload payload) {
  const Lane lane = body.has_push() || body.has_chunk_push() || body.fetch_reply().has_segment()
                        ? Lane::kBulk
                        : Lane::kStream;
  const Urgency urgency = body.has_chunk_push() ? Urgency::kAhead : Urgency::kAwaited;
  const MessageClass message_class = get_message_class(body);
  pb::Message message = context.create_message(log_id);
  *message.mutable_delivery() = std::move(body);
  context.emit(SendMessage{destination, lane, std::move(message), std::move(payload), urgency,
                           message_class});
}

const pb::SegmentInfo* find_window_entry(const pb::LiveEdge& live_edge, Sequence sequence) {
  for (const pb::SegmentInfo& entry : live_edge.window()) {
    if (entry.sequence() == sequence) return &entry;
  }
  return nullptr;
}

const std::string* find_digest(const pb::LiveEdge& live_edge, MediaId media_id) {
  if (!media_id.is_part()) {
    const pb::SegmentInfo* entry = find_window_entry(live_edge, media_id.sequence);
    return entry == nullptr ? nullptr : &entry->digest();
  }
  if (media_id.sequence != live_edge.next_sequence() || media_id >= get_next_part(live_edge)) {
    return nullptr;
  }
  return &live_edge.open_segment().parts(static_cast<int>(media_id.part_index)).digest();
}

pb::DeliveryMessage create_push_message(std::uint64_t token, const pb::LiveEdge& live_edge) {
  pb::DeliveryMessage message;
  message.mutable_push()->set_token(token);
  *message.mutable_push()->mutable_live_edge() = live_edge;
  return message;
}

pb::DeliveryMessage create_barrier_reply(const pb::BarrierRequest& request,
                                         const pb::LiveEdge& live_edge) {
  pb::DeliveryMessage message;
  pb::BarrierReply& reply = *message.mutable_barrier_reply();
  reply.set_token(request.token());
  if (live_edge.log_index() >= request.next_log_index()) *reply.mutable_live_edge() = live_edge;
  return message;
}

pb::DeliveryMessage create_fetch_reply(const pb::FetchRequest& request, bool expired) {
  pb::DeliveryMessage message;
  pb::FetchReply& reply = *message.mutable_fetch_reply();
  reply.set_token(request.token());
  set_media_id(reply, get_media_id(request));
  reply.set_expired(expired);
  return message;
}

}  // namespace vmesh::delivery
