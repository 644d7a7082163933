#pragma once

// GET /v1/backup and POST /v1/restore.

#include <optional>
#include <set>
#include <string>

#include "control/cluster_state.h"
#include "control/store_verifier.h"

namespace vmesh::control {

[[nodiscard]] std::string format_backup(const StoreMirror& mirror);

// Adds the nodes, channels and changes that a backup has and the store lacks. An old backup undoes
// nothing.
class Restoration {
 public:
  // Throws Error("bad_backup").
  explicit Restoration(const std::string& body);

  // Starts the next writes. Returns the response's body once none is left. Throws
  // Error("bad_backup").
  [[nodiscard]] std::optional<std::string> advance_writes(ClusterState& state,
                                                          StoreVerifier& verifier);

 private:
  void check_channels(const StoreMirror& mirror) const;
  [[nodiscard]] bool restore_nodes(ClusterState& state, StoreVerifier& verifier);
  [[nodiscard]] bool restore_channels(ClusterState& state, StoreVerifier& verifier);

  pb::Backup backup_;
  std::set<NodeId> restored_nodes_;
  std::set<std::string> restored_channels_;
};

}  // namespace vmesh::control
