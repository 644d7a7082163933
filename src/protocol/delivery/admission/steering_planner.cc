#include "delivery/admission/steering_planner.h"

#include <algorithm>

#include "delivery/serving/steering.h"

namespace vmesh::delivery {
namespace {

using Attempt = AdmissionClient::Attempt;

constexpr std::size_t kBackupCount = 4;
constexpr Duration kMinPlanLifetime = 2 * kSteeringInterval;  // And up to twice that.
constexpr Duration kSearchTimeout = 500ms;
// A move costs the viewer a connection, which a node with more delay cannot spare.
constexpr Duration kMaxLoadDelay = 50ms;
// Routers disagree about the size, and busy members have substitutes.
constexpr std::size_t kKeptSizeFactor = 2;
constexpr std::size_t kKeptSubstituteCount = 2;

}  // namespace

SteeringPlanPointer SteeringPlanner::get_plan(const pb::ChannelConfig& config) {
  const auto [iterator, is_new] = entries_.try_emplace(config.id());
  Entry& entry = iterator->second;
  const std::uint64_t change_count = context_.get_directory().get_node_change_count();
  if (std::exchange(entry.node_change_count, change_count) != change_count || !entry.plan) {
    entry.plan = create_plan(config);
  }
  if (!is_new) return entry.plan;
  entry.channel = config.name();
  entry.expiry_time = context_.get_time() + kMinPlanLifetime +
                      Duration(static_cast<Duration::rep>(context_.generate_token() >> 1U) %
                               kMinPlanLifetime.count());
  request_relocation(config);
  return entry.plan;
}

void SteeringPlanner::remove_expired() {
  const MonotonicTime now = context_.get_time();
  std::erase_if(entries_, [&](const auto& entry) {
    if (now < entry.second.expiry_time) return false;
    listener_(entry.second.channel);
    return true;
  });
}

std::shared_ptr<SteeringPlan> SteeringPlanner::create_plan(const pb::ChannelConfig& config) {
  DeliverySet& set = sets_.get_set(config);
  // A steering server is a backup, and so a member, even if a failure has taken its own viewers.
  const std::size_t size =
      join_router_.is_local_channel(config) ? set.get_max_size() : set.compute_covering_size();
  auto plan = std::make_shared<SteeringPlan>();
  std::vector<std::string> cabinets;
  const auto is_eligible = [&](const pb::NodeInfo& node) {
    return std::ranges::count(cabinets, node.cabinet()) == 0;
  };
  while (plan->backup_ids.size() < kBackupCount) {
    const pb::NodeInfo* node = set.select_backup(context_.get_settings().self, size,
                                                 context_.generate_token(), is_eligible);
    if (node == nullptr) break;
    plan->backup_ids.push_back(node->id());
    cabinets.push_back(node->cabinet());
  }
  return plan;
}

void SteeringPlanner::request_relocation(const pb::ChannelConfig& config) {
  if (client_.is_full() || context_.is_draining() || join_router_.is_raided_channel(config.id()) ||
      context_.get_link(context_.get_node_id()).get_load_delay() > kMaxLoadDelay) {
    return;
  }
  const auto select_attempt =
      [this](const pb::ChannelConfig& current_config, const std::vector<Attempt>& attempts,
             AdmissionClient::Allowance allowance) -> std::optional<Attempt> {
    if (!attempts.empty() || allowance != AdmissionClient::Allowance::kAny) return std::nullopt;
    Attempt attempt{join_router_.select_router(current_config, attempts).value()};
    attempt.request.set_role(pb::AdmitRequest::ROLE_ROUTER);
    attempt.request.set_is_relocation(true);
    return attempt;
  };
  client_.start_search(
      {.channel_id = config.id(),
       .timeout = kSearchTimeout,
       .needs_variants = false,
       .select_attempt = select_attempt,
       .finish = [this, channel_id = config.id()](const pb::AdmitReply* admission, bool) {
         if (admission != nullptr) start_relocation(channel_id, *admission);
       }});
}

void SteeringPlanner::start_relocation(ChannelId channel_id, const pb::AdmitReply& admission) {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(channel_id);
  const auto iterator = entries_.find(channel_id);
  if (config == nullptr || iterator == entries_.end() || admission.backup_id().empty()) return;
  DeliverySet& set = sets_.get_set(*config);
  const std::size_t kept_size =
      std::max(kKeptSizeFactor * admission.set_size(), admission.set_size() + kKeptSubstituteCount);
  if (kept_size >= set.get_max_size()) return;
  join_router_.remove_local_channel(channel_id);
  std::vector<NodeId> kept_ids = set.list_members(kept_size);
  kept_ids.push_back(admission.node_id());
  std::ranges::sort(kept_ids);
  const std::shared_ptr<SteeringPlan> plan = create_plan(*config);
  plan->relocation = {admission.node_id(), admission.backup_id(), std::move(kept_ids)};
  plan->relocation_count = SetMember::kRelocatedViewerCount;
  Entry& entry = iterator->second;
  entry.plan = plan;
  entry.node_change_count = context_.get_directory().get_node_change_count();
  listener_(entry.channel);
}

}  // namespace vmesh::delivery
