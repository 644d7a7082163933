#include "control/archive_release.h"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

#include "core/channel.h"

namespace vmesh::control {
namespace {

bool is_copied(const pb::ChannelConfig& config, const ChannelReports& reports,
               const NodeId& holder) {
  return std::ranges::all_of(config.membership().replicas(), [&](const NodeId& replica_id) {
    const pb::ReplicaReport& report = reports.get_replica(config.id(), replica_id);
    return report.active() && contains_node(report.copied_archive_holders(), holder);
  });
}

void replace_holder(pb::ChannelConfig& config, const NodeId& holder) {
  for (pb::ArchivedGeneration& archive : *config.mutable_archives()) {
    pb::Membership& membership = *archive.mutable_membership();
    if (!contains_node(membership.retiring_replicas(), holder)) continue;
    boost::remove_erase(*membership.mutable_retiring_replicas(), holder);
    boost::remove_erase(*membership.mutable_survivors(), holder);
    for (const NodeId& replica_id : config.membership().replicas()) {
      if (!contains_node(membership.retiring_replicas(), replica_id)) {
        membership.add_retiring_replicas(replica_id);
      }
    }
  }
}

}  // namespace

std::optional<RepairStep> release_archive_holder(
    pb::ChannelConfig& config, const ChannelReports& reports,
    const std::function<bool(const NodeId&)>& is_leaving) {
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    for (const NodeId& holder : archive.membership().retiring_replicas()) {
      if (!is_leaving(holder) || !is_copied(config, reports, holder)) continue;
      RepairStep step{"archive_holder_released", "node=" + holder};
      replace_holder(config, NodeId(holder));  // It erases the element that `holder` refers to.
      return step;
    }
  }
  return std::nullopt;
}

}  // namespace vmesh::control
