#pragma once

// Continues a channel on two intact disks that cannot prove that they are current, while the third
// replica is lost. See src/protocol/log/README.md.

#include <functional>
#include <optional>

#include "control/repair.h"

namespace vmesh::control {

// The first step: every replica durably stops voting, and then reports its logs.
[[nodiscard]] RepairStep seal_membership(pb::Membership& membership);

// True if two replicas report their logs under a sealed membership, but one log refers to records
// that both replicas lack. One of the two disks was then rolled back.
[[nodiscard]] bool has_inconsistent_tails(const pb::ChannelConfig& config,
                                          const ChannelReports& reports);

// True if a survivor of the last merge is intact, and the excluded replica reports but does not yet
// count as intact. It will after further steps of update_merge(), unless its disk has failed.
[[nodiscard]] bool is_excluded_replica_returning(const pb::ChannelConfig& config,
                                                 const ChannelReports& reports);

// Returns the longest time for which a reconciling replica has had no reply from `node_id`. Unlike
// a controller's own timer, it continues while no controller runs.
[[nodiscard]] Duration get_silence_duration(const pb::ChannelConfig& config,
                                            const ChannelReports& reports, const NodeId& node_id);

// Seals the membership of a channel that waits for a replica for which `is_lost` holds, merges the
// tails of a sealed one, records the outcome of a merge, or admits the node of the excluded replica
// again.
[[nodiscard]] std::optional<RepairStep> update_merge(
    pb::ChannelConfig& config, const ChannelReports& reports,
    const std::function<bool(const NodeId&)>& is_lost);

// Ends the oldest archive of a merge, if there is one.
[[nodiscard]] std::optional<RepairStep> expire_merge_archive(pb::ChannelConfig& config);

}  // namespace vmesh::control
