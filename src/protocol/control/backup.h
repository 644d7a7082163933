#pragma once

// GET /v1/backup and POST /v1/restore.

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/channel_page.h"
#include "control/cluster_state.h"
#include "control/store_verifier.h"

namespace vmesh::control {

// Only the last page has the nodes, so that it has those of every earlier page's channels.
[[nodiscard]] std::string format_backup(const StoreMirror& mirror, const PageRequest& request);

// Throws Error("bad_backup") if `json` is invalid whatever the store holds.
[[nodiscard]] pb::Backup parse_backup(const std::string& json);

// What a backup is checked against.
struct StoredRecords {
  std::set<NodeId> node_ids;
  std::map<NodeId, std::string> node_hosts;
  std::set<NodeId> controller_ids;
  std::map<std::string, const pb::ChannelConfig*> channels;  // By name.
};

// Throws Error("bad_backup") if the store cannot take all of `backup`.
void check_backup(const pb::Backup& backup, const StoredRecords& stored);

// True if `backup` and `stored` have a channel in common, and so are of one cluster.
[[nodiscard]] bool has_common_channel(const pb::Backup& backup, const StoredRecords& stored);
// True if a node of `backup` has its id and host in `stored`.
[[nodiscard]] bool has_common_node(const pb::Backup& backup, const StoredRecords& stored);

// Adds the nodes, channels and changes that a backup has and the store lacks. An old backup undoes
// nothing.
class Restoration {
 public:
  // Throws Error("bad_backup").
  explicit Restoration(const std::string& body);

  // Starts the next writes. Returns the response's body once none is left. Throws
  // Error "bad_backup" or "foreign_backup".
  [[nodiscard]] std::optional<std::string> advance_writes(ClusterState& state,
                                                          StoreVerifier& verifier,
                                                          MonotonicTime now);

 private:
  [[nodiscard]] bool restore_nodes(ClusterState& state, StoreVerifier& verifier);
  [[nodiscard]] bool restore_playback_keys(ClusterState& state, StoreVerifier& verifier) const;
  [[nodiscard]] bool restore_channels(ClusterState& state, StoreVerifier& verifier);

  pb::Backup backup_;
  Throttle check_throttle_;
  bool has_checked_origin_ = false;
  std::optional<bool> was_store_complete_;  // Before the first write.
  std::set<NodeId> restored_nodes_;
  std::set<std::string> restored_channels_;
};

}  // namespace vmesh::control
