#include "delivery/admission/join_router.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/channel.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/rendition_names.h"
#include "delivery/admission/admission_token.h"
#include "delivery/admission/node_selection.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/steering.h"
#include "delivery/serving/variants.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxJoinCount = 16384;
constexpr Duration kLiveEdgeTimeout = 400ms;
constexpr Duration kRemoteSearchTimeout = 750ms;  // Later, only this node is considered.
constexpr Duration kConfirmationTimeout = 950ms;
constexpr Duration kRefusalLifetime = 500ms;
// Slows clients that ignore Retry-After, whose refusals would take the uplink from admitted
// viewers.
constexpr Duration kRefusalDelay = 600ms;
constexpr Duration kSilenceLifetime = 3s;
// A cabinet whose heartbeats have stopped is no backup, until the controllers have had the time to
// suppress its nodes.
constexpr Duration kHeartbeatTimeout = 300ms;
constexpr Duration kHeartbeatLifetime = 8s;
constexpr Duration kJoinRateTimeConstant = 10s;
constexpr double kHotJoinCount = 3;
// A channel cools within 15 s of a surge of any size.
constexpr double kMaxRecentJoinCount = 8;
constexpr double kSpareMargin = 0.1;     // Worth the viewer's second connection.
constexpr int kSpillCandidateCount = 2;  // In this cabinet, and again in other cabinets.
// A draining node spreads a channel's viewers over this many nodes.
constexpr std::uint64_t kRedirectTargetCount = 4;
// By then the other nodes know of an operator's drain, and so redirect no viewer back.
constexpr Duration kRedirectDelay = 1500ms;

// Draws from `avoided_cabinet` only if no third cabinet has a node.
const pb::NodeInfo* select_remote_node_avoiding(Context& context, const ViewerRequest& request,
                                                const std::string& excluded_cabinet,
                                                const std::string& avoided_cabinet) {
  const pb::NodeInfo* node =
      select_remote_node(context, request, excluded_cabinet, avoided_cabinet);
  return node != nullptr ? node : select_remote_node(context, request, excluded_cabinet);
}

// A merge off air gives a rendition a name without segments. After the end of the broadcast, or for
// rewind, a join then offers the playlist with the last segments. Unless its end is proven, that is
// served only under a rewind URL that names the merge.
const pb::LiveEdge& select_playlist(const pb::ChannelConfig& config, const Stream& stream,
                                    const pb::LiveEdge& live_edge, bool is_rewind) {
  if (!live_edge.window().empty()) return live_edge;
  const auto ended = std::ranges::find_if(live_edge.ended(), [&](const pb::LiveEdge& entry) {
    const bool is_same_broadcast = !entry.broadcast().ended() && !entry.paused();
    return (live_edge.broadcast().ended() || (is_rewind && is_same_broadcast)) &&
           !entry.window().empty() && entry.next_sequence() == live_edge.next_sequence() &&
           stream.get_retention_floor() < entry.next_sequence() &&
           (is_rewind || is_end_proven(config, stream.get_log_id().number, entry));
  });
  return ended != live_edge.ended().end() ? *ended : live_edge;
}

std::string format_rewind_query(std::uint64_t merge_number) {
  return merge_number == 0
             ? std::string(kRewindParameter)
             : fmt::format("{}&{}={}", kRewindParameter, kMergeParameterName, merge_number);
}

}  // namespace

void JoinRouter::handle_join(const ViewerRequest& request, const pb::ChannelConfig& config) {
  if (joins_.size() + admitted_join_count_ >= kMaxJoinCount) {
    refuse_join(request, "overloaded", "too many joins are waiting");
    return;
  }
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    streams_.get_stream(config, number).demand_live_edge();
  }
  const std::uint64_t token = context_.generate_token();
  joins_[token] = {request, config.id(), context_.get_time(),
                   streams_.get_stream(config, kSourceLog).get_barrier().issue_ticket(),
                   select_candidates(config, request)};
  if (has_live_edges(config)) {
    advance_join(token);
  } else {
    live_edge_waiters_[config.id()].push_back(token);
  }
}

bool JoinRouter::redirect_viewer(const ViewerRequest& request, const pb::ChannelConfig& config) {
  if (request.is_relative) return false;  // A redirect would bypass the proxy.
  if (!context_.is_stopping() && context_.get_time() - active_time_ < kRedirectDelay) return false;
  const Directory& directory = context_.get_directory();
  const std::uint64_t seed =
      compute_hash(context_.get_node_id(),
                   config.id() + (context_.generate_token() >> 1U) % kRedirectTargetCount);
  std::map<std::uint64_t, NodeId, std::greater<>> targets;  // By weight.
  // A whole cabinet often stops together.
  for (const auto& [cabinet, node_ids] : directory.get_cabinets()) {
    if (cabinet == context_.get_settings().self.cabinet()) continue;
    const auto offset = static_cast<std::ptrdiff_t>(seed % node_ids.size());
    const pb::NodeInfo* node = directory.find_node(*std::next(node_ids.begin(), offset));
    if (!accepts_scheme(*node, request)) node = select_random_node(context_, request, cabinet);
    if (node == nullptr || node->suppressed()) continue;
    targets[compute_hash(cabinet, seed)] = node->id();
  }
  // The name goes into a header, so only names that can exist are passed on.
  if (joins_.size() >= kMaxJoinCount ||
      parse_rendition_name(config, request.rendition).generation == kUnknownGeneration) {
    return false;
  }
  const std::uint64_t token = context_.generate_token();
  Join& join = joins_[token] = {request, config.id(), context_.get_time()};
  for (const auto& [weight, node_id] : targets) {
    join.candidates.push_back({node_id, pb::AdmitRequest::BOUND_NONE});
  }
  advance_join(token);
  return true;
}

void JoinRouter::send_redirect(const ViewerRequest& request, const pb::NodeInfo& target) {
  ViewerResponse response =
      create_error_response(request, kStatusTemporaryRedirect, "draining", "the node is draining");
  response.location = format_channel_url(target, request) + request.rendition + "/playlist.m3u8";
  std::vector<std::string> parameters;
  if (request.omits_parts) parameters.emplace_back(kNoPartsParameter);
  if (request.rewind) parameters.push_back(format_rewind_query(request.rewind->merge_number));
  if (request.sequence) parameters.push_back(fmt::format("_HLS_msn={}", *request.sequence));
  if (request.part_index) parameters.push_back(fmt::format("_HLS_part={}", *request.part_index));
  if (!parameters.empty()) response.location += fmt::format("?{}", fmt::join(parameters, "&"));
  context_.emit(std::move(response));
}

void JoinRouter::handle_reply(const NodeId& source, const pb::AdmitReply& reply) {
  const auto entry = joins_.find(reply.token());
  if (entry == joins_.end()) return;
  Join& join = entry->second;
  if (!join.admit_request_time || join.candidates.front().node_id != source) return;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(join.channel_id);
  const pb::NodeInfo* target = context_.get_directory().find_node(source);
  if (reply.admitted() && config != nullptr && target != nullptr) {
    accept_join(reply.token(), *config, *target, reply);
    return;
  }
  refusals_[source] = {join.candidates.front().bound, context_.get_time() + kRefusalLifetime,
                       reply.spare_utilization()};
  join.admit_request_time.reset();
  advance_join(reply.token());
}

void JoinRouter::handle_heartbeat(const NodeId& source, MonotonicTime time, bool has_release) {
  const pb::NodeInfo* node = context_.get_directory().find_node(source);
  if (node == nullptr) return;
  if (has_release) {
    heartbeat_times_.erase(node->cabinet());  // Silence may follow, as after a broadcast.
  } else {
    heartbeat_times_[node->cabinet()] = time;
  }
}

void JoinRouter::handle_live_edge(ChannelId channel_id) {
  answer_admitted_joins(channel_id);
  if (!live_edge_waiters_.contains(channel_id)) return;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config != nullptr && !has_live_edges(*config)) return;
  const auto waiters = live_edge_waiters_.extract(channel_id);
  for (const std::uint64_t token : waiters.mapped()) advance_join(token);
}

void JoinRouter::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (!context_.is_draining()) active_time_ = now;
  std::vector<std::uint64_t> due_tokens;
  for (auto& [token, join] : joins_) {
    if (is_reply_overdue(join)) {
      refusals_[join.candidates.front().node_id] = {pb::AdmitRequest::BOUND_CAPACITY,
                                                    now + kSilenceLifetime};
      join.admit_request_time.reset();
      due_tokens.push_back(token);
    }
  }
  std::erase_if(live_edge_waiters_, [&](const auto& entry) {
    if (now - joins_.at(entry.second.front()).start_time < kLiveEdgeTimeout) return false;
    due_tokens.insert(due_tokens.end(), entry.second.begin(), entry.second.end());
    return true;
  });
  for (const std::uint64_t token : due_tokens) advance_join(token);
  for (auto entry = admitted_joins_.begin(); entry != admitted_joins_.end();) {
    answer_admitted_joins((entry++)->first);
  }
  while (!held_refusals_.empty() && held_refusals_.begin()->first <= now) {
    context_.emit(std::move(held_refusals_.extract(held_refusals_.begin()).mapped()));
  }
}

void JoinRouter::remove_expired() {
  const MonotonicTime now = context_.get_time();
  std::erase_if(refusals_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::erase_if(heartbeat_times_,
                [&](const auto& entry) { return now - entry.second >= kHeartbeatLifetime; });
  std::erase_if(join_rates_, [&](const auto& entry) {
    return now - entry.second.update_time >= 3 * kJoinRateTimeConstant;
  });
}

bool JoinRouter::is_reply_overdue(const Join& join) const {
  if (!join.admit_request_time) return false;
  const MonotonicTime deadline = std::min(
      *join.admit_request_time + get_reply_timeout(context_, join.candidates.front().node_id),
      join.start_time + kRemoteSearchTimeout + kMinReplyTimeout);
  return context_.get_time() >= deadline;
}

void JoinRouter::advance_join(std::uint64_t token) {
  Join& join = joins_.at(token);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(join.channel_id);
  for (; config != nullptr && !join.candidates.empty(); join.candidates.pop_front()) {
    // A node that relays has less capacity for viewers, so it must not take all that enter there.
    const Bound bound = join.candidates.front().bound;
    if (bound >= pb::AdmitRequest::BOUND_CAPACITY &&
        std::exchange(join.spare_utilization, 0) >
            overload_.get_spare_utilization() + kSpareMargin) {
      join.candidates.push_front({join.spare_node_id, bound});
    }
    const Candidate& candidate = join.candidates.front();
    pb::DeliveryMessage message;
    *message.mutable_admit_request() = create_admit_request(*config, token, candidate.bound);
    if (candidate.node_id == context_.get_node_id()) {
      const pb::AdmitReply reply = overload_.admit_viewer(message.admit_request());
      if (!reply.admitted()) continue;
      accept_join(token, *config, context_.get_settings().self, reply);
      return;
    }
    if (const Refusal* refusal = find_refusal(candidate)) {
      if (refusal->bound != pb::AdmitRequest::BOUND_CAPACITY &&
          refusal->spare_utilization > join.spare_utilization) {
        join.spare_node_id = candidate.node_id;
        join.spare_utilization = refusal->spare_utilization;
      }
      continue;
    }
    if (context_.get_time() - join.start_time >= kRemoteSearchTimeout) continue;
    send_message(context_, candidate.node_id, {config->id(), kSourceLog}, std::move(message));
    join.admit_request_time = context_.get_time();
    return;
  }
  if (config == nullptr) {
    refuse_join(join.request, "unavailable", "the channel was deleted during the request");
  } else if (join.request.kind == ViewerRequest::Kind::kPlaylist) {
    serve_locally_(join.request, *config, join.start_time);
  } else if (context_.is_draining()) {
    refuse_join(join.request, "unavailable",
                "the node is draining, and no other node accepted the viewer",
                join.start_time + kRefusalDelay);
  } else {
    refuse_join(join.request, "overloaded", "no node has capacity for another viewer",
                join.start_time + kRefusalDelay);
  }
  joins_.erase(token);
}

bool JoinRouter::has_live_edges(const pb::ChannelConfig& config) {
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    if (streams_.get_stream(config, number).find_live_edge() == nullptr) return false;
  }
  return true;
}

bool JoinRouter::request_new_names(const pb::ChannelConfig& config) {
  bool is_pending = false;
  const std::uint32_t broadcast_number = get_broadcast_number(config);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge& live_edge = get_live_edge(config, number);
    if (live_edge.paused() || live_edge.broadcast().number() == broadcast_number) continue;
    is_pending = true;
    ReadBarrier& barrier = streams_.get_stream(config, number).get_barrier();
    if (!barrier.is_waiting()) std::ignore = barrier.issue_ticket();
  }
  return is_pending;
}

std::uint32_t JoinRouter::get_broadcast_number(const pb::ChannelConfig& config) {
  std::uint32_t broadcast_number = 0;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    broadcast_number =
        std::max(broadcast_number, get_live_edge(config, number).broadcast().number());
  }
  return broadcast_number;
}

bool JoinRouter::count_join(ChannelId channel_id) {
  const MonotonicTime now = context_.get_time();
  JoinRate& rate = join_rates_.try_emplace(channel_id, JoinRate{0, now}).first->second;
  const double age = to_seconds(now - rate.update_time) / to_seconds(kJoinRateTimeConstant);
  rate = {std::min(rate.count * std::exp(-age) + 1, kMaxRecentJoinCount), now};
  return rate.count > kHotJoinCount;
}

std::deque<JoinRouter::Candidate> JoinRouter::select_candidates(const pb::ChannelConfig& config,
                                                                const ViewerRequest& request) {
  const pb::NodeInfo& self = context_.get_settings().self;
  const bool is_admitted = has_admission_token(request.query, config);
  // Relative URLs lead back through the proxy, to this node.
  if (request.is_relative) {
    return {
        {self.id(), is_admitted ? pb::AdmitRequest::BOUND_NONE : pb::AdmitRequest::BOUND_CAPACITY}};
  }
  std::deque<Candidate> candidates;
  if (!count_join(config.id())) {
    for (const NodeId& node_id : streams_.get_route(config).relays) {
      const pb::NodeInfo* node = context_.get_directory().find_node(node_id);
      if (!node->suppressed() && accepts_scheme(*node, request)) {
        candidates.push_back({node_id, pb::AdmitRequest::BOUND_PACK});
      }
    }
  }
  candidates.push_back({self.id(), pb::AdmitRequest::BOUND_SPILL});
  for (int index = 0; index < kSpillCandidateCount; ++index) {
    if (const pb::NodeInfo* node = select_random_node(context_, request, self.cabinet())) {
      candidates.push_back({node->id(), pb::AdmitRequest::BOUND_SPILL});
    }
  }
  // A draining node depends on these, so one silent cabinet must not have them all.
  const pb::NodeInfo* node = nullptr;
  for (int index = 0; index < kSpillCandidateCount; ++index) {
    node = select_remote_node_avoiding(context_, request, self.cabinet(),
                                       node != nullptr ? node->cabinet() : "");
    if (node != nullptr) candidates.push_back({node->id(), pb::AdmitRequest::BOUND_SPILL});
  }
  if (is_admitted) {
    candidates.push_back({self.id(), pb::AdmitRequest::BOUND_NONE});
    return candidates;
  }
  candidates.push_back({self.id(), pb::AdmitRequest::BOUND_CAPACITY});
  if (node != nullptr) candidates.push_back({node->id(), pb::AdmitRequest::BOUND_CAPACITY});
  return candidates;
}

const JoinRouter::Refusal* JoinRouter::find_refusal(const Candidate& candidate) const {
  const auto entry = refusals_.find(candidate.node_id);
  const bool has_refused = entry != refusals_.end() && candidate.bound <= entry->second.bound &&
                           context_.get_time() < entry->second.expiry_time;
  return has_refused ? &entry->second : nullptr;
}

std::string JoinRouter::find_silent_cabinet() const {
  const Duration timeout =
      kHeartbeatTimeout + context_.get_link(context_.get_node_id()).processing_delay;
  for (const auto& [cabinet, time] : heartbeat_times_) {
    if (context_.get_time() - time >= timeout) return cabinet;
  }
  return {};
}

const pb::NodeInfo* JoinRouter::select_backup(const pb::ChannelConfig& config,
                                              const ViewerRequest& request,
                                              const pb::NodeInfo& target) {
  const pb::NodeInfo& self = context_.get_settings().self;
  if (target.cabinet() != self.cabinet() && !context_.is_draining()) return &self;
  // Random backups spread the viewers of a failed cabinet over the whole fleet.
  const pb::NodeInfo* node =
      select_remote_node_avoiding(context_, request, target.cabinet(), find_silent_cabinet());
  if (node == nullptr) return select_any_remote_node(context_, request, target.cabinet());
  const auto rate = join_rates_.find(config.id());
  if (rate != join_rates_.end() && rate->second.count > kHotJoinCount) return node;
  const Directory& directory = context_.get_directory();
  const pb::NodeInfo* relay =
      directory.find_node(select_relays(directory, config, node->cabinet()).front());
  return accepts_scheme(*relay, request) ? relay : node;
}

const pb::LiveEdge& JoinRouter::get_live_edge(const pb::ChannelConfig& config, LogNumber number) {
  const pb::LiveEdge* live_edge = streams_.get_stream(config, number).find_live_edge();
  return live_edge != nullptr ? *live_edge : pb::LiveEdge::default_instance();
}

const pb::LiveEdge& JoinRouter::select_source_playlist(const pb::ChannelConfig& config,
                                                       bool is_rewind) {
  return select_playlist(config, streams_.get_stream(config, kSourceLog),
                         get_live_edge(config, kSourceLog), is_rewind);
}

std::vector<Variant> JoinRouter::list_variants(const pb::ChannelConfig& config,
                                               std::size_t withdrawn_count, bool is_rewind) {
  std::vector<Variant> variants;
  std::size_t source_count = 0;
  const std::uint32_t broadcast_number = get_broadcast_number(config);
  const pb::LiveEdge& source = select_source_playlist(config, is_rewind);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge& live_edge = get_live_edge(config, number);
    // A player would stop at the ended playlist of a rendition that has yet to get its new name.
    if (live_edge.broadcast().number() < broadcast_number) continue;
    // A name that began after a pause has nothing to play before its first segment.
    const pb::LiveEdge& playlist =
        select_playlist(config, streams_.get_stream(config, number), live_edge, is_rewind);
    const bool is_returning =
        playlist.generation() > 0 && playlist.window().empty() && !source.window().empty() &&
        number + 1 < get_log_count(config) &&
        (live_edge.broadcast().ended() || playlist.first_sequence() > source.first_sequence());
    const bool is_paused = live_edge.paused() || is_returning;
    // Primaries pause independently, but the ladder is only ever withdrawn from the top.
    if (is_paused) variants.resize(source_count);
    if (is_paused || is_withdrawn(config, number, withdrawn_count)) continue;
    if (std::optional<Variant> variant = create_variant(config, number, playlist)) {
      variants.push_back(std::move(*variant));
    }
    if (number == kSourceLog) source_count = variants.size();
  }
  return variants;
}

pb::AdmitRequest JoinRouter::create_admit_request(const pb::ChannelConfig& config,
                                                  std::uint64_t token, Bound bound) {
  pb::AdmitRequest request;
  request.set_token(token);
  request.set_bound(bound);
  for (const Variant& variant : list_variants(config, 0, /*is_rewind=*/false)) {
    request.add_bitrates_bps(variant.bandwidth_bps);
  }
  return request;
}

void JoinRouter::accept_join(std::uint64_t token, const pb::ChannelConfig& config,
                             const pb::NodeInfo& target, const pb::AdmitReply& admission) {
  Join join = std::move(joins_.extract(token).mapped());
  if (join.request.kind == ViewerRequest::Kind::kPlaylist) {
    return send_redirect(join.request, target);
  }
  admitted_joins_[config.id()].emplace(
      join.ticket, AdmittedJoin{std::move(join.request), join.start_time, target, admission});
  ++admitted_join_count_;
  answer_admitted_joins(config.id());
}

void JoinRouter::answer_admitted_joins(ChannelId channel_id) {
  const auto entry = admitted_joins_.find(channel_id);
  if (entry == admitted_joins_.end()) return;
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  for (auto& joins = entry->second; !joins.empty(); joins.erase(joins.begin())) {
    const auto& [ticket, join] = *joins.begin();
    const Duration age = context_.get_time() - join.start_time;
    if (config != nullptr && has_live_edges(*config) &&
        streams_.get_stream(*config, kSourceLog).get_barrier().is_confirmed(ticket)) {
      if (age < kConfirmationTimeout && request_new_names(*config)) return;
      send_playlist(join, *config);
    } else {
      if (age < kConfirmationTimeout) return;
      refuse_join(join.request, "unavailable", "no quorum of replicas confirmed the live edge");
    }
    --admitted_join_count_;
  }
  admitted_joins_.erase(entry);
}

void JoinRouter::send_playlist(const AdmittedJoin& join, const pb::ChannelConfig& config) {
  const auto& [request, start_time, target, admission] = join;
  const bool is_rewind = request.rewind.has_value();
  if (!are_variants_known(config, select_source_playlist(config, is_rewind), is_rewind)) {
    context_.emit(create_error_response(request, kStatusUnavailable, "off_air",
                                        "the broadcast has yet to save its first two segments"));
    return;
  }
  const std::vector<Variant> variants =
      list_variants(config, admission.withdrawn_count(), is_rewind);
  if (variants.empty()) {
    refuse_join(request, "overloaded", "every rendition is shed, or about to start");
    return;
  }
  if (request.rewind && admission.refuses_rewind()) {
    refuse_join(request, "overloaded",
                "the node has no capacity for rewind; join without rewind=1");
    return;
  }
  std::string query = format_admission_token(config);
  if (config.low_latency() && (request.omits_parts || admission.withholds_parts()))
    query += fmt::format("&{}", kNoPartsParameter);
  if (request.rewind) query += '&' + format_rewind_query(get_last_merge(config).number());
  std::vector<Pathway> pathways = {
      {target.id(), format_channel_url(target, request),
       fmt::format("&{}={}", kAdmittingNodeParameterName, target.id())}};
  std::string steering_url;
  if (request.is_relative) {
    pathways.front() = {target.id()};
    query += fmt::format("&{}", kRelativeParameter);
  } else if (const pb::NodeInfo* backup = select_backup(config, request, target)) {
    pathways.push_back({backup->id(), format_channel_url(*backup, request)});
    steering_url = format_steering_url(*backup, request, {target.id(), backup->id()});
  }
  context_.emit(create_text_response(
      request, format_multivariant_playlist(variants, pathways, steering_url, query)));
}

void JoinRouter::refuse_join(const ViewerRequest& request, std::string_view code,
                             std::string_view reason, MonotonicTime send_time) {
  ViewerResponse response = create_error_response(request, kStatusUnavailable, code, reason);
  response.retry_after_s = overload_.schedule_retry_s(request.secure);
  if (send_time > context_.get_time() && held_refusals_.size() < kMaxJoinCount) {
    held_refusals_.emplace(send_time, std::move(response));
  } else {
    context_.emit(std::move(response));
  }
}

}  // namespace vmesh::delivery
