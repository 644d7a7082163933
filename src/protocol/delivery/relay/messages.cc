#include "delivery/relay/messages.h"

#include "delivery/relay/log_mask.h"
#include "delivery/relay/push_message.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxEnvelopeSize = 128;  // What a pb::Message adds to its body.

// A reply to a barrier or an admission request completes work that has begun, like a push.
MessageClass get_message_class(const pb::DeliveryMessage& body) {
  if (body.has_barrier_request()) return MessageClass::kBarrier;
  if (body.has_fetch_request() || body.has_fetch_reply()) return MessageClass::kFetch;
  const bool is_new = body.has_admit_request() || body.subscribe().request_number() == 1;
  return is_new ? MessageClass::kAdmission : MessageClass::kPush;
}

// Nobody would notice a repair of these. A later request or another source makes up for their loss.
bool is_ahead(const pb::DeliveryMessage& body) {
  const pb::BarrierRequest& request = body.barrier_request();
  if (body.has_subscribe() || request.is_early() || request.is_routine()) {
    return !get_subscription(body).needs_reply();
  }
  const pb::BarrierReply& reply = body.barrier_reply();
  return body.has_chunk_push() || reply.is_early() || reply.is_routine() ||
         body.notice().is_redundant();
}

Lane select_lane(const pb::DeliveryMessage& body) {
  if (body.has_push() || body.has_chunk_push() || body.fetch_reply().has_segment()) {
    return Lane::kBulk;
  }
  // Its acknowledgement would be the only packet in the other direction, and a repair too late.
  const bool is_expendable = body.notice().is_redundant() && body.notice().connected() &&
                             body.ByteSizeLong() + kMaxEnvelopeSize <= kMaxDatagramMessageSize;
  return is_expendable ? Lane::kDatagram : Lane::kStream;
}

}  // namespace

Duration get_reply_timeout(const LinkEstimate& link) {
  return std::max(kMinReplyTimeout, 2 * std::max(link.get_reply_timeout(), link.get_load_delay()));
}

void send_message(Context& context, const NodeId& destination, LogId log_id,
                  pb::DeliveryMessage body, Payload payload) {
  const Lane lane = select_lane(body);
  const Urgency urgency = is_ahead(body) ? Urgency::kAhead : Urgency::kAwaited;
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

void fill_rendition_notice(LogNumber number, const RenditionView& view, bool includes_live_edge,
                           pb::RenditionNotice& notice) {
  notice.set_log_number(number);
  notice.set_next_log_index(get_next_log_index(view.live_edge));
  notice.set_retention_floor(view.retention_floor);
  if (includes_live_edge && view.live_edge != nullptr)
    *notice.mutable_live_edge() = *view.live_edge;
}

LogIndex find_next_log_index(const pb::Subscribe& request, LogNumber number) {
  const auto state =
      std::ranges::find(request.renditions(), number, &pb::RenditionState::log_number);
  return state == request.renditions().end() ? 0 : state->next_log_index();
}

pb::DeliveryMessage create_barrier_reply(const pb::BarrierRequest& request) {
  pb::DeliveryMessage message;
  message.mutable_barrier_reply()->set_token(request.token());
  message.mutable_barrier_reply()->set_subscription_token(request.subscription().token());
  message.mutable_barrier_reply()->set_is_early(request.is_early());
  message.mutable_barrier_reply()->set_is_routine(request.is_routine());
  return message;
}

void add_reply_rendition(const pb::BarrierRequest& request, LogNumber number,
                         const RenditionView& view, bool is_confirmed, pb::BarrierReply& reply) {
  const bool is_newer =
      get_next_log_index(view.live_edge) > find_next_log_index(request.subscription(), number);
  fill_rendition_notice(number, view, is_newer, *reply.add_renditions());
  if (is_confirmed) reply.set_confirmed_mask(reply.confirmed_mask() | get_log_bit(number));
}

bool is_demand(const pb::DeliveryMessage& body) {
  return body.subscribe().notice_mask() != 0 || body.subscribe().needs_reply() ||
         body.has_barrier_request() || body.has_fetch_request();
}

pb::DeliveryMessage create_busy_reply(const pb::DeliveryMessage& request, Duration retry_delay) {
  pb::DeliveryMessage message;
  message.mutable_busy()->set_token(request.has_fetch_request()
                                        ? request.fetch_request().token()
                                        : get_subscription(request).token());
  message.mutable_busy()->set_retry_delay_ms(static_cast<std::uint32_t>(retry_delay / 1ms));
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
