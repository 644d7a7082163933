#include "delivery/admission/join_router.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/channel.h"
#include "core/digest.h"
#include "core/rendition_names.h"
#include "delivery/admission/admission_token.h"
#include "delivery/admission/node_selection.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/steering.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxJoinCount = 16384;
// Leaves time for a barrier through dead relays before kConfirmationTimeout.
constexpr Duration kLocalReadDelay = 250ms;
constexpr Duration kMinVariantsTimeout = 450ms;
constexpr Duration kRemoteSearchTimeout = 750ms;  // Later, only this node is considered.
constexpr Duration kConfirmationTimeout = 950ms;
constexpr Duration kRefusalLifetime = 500ms;
// Slows clients that ignore Retry-After, whose refusals would take the uplink from admitted
// viewers.
constexpr Duration kRefusalDelay = 600ms;
constexpr Duration kRefusalSlack = 10ms;
constexpr Duration kSilenceLifetime = 3s;
// A cabinet whose heartbeats have stopped is no backup, until the controllers have had the time to
// suppress its nodes.
constexpr Duration kHeartbeatTimeout = 300ms;
constexpr Duration kHeartbeatLifetime = 8s;
constexpr Duration kJoinRateTimeConstant = 10s;
constexpr Duration kMemberJoinTimeConstant = 6s;
constexpr double kHotJoinCount = 3;
// A channel cools within 15 s of a surge of any size.
constexpr double kMaxRecentJoinCount = 8;
// With delivery sets, only a surge bypasses the relay, which would otherwise route all its joins.
constexpr double kHotRoutedJoinCount = 30;
constexpr double kMaxRoutedJoinCount = 35;
constexpr double kSpareMargin = 0.1;     // Worth the viewer's second connection.
constexpr int kSpillCandidateCount = 2;  // In this cabinet, and again in other cabinets.
// A draining node spreads a channel's viewers over this many nodes.
constexpr std::uint64_t kRedirectTargetCount = 4;
// By then the other nodes know of an operator's drain, and so redirect no viewer back.
constexpr Duration kRedirectDelay = 1500ms;

std::string format_rewind_query(std::uint64_t merge_number) {
  return merge_number == 0
             ? std::string(kRewindParameter)
             : fmt::format("{}&{}={}", kRewindParameter, kMergeParameterName, merge_number);
}

}  // namespace

void JoinRouter::handle_join(const ViewerRequest& request, const pb::ChannelConfig& config) {
  if (joins_.size() >= kMaxJoinCount) {
    refuse_join(request, "overloaded", "too many joins are waiting");
    return;
  }
  const std::uint64_t token = add_join(request, config.id());
  joins_.at(token).candidates = select_candidates(config, request);
  advance_join(token);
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
  const std::uint64_t token = add_join(request, config.id());
  Join& join = joins_.at(token);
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

void JoinRouter::handle_admit_request(const NodeId& source, const pb::ChannelConfig& config,
                                      const pb::AdmitRequest& request) {
  if (request.role() == pb::AdmitRequest::ROLE_ROUTER) {
    return set_router_.route_join(source, config, request);
  }
  const LogId log_id{config.id(), kSourceLog};
  pb::DeliveryMessage reply;
  reply.mutable_admit_reply()->set_token(request.token());
  if (variant_reader_.get_read_count() < kMaxJoinCount) {
    *reply.mutable_admit_reply() = request.role() == pb::AdmitRequest::ROLE_MEMBER
                                       ? admit_as_member(config, request)
                                       : admit_viewer(config, request);
  }
  if (reply.admit_reply().admitted() && request.variants_timeout_ms() > 0) {
    const Duration timeout = std::min<Duration>(
        std::chrono::milliseconds(request.variants_timeout_ms()), kConfirmationTimeout);
    variant_reader_.read_variants(
        config, request.is_rewind(), context_.get_time() + timeout,
        [this, source, log_id, token = request.token()](const pb::VariantList* variants) {
          if (variants == nullptr) return;
          pb::DeliveryMessage message;
          *message.mutable_variant_list() = *variants;
          message.mutable_variant_list()->set_token(token);
          send_message(context_, source, log_id, std::move(message));
        });
  }
  send_message(context_, source, log_id, std::move(reply));
}

void JoinRouter::handle_variants(std::uint64_t token, const pb::VariantList& variants) {
  const auto entry = joins_.find(token);
  if (entry == joins_.end()) return set_router_.handle_variants(variants);
  entry->second.variants = variants;
  entry->second.variants_deadline.reset();
  finish_join(token);
}

void JoinRouter::handle_reply(const NodeId& source, const pb::AdmitReply& reply) {
  const auto entry = joins_.find(reply.token());
  if (entry == joins_.end()) return set_router_.handle_reply(source, reply);
  Join& join = entry->second;
  if (!join.admit_request_time || join.candidates.front().node_id != source) return;
  if (reply.is_pending()) {
    join.candidates.front().is_pending = true;
    return schedule_timer(join);
  }
  join.admit_request_time.reset();
  if (reply.admitted()) {
    join.admission = reply;
    schedule_timer(join);
    return finish_join(reply.token());
  }
  if (join.candidates.front().is_router) {
    std::erase_if(join.candidates, std::mem_fn(&Candidate::is_router));
    return advance_join(reply.token());
  }
  refusals_[source] = {join.candidates.front().bound, context_.get_time() + kRefusalLifetime,
                       reply.spare_utilization()};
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

void JoinRouter::remove_expired() {
  const MonotonicTime now = context_.get_time();
  if (!context_.is_draining()) active_time_ = now;
  std::erase_if(refusals_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::erase_if(heartbeat_times_,
                [&](const auto& entry) { return now - entry.second >= kHeartbeatLifetime; });
  for (auto* rates : {&join_rates_, &member_joins_}) {
    std::erase_if(*rates, [&](const auto& entry) {
      return now - entry.second.update_time >= 3 * kJoinRateTimeConstant;
    });
  }
  set_router_.remove_expired();
}

void JoinRouter::JoinRate::advance_time(MonotonicTime now, Duration time_constant) {
  count *= std::exp(-to_seconds(now - std::exchange(update_time, now)) / to_seconds(time_constant));
}

std::uint64_t JoinRouter::add_join(const ViewerRequest& request, ChannelId channel_id) {
  const std::uint64_t token = context_.generate_token();
  joins_[token] = {
      request, channel_id, context_.get_time(),
      std::make_unique<Timer>(context_.get_timers(), [this, token] { handle_timer(token); })};
  return token;
}

MonotonicTime JoinRouter::get_reply_deadline(const Join& join) const {
  if (join.admission && join.variants) return join.variants_deadline.value_or(MonotonicTime::max());
  if (!join.admit_request_time) return MonotonicTime::max();
  if (join.candidates.front().is_pending) return join.start_time + kRemoteSearchTimeout;
  return std::min(
      *join.admit_request_time + get_reply_timeout(context_, join.candidates.front().node_id),
      join.start_time + kRemoteSearchTimeout + kMinReplyTimeout);
}

void JoinRouter::schedule_timer(Join& join) {
  MonotonicTime time = get_reply_deadline(join);
  if (join.request.kind == ViewerRequest::Kind::kJoin && !join.is_reading_variants) {
    time = std::min(time, join.start_time + kLocalReadDelay);
  }
  if (time == MonotonicTime::max()) return join.timer->cancel();
  join.timer->schedule(time);
}

void JoinRouter::handle_timer(std::uint64_t token) {
  const MonotonicTime now = context_.get_time();
  Join& join = joins_.at(token);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(join.channel_id);
  if (config == nullptr) return advance_join(token);
  if (now >= join.start_time + kLocalReadDelay) read_variants(token, *config);
  if (now < get_reply_deadline(join)) return schedule_timer(join);
  const Candidate& candidate = join.candidates.front();
  if (candidate.is_router && join.admission) {
    // Its member has failed, which the other router would choose too.
    std::erase_if(join.candidates, std::mem_fn(&Candidate::is_router));
  } else {
    refusals_[candidate.node_id] = {pb::AdmitRequest::BOUND_CAPACITY, now + kSilenceLifetime};
    join.candidates.pop_front();
  }
  join.admit_request_time.reset();
  join.admission.reset();
  advance_join(token);
}

void JoinRouter::read_variants(std::uint64_t token, const pb::ChannelConfig& config) {
  Join& join = joins_.at(token);
  if (join.request.kind != ViewerRequest::Kind::kJoin ||
      std::exchange(join.is_reading_variants, true) || join.variants) {
    return;
  }
  variant_reader_.read_variants(config, join.request.rewind.has_value(),
                                join.start_time + kConfirmationTimeout,
                                [this, token](const pb::VariantList* variants) {
                                  const auto entry = joins_.find(token);
                                  if (entry == joins_.end()) return;
                                  if (variants != nullptr) {
                                    entry->second.variants = *variants;
                                    schedule_timer(entry->second);
                                    return finish_join(token);
                                  }
                                  refuse_join(entry->second.request, "unavailable",
                                              "no quorum of replicas confirmed the live edge");
                                  joins_.erase(entry);
                                });
}

pb::AdmitReply JoinRouter::admit_viewer(const pb::ChannelConfig& config, pb::AdmitRequest request) {
  const pb::VariantList variants = variant_reader_.list_variants(config, /*is_rewind=*/false);
  request.clear_bitrates_bps();
  for (const auto& entry : variants.entries()) request.add_bitrates_bps(entry.bandwidth_bps());
  return overload_.admit_viewer(config, request, streams_.is_carried(config.id()));
}

pb::AdmitReply JoinRouter::admit_as_member(const pb::ChannelConfig& config,
                                           pb::AdmitRequest request) {
  JoinRate& joins =
      member_joins_.try_emplace(config.id(), JoinRate{0, context_.get_time()}).first->second;
  joins.advance_time(context_.get_time(), kMemberJoinTimeConstant);
  auto viewer_count = static_cast<std::uint32_t>(joins.count);
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const Stream* stream = streams_.find_stream({config.id(), number});
    if (stream != nullptr) viewer_count += stream->count_viewers();
  }
  pb::AdmitReply reply;
  reply.set_token(request.token());
  if (viewer_count < SetRouter::kMemberViewerCount) {
    request.set_bound(overload_.get_spare_utilization() > request.min_spare_utilization()
                          ? pb::AdmitRequest::BOUND_CAPACITY
                          : pb::AdmitRequest::BOUND_SPILL);
    reply = admit_viewer(config, std::move(request));
  }
  reply.set_viewer_count(viewer_count);
  if (reply.admitted()) ++joins.count;
  return reply;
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
    join.variants_deadline.reset();
    pb::DeliveryMessage message;
    pb::AdmitRequest& request = *message.mutable_admit_request();
    request.set_token(token);
    request.set_bound(candidate.bound);
    if (candidate.is_router) {
      request.set_role(pb::AdmitRequest::ROLE_ROUTER);
      request.set_is_secure(join.request.secure);
      request.set_min_spare_utilization(overload_.get_spare_utilization());
    } else if (candidate.node_id == context_.get_node_id()) {
      const pb::AdmitReply reply = admit_viewer(*config, request);
      if (!reply.admitted()) continue;
      join.admission = reply;
      read_variants(token, *config);
      join.timer->cancel();
      return finish_join(token);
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
    if (join.request.kind == ViewerRequest::Kind::kJoin && !join.variants) {
      join.variants_deadline = std::min(
          context_.get_time() +
              std::max(kMinVariantsTimeout, 2 * get_reply_timeout(context_, candidate.node_id)),
          join.start_time + kRemoteSearchTimeout + kMinReplyTimeout);
      request.set_is_rewind(join.request.rewind.has_value());
      request.set_variants_timeout_ms(static_cast<std::uint32_t>(
          (join.start_time + kConfirmationTimeout - context_.get_time()) / 1ms));
    }
    send_message(context_, candidate.node_id, {config->id(), kSourceLog}, std::move(message));
    join.admit_request_time = context_.get_time();
    return schedule_timer(join);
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

bool JoinRouter::count_join(ChannelId channel_id) {
  const MonotonicTime now = context_.get_time();
  JoinRate& rate = join_rates_.try_emplace(channel_id, JoinRate{0, now}).first->second;
  rate.advance_time(now, kJoinRateTimeConstant);
  const bool is_routed = !context_.get_settings().self.region().empty();
  rate.count = std::min(rate.count + 1, is_routed ? kMaxRoutedJoinCount : kMaxRecentJoinCount);
  return rate.count > (is_routed ? kHotRoutedJoinCount : kHotJoinCount);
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
      const bool is_router = !self.region().empty();
      if (!node->suppressed() && (is_router || accepts_scheme(*node, request))) {
        candidates.push_back({node_id, pb::AdmitRequest::BOUND_PACK, is_router});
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
    node = select_partner_node(context_, request, node != nullptr ? node->cabinet() : "");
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

const pb::NodeInfo* JoinRouter::select_backup(const pb::ChannelConfig& config, const Join& join,
                                              const pb::NodeInfo& target) {
  const ViewerRequest& request = join.request;
  const pb::NodeInfo* member =
      context_.get_directory().find_node(join.admission.value().backup_id());
  if (member != nullptr && !member->suppressed() && accepts_scheme(*member, request) &&
      member->cabinet() != find_silent_cabinet()) {
    return member;
  }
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

void JoinRouter::finish_join(std::uint64_t token) {
  const Join& join = joins_.at(token);
  const bool is_redirect = join.request.kind == ViewerRequest::Kind::kPlaylist;
  if (!join.admission || join.variants_deadline || (!join.variants && !is_redirect)) return;
  const Directory& directory = context_.get_directory();
  const pb::ChannelConfig* config = directory.find_channel(join.channel_id);
  const NodeId& target_id = join.candidates.front().is_router ? join.admission->node_id()
                                                              : join.candidates.front().node_id;
  const pb::NodeInfo* target = target_id == context_.get_node_id() ? &context_.get_settings().self
                                                                   : directory.find_node(target_id);
  if (config == nullptr || target == nullptr) {
    refuse_join(join.request, "unavailable",
                "the channel or the node was deleted during the request");
  } else if (is_redirect) {
    send_redirect(join.request, *target);
  } else {
    send_playlist(join, *config, *target);
  }
  joins_.erase(token);
}

void JoinRouter::send_playlist(const Join& join, const pb::ChannelConfig& config,
                               const pb::NodeInfo& target) {
  const ViewerRequest& request = join.request;
  const pb::AdmitReply& admission = join.admission.value();
  if (join.variants.value().is_off_air()) {
    context_.emit(create_error_response(request, kStatusUnavailable, "off_air",
                                        "the broadcast has yet to save its first two segments"));
    return;
  }
  std::vector<Variant> variants;
  for (const pb::VariantList::Entry& entry : join.variants.value().entries()) {
    if (is_withdrawn(config, entry.log_number(), admission.withdrawn_count())) continue;
    variants.push_back({entry.name(), entry.bandwidth_bps(), entry.attributes()});
  }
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
  if (request.rewind) query += '&' + format_rewind_query(join.variants->merge_number());
  std::vector<Pathway> pathways = {
      {target.id(), format_channel_url(target, request),
       fmt::format("&{}={}", kAdmittingNodeParameterName, target.id())}};
  std::string steering_url;
  if (request.is_relative) {
    pathways.front() = {target.id()};
    query += fmt::format("&{}", kRelativeParameter);
  } else if (const pb::NodeInfo* backup = select_backup(config, join, target)) {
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
    refusal_timer_.schedule_by(send_time, kRefusalSlack);
  } else {
    context_.emit(std::move(response));
  }
}

void JoinRouter::send_due_refusals() {
  while (!held_refusals_.empty() && held_refusals_.begin()->first <= context_.get_time()) {
    context_.emit(std::move(held_refusals_.extract(held_refusals_.begin()).mapped()));
  }
  if (!held_refusals_.empty())
    refusal_timer_.schedule(held_refusals_.begin()->first, kRefusalSlack);
}

}  // namespace vmesh::delivery
