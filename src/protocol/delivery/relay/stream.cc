#include "delivery/relay/stream.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/digest.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kDemandDuration = 10s;
// A viewer asks about once per segment. One that fails over, or hedges, asks many nodes once each.
constexpr Duration kMinPresenceDuration = 1500ms;
constexpr Duration kMaxPresenceGap = 3s;
constexpr Duration kReadDemandDuration = ReadBarrier::kTimeout;
// A late segment suggests a lost cabinet, which may also have held the source that pushes. Probing
// that source replaces it while the takeover runs.
constexpr Duration kMinProbedLateness = 100ms;
constexpr Duration kMaxProbedLateness = 600ms;

bool contradicts_live_edge(const pb::LiveEdge& live_edge, const pb::SegmentInfo& info) {
  const std::string* digest = find_digest(live_edge, get_media_id(info));
  return digest != nullptr && *digest != info.digest();
}

bool has_parts(const pb::LiveEdge& live_edge) {
  return !live_edge.window().empty() && !live_edge.window(0).parts().empty();
}

// True if `offered` is not a prefix of the history that led to `known`.
bool adds_output(const pb::LiveEdge& offered, const pb::LiveEdge& known) {
  return offered.log_index() > known.log_index() || get_next_part(offered) > get_next_part(known) ||
         std::any_of(
             offered.window().begin(), offered.window().end(),
             [&](const pb::SegmentInfo& info) { return contradicts_live_edge(known, info); });
}

}  // namespace

Stream::Stream(const RelayResources& resources, UpdateTimer& timer, Upstream& upstream,
               ReadBarrier& barrier, SubscriberTable& subscribers, LogId log_id)
    : context_(resources.context),
      cache_(resources.cache),
      sender_(resources.sender),
      timer_(timer),
      upstream_(upstream),
      barrier_(barrier),
      subscribers_(subscribers),
      log_id_(log_id),
      fetcher_(context_, timer, resources.budget, upstream, log_id.number) {}

void Stream::close() {
  upstream_.set_next_log_index(log_id_.number, 0);
  barrier_.reset_rendition(log_id_.number);
  cache_.remove_log(log_id_);
}

void Stream::demand_notices() {
  if (!has_viewers()) timer_.request_update();
  viewer_end_time_ = context_.get_time() + kDemandDuration;
}

void Stream::demand_segments() {
  if (!needs_segments()) timer_.request_update();
  const MonotonicTime now = context_.get_time();
  if (now - std::exchange(segment_demand_time_, now) >= kMaxPresenceGap) presence_start_time_ = now;
  demand_notices();
}

void Stream::cancel_segment_demand() {
  if (std::exchange(segment_demand_time_, kDistantPast) != kDistantPast) timer_.request_update();
}

void Stream::demand_live_edge() { read_end_time_ = context_.get_time() + kReadDemandDuration; }

ReadBarrier::Ticket Stream::issue_early_ticket() {
  // Parts follow each other too closely to defer a barrier.
  Duration interval{};
  if (live_edge_ && !has_parts(*live_edge_)) {
    interval = kTargetDuration;
    for (const pb::SegmentInfo& info : live_edge_->window()) {
      interval = std::min<Duration>(interval, std::chrono::microseconds(info.duration_us()));
    }
  }
  return barrier_.issue_early_ticket(log_id_.number, advance_time_, interval,
                                     !subscribers_.is_empty());
}

void Stream::handle_message(const NodeId& source, pb::DeliveryMessage& body) {
  if (body.has_push()) {
    handle_push(source, *body.mutable_push());
  } else if (body.has_fetch_reply()) {
    handle_fetch_reply(source, *body.mutable_fetch_reply());
  } else if (body.has_fetch_request()) {
    handle_fetch_request(source, body.fetch_request());
  }
}

bool Stream::handle_notice(const NodeId& source, const pb::RenditionNotice& notice) {
  raise_retention_floor(notice.retention_floor());
  if (notice.has_live_edge() && !accept_live_edge(source, notice.live_edge())) return false;
  return live_edge_ && get_next_log_index(&*live_edge_) >= notice.next_log_index();
}

void Stream::handle_inline_segment(const NodeId& source, std::uint64_t token,
                                   pb::RenditionNotice notice) {
  pb::Push push;
  push.set_token(token);
  push.mutable_live_edge()->Swap(notice.mutable_live_edge());
  push.mutable_segment()->Swap(notice.mutable_segment());
  handle_push(source, push);
}

void Stream::raise_retention_floor(Sequence floor) {
  if (floor <= retention_floor_) return;
  retention_floor_ = floor;
  barrier_.set_retention_floor(log_id_.number, floor);
  has_changed_ = true;
}

void Stream::handle_chunk_push(const NodeId& source, pb::ChunkPush push) {
  if (is_upstream(source, push.token()) && chunks_.add_chunks(std::move(push))) {
    subscribers_.publish_chunks(log_id_.number, chunks_.get_partial_segment(),
                                context_.get_settings().min_chunk_push_bytes);
  }
}

void Stream::send_due_requests() {
  if (is_segment_overdue()) {
    for (const Upstream::Link& link : upstream_.get_links()) {
      if (contains_log(link.demand.push_mask, log_id_.number)) upstream_.probe_link(link.token);
    }
  }
  if (!fetcher_.is_idle()) fetcher_.send_due_requests();
}

std::vector<FetchResult> Stream::take_results() {
  std::vector<FetchResult> results = fetcher_.take_results();
  for (const FetchResult& result : results) forward_result(result);
  return results;
}

SegmentPointer Stream::find_segment(MediaId media_id) {
  if (media_id.sequence < get_retention_floor()) return nullptr;
  const MonotonicTime now = context_.get_time();
  SegmentPointer found = cache_.find_segment({log_id_, media_id}, now);
  if (found || !media_id.is_part()) return found;
  const SegmentPointer segment = cache_.find_segment({log_id_, media_id.sequence}, now);
  return segment ? extract_part(*segment, media_id.part_index) : nullptr;
}

std::uint32_t Stream::count_audience() const {
  const MonotonicTime now = context_.get_time();
  const bool is_requested = now - segment_demand_time_ < kDemandDuration;
  const bool has_viewer = now - segment_demand_time_ < kMaxPresenceGap &&
                          segment_demand_time_ - presence_start_time_ >= kMinPresenceDuration;
  return subscribers_.get_audience(log_id_.number) +
         std::max(has_viewer ? 1U : 0U, is_requested ? audience_.get_viewer_count(now) : 0U);
}

bool Stream::needs_notices() const {
  return has_viewers() || contains_log(subscribers_.get_notice_mask(), log_id_.number);
}

bool Stream::needs_segments() const {
  return context_.get_time() - segment_demand_time_ < kDemandDuration ||
         contains_log(subscribers_.get_push_mask(), log_id_.number);
}

bool Stream::has_demand() const {
  return needs_notices() || context_.get_time() < read_end_time_ || awaits_barrier() ||
         !fetcher_.is_idle();
}

bool Stream::is_segment_overdue() {
  const Duration interval = live_edge_ && has_parts(*live_edge_) ? kPartTarget : kTargetDuration;
  const MonotonicTime due_time = advance_time_ + interval + upstream_.get_load_allowance();
  return context_.get_time() < due_time + kMaxProbedLateness && needs_segments() &&
         timer_.is_due(due_time + kMinProbedLateness);
}

void Stream::handle_fetch_request(const NodeId& source, const pb::FetchRequest& request) {
  demand_live_edge();
  const MediaId media_id = get_media_id(request);
  const SegmentPointer segment = find_segment(media_id);
  if (!segment && fetcher_.start_fetch(media_id, false)) {
    fetch_waiters_[media_id][source] = request;
  } else {
    sender_.send_fetch_reply(source, log_id_, request, segment, false);
  }
}

void Stream::handle_push(const NodeId& source, pb::Push& push) {
  const MediaId media_id = get_media_id(push.segment().info());
  const Sequence sequence = media_id.sequence;
  const Epoch epoch = push.live_edge().epoch();
  if (!is_upstream(source, push.token())) {
    // Only a subscription proves that output was committed. This also protects a node that has not
    // yet learned the epoch that deposed the sender.
    const bool is_stale = live_edge_ && epoch < live_edge_->epoch();
    report_rejection(is_stale ? "stale_output_rejected" : "unsolicited_output_rejected", source,
                     epoch, sequence);
    return;
  }
  const bool is_listed = find_digest(push.live_edge(), media_id) != nullptr &&
                         !contradicts_live_edge(push.live_edge(), push.segment().info());
  if (!is_listed) report_rejection("digest_mismatch", source, epoch, sequence);
  const bool is_accepted = is_listed && accept_live_edge(source, push.live_edge());
  if (is_accepted && !restore_segment(push)) {
    fetcher_.handle_incomplete_push(media_id, push.token());
  } else if (!is_accepted || !accept_segment(source, std::move(*push.mutable_segment()))) {
    fetcher_.handle_refusal(media_id, push.token());
  }
}

bool Stream::restore_segment(pb::Push& push) {
  const pb::SegmentInfo& info = push.segment().info();
  if (info.parts().empty()) return restore_body(push, chunks_.get_partial_segment());
  std::vector<SegmentPointer> parts;
  PartialSegment partial{info.sequence()};
  while (partial.get_size() < push.omitted_size()) {
    const SegmentPointer part =
        find_segment({info.sequence(), static_cast<PartIndex>(parts.size())});
    if (!part) return false;
    partial.payloads.emplace_back(parts.emplace_back(part)->body());
  }
  return restore_body(push, partial);
}

void Stream::handle_fetch_reply(const NodeId& source, pb::FetchReply& reply) {
  if (!is_upstream(source, reply.token())) return;
  if (reply.expired()) {
    fetcher_.handle_expiry(get_media_id(reply));
  } else if (!reply.has_segment() || get_media_id(reply.segment().info()) != get_media_id(reply) ||
             !accept_segment(source, std::move(*reply.mutable_segment()))) {
    fetcher_.handle_refusal(get_media_id(reply), reply.token());
  }
}

bool Stream::accept_live_edge(const NodeId& source, const pb::LiveEdge& live_edge) {
  if (live_edge_ && live_edge.epoch() < live_edge_->epoch() &&
      adds_output(live_edge, *live_edge_)) {
    report_rejection("stale_output_rejected", source, live_edge.epoch(),
                     std::max<Sequence>(live_edge.next_sequence(), 1) - 1);
    return false;
  }
  if (live_edge_ && live_edge.log_index() <= live_edge_->log_index()) return true;

  const MediaId first_new = get_next_part(live_edge_ ? *live_edge_ : live_edge);
  const MediaId next_part = get_next_part(live_edge);
  if (next_part > first_new) advance_time_ = context_.get_time();
  if (live_edge.next_sequence() > first_new.sequence || live_edge.broadcast().ended() ||
      live_edge.window().empty()) {
    rewind_playlists_.clear();
  }
  live_edge_ = live_edge;
  has_changed_ = true;
  upstream_.set_next_log_index(log_id_.number, get_next_log_index(&live_edge));
  fetcher_.handle_live_edge(live_edge);
  subscribers_.record_live_edge_change(log_id_.number);
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.sequence() >= first_new.sequence) handle_listing({info.sequence()});
  }
  for (MediaId part = std::max(first_new, {next_part.sequence, 0}); part < next_part;
       ++part.part_index) {
    handle_listing(part);
  }
  return true;
}

void Stream::handle_listing(MediaId media_id) {
  fetcher_.handle_listing(media_id);
  if (!needs_segments()) return;
  if (const SegmentPointer segment = find_segment(media_id)) {
    subscribers_.publish_segment(log_id_.number, *live_edge_, segment);
  } else {
    fetcher_.start_fetch(media_id, true);
  }
}

bool Stream::accept_segment(const NodeId& source, pb::Segment segment) {
  const pb::SegmentInfo& info = segment.info();
  const MediaId media_id = get_media_id(info);
  if ((live_edge_ && contradicts_live_edge(*live_edge_, info)) ||
      compute_digest(segment.body()) != info.digest()) {
    report_rejection("digest_mismatch", source, info.epoch(), media_id.sequence);
    return false;
  }
  const auto pointer = std::make_shared<const pb::Segment>(std::move(segment));
  cache_.insert_segment({log_id_, media_id}, pointer, context_.get_time());
  fetcher_.handle_segment(pointer);
  if (media_id.is_part()) return true;

  chunks_.release_through(media_id.sequence);
  for (PartIndex index = 0; std::cmp_less(index, pointer->info().parts_size()); ++index) {
    if (!fetcher_.is_fetching({media_id.sequence, index})) continue;
    if (const SegmentPointer part = extract_part(*pointer, index)) fetcher_.handle_segment(part);
  }
  const pb::NodeInfo* sender = context_.get_directory().find_node(source);
  if (sender != nullptr && sender->cabinet() != context_.get_settings().self.cabinet()) {
    context_.report({.severity = Severity::kDebug,
                     .name = "segment_crossed_uplink",
                     .log_id = log_id_,
                     .sequence = media_id.sequence});
  }
  context_.report({.severity = Severity::kDebug,
                   .name = "segment_cached",
                   .log_id = log_id_,
                   .sequence = media_id.sequence});
  return true;
}

void Stream::report_rejection(std::string_view name, const NodeId& source, Epoch epoch,
                              Sequence sequence) {
  context_.report({.severity = Severity::kWarning,
                   .name = name,
                   .log_id = log_id_,
                   .epoch = epoch,
                   .sequence = sequence,
                   .detail = fmt::format("source={}, highest_epoch={}", source,
                                         live_edge_ ? live_edge_->epoch() : 0)});
}

void Stream::forward_result(const FetchResult& result) {
  bool pushed = false;
  if (result.is_live && result.segment && live_edge_ &&
      find_digest(*live_edge_, result.media_id) != nullptr) {
    subscribers_.publish_segment(log_id_.number, *live_edge_, result.segment);
    pushed = true;
  }
  const auto waiters = fetch_waiters_.extract(result.media_id);
  if (waiters.empty()) return;
  for (const auto& [node_id, request] : waiters.mapped()) {
    if (pushed && subscribers_.is_pushed(node_id, log_id_.number, result.media_id)) continue;
    sender_.send_fetch_reply(node_id, log_id_, request, result.segment, result.expired);
  }
}

bool Stream::is_upstream(const NodeId& source, std::uint64_t token) const {
  const Upstream::Link* link = upstream_.find_link(token);
  return link != nullptr && link->source.node_id == source;
}

}  // namespace vmesh::delivery
