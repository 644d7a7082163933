#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/admin_operation.h"
#include "control/change_sync.h"
#include "runtime/revoked_viewers.h"

namespace vmesh::control {

// Revokes viewers. Concurrent requests for a channel share one write of its record, which holds the
// newest digests. Each full page of them then moves into an immutable record of its own.
class RevocationEditor {
 public:
  RevocationEditor(ControllerContext& context, ClusterState& state)
      : context_(context), state_(state) {}

  std::optional<AdminReply> advance_revocation(AdminOperation& operation);
  // Returns false if `response` answers another request.
  bool handle_sync_response(const NodeId& source, const pb::DirectorySync& response);
  void remove_expired();

 private:
  struct Channel {
    ChannelId creation_id = 0;
    Version indexed_version = 0;
    RevokedViewers index;
    std::set<ViewerDigest> pending_digests;
    std::optional<ChangeSync> page_sync;
    PageId synced_page_id = 0;  // The last page of page_sync.
    MonotonicTime use_time;
  };

  [[nodiscard]] std::optional<Error> find_limit_error(const pb::ChannelConfig& config,
                                                      std::size_t added_count) const;
  void write_revocations(Channel& channel, const pb::ChannelRecord& stored);
  // Moves the full pages out of `log`. Returns false until the store and the nodes have them.
  [[nodiscard]] bool move_pages(Channel& channel, const pb::ChannelConfig& config,
                                pb::RevocationLog& log);

  ControllerContext& context_;
  ClusterState& state_;
  std::map<std::string, Channel> channels_;  // Those with a recent request.
};

}  // namespace vmesh::control
