#include "log/commit_tracker.h"

#include <algorithm>

#include "core/channel.h"
#include "core/defects.h"
#include "log/incarnations.h"

namespace vmesh::log {

void CommitTracker::add_acknowledgement(const NodeId& replica, const pb::AppendReply& reply,
                                        const pb::Membership& membership) {
  if (reply.epoch() < epoch_ || !is_member(membership, replica)) return;
  if (reply.epoch() > epoch_ || membership.number() != membership_number_) {
    epoch_ = reply.epoch();
    membership_number_ = membership.number();
    acknowledgements_.clear();
  }
  merge_incarnations(incarnations_, reply.incarnations());
  const std::uint64_t incarnation = get_incarnation(reply.incarnations(), replica);
  Acknowledgement& known = acknowledgements_[replica];
  if (incarnation < known.incarnation) return;
  if (incarnation > known.incarnation) known = {.incarnation = incarnation};
  known.synced_index = std::max<LogIndex>(known.synced_index, reply.synced_index());
  known.cabinet = reply.cabinet();

  for (const auto& [node_id, acknowledgement] : acknowledgements_) {
    const Position position{epoch_, get_acknowledged_index(node_id, membership)};
    const auto has_synced = [&](const NodeId& member) {
      return get_acknowledged_index(member, membership) >= position.index;
    };
    // A node may have moved into the cabinet of another replica.
    const std::string& cabinet = acknowledgement.cabinet;
    const bool is_in_shared_zone = contains_node(membership.same_zone_replicas(), node_id);
    const auto is_remote_copy = [&](const auto& entry) {
      return (cabinet.empty() || entry.second.cabinet != cabinet) && has_synced(entry.first) &&
             !(is_in_shared_zone && contains_node(membership.same_zone_replicas(), entry.first));
    };
    if (position.index != 0 && position > commit_ &&
        ((has_quorum(membership, has_synced) &&
          std::ranges::any_of(acknowledgements_, is_remote_copy)) ||
         has_defect("single_copy_commit"))) {
      commit_ = position;
    }
  }
}

LogIndex CommitTracker::get_acknowledged_index(const NodeId& replica,
                                               const pb::Membership& membership) const {
  const auto entry = acknowledgements_.find(replica);
  // A replica that has restarted since may have lost what it acknowledged.
  const bool counts = entry != acknowledgements_.end() &&
                      membership.number() == membership_number_ &&
                      entry->second.incarnation == get_incarnation(incarnations_, replica);
  return counts ? entry->second.synced_index : LogIndex{};
}

LogIndex CommitTracker::get_synced_index(const NodeId& replica,
                                         const pb::Membership& membership) const {
  const LogIndex index = get_acknowledged_index(replica, membership);
  if (index <= commit_.index) return index;
  const std::string& cabinet = acknowledgements_.at(replica).cabinet;
  const auto is_neighbor = [&](const auto& entry) {
    return entry.first != replica && !cabinet.empty() && entry.second.cabinet == cabinet;
  };
  // The writer then keeps probing both, and learns if one moves to another cabinet.
  return std::ranges::any_of(acknowledgements_, is_neighbor) ? commit_.index : index;
}

}  // namespace vmesh::log
