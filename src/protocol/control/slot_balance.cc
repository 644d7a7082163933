#include "control/slot_balance.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "core/digest.h"

namespace vmesh::control {
namespace {

// A slot may exceed its share by one channel, or by this fraction.
constexpr double kShareTolerance = 0.05;

// Returns the replicas per node of the slots that can hold a channel.
double compute_mean_replica_count(const LoadModel& model) {
  int node_count = 0;
  int replica_count = 0;
  for (const auto& [number, slot] : model.get_slots()) {
    if (slot.node_count < kReplicaCount) continue;
    node_count += slot.node_count;
    replica_count += slot.replica_count;
  }
  return static_cast<double>(replica_count) / std::max(1, node_count);
}

}  // namespace

std::uint32_t choose_slot(const LoadModel& model, ChannelId channel_id) {
  const double mean_count = compute_mean_replica_count(model);
  // Slots up to the mean tie, so that concurrent creations choose different ones.
  const auto best = std::ranges::min_element(model.get_slots(), {}, [&](const auto& entry) {
    const LoadModel::Slot& slot = entry.second;
    const double count = static_cast<double>(slot.replica_count) / std::max(1, slot.node_count);
    return std::tuple(slot.node_count == 0, slot.node_count < kReplicaCount,
                      std::max(count, mean_count), compute_hash({}, channel_id + entry.first));
  });
  return best == model.get_slots().end() ? 0 : best->first;
}

bool exceeds_slot_share(const LoadModel& model, const pb::ChannelConfig& config) {
  const auto entry = model.get_slots().find(config.slot());
  if (entry == model.get_slots().end() || entry->second.node_count < kReplicaCount) return false;
  const LoadModel::Slot& slot = entry->second;
  const double share = compute_mean_replica_count(model) * slot.node_count / kReplicaCount;
  const double excess_count = static_cast<double>(slot.replica_count) / kReplicaCount - share -
                              std::max(1.0, kShareTolerance * share);
  // All creations on the slot see the excess at once. Only those with the highest ids leave.
  const auto higher_count =
      std::distance(slot.uninitialized_ids.upper_bound(config.id()), slot.uninitialized_ids.end());
  return static_cast<double>(higher_count) + 1e-9 < excess_count;
}

}  // namespace vmesh::control
