#pragma once

// Chooses nodes for a channel's roles. The results depend only on the arguments; ties are broken by
// a hash of the channel id. No function chooses a node that is silent or down.

#include <optional>
#include <set>

#include "control/load_model.h"

namespace vmesh::control {

inline constexpr int kCandidateCount = 3;
// Below this share of its budget, a node keeps its primaries even if others have less load.
inline constexpr double kBusyUtilization = 0.4;

// Sets the slot, the replicas and the candidates of `record`, and adds them to `model`. Nodes in
// `avoided_nodes` rank as suppressed. All renditions get one primary node, if one
// has the reserve. If CPU is short, it uses the least loaded nodes. Returns false, with the channel
// removed from `model`, unless three cabinets have a node with a disk. `keeps_replicas` keeps the
// slot too.
[[nodiscard]] bool place_channel(LoadModel& model, pb::ChannelRecord& record,
                                 const std::set<NodeId>& avoided_nodes = {},
                                 bool keeps_replicas = false);

// Lists the members in the zone of two replicas, unless that has all members.
void update_same_zone_replicas(pb::Membership& membership, const LoadModel& model);
// Returns the last replica that shares a zone with one in another cabinet, or null.
[[nodiscard]] const LoadModel::Node* find_same_zone_replica(const pb::Membership& membership,
                                                            const LoadModel& model);

// Returns a healthy node in another zone with the reserve for the primaries of `group`, or null.
// Requires that they share a node in `model`.
[[nodiscard]] const LoadModel::Node* choose_successor(const LoadModel& model,
                                                      const pb::ChannelRecord& record,
                                                      const std::vector<int>& group);

// Returns the best node to append to the candidates of `rendition`: in a cabinet that has none of
// them, if possible in such a zone, and with a health no worse than `worst_health`.
[[nodiscard]] std::optional<NodeId> choose_candidate(const LoadModel& model,
                                                     const pb::ChannelRecord& record,
                                                     const pb::RenditionConfig& rendition,
                                                     NodeHealth worst_health,
                                                     bool requires_new_zone);

// The disk space that one replica of a channel takes.
struct ReplicaSize {
  std::int64_t stored_bytes = 0;
  std::int64_t demand_bytes = 0;  // After a whole retention period.
};

// Returns a node to replace the replica `old_member`, in neither other replica's cabinet or, if
// possible, zone. It has space for size.stored_bytes, and if any such node has, for
// size.demand_bytes. Avoids record.failed_replicas, and then their cabinets.
[[nodiscard]] std::optional<NodeId> choose_replacement_replica(const LoadModel& model,
                                                               const pb::ChannelRecord& record,
                                                               const NodeId& old_member,
                                                               ReplicaSize size);

// Chooses new candidates for each rendition of a newly placed channel whose primary is busy, and
// not below the mean utilization even without it, because other controllers chose it at the same
// time. Updates `model`, and returns true if it changed `record`. No candidate may hold a lease
// yet.
[[nodiscard]] bool spread_primaries(LoadModel& model, pb::ChannelRecord& record);

// Gives all renditions one healthy first candidate, if they have several and a node has the
// reserve. Updates `model`, and returns true if it changed `record`. No candidate may hold a lease.
[[nodiscard]] bool regroup_primaries(LoadModel& model, pb::ChannelRecord& record);

// True if the loss of the primary's cabinet would send more than 1.5 times the even share, rounded
// up, + 1 to the first standby's cabinet. Requires at least two candidates, both in `model`.
[[nodiscard]] bool exceeds_takeover_bound(const LoadModel& model, const pb::ChannelRecord& record,
                                          const pb::RenditionConfig& rendition);

// True if a healthy node can become the first standby of `rendition`, within that bound and with
// CPU to spare. Requires its first candidate in `model`.
[[nodiscard]] bool has_healthy_standby_capacity(const LoadModel& model,
                                                const pb::ChannelRecord& record,
                                                const pb::RenditionConfig& rendition);

// Returns a better first standby if the loss of the primary's cabinet would send too many
// renditions to the current one's cabinet, or leave its node busier than another. Applying the
// results repeatedly reaches a fixed point. Requires at least two candidates, both in `model`.
[[nodiscard]] std::optional<NodeId> choose_better_standby(const LoadModel& model,
                                                          const pb::ChannelRecord& record,
                                                          const pb::RenditionConfig& rendition);

// Makes `node_id` the first standby. It replaces the standby in its zone, or else the last one.
// Requires three candidates, and `node_id` in `model` and outside the primary's cabinet.
void set_first_standby(pb::RenditionConfig& rendition, const NodeId& node_id,
                       const LoadModel& model);

}  // namespace vmesh::control
