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
// Most joins end at another node. Their subscriptions would outnumber those of viewers if they
// lasted for kDemandDuration.
constexpr Duration kJoinDemandDuration = 1500ms;
// Viewers do not announce that they leave, so a join counts for this long on average.
constexpr std::size_t kMaxBarrierWaiterCount = 8192;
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

Stream::Stream(Context& context, SegmentCache& cache, SegmentSender& sender, LogId log_id,
               const Route& route)
    : context_(context),
      cache_(cache),
      sender_(sender),
      log_id_(log_id),
      upstream_(context, log_id),
      barrier_(context, upstream_),
      fetcher_(context, upstream_),
      subscribers_(context, sender, log_id) {
  set_route(route);
  context_.report({.severity = Severity::kDebug, .name = "stream_opened", .log_id = log_id_});
}

void Stream::set_route(const Route& route) {
  membership_ = route.membership;
  upstream_.set_route(route);
}

void Stream::close() {
  upstream_.set_route({});
  cache_.remove_log(log_id_);
  context_.report({.severity = Severity::kDebug, .name = "stream_closed", .log_id = log_id_});
}

void Stream::demand_notices() {
  demand_end_time_ = context_.get_time() + kDemandDuration;
  upstream_.update_subscriptions(needs_segments());
}

void Stream::demand_live_edge() {
  demand_end_time_ = std::max(demand_end_time_, context_.get_time() + kJoinDemandDuration);
  upstream_.update_subscriptions(needs_segments());
}

void Stream::demand_segments() {
  segment_demand_time_ = context_.get_time();
  demand_notices();
}

void Stream::refresh_subscribers() {
  subscribers_.remove_expired();
  std::uint32_t audience = subscribers_.get_audience();
  if (context_.get_time() - segment_demand_time_ < kDemandDuration) {
    audience += std::max(1U, audience_.get_viewer_count(context_.get_time()));
  }
  upstream_.set_audience(audience);
  upstream_.set_has_viewers(context_.get_time() < demand_end_time_);
}

void Stream::handle_message(const NodeId& source, pb::Message message) {
  pb::DeliveryMessage& body = *message.mutable_delivery();
  if (is_upstream(source, body.notice().token()) || body.has_barrier_request() ||
      barrier_.is_outstanding(body.barrier_reply().token())) {
    subscribers_.raise_retention_floor(body.retention_floor());
    barrier_.set_retention_floor(get_retention_floor());
  }
  if (body.has_notice()) {
    handle_notice(source, body.notice());
  } else if (body.has_push()) {
    handle_push(source, *body.mutable_push());
  } else if (body.has_barrier_reply()) {
    handle_barrier_reply(source, message);
  } else if (body.has_fetch_reply()) {
    handle_fetch_reply(source, *body.mutable_fetch_reply());
  } else {
    handle_request(source, body);
  }
}

void Stream::handle_chunk_push(const NodeId& source, pb::ChunkPush push) {
  if (is_upstream(source, push.token()) && chunks_.add_chunks(std::move(push))) {
    subscribers_.publish_chunks(chunks_.get_partial_segment());
  }
}

std::vector<FetchResult> Stream::run_timers() {
  upstream_.update_subscriptions(needs_segments());
  if (is_segment_overdue()) {
    for (const Upstream::Link& link : upstream_.get_links()) {
      if (link.push_requested) upstream_.probe_link(link.token);
    }
  }
  barrier_.send_due_requests();
  if (live_edge_) fetcher_.set_next_sequence(live_edge_->next_sequence());
  fetcher_.send_due_requests();
  answer_barrier_waiters();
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

bool Stream::is_busy() const {
  return !live_edge_ || barrier_.is_waiting() || barrier_.has_deferred_barrier() ||
         !fetcher_.is_idle() || is_segment_overdue();
}

bool Stream::is_segment_overdue() const {
  const Duration interval = live_edge_ && has_parts(*live_edge_) ? kPartTarget : kTargetDuration;
  const Duration lateness = context_.get_time() - advance_time_ - interval;
  return lateness >= kMinProbedLateness && lateness < kMaxProbedLateness;
}

bool Stream::has_demand() const {
  return context_.get_time() < demand_end_time_ || !subscribers_.is_empty() ||
         barrier_.is_waiting() || !fetcher_.is_idle();
}

void Stream::handle_request(const NodeId& source, const pb::DeliveryMessage& request) {
  if (request.has_subscribe()) {
    subscribers_.handle_subscribe(source, request.subscribe(), find_live_edge(),
                                  upstream_.is_connected());
  } else if (request.has_fetch_request()) {
    handle_fetch_request(source, request.fetch_request());
  } else if (request.has_barrier_request() && barrier_waiters_.size() < kMaxBarrierWaiterCount) {
    barrier_waiters_.push_back(
        {source, request.barrier_request(), barrier_.issue_ticket(), context_.get_time()});
  }
}

void Stream::handle_fetch_request(const NodeId& source, const pb::FetchRequest& request) {
  upstream_.update_subscriptions(needs_segments());
  const MediaId media_id = get_media_id(request);
  const SegmentPointer segment = find_segment(media_id);
  if (!segment && fetcher_.start_fetch(media_id, false)) {
    fetch_waiters_[media_id][source] = request;
  } else {
    sender_.send_fetch_reply(source, log_id_, request, segment, false);
  }
}

void Stream::handle_notice(const NodeId& source, const pb::Notice& notice) {
  if (!is_upstream(source, notice.token())) return;
  upstream_.handle_notice(notice);
  if (notice.has_live_edge()) accept_live_edge(source, notice.live_edge());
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

void Stream::handle_barrier_reply(const NodeId& source, const pb::Message& message) {
  const pb::BarrierReply& reply = message.delivery().barrier_reply();
  if (!barrier_.is_outstanding(reply.token())) return;
  if (reply.has_live_edge() && !accept_live_edge(source, reply.live_edge())) return;
  if (live_edge_) barrier_.handle_reply(source, message, membership_);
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
  upstream_.set_next_log_index(get_next_log_index(&live_edge));
  subscribers_.publish_live_edge(live_edge);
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
    subscribers_.publish_segment(*live_edge_, segment);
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
    subscribers_.publish_segment(*live_edge_, result.segment);
    pushed = true;
  }
  const auto waiters = fetch_waiters_.extract(result.media_id);
  if (waiters.empty()) return;
  for (const auto& [node_id, request] : waiters.mapped()) {
    if (pushed && subscribers_.is_pushed(node_id, result.media_id)) continue;
    sender_.send_fetch_reply(node_id, log_id_, request, result.segment, result.expired);
  }
}

void Stream::answer_barrier_waiters() {
  for (; !barrier_waiters_.empty(); barrier_waiters_.pop_front()) {
    const BarrierWaiter& waiter = barrier_waiters_.front();
    if (live_edge_ && barrier_.is_confirmed(waiter.ticket)) {
      pb::DeliveryMessage reply = create_barrier_reply(waiter.request, *live_edge_);
      reply.set_retention_floor(get_retention_floor());
      send_message(context_, waiter.node_id, log_id_, std::move(reply));
    } else if (context_.get_time() - waiter.arrival_time < ReadBarrier::kTimeout) {
      return;
    }
  }
}

bool Stream::is_upstream(const NodeId& source, std::uint64_t token) const {
  const Upstream::Link* link = upstream_.find_link(token);
  return link != nullptr && link->source.node_id == source;
}

bool Stream::needs_segments() const {
  return context_.get_time() - segment_demand_time_ < kDemandDuration ||
         subscribers_.has_push_subscriber();
}

}  // namespace vmesh::delivery
