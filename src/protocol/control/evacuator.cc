#include "control/evacuator.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>
#include <vector>

#include "control/node_choice.h"
#include "control/placement.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using Node = LoadModel::Node;

constexpr Duration kEvacuationInterval = 1s;
constexpr std::size_t kMaxExaminedChannelCount = 64;  // Per interval.
constexpr int kMaxWriteCount = 4;                     // Per interval.
// A replica moves only while fewer than one node in this many copies one, for any reason.
constexpr std::ptrdiff_t kNodesPerCopy = 10;
constexpr Duration kRetryDelay = 10s;  // Per aborted joint phase of the channel.

bool is_better_target(const Node& node) {
  return node.health == NodeHealth::kHealthy && !node.is_slow && !node.is_draining;
}

}  // namespace

void Evacuator::handle_tick() {
  if (!throttle_.try_acquire(context_.get_time(), kEvacuationInterval)) return;
  LoadModel& model = state_.get_load_model();
  std::set<NodeId> source_ids;
  std::ptrdiff_t copy_count = 0;
  for (const Node& node : model.get_nodes()) {
    if (node.needs_evacuation) source_ids.insert(node.id);
    if (node.repair_count > 0 && node.health != NodeHealth::kDown) ++copy_count;
  }
  if (source_ids.empty()) return;
  const auto is_source = [&](const NodeId& node_id) { return source_ids.contains(node_id); };
  const auto has_source = [&](const pb::RenditionConfig& rendition) {
    return std::ranges::any_of(rendition.candidates(), is_source);
  };
  // By the count of replicas to move, and then at random, so that blocked channels starve no other.
  std::vector<std::tuple<std::ptrdiff_t, std::uint64_t, ChannelId>> channels;
  const StoreIndex& index = state_.get_index();
  for (const ChannelId channel_id : index.get_on_air_ids()) {
    if (!state_.get_monitor().can_repair_channel(channel_id)) continue;
    const pb::ChannelRecord& record = index.find_channel(channel_id)->entry->record;
    const auto count = std::ranges::count_if(record.config().membership().replicas(), is_source);
    if ((count > 0 || std::ranges::any_of(record.config().renditions(), has_source)) &&
        can_change_channel(record)) {
      channels.emplace_back(count, context_.generate_token(), channel_id);
    }
  }
  std::ranges::sort(channels, std::greater());
  channels.resize(std::min(channels.size(), kMaxExaminedChannelCount));

  const auto max_copy_count =
      std::max<std::ptrdiff_t>(1, std::ssize(model.get_nodes()) / kNodesPerCopy);
  int write_count = 0;
  for (const auto& [source_count, token, channel_id] : channels) {
    pb::ChannelRecord record = index.find_channel(channel_id)->entry->record;
    std::optional<RepairStep> step;
    // The higher limit puts a channel without a fast quorum before those of other controllers.
    if (copy_count < source_count * max_copy_count &&
        state_.get_membership_age(channel_id) >= record.failed_replicas_size() * kRetryDelay) {
      step = evacuate_replica(record, model, state_.get_reports());
      if (step) ++copy_count;
    }
    if (!step) step = evacuate_standbys(record, model, state_.get_reports());
    if (!step) continue;
    state_.write_channel(record, *std::move(step));
    if (++write_count == kMaxWriteCount) return;
  }
}

bool Evacuator::can_change_channel(const pb::ChannelRecord& record) const {
  const pb::ChannelConfig& config = record.config();
  const pb::Membership& membership = config.membership();
  return config.initialized() && !membership.sealed() && membership.survivors().empty() &&
         state_.get_mirror().can_write_channel(config.name()) &&
         std::ranges::all_of(membership.replicas(),
                             [&](const NodeId& node_id) { return state_.has_uploaded(node_id); });
}

std::optional<RepairStep> evacuate_replica(pb::ChannelRecord& record, const LoadModel& model,
                                           const ChannelReports& reports) {
  const pb::ChannelConfig& config = record.config();
  const std::vector<const Node*> replicas = find_nodes(model, config.membership().replicas());
  const ReplicaSize size = get_replica_size(config, reports);
  for (const Node* source : replicas) {
    if (!source->needs_evacuation) continue;
    const std::optional<NodeId> target_id =
        choose_replacement_replica(model, record, source->id, size);
    if (!target_id) continue;
    const Node& target = *model.find_node(*target_id);
    if (!is_better_target(target) || target.repair_count > 0 ||
        !target.has_unreserved_space(size.demand_bytes) ||
        model.lacks_uplink(target, Basis::kOnAir, get_replica_uplink_bps(config)) ||
        std::ranges::any_of(replicas, [&](const Node* replica) {
          return replica != source && replica->shares_zone(target);
        })) {
      continue;
    }
    // Without an explicit target it chooses the same one, and accepts a source that lags.
    if (std::optional<RepairStep> step = move_replica(record, model, reports, source->id)) {
      step->detail += ", reason=slow_host";
      return step;
    }
  }
  return std::nullopt;
}

std::optional<RepairStep> evacuate_standbys(pb::ChannelRecord& record, LoadModel& model,
                                            const ChannelReports& reports) {
  std::vector<std::string> changes;
  LogId log_id{record.config().id(), kFrameLog};
  for (pb::RenditionConfig& rendition : *record.mutable_config()->mutable_renditions()) {
    ++log_id.number;
    const ChannelReports::Primary* primary = reports.find_primary(log_id);
    // There may be no primary at all, if every candidate is too slow to acquire the lease.
    if (rendition.has_handover() || rendition.candidates_size() != kCandidateCount ||
        (primary != nullptr && rendition.candidates(0) != primary->node_id)) {
      continue;
    }
    bool has_changed = false;
    for (int rank = kCandidateCount - 1; rank > 0; --rank) {
      const Node* source = model.find_node(rendition.candidates(rank));
      if (source == nullptr || !source->needs_evacuation) continue;
      pb::RenditionConfig replacement = rendition;
      replacement.mutable_candidates()->DeleteSubrange(rank, 1);
      const std::optional<NodeId> target_id = choose_candidate(
          model, record, replacement, NodeHealth::kHealthy, /*requires_new_zone=*/true);
      const Node* target = target_id ? model.find_node(*target_id) : nullptr;
      if (target == nullptr || !is_better_target(*target) ||
          model.lacks_uplink(*target, Basis::kOnAir,
                             get_primary_uplink_bps(record.config(), rendition))) {
        continue;
      }
      replacement.add_candidates(target->id);
      rendition = std::move(replacement);
      model.set_channel(record);
      has_changed = true;
    }
    if (has_changed) changes.push_back(format_candidates(rendition));
  }
  if (changes.empty()) return std::nullopt;
  return RepairStep{"candidates_changed",
                    fmt::format("{}, reason=slow_host", fmt::join(changes, ", "))};
}

}  // namespace vmesh::control
