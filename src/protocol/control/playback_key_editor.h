#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/change_sync.h"

namespace vmesh::control {

struct AdminOperation;
struct AdminReply;

// Has a quorum of every signed channel's replicas sync the playback keys. Each later segment then
// names their version.
class KeyDeletionSync {
 public:
  KeyDeletionSync(ControllerContext& context, const ClusterState& state);

  // Asks further nodes at intervals. Returns true once enough have answered.
  [[nodiscard]] bool advance_requests();
  // Returns false if `response` answers another request.
  bool handle_response(const NodeId& source, const pb::DirectorySync& response);
  // Requires that advance_requests has returned false.
  [[nodiscard]] const std::string& get_waiting_channel() const {
    return memberships_.begin()->first;
  }

 private:
  ControllerContext& context_;
  const ClusterState& state_;
  pb::ControlMessage request_;
  std::map<std::string, pb::Membership> memberships_;  // Of the channels without a synced quorum.
  std::set<NodeId> synced_ids_;
  SyncBackoff backoff_;
  Throttle request_throttle_;
};

// Lists, creates and deletes playback keys.
class PlaybackKeyEditor {
 public:
  PlaybackKeyEditor(ControllerContext& context, ClusterState& state)
      : context_(context), state_(state) {}

  [[nodiscard]] AdminReply list_keys() const;
  std::optional<AdminReply> advance_creation(AdminOperation& operation);
  std::optional<AdminReply> advance_deletion(AdminOperation& operation);

 private:
  ControllerContext& context_;
  ClusterState& state_;
};

}  // namespace vmesh::control
