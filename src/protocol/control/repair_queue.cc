#include "control/repair_queue.h"

#include <algorithm>
#include <utility>

#include "control/channel_activity.h"
#include "control/placement.h"
#include "core/channel.h"
#include "core/topology.h"

namespace vmesh::control {
namespace {

// Channels per call of collect_changes.
constexpr std::size_t kSlowSweepSize = 16;
constexpr std::size_t kFastSweepSize = 512;

bool has_settled_replicas(const pb::ChannelConfig& config, const LoadModel& model,
                          const ChannelReports& reports) {
  const pb::Membership& membership = config.membership();
  if (!membership.next_replicas().empty() || !membership.retiring_replicas().empty() ||
      membership.sealed() || !config.merges().empty() || !config.archives().empty()) {
    return false;
  }
  std::set<std::size_t> cabinet_indexes;
  for (const NodeId& node_id : membership.replicas()) {
    const LoadModel::Node* node = model.find_node(node_id);
    const pb::ReplicaReport& report = reports.get_replica(config.id(), node_id);
    if (node == nullptr || node->health > NodeHealth::kSuppressed || node->disk_unavailable ||
        !cabinet_indexes.insert(node->cabinet_index).second || !report.active() ||
        !report.backfilled() || report.lacks_space() || report.stopped()) {
      return false;
    }
  }
  return find_same_zone_replica(membership, model) == nullptr ||
         model.count_zones(NodeHealth::kHealthy) < kMinZoneCount;
}

}  // namespace

void RepairQueue::collect_changes() {
  StoreIndex& index = state_.get_index();
  for (const ChannelId channel_id : index.take_changed_ids()) add_channel(channel_id);
  for (const ChannelId channel_id : state_.get_reports().take_changed_ids())
    add_channel(channel_id);
  const std::uint64_t change_count = state_.get_load_model().get_node_change_count() +
                                     state_.get_monitor().get_owner_change_count();
  if (std::exchange(change_count_, change_count) != change_count) {
    for (const ChannelId channel_id : index.get_on_air_ids()) add_channel(channel_id);
    // The sweep continues where it is, or frequent changes would keep it from its end.
    fast_sweep_count_ = cursor_ == StoreIndex::Cursor() ? 1 : 2;
  }
  const std::size_t max_count = fast_sweep_count_ > 0 ? kFastSweepSize : kSlowSweepSize;
  const auto channels = index.list_owned_channels(state_.get_monitor(), cursor_, max_count);
  for (const StoreIndex::Channel* channel : channels) {
    add_channel(channel->entry->record.config().id());
  }
  if (channels.size() < max_count && fast_sweep_count_ > 0) --fast_sweep_count_;
}

const StoreIndex::Channel* RepairQueue::find_owned_channel(ChannelId channel_id) const {
  return state_.get_monitor().owns_shard(get_shard(channel_id))
             ? state_.get_index().find_channel(channel_id)
             : nullptr;
}

void RepairQueue::add_channel(ChannelId channel_id) {
  const StoreIndex::Channel* channel = find_owned_channel(channel_id);
  if (channel == nullptr) return;
  const pb::ChannelRecord& record = channel->entry->record;
  const Basis basis = record.on_air() || is_on_air(record.config(), state_.get_reports())
                          ? Basis::kOnAir
                          : Basis::kAll;
  if (queued_ids_[basis].insert(channel_id).second) queues_[basis].push_back(channel_id);
}

const StoreIndex::Channel* RepairQueue::take_channel(Basis basis) {
  const ChannelId channel_id = queues_[basis].front();
  queues_[basis].pop_front();
  queued_ids_[basis].erase(channel_id);
  return find_owned_channel(channel_id);
}

bool is_settled(const pb::ChannelRecord& record, const LoadModel& model,
                const ChannelReports& reports) {
  const pb::ChannelConfig& config = record.config();
  if (!config.initialized() || record.on_air() != is_on_air(config, reports) ||
      record.live() != get_channel_activity(config, reports).is_on_air ||
      (record.on_air() && find_idle_mask(record, reports) != get_idle_mask(record)) ||
      !has_settled_replicas(config, model, reports)) {
    return false;
  }
  const auto is_healthy = [&](const NodeId& id) {
    return model.get_health(id) == NodeHealth::kHealthy;
  };
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::RenditionConfig& rendition = get_rendition(config, number);
    const ChannelReports::Primary* primary = reports.find_primary({config.id(), number});
    if (rendition.has_handover() || (primary != nullptr && primary->report.paused()) ||
        (record.on_air() && !std::ranges::all_of(rendition.candidates(), is_healthy))) {
      return false;
    }
  }
  return true;
}

}  // namespace vmesh::control
