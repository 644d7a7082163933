#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <set>
#include <string>

#include "control/backup.h"
#include "control/change_sync.h"
#include "control/cluster_state.h"
#include "control/key_request.h"
#include "control/lifecycle.h"
#include "control/store_verifier.h"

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
  // Runs the next step of every request that can proceed.
  void advance_operations();
  // The replica of `channel_id` on `source` has become active.
  void handle_activation(const NodeId& source, ChannelId channel_id);
  void handle_sync_response(const NodeId& source, const pb::DirectorySync& response);
  // Answers every request with 503, because the mirror is being discarded. A restore, which starts
  // an era itself, and kGetCluster continue at `successor`.
  void abort_operations(AdminService& successor);
  [[nodiscard]] std::size_t get_operation_count() const { return operations_.size(); }

 private:
  struct Reply {
    int status = 0;
    std::string json;
  };
  struct Operation {
    ControlRequest request;  // request_id is 0 if no client waits.
    std::uint64_t barrier = 0;
    MonotonicTime start_time;
    // The channel to initialize or delete, identified by its first key hash and generation.
    std::optional<pb::ChannelRecord> target;
    bool has_heard_majority = false;
    bool was_stored = false;  // The mirror has shown `target`.
    MonotonicTime placement_time;
    std::optional<MonotonicTime> rotation_time;  // When the mirror first showed the new key.
    std::optional<MonotonicTime> query_time;     // Of the first query to the replicas.
    std::uint64_t sealed_number = 0;  // Of the membership whose merge the request waits for.
    std::set<NodeId> avoided_nodes;
    Throttle push_throttle;
    ChannelId placement_id = 0;   // Of the placement whose replicas the request waits for.
    std::set<NodeId> active_ids;  // Those of them that have announced their activation.
    int slot_change_count = 0;
    int spread_count = 0;
    int correction_count = 0;
    LifecycleChange lifecycle_change;
    KeyRequest key;
    PageRequest page;
    std::optional<Restoration> restoration;
    std::optional<ChangeSync> sync;  // Set once the store has the change.
    Reply synced_reply;              // Sent when `sync` completes.
  };

  // Returns the records that a successful `operation` has changed, and that nodes must sync.
  [[nodiscard]] std::optional<pb::DirectoryEntries> find_changed_entries(
      const Operation& operation) const;

  // Starts the writes of the last accepted lifecycle request. Returns true if none is left.
  bool finish_lifecycle_change();

  // Runs the operation's next step, and removes it once it is answered. Returns the next one.
  std::list<Operation>::iterator run_step(std::list<Operation>::iterator operation);
  // True if the first write of a creation need not wait for the barrier. Its conditions fail if the
  // mirror is outdated.
  [[nodiscard]] bool can_place_early(const Operation& operation) const;
  // Each returns nothing while the operation is unfinished.
  std::optional<Reply> advance_until_synced(Operation& operation);
  std::optional<Reply> advance_acceptance(const Operation& operation);
  std::optional<Reply> advance_operation(Operation& operation);
  std::optional<Reply> advance_creation(Operation& operation, const pb::ChannelRecord* stored);
  std::optional<Reply> advance_recovery(Operation& operation, const pb::ChannelRecord* stored);
  [[nodiscard]] static Reply create_recovery_reply(const pb::ChannelConfig& config);
  [[nodiscard]] static Reply create_no_node_reply();
  // Once the replicas' answers show that `stored` cannot continue, seals its membership if two
  // disks are intact, and otherwise sets operation.target.
  std::optional<Reply> plan_recovery(Operation& operation, const pb::ChannelRecord& stored);
  void query_replicas(Operation& operation, const pb::ChannelConfig& config);
  // Replies once the last segments and the end of the playlists are committed.
  std::optional<Reply> advance_end(Operation& operation, const pb::ChannelRecord* stored);
  std::optional<Reply> advance_deletion(Operation& operation, const pb::ChannelRecord* stored);
  std::optional<Reply> advance_rotation(Operation& operation, const pb::ChannelRecord* stored);
  std::optional<Reply> advance_lifecycle_change(const Operation& operation);
  std::optional<Reply> advance_upgrade();
  std::optional<Reply> advance_restoration(Restoration& restoration);
  std::optional<Reply> await_replicas(Operation& operation, const pb::ChannelRecord& stored);
  std::optional<Reply> write_placement(Operation& operation, pb::ChannelRecord record);

  ControllerContext& context_;
  ClusterState& state_;
  StoreVerifier& verifier_;
  std::list<Operation> operations_;
  Revision finished_lifecycle_revision_ = 0;
};

}  // namespace vmesh::control
