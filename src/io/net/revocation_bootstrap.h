#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "core/ids.h"
#include "core/time.h"
#include "proto/message.pb.h"
#include "security/revocation_list.h"

namespace vmesh::net {

enum class RevocationState : std::uint8_t {
  kUnknown,  // The node's disk is new.
  kSaved,    // The list lacks the ids that were revoked while the node was off.
  kCurrent,
};

// Until a controller has confirmed a node's revocation list, the node requests the list of each
// node with which it exchanges messages, and refuses those ids too. That ends with the
// confirmation, so no node can revoke another for good. Performs no I/O.
class RevocationBootstrap {
 public:
  RevocationBootstrap(security::RevocationList& list, RevocationState state)
      : list_(list), state_(state) {}

  [[nodiscard]] bool has_list() const { return state_ != RevocationState::kUnknown; }
  // Without a list, only the answer of another node shows that `node_id` is not revoked.
  [[nodiscard]] bool can_check_node(const NodeId& node_id) const;
  // Returns true if the caller must request the list of `node_id` now.
  [[nodiscard]] bool start_request(const NodeId& node_id);
  // Returns false if the list of `source` was never requested.
  [[nodiscard]] bool handle_node_list(const NodeId& source, const pb::Revocations& revocations);
  // Returns true if `message` is the first confirmation.
  [[nodiscard]] bool handle_controller_message(const pb::Message& message);
  void confirm_list();

 private:
  security::RevocationList& list_;
  RevocationState state_;
  bool has_controller_list_ = false;
  std::map<NodeId, Throttle> request_throttles_;
  std::set<NodeId> responder_ids_;
};

}  // namespace vmesh::net
