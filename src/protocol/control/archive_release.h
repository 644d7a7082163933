#pragma once

#include <functional>
#include <optional>

#include "control/channel_reports.h"
#include "control/repair.h"

namespace vmesh::control {

// Takes a leaving node out of the recovery archives of `config` once every replica has copied its
// data. The replicas succeed it as holders, so their own removal needs the same proof.
[[nodiscard]] std::optional<RepairStep> release_archive_holder(
    pb::ChannelConfig& config, const ChannelReports& reports,
    const std::function<bool(const NodeId&)>& is_leaving);

}  // namespace vmesh::control
