#pragma once

#include <list>
#include <optional>
#include <string>

#include "control/channel_editor.h"
#include "control/channel_recovery.h"
#include "control/cluster_editor.h"
#include "control/revocation_editor.h"

namespace vmesh::control {

// Executes admin requests. A request first waits for a read barrier and a verified store. Each
// later step is derived from the mirror, so a write with an unknown outcome needs no special
// handling.
class AdminService {
 public:
  AdminService(ControllerContext& context, ClusterState& state, StoreVerifier& verifier)
      : context_(context), state_(state), verifier_(verifier) {}

  void handle_request(ControlRequest request);
  // Continues the recovery of `name` for a controller that died, unless one is in progress here.
  void resume_recovery(const std::string& name);
  // Applies the pending ladder of `name` if it is off air, unless a request for it is in progress
  // here.
  void start_ladder_change(const std::string& name);
  // Runs the next step of every request that can proceed.
  void advance_operations();
  // The replica of `channel_id` on `source` has become active.
  void handle_activation(const NodeId& source, ChannelId channel_id);
  void handle_status_reply(const NodeId& source, const pb::ReplicaStatus& status);
  void handle_sync_response(const NodeId& source, const pb::DirectorySync& response);
  // Answers every request with 503, because the mirror is being discarded. A restore, which starts
  // an era itself, and kGetCluster continue at `successor`.
  void abort_operations(AdminService& successor);
  [[nodiscard]] std::size_t get_operation_count() const { return operations_.size(); }

 private:
  // Starts an operation without a client, unless one concerns the channel `name`.
  void start_operation(ControlRequest::Kind kind, const std::string& name);
  // Returns the records that a successful `operation` has changed, and that nodes must sync.
  [[nodiscard]] std::optional<pb::DirectoryEntries> find_changed_entries(
      const AdminOperation& operation) const;

  // Runs the operation's next step, and removes it once it is answered. Returns the next one.
  std::list<AdminOperation>::iterator run_step(std::list<AdminOperation>::iterator operation);
  // True if the first write of a creation need not wait for the barrier. Its conditions fail if the
  // mirror is outdated.
  [[nodiscard]] bool can_place_early(const AdminOperation& operation) const;
  // Each returns nothing while the operation is unfinished.
  std::optional<AdminReply> advance_until_synced(AdminOperation& operation);
  std::optional<AdminReply> advance_operation(AdminOperation& operation);

  ControllerContext& context_;
  ClusterState& state_;
  StoreVerifier& verifier_;
  ChannelCreator creator_{context_, state_};
  ChannelRecovery recovery_{context_, state_, creator_};
  LadderChanger ladders_{context_, state_, creator_};
  ChannelEditor editor_{context_, state_, ladders_};
  ClusterEditor cluster_{context_, state_, verifier_};
  PlaybackKeyEditor playback_keys_{context_, state_};
  RevocationEditor revocations_{context_, state_};
  std::list<AdminOperation> operations_;
};

}  // namespace vmesh::control
