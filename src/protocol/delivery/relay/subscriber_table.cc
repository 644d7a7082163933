#include "delivery/relay/subscriber_table.h"

#include <algorithm>

#include "core/digest.h"
#include "delivery/relay/chunk_buffer.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSubscriptionLifetime = 8s;
constexpr std::size_t kMaxSubscriberCount = 4096;
constexpr std::size_t kMinDirectEdgeCount = 3;

}  // namespace

void SubscriberTable::handle_subscribe(const NodeId& source, const pb::Subscribe& request,
                                       const pb::LiveEdge* live_edge, bool connected) {
  const auto entry = subscribers_.find(source);
  if (request.cancel()) {
    if (entry != subscribers_.end() && entry->second.token == request.token()) {
      set_push(entry->second, false);
      subscribers_.erase(entry);
      release_leaves(source);
    }
    return;
  }
  if (entry == subscribers_.end() && subscribers_.size() >= kMaxSubscriberCount) return;

  Subscriber& subscriber = subscribers_[source];
  if (subscriber.token != request.token()) {
    subscriber.first_push_id.reset();
    subscriber.sent_chunk_size = 0;
  }
  subscriber.token = request.token();
  subscriber.renewal_time = context_.get_time();
  subscriber.audience = request.audience();
  subscriber.accepts_chunks = request.accepts_chunks();
  set_push(subscriber, request.push());
  subscriber.accepts_feeder = request.push() && request.accepts_feeder();
  if (!subscriber.accepts_feeder) {
    subscriber.feeder_id.clear();
    release_leaves(source);
  } else if (subscriber.feeder_id.empty()) {
    subscriber.feeder_id = select_feeder(source);
  }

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

void SubscriberTable::publish_chunks(const PartialSegment& partial) {
  const std::size_t size = partial.get_size();
  if (size > ChunkBuffer::kMaxSize) return;
  for (auto& [node_id, subscriber] : subscribers_) {
    const std::size_t offset = subscriber.get_sent_size(partial.sequence);
    if (subscriber.accepts_chunks && is_pushed(node_id, partial.sequence) &&
        size >= offset + context_.get_settings().min_chunk_push_bytes &&
        sender_.try_send_chunks(node_id, log_id_, subscriber.token, partial, offset)) {
      subscriber.chunk_sequence = partial.sequence;
      subscriber.sent_chunk_size = size;
    }
  }
}

void SubscriberTable::publish_segment(const pb::LiveEdge& live_edge,
                                      const SegmentPointer& segment) {
  const MediaId media_id = get_media_id(segment->info());
  for (auto& [node_id, subscriber] : subscribers_) {
    if (!is_pushed(node_id, media_id)) continue;
    const std::size_t sent_size = subscriber.get_sent_size(media_id.sequence);
    sender_.send_push(node_id, log_id_, subscriber.token, live_edge, segment,
                      media_id.is_part() ? 0 : sent_size);
    if (media_id.is_part() &&
        sent_size == get_parts_size(live_edge.open_segment(), media_id.part_index)) {
      subscriber.chunk_sequence = media_id.sequence;
      subscriber.sent_chunk_size = sent_size + segment->body().size();
    }
  }
}

void SubscriberTable::skip_pushes(MediaId media_id) {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (!subscriber.push) continue;
    subscriber.first_push_id = std::max(subscriber.first_push_id.value_or(media_id), media_id);
  }
}

void SubscriberTable::remove_expired() {
  for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
    if (context_.get_time() - entry->second.renewal_time < kSubscriptionLifetime) {
      ++entry;
      continue;
    }
    set_push(entry->second, false);
    release_leaves(entry->first);
    entry = subscribers_.erase(entry);
  }
}

bool SubscriberTable::is_pushed(const NodeId& node_id, MediaId media_id) const {
  const auto entry = subscribers_.find(node_id);
  if (entry == subscribers_.end()) return false;
  const std::optional<MediaId>& first_id = entry->second.first_push_id;
  return first_id && *first_id <= media_id;
}

std::uint32_t SubscriberTable::get_audience() const {
  std::uint32_t audience = 0;
  for (const auto& [node_id, subscriber] : subscribers_) audience += subscriber.audience;
  return audience;
}

pb::DeliveryMessage SubscriberTable::create_notice(Subscriber& subscriber,
                                                   const pb::LiveEdge* live_edge) const {
  if (!subscriber.feeder_id.empty()) {
    subscriber.first_push_id.reset();
  } else if (subscriber.push && !subscriber.first_push_id && live_edge != nullptr) {
    subscriber.first_push_id = get_next_part(*live_edge);
  }
  pb::DeliveryMessage message;
  pb::Notice& notice = *message.mutable_notice();
  message.set_retention_floor(retention_floor_);
  notice.set_token(subscriber.token);
  notice.set_feeder_id(subscriber.feeder_id);
  notice.set_next_log_index(get_next_log_index(live_edge));
  if (subscriber.first_push_id) {
    notice.set_first_push_sequence(subscriber.first_push_id->sequence);
    notice.set_first_push_part_index(subscriber.first_push_id->part_index);
  }
  return message;
}

void SubscriberTable::set_push(Subscriber& subscriber, bool push) {
  if (subscriber.push == push) return;
  push_count_ = push ? push_count_ + 1 : push_count_ - 1;
  subscriber.push = push;
  subscriber.sent_chunk_size = 0;
  subscriber.first_push_id.reset();
}

NodeId SubscriberTable::select_feeder(const NodeId& node_id) const {
  std::map<std::string_view, std::size_t> leaf_counts;
  for (const auto& [id, subscriber] : subscribers_) {
    if (subscriber.feeder_id == node_id) return {};
    if (!subscriber.feeder_id.empty()) {
      ++leaf_counts[subscriber.feeder_id];
    } else if (subscriber.accepts_feeder && id != node_id) {
      leaf_counts.try_emplace(id);
    }
  }
  if (leaf_counts.size() < kMinDirectEdgeCount) return {};
  // Each rendition breaks ties differently, so that one edge is not the busiest feeder of all.
  const auto get_rank = [&](const auto& entry) {
    return std::pair{entry.second, compute_hash(entry.first, log_id_.channel_id + log_id_.number)};
  };
  const auto& [feeder_id, leaf_count] = *std::min_element(
      leaf_counts.begin(), leaf_counts.end(),
      [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); });
  return leaf_count < leaf_counts.size() ? NodeId(feeder_id) : NodeId();
}

void SubscriberTable::release_leaves(const NodeId& feeder_id) {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (subscriber.feeder_id == feeder_id) subscriber.feeder_id.clear();
  }
}

}  // namespace vmesh::delivery
