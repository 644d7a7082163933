#pragma once

// The steps of self-repair. Each function derives the next step from the stored record and recent
// reports alone, so any controller can continue a change that another one started.

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "control/channel_reports.h"
#include "control/load_model.h"
#include "control/placement.h"
#include "core/time.h"

namespace vmesh::control {

// Describes a change for the log.
struct RepairStep {
  std::string_view name;  // A string literal.
  std::string detail;
};

// Returns the largest figures that the replicas report.
[[nodiscard]] ReplicaSize get_replica_size(const pb::ChannelConfig& config,
                                           const ChannelReports& reports);
[[nodiscard]] std::string format_candidates(const pb::RenditionConfig& rendition);

// Also ends a joint phase, a seal or the restriction to two survivors.
void increment_membership_number(pb::Membership& membership);
// False for an outdated report from before the last merge.
[[nodiscard]] bool is_voting(const pb::ChannelConfig& config, const pb::ReplicaReport& report);

struct NodeObservation {
  Duration report_age{};
  Duration record_age{};  // Time since the record last changed.
  Duration node_timeout{};
  Duration max_down_timeout{};        // The longest time for which a repair waits for a down node.
  bool delivery_unavailable = false;  // As in the last report.
};

// Returns how long the node of `record`, which last changed `record_age` ago, has been marked down.
[[nodiscard]] Duration get_down_duration(const pb::NodeRecord& record, Duration record_age);

// Clears the suspicion of a node that reports directly to this controller.
[[nodiscard]] std::optional<RepairStep> clear_suspicion(pb::NodeRecord& record,
                                                        const NodeObservation& observation);

// Marks a silent node suspected, and a second later down and suppressed, which adds to its flap
// penalty. Then records how long it has been down, so that a controller that restarts continues the
// timeouts. A node that returns stays suppressed until the penalty has decayed.
[[nodiscard]] std::optional<RepairStep> update_node_health(pb::NodeRecord& record,
                                                           const NodeObservation& observation);

struct MembershipObservation {
  // True if the node has been down, or without a disk, for long enough to be replaced.
  std::function<bool(const NodeId&)> is_lost;
  Duration membership_age{};                      // Time since membership.number changed.
  std::function<bool(const NodeId&)> is_leaving;  // An operator is removing the node.
};

// Starts, completes or aborts the joint phase of a replica replacement, or releases the retiring
// replicas. Also replaces one of two replicas in a zone.
[[nodiscard]] std::optional<RepairStep> update_membership(pb::ChannelRecord& record,
                                                          const LoadModel& model,
                                                          const ChannelReports& reports,
                                                          const MembershipObservation& observation);

// Starts replacing a replica that works, if all three are active and hold every segment. An empty
// `new_member` is chosen as for a repair, and `old_member` may then be incomplete. Any other needs
// unreserved disk space.
[[nodiscard]] std::optional<RepairStep> move_replica(pb::ChannelRecord& record,
                                                     const LoadModel& model,
                                                     const ChannelReports& reports,
                                                     const NodeId& old_member,
                                                     const NodeId& new_member = {});

// Moves each rendition's lease holder to the front of its candidates, and replaces standbys that
// are down or suppressed. Keeps such a standby if no better node exists. Updates `model`.
[[nodiscard]] std::optional<RepairStep> update_candidates(pb::ChannelRecord& record,
                                                          LoadModel& model,
                                                          const ChannelReports& reports);

// Returns the first candidates of an off-air channel to one node, after takeovers or repairs have
// split them. Updates `model`.
[[nodiscard]] std::optional<RepairStep> regroup_vacant_ladder(pb::ChannelRecord& record,
                                                              LoadModel& model,
                                                              const ChannelReports& reports);

// Gives a channel without a retention the median of the nodes' settings, which no single node can
// decide. Nodes that have not registered theirs count as the highest.
[[nodiscard]] std::optional<RepairStep> assign_retention(pb::ChannelConfig& config,
                                                         const LoadModel& model);

// True if the reports show a lease of a rendition, or an open session.
[[nodiscard]] bool is_on_air(const pb::ChannelConfig& config, const ChannelReports& reports);
// Records that the channel is on air, and some time after its broadcast that it is not.
[[nodiscard]] std::optional<RepairStep> update_on_air(pb::ChannelRecord& record,
                                                      const ChannelReports& reports,
                                                      Duration record_age);

// Returns get_idle_mask as the primaries' reports show it.
[[nodiscard]] std::uint32_t find_idle_mask(const pb::ChannelRecord& record,
                                           const ChannelReports& reports);
// Records it while the channel is on air.
[[nodiscard]] std::optional<RepairStep> update_idle_renditions(pb::ChannelRecord& record,
                                                               const ChannelReports& reports);

// Records the frame rate that the primaries' reported CPU cost implies.
[[nodiscard]] std::optional<RepairStep> update_frame_rate(pb::ChannelRecord& record,
                                                          const ChannelReports& reports);

// Returns a better first standby for the rendition of `log_number`, but only if its first candidate
// is known to hold the lease.
[[nodiscard]] std::optional<NodeId> find_better_standby(const pb::ChannelRecord& record,
                                                        LogNumber log_number,
                                                        const LoadModel& model,
                                                        const ChannelReports& reports);
// Makes that node the first standby, and demotes the current one.
[[nodiscard]] std::optional<RepairStep> rebalance_standby(pb::ChannelRecord& record,
                                                          LogNumber log_number,
                                                          const LoadModel& model,
                                                          const ChannelReports& reports);

// Replaces a standby of a paused rendition, if neither has the cores for it and another node does.
// The primary then hands the rendition over.
[[nodiscard]] std::optional<RepairStep> replace_full_standby(pb::ChannelRecord& record,
                                                             const LoadModel& model,
                                                             const ChannelReports& reports);

// Replaces the first standbys of a newly placed channel that exceed the takeover bound, because
// other controllers placed channels at the same time. Updates `model`.
[[nodiscard]] std::optional<RepairStep> restore_takeover_bound(pb::ChannelRecord& record,
                                                               LoadModel& model);

// Sets record.live, by which any controller lists the channels, once a quorum of replicas reports.
[[nodiscard]] std::optional<RepairStep> update_live(pb::ChannelRecord& record,
                                                    const ChannelReports& reports);

}  // namespace vmesh::control
