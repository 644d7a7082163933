#include "delivery/admission/join_router.h"

#include <algorithm>
#include <memory>

#include "core/channel.h"
#include "core/topology.h"
#include "delivery/admission/admission_token.h"
#include "delivery/admission/join_playlist.h"
#include "delivery/admission/member_selection.h"
#include "delivery/relay/relay_tree.h"
#include "delivery/relay/slow_host.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kJoinTimeout = 960ms;
// Slows clients that ignore Retry-After, whose refusals would take the uplink from admitted
// viewers.
constexpr Duration kRefusalDelay = 600ms;
constexpr Duration kRejoinRetryDelay = 4s;
constexpr Duration kRefusalSlack = 10ms;
constexpr std::size_t kMaxHeldRefusalCount = 16384;
// A channel stays local while it has a join every second, or a quarter of a member's viewers.
constexpr Duration kJoinTimeConstant = 2s;
constexpr double kMinLocalJoinCount = 2;
constexpr double kMinLocalViewerCount = SetMember::kMaxShare / 4.0;
constexpr Duration kReferenceLifetime = 2s;
constexpr std::size_t kRouterCount = 2;
constexpr std::size_t kRouterCandidateCount = 8;

// Returns the cabinet's relays. Every entry node replaces one on a slow host by the same next node,
// which therefore still sees a raid.
std::vector<NodeId> list_routers(const Context& context, const pb::ChannelConfig& config) {
  const Directory& directory = context.get_directory();
  std::vector<NodeId> router_ids;
  for (NodeId& node_id : sort_nodes(directory, config, context.get_settings().self.cabinet(),
                                    kRouterCandidateCount)) {
    if (router_ids.size() < kRouterCount && is_available(*directory.find_node(node_id)) &&
        !has_slow_host(context.get_link(node_id))) {
      router_ids.push_back(std::move(node_id));
    }
  }
  return router_ids;
}

}  // namespace

void JoinRouter::handle_join(const ViewerRequest& request, const pb::ChannelConfig& config) {
  if (client_.is_full()) return refuse_join(request, "overloaded", "too many joins are waiting");
  // A rejoin counts too. While the channel stalls, nothing else shows that its audience is here.
  if (const auto entry = local_channels_.find(config.id()); entry != local_channels_.end()) {
    entry->second.add_event(context_.get_time());
  }
  const bool is_rejoin = has_admission_token(request.query, config);
  const bool is_local = is_local_channel(config);
  // A rejoin that needs no message costs no more than its refusal, after which the viewer would
  // only connect to its other nodes again.
  if (is_rejoin && !(is_local && member_.has_current_variants(config)) &&
      !overload_.admit_rejoin()) {
    ViewerResponse response = create_shed_response(kRejoinRetryDelay, context_.generate_token());
    response.request_id = request.request_id;
    return context_.emit(std::move(response));
  }
  const auto join = std::make_shared<const Join>(
      Join{request, config.id(), context_.get_time(), is_rejoin, is_local});
  client_.start_search({.channel_id = config.id(),
                        .timeout = kJoinTimeout,
                        .select_attempt =
                            [this, join](const pb::ChannelConfig& current_config,
                                         const std::vector<Attempt>& attempts,
                                         AdmissionClient::Allowance allowance) {
                              return select_attempt(current_config, *join, attempts, allowance);
                            },
                        .observe_reply =
                            [this](const Attempt& attempt, const pb::AdmitReply& reply) {
                              if (attempt.request.role() != pb::AdmitRequest::ROLE_ROUTER) return;
                              reference_load_ = reply.cabinet_load();
                              reference_time_ = context_.get_time();
                            },
                        .finish =
                            [this, join](const pb::AdmitReply* admission, bool has_timed_out) {
                              finish_join(*join, admission, has_timed_out);
                            }});
}

void JoinRouter::remove_expired() {
  std::erase_if(local_channels_, [&](const auto& entry) {
    if (entry.second.get_count(context_.get_time()) >= kMinLocalJoinCount / 4) return false;
    const pb::ChannelConfig* config = context_.get_directory().find_channel(entry.first);
    return config == nullptr || member_.count_viewers(*config) < kMinLocalViewerCount;
  });
}

bool JoinRouter::is_local_channel(const pb::ChannelConfig& config) {
  return is_raided_channel(config.id()) || (local_channels_.contains(config.id()) &&
                                            member_.count_viewers(config) >= kMinLocalViewerCount);
}

bool JoinRouter::is_raided_channel(ChannelId channel_id) const {
  const auto entry = local_channels_.find(channel_id);
  return entry != local_channels_.end() &&
         entry->second.get_count(context_.get_time()) >= kMinLocalJoinCount;
}

std::optional<JoinRouter::Attempt> JoinRouter::select_attempt(
    const pb::ChannelConfig& config, const Join& join, const std::vector<Attempt>& attempts,
    AdmissionClient::Allowance allowance) {
  Attempt attempt{context_.get_node_id()};
  pb::AdmitRequest& request = attempt.request;
  request.set_role(pb::AdmitRequest::ROLE_MEMBER);
  request.set_is_secure(join.request.secure);
  request.set_is_rewind(join.request.rewind.has_value());
  request.set_is_rejoin(join.is_rejoin);
  request.set_bound(pb::AdmitRequest::BOUND_CAPACITY);
  // Relative URLs lead back through the proxy, to this node.
  if (!join.request.is_relative) {
    if (join.is_local && attempts.empty()) {
      const bool has_reference = context_.get_time() - reference_time_ < kReferenceLifetime;
      request.set_max_load(compute_max_load(sets_.get_set(config), SIZE_MAX,
                                            has_reference ? reference_load_ : 0,
                                            peers_.is_cpu_bound()));
      // Behind a queue, the router would only send the viewer to another node without capacity.
      if (join.is_rejoin) request.set_bound(pb::AdmitRequest::BOUND_NONE);
      return attempt;
    }
    // A node that has answered is only slow, and any other would wait for the same barrier.
    if (std::ranges::any_of(attempts, [&](const Attempt& earlier) {
          return !earlier.has_refused &&
                 (earlier.has_replied || earlier.node_id == context_.get_node_id());
        })) {
      return std::nullopt;
    }
    if (allowance != AdmissionClient::Allowance::kLocal) {
      if (std::optional<NodeId> router_id = select_router(config, attempts)) {
        attempt.node_id = *std::move(router_id);
        request.set_role(pb::AdmitRequest::ROLE_ROUTER);
        return attempt;
      }
    }
    request.set_is_substitute(!join.is_local);
  }
  // This node is the last resort.
  if (std::ranges::any_of(attempts, [](const Attempt& earlier) {
        return earlier.request.role() == pb::AdmitRequest::ROLE_MEMBER &&
               !earlier.request.has_max_load();
      })) {
    return std::nullopt;
  }
  if (join.is_rejoin) request.set_bound(pb::AdmitRequest::BOUND_NONE);
  return attempt;
}

std::optional<NodeId> JoinRouter::select_router(const pb::ChannelConfig& config,
                                                const std::vector<Attempt>& attempts) const {
  std::vector<NodeId> asked_ids;
  for (const Attempt& attempt : attempts) {
    if (attempt.request.role() != pb::AdmitRequest::ROLE_ROUTER) continue;
    if (attempt.has_refused) return std::nullopt;  // The other router would ask the same members.
    asked_ids.push_back(attempt.node_id);
  }
  std::vector<NodeId> router_ids = list_routers(context_, config);
  // A draining node has no last resort, and its cabinet may be stopping with it.
  if (router_ids.empty() || context_.is_draining()) router_ids.push_back(context_.get_node_id());
  std::erase_if(router_ids,
                [&](const NodeId& node_id) { return contains_node(asked_ids, node_id); });
  const auto router_id = std::ranges::find_if(
      router_ids, [&](const NodeId& node_id) { return !peers_.is_silent(node_id); });
  if (router_id != router_ids.end()) return *router_id;
  // Both may only have been slow, and their reply ends the silence.
  return asked_ids.empty() ? std::optional(router_ids.front()) : std::nullopt;
}

void JoinRouter::finish_join(const Join& join, const pb::AdmitReply* admission,
                             bool has_timed_out) {
  const ViewerRequest& request = join.request;
  const Directory& directory = context_.get_directory();
  const pb::ChannelConfig* config = directory.find_channel(join.channel_id);
  if (config == nullptr) {
    return refuse_join(request, "unavailable", "the channel was deleted during the request");
  }
  if (admission == nullptr) {
    const MonotonicTime send_time =
        join.start_time + (overload_.may_delay_refusals() ? kRefusalDelay : 0s);
    if (context_.is_draining()) {
      return refuse_join(request, "unavailable",
                         "the node is draining, and no other node accepted the viewer", send_time);
    }
    if (has_timed_out && !overload_.is_congested()) {
      return refuse_join(request, "unavailable", "no quorum of replicas confirmed the live edge");
    }
    return refuse_join(request, "overloaded", "no node has capacity for another viewer", send_time);
  }
  const pb::NodeInfo* node = admission->node_id() == context_.get_node_id()
                                 ? &context_.get_settings().self
                                 : directory.find_node(admission->node_id());
  if (node == nullptr) {
    return refuse_join(request, "unavailable", "the node was deleted during the request");
  }
  if (admission->set_size() == SetRouter::kWholeRegion) {
    const auto [entry, is_new] = local_channels_.try_emplace(config->id(), kJoinTimeConstant);
    if (is_new) entry->second.add_event(context_.get_time(), kMinLocalJoinCount);
  }
  const pb::NodeInfo* backup = directory.find_node(admission->backup_id());
  if (!request.is_relative &&
      (backup == nullptr || !is_available(*backup) || !accepts_scheme(*backup, request.secure) ||
       peers_.is_cabinet_silent(backup->cabinet()))) {
    const DeliverySet& set = sets_.get_set(*config);
    // Without a router's answer, the smallest set would make the replicas everyone's backups.
    const std::size_t known_size = admission->set_size() != 0
                                       ? admission->set_size()
                                       : set.estimate_size(member_.count_viewers(*config));
    const std::size_t size = std::clamp<std::size_t>(join.is_local ? SIZE_MAX : known_size,
                                                     set.get_min_size(), set.get_max_size());
    backup = router_.select_backup(*config, *node, /*load=*/0, size, request.secure);
  }
  ViewerResponse response = create_join_response(request, *config, *admission, *node, backup,
                                                 context_.get_unix_time_ms());
  if (response.status == kStatusUnavailable && !admission->variants().is_off_air()) {
    response.retry_after_s = overload_.schedule_retry_s(request.secure);
  }
  context_.emit(std::move(response));
}

void JoinRouter::refuse_join(const ViewerRequest& request, std::string_view code,
                             std::string_view reason, MonotonicTime send_time) {
  ViewerResponse response = create_error_response(request, kStatusUnavailable, code, reason);
  response.retry_after_s = overload_.schedule_retry_s(request.secure);
  if (send_time > context_.get_time() && held_refusals_.size() < kMaxHeldRefusalCount) {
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
