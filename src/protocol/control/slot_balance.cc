#include "control/slot_balance.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "control/placement.h"
#include "core/digest.h"

namespace vmesh::control {
namespace {

// Of a slot's healthy nodes that have a disk.
struct SlotLoad {
  int node_count = 0;
  int replica_count = 0;
  Microcores load = 0;
  Microcores budget = 0;
};

std::map<std::uint32_t, SlotLoad> compute_slot_loads(const LoadModel& model) {
  std::map<std::uint32_t, SlotLoad> slots;
  for (const LoadModel::Node& node : model.get_nodes()) {
    if (node.health != NodeHealth::kHealthy || node.disk_unavailable) continue;
    SlotLoad& slot = slots[node.slot];
    ++slot.node_count;
    slot.replica_count += node.replica_count;
    slot.load += node.primary_load;
    slot.budget += node.budget;
  }
  return slots;
}

}  // namespace

std::uint32_t choose_slot(const LoadModel& model, ChannelId channel_id) {
  const std::map<std::uint32_t, SlotLoad> slots = compute_slot_loads(model);
  const auto best = std::ranges::min_element(slots, {}, [&](const auto& entry) {
    const SlotLoad& slot = entry.second;
    return std::tuple(slot.node_count < kReplicaCount,
                      static_cast<double>(slot.replica_count) / slot.node_count,
                      static_cast<double>(slot.load) / static_cast<double>(slot.budget),
                      compute_hash({}, channel_id + entry.first));
  });
  return best == slots.end() ? 0 : best->first;
}

bool exceeds_slot_share(const LoadModel& model,
                        const StoreMirror::Table<pb::ChannelRecord>& channels,
                        const pb::ChannelConfig& config) {
  std::map<std::uint32_t, SlotLoad> slots = compute_slot_loads(model);
  std::erase_if(slots, [](const auto& entry) { return entry.second.node_count < kReplicaCount; });
  const auto own = slots.find(config.slot());
  if (own == slots.end()) return false;
  SlotLoad total;
  for (const auto& [number, slot] : slots) {
    total.node_count += slot.node_count;
    total.replica_count += slot.replica_count;
  }
  const double share =
      static_cast<double>(total.replica_count) * own->second.node_count / total.node_count;
  // A slot may exceed its share by one channel.
  const double excess_count = (own->second.replica_count - share) / kReplicaCount - 1;
  if (excess_count <= 0) return false;
  // All creations on the slot see the excess at once. Only those with the highest ids leave.
  const auto higher_count = std::ranges::count_if(channels, [&](const auto& entry) {
    const pb::ChannelConfig& other = entry.second.record.config();
    return other.id() > config.id() && other.slot() == config.slot() && !other.initialized() &&
           !other.deleted();
  });
  return static_cast<double>(higher_count) < excess_count;
}

}  // namespace vmesh::control
