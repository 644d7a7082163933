#include "control/change_sync.h"

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr Duration kRequestInterval = 250ms;
constexpr Duration kMinRepeatInterval = 500ms;
constexpr Duration kMaxRepeatInterval = 4s;
// One more than needed, so that one slow disk or link delays nothing.
constexpr std::size_t kAskedCabinetCount = kSyncCabinetCount + 1;

}  // namespace

bool SyncBackoff::try_acquire(const NodeId& node_id, MonotonicTime now) {
  Attempt& attempt = attempts_[node_id];
  if (now - attempt.time < attempt.interval) return false;
  attempt = {now, std::clamp(2 * attempt.interval, kMinRepeatInterval, kMaxRepeatInterval)};
  return true;
}

ChangeSync::ChangeSync(ControllerContext& context, const ClusterState& state,
                       pb::DirectoryEntries entries, std::optional<pb::Membership> membership)
    : context_(context), state_(state), membership_(std::move(membership)) {
  pb::DirectorySync& request = *request_.mutable_sync_request();
  request.set_store_era(state.get_mirror().get_era());
  request.set_token(context.generate_token());
  *request.mutable_entries() = std::move(entries);
}

bool ChangeSync::advance_requests() {
  const auto is_synced = [&](const NodeId& id) { return synced_ids_.contains(id); };
  if (!lacks_cabinets() && (!membership_ || has_quorum(*membership_, is_synced))) return true;
  if (!request_throttle_.try_acquire(context_.get_time(), kRequestInterval)) return false;
  // A channel's replicas come first, since this controller has just connected to them.
  const auto& channels = request_.sync_request().entries().channels();
  const pb::Membership* membership = membership_ ? &*membership_ : nullptr;
  if (membership == nullptr && !channels.empty()) membership = &channels[0].membership();
  std::size_t up_count = 0;
  if (membership != nullptr) {
    for (const NodeId& node_id : get_members(*membership)) {
      if (!is_synced(node_id)) ask_node(node_id);
      if (state_.get_monitor().is_up(node_id)) ++up_count;
    }
  }
  const bool has_asked_enough =
      std::exchange(is_first_round_, false) && up_count >= kAskedCabinetCount;
  if (!lacks_cabinets() || has_asked_enough) return false;
  std::vector<const pb::NodeInfo*> nodes;
  for (const auto& [node_id, node] : state_.get_mirror().get_nodes()) {
    // The disk of a node that is being removed is about to leave the cluster.
    if (state_.get_monitor().is_up(node_id) &&
        node.record.info().lifecycle() < pb::LIFECYCLE_REMOVING) {
      nodes.push_back(&node.record.info());
    }
  }
  std::shuffle(nodes.begin(), nodes.end(), std::mt19937_64(context_.generate_token()));
  std::set<std::string> cabinets = synced_cabinets_;
  for (const pb::NodeInfo* node : nodes) {
    if (cabinets.size() == kAskedCabinetCount) break;
    if (cabinets.insert(node->cabinet()).second) ask_node(node->id());
  }
  return false;
}

void ChangeSync::ask_node(const NodeId& node_id) {
  if (backoff_.try_acquire(node_id, context_.get_time())) context_.send(node_id, request_);
}

bool ChangeSync::handle_response(const NodeId& source, const pb::DirectorySync& response) {
  if (response.token() != request_.sync_request().token()) return false;
  synced_ids_.insert(source);
  const auto* node = state_.get_mirror().find_node(source);
  if (node != nullptr && node->record.info().lifecycle() < pb::LIFECYCLE_REMOVING) {
    synced_cabinets_.insert(node->record.info().cabinet());
  }
  return true;
}

}  // namespace vmesh::control
