#include "delivery/relay/origin.h"

#include <algorithm>
#include <functional>

#include "delivery/relay/messages.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxReadCount = 256;
constexpr Duration kReadTimeout = 5s;

}  // namespace

Origin::Origin(Context& context, SegmentSender& sender, log::SavedSegments& saved_segments)
    : context_(context), sender_(sender), saved_segments_(saved_segments) {
  saved_segments_.set_listener({.on_live_edge = std::bind_front(&Origin::publish_change, this),
                                .on_chunks = std::bind_front(&Origin::publish_chunks, this),
                                .get_audience = std::bind_front(&Origin::get_audience, this)});
}

void Origin::handle_request(const NodeId& source, LogId log_id,
                            const pb::DeliveryMessage& request) {
  if (request.has_subscribe()) {
    handle_subscribe(source, log_id, request.subscribe());
  } else if (request.has_barrier_request()) {
    if (request.retention_floor() > get_retention_floor(log_id)) {
      raised_floors_[log_id] = request.retention_floor();
    }
    handle_barrier(source, log_id, request.barrier_request());
  } else if (request.has_fetch_request()) {
    handle_fetch(source, log_id, request.fetch_request());
  }
}

void Origin::remove_expired() {
  for (auto& [log_id, publication] : publications_) publication.subscribers.remove_expired();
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
  const auto entry = publications_.find(log_id);
  return entry == publications_.end() ? 0 : entry->second.subscribers.get_audience();
}

Sequence Origin::get_retention_floor(LogId log_id) const {
  const Sequence floor = saved_segments_.get_listing_floor(log_id);
  const auto raised = raised_floors_.find(log_id);
  return raised == raised_floors_.end() ? floor : std::max(floor, raised->second);
}

void Origin::handle_subscribe(const NodeId& source, LogId log_id, const pb::Subscribe& request) {
  const pb::LiveEdge* live_edge = saved_segments_.find_live_edge(log_id);
  const MediaId next_part = live_edge == nullptr ? MediaId(0, 0) : get_next_part(*live_edge);
  Publication& publication =
      publications_.try_emplace(log_id, Publication{{context_, sender_, log_id}, next_part})
          .first->second;
  publication.subscribers.raise_retention_floor(get_retention_floor(log_id));
  publication.subscribers.handle_subscribe(source, request, live_edge, live_edge != nullptr);
}

void Origin::handle_barrier(const NodeId& source, LogId log_id, const pb::BarrierRequest& request) {
  saved_segments_.confirm_live_edge(
      log_id, [this, source, log_id, request,
               incarnations = saved_segments_.get_incarnations(log_id.channel_id)](
                  const pb::LiveEdge& live_edge) {
        pb::DeliveryMessage reply = create_barrier_reply(request, live_edge);
        reply.set_retention_floor(get_retention_floor(log_id));
        reply.mutable_barrier_reply()->set_from_origin(true);
        *reply.mutable_barrier_reply()->mutable_incarnations() = incarnations;
        send_message(context_, source, log_id, std::move(reply));
      });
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
  const auto entry = publications_.find(log_id);
  if (entry == publications_.end()) return;
  auto& [subscribers, next_part] = entry->second;
  // A replica that catches up advances its live edge past segments that it never offers.
  const MediaId first_offered =
      segment ? MediaId(segment->info().sequence(), 0) : get_next_part(live_edge);
  if (first_offered > next_part) subscribers.skip_pushes(first_offered);
  next_part = get_next_part(live_edge);
  subscribers.raise_retention_floor(get_retention_floor(log_id));
  subscribers.publish_live_edge(live_edge);
  if (segment) subscribers.publish_segment(live_edge, segment);
}

void Origin::publish_chunks(LogId log_id, const PartialSegment& partial) {
  const auto entry = publications_.find(log_id);
  if (entry != publications_.end()) entry->second.subscribers.publish_chunks(partial);
}

}  // namespace vmesh::delivery
