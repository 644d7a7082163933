#include "delivery/relay/subscriber_table.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "core/digest.h"
#include "delivery/relay/chunk_buffer.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSubscriptionLifetime = 8s;
constexpr std::size_t kMinDirectEdgeCount = 3;
constexpr Duration kFeederSelectionInterval = 1s;
// Beyond that load delay, a small chunk costs more waiting than its early arrival saves.
constexpr Duration kMaxChunkLoadDelay = 50ms;
constexpr std::size_t kMinLoadedChunkSize = 256 << 10;
// The renditions of a ladder end a segment within about this time.
constexpr Duration kMaxNoticeDeferral = 30ms;

}  // namespace

SubscriberTable::SubscriberTable(Context& context, SegmentSender& sender, ChannelId channel_id,
                                 LogNumber log_count, ViewSource get_view)
    : context_(context),
      sender_(sender),
      channel_id_(channel_id),
      log_count_(log_count),
      get_view_(std::move(get_view)) {}

void SubscriberTable::handle_subscribe(const NodeId& source, const pb::Subscribe& request) {
  const auto entry = subscribers_.find(source);
  const bool is_known = entry != subscribers_.end() && entry->second.token == request.token();
  const bool is_stale = is_known && request.request_number() < entry->second.request_number;
  if (!is_stale && (request.notice_mask() & get_rendition_mask(log_count_)) == 0) {
    if (is_known) {
      subscribers_.erase(entry);
      release_leaves(source);
      update_masks();
    }
    Subscriber requester{request.token()};
    if (request.needs_reply()) send_notice(source, requester, 0, /*is_reply=*/true);
    return;
  }
  Subscriber& subscriber = subscribers_[source];
  if ((is_stale || !apply_request(source, request, subscriber)) && !request.needs_reply()) return;
  LogMask live_edge_mask = 0;
  for (const LogNumber number : LogNumbers(subscriber.notice_mask)) {
    if (get_next_log_index(get_view_(number).live_edge) > find_next_log_index(request, number)) {
      live_edge_mask |= get_log_bit(number);
    }
  }
  send_notice(source, subscriber, live_edge_mask, /*is_reply=*/true);
}

void SubscriberTable::remove_expired() {
  const std::size_t removed_count = std::erase_if(subscribers_, [&](const auto& entry) {
    if (context_.get_time() - entry.second.renewal_time < kSubscriptionLifetime) return false;
    release_leaves(entry.first);
    return true;
  });
  if (removed_count > 0) update_masks();
}

void SubscriberTable::set_connected(bool connected) {
  connected &= !context_.is_stopping();
  has_connection_changed_ |= std::exchange(connected_, connected) != connected;
}

void SubscriberTable::send_notices() {
  const LogMask changed_mask = std::exchange(changed_mask_, 0);
  const bool concerns_all = std::exchange(has_connection_changed_, false);
  if (!std::exchange(has_published_, false) && changed_mask == 0 && !concerns_all) return;
  bool has_deferred_notice = false;
  for (auto& [node_id, subscriber] : subscribers_) {
    subscriber.changed_mask |= subscriber.notice_mask & changed_mask;
    if (concerns_all || subscriber.needs_notice ||
        (subscriber.changed_mask != 0 && !can_defer_notice(subscriber))) {
      send_notice(node_id, subscriber, 0, /*is_reply=*/false);
    }
    has_deferred_notice |= subscriber.changed_mask != 0;
  }
  if (!has_deferred_notice) return deferral_timer_.cancel();
  deferral_timer_.schedule_by(context_.get_time() + kMaxNoticeDeferral);
}

void SubscriberTable::publish_chunks(LogNumber number, const PartialSegment& partial,
                                     std::size_t min_size) {
  const std::size_t size = partial.get_size();
  if (size > ChunkBuffer::kMaxSize) return;
  if (context_.get_link(context_.get_node_id()).get_load_delay() > kMaxChunkLoadDelay) {
    min_size = std::max(min_size, kMinLoadedChunkSize);
  }
  for (auto& [node_id, subscriber] : subscribers_) {
    PushState& push = subscriber.pushes[number];
    const std::size_t offset = push.get_sent_size(partial.sequence);
    if (push.includes(partial.sequence) && size >= offset + min_size &&
        sender_.try_send_chunks(node_id, {channel_id_, number}, subscriber.token, partial,
                                offset)) {
      push.chunk_sequence = partial.sequence;
      push.sent_chunk_size = size;
    }
  }
}

void SubscriberTable::publish_segment(LogNumber number, const pb::LiveEdge& live_edge,
                                      const SegmentPointer& segment) {
  const MediaId media_id = get_media_id(segment->info());
  for (auto& [node_id, subscriber] : subscribers_) {
    PushState& push = subscriber.pushes[number];
    if (!push.includes(media_id)) continue;
    const std::size_t sent_size = push.get_sent_size(media_id.sequence);
    has_published_ = true;
    if (!media_id.is_part() && is_inline_size(segment->info()) && sent_size == 0 &&
        !push.inline_segment && sender_.try_reserve_bytes(node_id, segment->body().size())) {
      push.inline_segment = segment;
      subscriber.needs_notice = true;
      continue;
    }
    subscriber.needs_notice |= contains_log(subscriber.changed_mask | changed_mask_, number);
    sender_.send_push(node_id, {channel_id_, number}, subscriber.token, live_edge, segment,
                      media_id.is_part() ? 0 : sent_size);
    if (media_id.is_part() &&
        sent_size == get_parts_size(live_edge.open_segment(), media_id.part_index)) {
      push.chunk_sequence = media_id.sequence;
      push.sent_chunk_size = sent_size + segment->body().size();
    }
  }
}

void SubscriberTable::skip_pushes(LogNumber number, MediaId media_id) {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (!contains_log(subscriber.push_mask, number)) continue;
    std::optional<MediaId>& first_id = subscriber.pushes[number].first_push_id;
    first_id = std::max(first_id.value_or(media_id), media_id);
  }
}

bool SubscriberTable::is_pushed(const NodeId& node_id, LogNumber number, MediaId media_id) const {
  const auto entry = subscribers_.find(node_id);
  return entry != subscribers_.end() && entry->second.pushes[number].includes(media_id);
}

std::uint32_t SubscriberTable::get_audience(LogNumber number) const {
  std::uint32_t audience = 0;
  if (!contains_log(push_mask_, number)) return audience;
  for (const auto& [node_id, subscriber] : subscribers_) {
    audience += subscriber.pushes[number].audience;
  }
  return audience;
}

bool SubscriberTable::apply_request(const NodeId& source, const pb::Subscribe& request,
                                    Subscriber& subscriber) {
  const LogMask notice_mask = request.notice_mask() & get_rendition_mask(log_count_);
  const LogMask push_mask = request.push_mask() & notice_mask;
  bool needs_notice = std::exchange(subscriber.token, request.token()) != request.token() ||
                      subscriber.pushes.empty();
  if (needs_notice) subscriber.pushes.assign(log_count_, {});
  subscriber.request_number = request.request_number();
  subscriber.renewal_time = context_.get_time();
  if (notice_mask != subscriber.notice_mask || push_mask != subscriber.push_mask) {
    needs_notice |=
        ((notice_mask & ~subscriber.notice_mask) | (push_mask & ~subscriber.push_mask)) != 0;
    for (const LogNumber number : LogNumbers(push_mask ^ subscriber.push_mask)) {
      subscriber.pushes[number] = {};
    }
    subscriber.notice_mask = notice_mask;
    subscriber.push_mask = push_mask;
    update_masks();
  }
  for (const pb::RenditionState& state : request.renditions()) {
    if (contains_log(push_mask, state.log_number())) {
      subscriber.pushes[state.log_number()].audience = state.audience();
    }
  }
  const bool accepts_feeder = push_mask != 0 && request.accepts_feeder();
  if (std::exchange(subscriber.accepts_feeder, accepts_feeder) && !accepts_feeder) {
    subscriber.feeder_id.clear();
    subscriber.feeder_throttle.reset();
    release_leaves(source);
  } else if (accepts_feeder && subscriber.feeder_id.empty() &&
             subscriber.feeder_throttle.try_acquire(context_.get_time(),
                                                    kFeederSelectionInterval)) {
    subscriber.feeder_id = select_feeder(source, push_mask);
    needs_notice |= !subscriber.feeder_id.empty();
  }
  return needs_notice;
}

bool SubscriberTable::is_inline_size(const pb::SegmentInfo& info) const {
  return info.parts().empty() && info.size() <= context_.get_settings().max_inline_segment_bytes;
}

bool SubscriberTable::can_defer_notice(const Subscriber& subscriber) const {
  bool awaits_segment = false;
  Sequence newest_sequence = 0;  // The highest next_sequence among the changed renditions.
  Sequence oldest_sequence =
      std::numeric_limits<std::uint64_t>::max();  // The lowest among the others.
  for (const LogNumber number : LogNumbers(subscriber.notice_mask)) {
    const pb::LiveEdge* live_edge = get_view_(number).live_edge;
    const bool is_live = live_edge != nullptr && !live_edge->window().empty() &&
                         !live_edge->paused() && !live_edge->broadcast().ended();
    if (!contains_log(subscriber.changed_mask, number)) {
      if (is_live)
        oldest_sequence = std::min<Sequence>(oldest_sequence, live_edge->next_sequence());
      continue;
    }
    if (!is_live) return false;
    const pb::SegmentInfo& info = *live_edge->window().rbegin();
    if (!info.parts().empty()) return false;
    newest_sequence = std::max<Sequence>(newest_sequence, live_edge->next_sequence());
    if (!contains_log(subscriber.push_mask, number)) continue;
    // Another source has listed a segment that this node will send in a notice when it arrives.
    if (!subscriber.pushes[number].includes({info.sequence()}) || !is_inline_size(info)) {
      return false;
    }
    awaits_segment = true;
  }
  return awaits_segment || oldest_sequence < newest_sequence;
}

void SubscriberTable::send_deferred_notices() {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (subscriber.changed_mask != 0) send_notice(node_id, subscriber, 0, /*is_reply=*/false);
  }
}

void SubscriberTable::send_notice(const NodeId& node_id, Subscriber& subscriber,
                                  LogMask live_edge_mask, bool is_reply) {
  pb::DeliveryMessage message;
  pb::Notice& notice = *message.mutable_notice();
  notice.set_token(subscriber.token);
  notice.set_connected(connected_ && !context_.is_stopping());
  notice.set_is_reply(is_reply);
  notice.set_is_redundant(!is_reply && subscriber.push_mask == 0);
  notice.set_feeder_id(subscriber.feeder_id);
  live_edge_mask |= std::exchange(subscriber.changed_mask, 0);
  subscriber.needs_notice = false;
  for (const LogNumber number : LogNumbers(subscriber.notice_mask)) {
    const RenditionView view = get_view_(number);
    pb::RenditionNotice& rendition = *notice.add_renditions();
    const SegmentPointer segment = std::exchange(subscriber.pushes[number].inline_segment, {});
    if (segment && view.live_edge != nullptr &&
        find_window_entry(*view.live_edge, segment->info().sequence()) != nullptr) {
      *rendition.mutable_segment() = *segment;
    }
    fill_rendition_notice(
        number, view, contains_log(live_edge_mask, number) || rendition.has_segment(), rendition);
    std::optional<MediaId>& first_id = subscriber.pushes[number].first_push_id;
    if (!subscriber.feeder_id.empty()) {
      first_id.reset();
    } else if (contains_log(subscriber.push_mask, number) && !first_id &&
               view.live_edge != nullptr) {
      first_id = get_next_part(*view.live_edge);
    }
    if (first_id) {
      rendition.set_first_push_sequence(first_id->sequence);
      rendition.set_first_push_part_index(first_id->part_index);
    }
  }
  send_message(context_, node_id, {channel_id_, kSourceLog}, std::move(message));
}

void SubscriberTable::update_masks() {
  notice_mask_ = push_mask_ = 0;
  for (const auto& [node_id, subscriber] : subscribers_) {
    notice_mask_ |= subscriber.notice_mask;
    push_mask_ |= subscriber.push_mask;
  }
}

NodeId SubscriberTable::select_feeder(const NodeId& node_id, LogMask push_mask) const {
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
  // A feeder that lacks a rendition must subscribe to it. Each channel breaks ties differently, so
  // that one edge is not the busiest feeder of all.
  const auto get_rank = [&](const auto& entry) {
    const auto& [id, leaf_count] = entry;
    return std::tuple(leaf_count >= leaf_counts.size(),
                      std::popcount(push_mask & ~subscribers_.at(NodeId(id)).push_mask), leaf_count,
                      compute_hash(id, channel_id_));
  };
  const auto& [feeder_id, leaf_count] = *std::ranges::min_element(leaf_counts, {}, get_rank);
  return leaf_count < leaf_counts.size() ? NodeId(feeder_id) : NodeId();
}

void SubscriberTable::release_leaves(const NodeId& feeder_id) {
  for (auto& [node_id, subscriber] : subscribers_) {
    if (subscriber.feeder_id == feeder_id) subscriber.feeder_id.clear();
  }
}

}  // namespace vmesh::delivery
