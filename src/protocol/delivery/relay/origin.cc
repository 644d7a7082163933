#include "delivery/relay/origin.h"

#include <algorithm>
#include <functional>

#include "core/channel.h"
#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxReadCount = 256;
constexpr Duration kReadTimeout = 5s;
// Only the chunks of a segment's last fifth shorten its delay by being sent at once. Earlier ones
// are sent in pieces that are this many times larger, which still cause no burst on an uplink.
constexpr int kTailDivisor = 5;
constexpr std::size_t kEarlyChunkFactor = 16;

}  // namespace

Origin::Origin(Context& context, SegmentSender& sender, log::SavedSegments& saved_segments)
    : context_(context), sender_(sender), saved_segments_(saved_segments) {
  saved_segments_.set_listener({.on_live_edge = std::bind_front(&Origin::publish_change, this),
                                .on_chunks = std::bind_front(&Origin::publish_chunks, this),
                                .get_audience = std::bind_front(&Origin::get_audience, this)});
}

Origin::Publication::Publication(Origin& origin, const pb::ChannelConfig& config)
    : subscribers(origin.context_, origin.sender_, config.id(), get_log_count(config),
                  [&origin, channel_id = config.id()](LogNumber number) {
                    return origin.get_view({channel_id, number});
                  }),
      positions(get_log_count(config)) {
  for (LogNumber number = kSourceLog; number < positions.size(); ++number) {
    const pb::LiveEdge* live_edge = origin.saved_segments_.find_live_edge({config.id(), number});
    if (live_edge != nullptr) positions[number].next_part = get_next_part(*live_edge);
  }
}

void Origin::handle_request(const NodeId& source, const pb::ChannelConfig& config, LogNumber number,
                            const pb::DeliveryMessage& request) {
  if (request.has_fetch_request()) {
    handle_fetch(source, {config.id(), number}, request.fetch_request());
  } else if (request.has_subscribe() || request.has_barrier_request()) {
    handle_subscribe(source, config, get_subscription(request));
  }
  if (request.has_barrier_request()) handle_barrier(source, config, request.barrier_request());
}

void Origin::finish_batch() {
  for (const ChannelId channel_id : std::exchange(changed_channels_, {})) {
    const auto entry = publications_.find(channel_id);
    if (entry != publications_.end()) entry->second.subscribers.send_notices();
  }
  for (const auto& barrier : std::exchange(confirmed_barriers_, {})) send_reply(*barrier);
}

void Origin::remove_expired() {
  for (auto& [channel_id, publication] : publications_) publication.subscribers.remove_expired();
  std::erase_if(publications_,
                [](const auto& entry) { return entry.second.subscribers.is_empty(); });
  std::erase_if(raised_floors_, [&](const auto& entry) {
    return saved_segments_.find_live_edge(entry.first) == nullptr ||
           saved_segments_.get_listing_floor(entry.first) >= entry.second;
  });
  std::erase_if(reads_, [&](const auto& entry) {
    return context_.get_time() - entry.second.start_time >= kReadTimeout;
  });
}

std::uint32_t Origin::get_audience(LogId log_id) const {
  const auto entry = publications_.find(log_id.channel_id);
  if (entry == publications_.end()) return 0;
  // A new subscription has a viewer, whom it reports only with its next renewal.
  const SubscriberTable& subscribers = entry->second.subscribers;
  return std::max<std::uint32_t>(subscribers.get_audience(log_id.number),
                                 contains_log(subscribers.get_push_mask(), log_id.number) ? 1 : 0);
}

Sequence Origin::get_retention_floor(LogId log_id) const {
  const Sequence floor = saved_segments_.get_listing_floor(log_id);
  const auto raised = raised_floors_.find(log_id);
  return raised == raised_floors_.end() ? floor : std::max(floor, raised->second);
}

RenditionView Origin::get_view(LogId log_id) const {
  return {saved_segments_.find_live_edge(log_id), get_retention_floor(log_id)};
}

void Origin::handle_subscribe(const NodeId& source, const pb::ChannelConfig& config,
                              const pb::Subscribe& request) {
  const ChannelId channel_id = config.id();
  const LogNumber log_count = get_log_count(config);
  auto entry = publications_.find(channel_id);
  if (entry == publications_.end()) {
    if (request.notice_mask() == 0 && !request.needs_reply()) return;
    entry = publications_.try_emplace(channel_id, *this, config).first;
  }
  bool is_active = false;
  for (LogNumber number = kSourceLog; number < log_count && !is_active; ++number) {
    is_active = saved_segments_.find_live_edge({channel_id, number}) != nullptr;
  }
  SubscriberTable& subscribers = entry->second.subscribers;
  subscribers.set_connected(is_active);
  subscribers.send_notices();
  subscribers.handle_subscribe(source, request);
}

// The renditions that are confirmed at once share a reply, as do those of each later batch.
void Origin::handle_barrier(const NodeId& source, const pb::ChannelConfig& config,
                            const pb::BarrierRequest& request) {
  const ChannelId channel_id = config.id();
  const LogMask mask = request.mask() & get_rendition_mask(get_log_count(config));
  for (const pb::RenditionState& state : request.subscription().renditions()) {
    const LogId log_id{channel_id, state.log_number()};
    if (contains_log(mask, log_id.number) &&
        state.retention_floor() > get_retention_floor(log_id)) {
      raised_floors_[log_id] = state.retention_floor();
    }
  }
  const auto barrier = std::make_shared<Barrier>(
      Barrier{source, channel_id, request, saved_segments_.get_incarnations(channel_id),
              create_barrier_reply(request)});
  for (const LogNumber number : LogNumbers(mask)) {
    const LogId log_id{channel_id, number};
    saved_segments_.confirm_live_edge(
        log_id, [this, log_id, barrier](const pb::LiveEdge& live_edge) {
          add_reply_rendition(barrier->request, log_id.number,
                              {&live_edge, get_retention_floor(log_id)}, /*is_confirmed=*/true,
                              *barrier->reply.mutable_barrier_reply());
          if (!std::exchange(barrier->is_collecting, true)) confirmed_barriers_.push_back(barrier);
        });
  }
  barrier->is_collecting = false;
  pb::BarrierReply& reply = *barrier->reply.mutable_barrier_reply();
  if (reply.confirmed_mask() == 0) return;
  for (const LogNumber number : LogNumbers(mask & ~reply.confirmed_mask())) {
    add_reply_rendition(request, number, get_view({channel_id, number}), /*is_confirmed=*/false,
                        reply);
  }
  send_reply(*barrier);
}

void Origin::send_reply(Barrier& barrier) {
  pb::DeliveryMessage reply = std::exchange(barrier.reply, create_barrier_reply(barrier.request));
  reply.mutable_barrier_reply()->set_from_origin(true);
  *reply.mutable_barrier_reply()->mutable_incarnations() = barrier.incarnations;
  send_message(context_, barrier.source, {barrier.channel_id, kSourceLog}, std::move(reply));
  barrier.is_collecting = false;
}

void Origin::handle_fetch(const NodeId& source, LogId log_id, const pb::FetchRequest& request) {
  if (const SegmentPointer part = saved_segments_.find_open_part(log_id, get_media_id(request))) {
    return sender_.send_fetch_reply(source, log_id, request, part, false);
  }
  const SegmentKey key{log_id, request.sequence()};
  if (reads_.size() >= kMaxReadCount && !reads_.contains(key)) {
    send_message(context_, source, log_id, create_fetch_reply(request, false));
    return;
  }
  const auto [entry, inserted] = reads_.try_emplace(key, Read{.start_time = context_.get_time()});
  entry->second.requests[{source, get_media_id(request)}] = request;
  if (!inserted) return;
  saved_segments_.read_segment(
      key, [this, key](const log::SegmentRead& result) { finish_read(key, result); });
}

void Origin::finish_read(SegmentKey key, const log::SegmentRead& result) {
  const auto read = reads_.extract(key);
  if (read.empty()) return;
  const bool expired = result.status == log::SegmentRead::Status::kExpired;
  for (const auto& [requester, request] : read.mapped().requests) {
    const SegmentPointer segment = result.segment && request.has_part_index()
                                       ? extract_part(*result.segment, request.part_index())
                                       : result.segment;
    sender_.send_fetch_reply(requester.first, key.log_id, request, segment, expired);
  }
}

void Origin::publish_change(LogId log_id, const pb::LiveEdge& live_edge,
                            const SegmentPointer& segment) {
  const auto entry = publications_.find(log_id.channel_id);
  if (entry == publications_.end()) return;
  SubscriberTable& subscribers = entry->second.subscribers;
  Position& position = entry->second.positions.at(log_id.number);
  // A replica that catches up advances its live edge past segments that it never offers.
  const MediaId first_offered =
      segment ? MediaId(segment->info().sequence(), 0) : get_next_part(live_edge);
  if (first_offered > position.next_part) subscribers.skip_pushes(log_id.number, first_offered);
  position.next_part = get_next_part(live_edge);
  if (segment) {
    const Duration duration = std::chrono::microseconds(segment->info().duration_us());
    position.tail_time = context_.get_time() + duration - duration / kTailDivisor;
  }
  subscribers.set_connected(true);
  subscribers.record_live_edge_change(log_id.number);
  if (segment) subscribers.publish_segment(log_id.number, live_edge, segment);
  changed_channels_.insert(log_id.channel_id);
}

void Origin::publish_chunks(LogId log_id, const PartialSegment& partial) {
  const auto entry = publications_.find(log_id.channel_id);
  if (entry == publications_.end()) return;
  const bool is_tail = context_.get_time() >= entry->second.positions.at(log_id.number).tail_time;
  entry->second.subscribers.publish_chunks(
      log_id.number, partial,
      context_.get_settings().min_chunk_push_bytes * (is_tail ? 1 : kEarlyChunkFactor));
}

}  // namespace vmesh::delivery
