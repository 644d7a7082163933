#include "delivery/admission/set_router.h"

#include <algorithm>
#include <memory>

#include "delivery/admission/member_selection.h"
#include "delivery/admission/set_member.h"
#include "delivery/relay/slow_host.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kMaxSearchTimeout = 1s;
constexpr Duration kRelocationTimeout = 400ms;
constexpr Duration kProbeInterval = 500ms;
constexpr double kMinProbingLoad = 0.45;
// The viewers of a member that is this much above the reference load get more backups.
constexpr double kHighLoadMargin = 0.25;
constexpr std::size_t kHighLoadBackupFactor = 3;

}  // namespace

void SetRouter::route_join(const NodeId& source, const pb::ChannelConfig& config,
                           const pb::AdmitRequest& request) {
  const ChannelId channel_id = config.id();
  if (client_.is_full()) {
    return send_admit_reply(context_, source, channel_id, peers_.create_reply(request));
  }
  if (request.is_rejoin()) {
    sizes_[channel_id].record_rejoin(context_.get_time());
  } else if (request.role() == pb::AdmitRequest::ROLE_ROUTER && !request.is_relocation()) {
    const Directory::CabinetMap& cabinets = context_.get_directory().get_cabinets();
    const auto cabinet = cabinets.find(context_.get_settings().self.cabinet());
    sizes_[channel_id].record_join(sets_.get_set(config),
                                   cabinet == cabinets.end() ? 1 : cabinet->second.size(),
                                   context_.get_time());
  }
  const auto join = std::make_shared<Join>(Join{request, peers_.get_reference_load()});
  client_.start_search(
      {.channel_id = channel_id,
       .timeout = request.is_relocation()
                      ? kRelocationTimeout
                      : std::min<Duration>(std::chrono::milliseconds(request.variants_timeout_ms()),
                                           kMaxSearchTimeout),
       .needs_variants = !request.is_relocation(),
       .select_attempt =
           [this, join](const pb::ChannelConfig& current_config,
                        const std::vector<Attempt>& attempts,
                        AdmissionClient::Allowance allowance) {
             MemberSelection selection(context_, peers_, sets_.get_set(current_config),
                                       sizes_[current_config.id()], join->request,
                                       join->reference_load, attempts, allowance);
             std::optional<Attempt> attempt = selection.select_attempt(join->has_met_full_member);
             if (attempt)
               join->positions[attempt->node_id] = selection.get_position(attempt->node_id);
             return attempt;
           },
       .observe_reply =
           [this, channel_id, join](const Attempt& attempt, const pb::AdmitReply& reply) {
             update_size(channel_id, *join, attempt, reply);
           },
       .finish =
           [this, source, channel_id, join](pb::AdmitReply* admission, bool has_timed_out) {
             join->is_finished = true;
             // The sender's own timeout follows, and tells the viewer the true cause.
             if (admission == nullptr && has_timed_out) return;
             send_admit_reply(context_, source, channel_id,
                              create_final_reply(channel_id, join->request, admission));
           }});
  if (!join->is_finished && source != context_.get_node_id()) {
    pb::AdmitReply reply = peers_.create_reply(request);
    reply.set_is_pending(true);
    send_admit_reply(context_, source, channel_id, std::move(reply));
  }
  probe_loads(config);
}

void SetRouter::remove_expired() {
  std::erase_if(sizes_,
                [&](const auto& entry) { return entry.second.has_expired(context_.get_time()); });
}

const pb::NodeInfo* SetRouter::select_backup(const pb::ChannelConfig& config,
                                             const pb::NodeInfo& node, double load,
                                             std::size_t size, bool is_secure) {
  DeliverySet& set = sets_.get_set(config);
  if (load > peers_.get_reference_load() + kHighLoadMargin) {
    size = std::min(size * kHighLoadBackupFactor, set.get_max_size());
  }
  const std::uint64_t seed = context_.generate_token();
  const pb::NodeInfo* backup = set.select_backup(node, size, seed, [&](const pb::NodeInfo& other) {
    return accepts_scheme(other, is_secure) && !peers_.is_silent(other.id()) &&
           !peers_.is_cabinet_silent(other.cabinet()) &&
           !has_slow_host(context_.get_link(other.id()));
  });
  if (backup != nullptr) return backup;
  backup = set.select_backup(node, size, seed, [&](const pb::NodeInfo& other) {
    return accepts_scheme(other, is_secure);
  });
  if (backup != nullptr) return backup;
  // A node that is only suppressed may be back when the viewer needs it.
  const Directory& directory = context_.get_directory();
  for (const auto& [cabinet, node_ids] : directory.get_cabinets()) {
    if (cabinet == node.cabinet()) continue;
    for (const NodeId& node_id : node_ids) {
      const pb::NodeInfo* other = directory.find_node(node_id);
      if (other->lifecycle() == pb::LIFECYCLE_ACTIVE && accepts_scheme(*other, is_secure))
        return other;
    }
  }
  return nullptr;
}

void SetRouter::update_size(ChannelId channel_id, Join& join, const Attempt& attempt,
                            const pb::AdmitReply& reply) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  if (config == nullptr || attempt.request.role() != pb::AdmitRequest::ROLE_MEMBER) return;
  const DeliverySet& set = sets_.get_set(*config);
  SetSize& size = sizes_[channel_id];
  const SetSize::Position& position = join.positions.at(attempt.node_id);
  if (reply.refusal() == pb::AdmitReply::REFUSAL_FULL ||
      (!attempt.request.has_max_full_load() && position.set_size < set.get_max_size() &&
       SetMember::is_full(reply, compute_max_full_load(join.reference_load)))) {
    join.has_met_full_member = true;
    size.record_full_member(set, attempt.node_id, position, context_.get_time());
  } else if (reply.admitted() || reply.is_pending()) {
    size.record_fill_ratio(set, reply.fill_ratio(), position, context_.get_time());
  }
}

pb::AdmitReply SetRouter::create_final_reply(ChannelId channel_id, const pb::AdmitRequest& request,
                                             pb::AdmitReply* admission) {
  pb::AdmitReply own_reply = peers_.create_reply(request);
  const Directory& directory = context_.get_directory();
  const pb::ChannelConfig* config = directory.find_channel(channel_id);
  if (admission == nullptr || config == nullptr) {
    if (request.has_max_load()) own_reply.set_refusal(pb::AdmitReply::REFUSAL_LOAD);
    return own_reply;
  }
  pb::AdmitReply reply = std::move(*admission);
  const pb::NodeInfo* node = directory.find_node(reply.node_id());
  if (request.role() == pb::AdmitRequest::ROLE_ROUTER && node != nullptr) {
    const std::size_t size = sizes_[channel_id].get_size(sets_.get_set(*config));
    reply.set_set_size(size == sets_.get_set(*config).get_max_size()
                           ? kWholeRegion
                           : static_cast<std::uint32_t>(size));
    const pb::NodeInfo* backup =
        select_backup(*config, *node, reply.load(), size, request.is_secure());
    if (backup != nullptr) reply.set_backup_id(backup->id());
  }
  reply.set_token(own_reply.token());
  reply.set_load(own_reply.load());
  reply.set_cabinet_load(own_reply.cabinet_load());
  return reply;
}

void SetRouter::probe_loads(const pb::ChannelConfig& config) {
  if (peers_.get_own_cabinet_load() < kMinProbingLoad ||
      !probe_throttle_.try_acquire(context_.get_time(), kProbeInterval)) {
    return;
  }
  DeliverySet& set = sets_.get_set(config);
  const auto probe_unknown_node = [&](std::vector<NodeId> node_ids) {
    std::erase_if(node_ids, [&](const NodeId& id) { return peers_.find_load(id).has_value(); });
    if (node_ids.empty()) return;
    client_.send_probe(node_ids[(context_.generate_token() >> 1U) % node_ids.size()], config.id());
  };
  probe_unknown_node(
      set.list_candidates(set.get_max_size(), /*is_cabinet_only=*/true, /*is_secure=*/false)
          .node_ids);
  probe_unknown_node(set.list_remote_routers());
}

}  // namespace vmesh::delivery
