#include "delivery/subscriber_table.h"

#include <algorithm>

#include "delivery/messages.h"
#include "delivery/push_message.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSubscriptionLifetime = 8s;
constexpr std::size_t kMaxSubscriberCount = 4096;

}  // namespace

void SubscriberTable::handle_subscribe(const NodeId& source, const pb::Subscribe& request,
                                       const pb::LiveEdge* live_edge, bool connected) {
  const auto entry = subscribers_.find(source);
  if (request.cancel()) {
    if (entry != subscribers_.end() && entry->second.token == request.token()) {
      set_push(entry->second, false);
      subscribers_.erase(entry);
    }
    return;
  }
  if (entry == subscribers_.end() && subscribers_.size() >= kMaxSubscriberCount) return;

  Subscriber& subscriber = subscribers_[source];
  if (subscriber.token != request.token()) subscriber.first_push_sequence.reset();
  subscriber.token = request.token();
  subscriber.renewal_time = context_.get_time();
  subscriber.audience = request.audience();
  set_push(subscriber, request.push());

  pb::DeliveryMessage message = create_notice(subscriber, live_edge);
  pb::Notice& notice = *message.mutable_notice();
  notice.set_is_reply(true);
  notice.set_connected(connected && !context_.is_stopping());
  if (notice.next_log_index() > request.next_log_index()) *notice.mutable_live_edge() = *live_edge;
  send_message(context_, source, log_id_, std::move(message));
}

void SubscriberTable::publish_live_edge(const pb::LiveEdge& live_edge) {
  for (auto& [node_id, subscriber] : subscribers_) {
    pb::DeliveryMessage message = create_notice(subscriber, &live_edge);
    message.mutable_notice()->set_connected(!context_.is_stopping());
    *message.mutable_notice()->mutable_live_edge() = live_edge;
    send_message(context_, node_id, log_id_, std::move(message));
  }
}

void SubscriberTable::publish_segment(const pb::LiveEdge& live_edge, const pb::Segment& segment) {
  for (const auto& [node_id, subscriber] : subscribers_) {
    if (!is_pushed(node_id, segment.info().sequence())) continue;
    pb::DeliveryMessage message = create_push_message(live_edge, segment);
    message.mutable_push()->set_token(subscriber.token);
    send_message(context_, node_id, log_id_, std::move(message));
  }
}

void SubscriberTable::skip_pushes(Sequence sequence) {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (!subscriber.push) continue;
    subscriber.first_push_sequence = std::max(subscriber.first_push_sequence.value_or(0), sequence);
  }
}

void SubscriberTable::remove_expired() {
  for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
    if (context_.get_time() - entry->second.renewal_time < kSubscriptionLifetime) {
      ++entry;
      continue;
    }
    set_push(entry->second, false);
    entry = subscribers_.erase(entry);
  }
}

bool SubscriberTable::is_pushed(const NodeId& node_id, Sequence sequence) const {
  const auto entry = subscribers_.find(node_id);
  if (entry == subscribers_.end()) return false;
  const std::optional<Sequence>& first_sequence = entry->second.first_push_sequence;
  return first_sequence && *first_sequence <= sequence;
}

std::uint32_t SubscriberTable::get_audience() const {
  std::uint32_t audience = 0;
  for (const auto& [node_id, subscriber] : subscribers_) audience += subscriber.audience;
  return audience;
}

pb::DeliveryMessage SubscriberTable::create_notice(Subscriber& subscriber,
                                                   const pb::LiveEdge* live_edge) {
  if (subscriber.push && !subscriber.first_push_sequence && live_edge != nullptr) {
    subscriber.first_push_sequence = live_edge->next_sequence();
  }
  pb::DeliveryMessage message;
  pb::Notice& notice = *message.mutable_notice();
  notice.set_token(subscriber.token);
  notice.set_next_log_index(get_next_log_index(live_edge));
  if (subscriber.first_push_sequence) {
    notice.set_first_push_sequence(*subscriber.first_push_sequence);
  }
  return message;
}

void SubscriberTable::set_push(Subscriber& subscriber, bool push) {
  if (subscriber.push == push) return;
  push_count_ = push ? push_count_ + 1 : push_count_ - 1;
  subscriber.push = push;
  subscriber.first_push_sequence.reset();
}

}  // namespace vmesh::delivery
