#pragma once

#include <functional>
#include <vector>

#include "log/backfill.h"
#include "log/replica_lifecycle.h"

namespace vmesh::log {

// The part of a replica that concerns archives. If the replica is an archive's, it copies the logs
// of the other holders. If its channel has archives, it reports on this node's copies of them.
class ArchiveCopier {
 public:
  // Returns the copier of this node's replica of another channel id, or null.
  using Finder = std::function<const ArchiveCopier*(ChannelId)>;

  // The references outlive this object.
  ArchiveCopier(const ReplicaEnvironment& environment, const ReplicaLogs& logs,
                const ReplicaLifecycle& lifecycle, Backfill& backfill, Finder find_archive)
      : environment_(environment),
        logs_(logs),
        lifecycle_(lifecycle),
        backfill_(backfill),
        find_archive_(std::move(find_archive)) {}

  // Requires is_archive_holder.
  void handle_message(const NodeId& source, const pb::Message& message);

  // True if this replica only copies an archive: a recovery's, or a merge's without being a member.
  [[nodiscard]] bool is_archive_holder() const;
  // The archive of a recovery has no members. Its holders only copy what another one has.
  [[nodiscard]] bool is_recovery_archive() const { return config_.membership().replicas().empty(); }
  // Returns the store of log `number` if this replica has the end of that log of a merge's archive.
  // That live edge is final, so it needs no vote.
  [[nodiscard]] const RenditionStore* find_ended_archive_store(LogNumber number) const;

  // These three concern the archives of this replica's channel.
  [[nodiscard]] bool is_backfilling_archive(bool waits_for_space) const;
  [[nodiscard]] bool has_incomplete_archive() const;
  [[nodiscard]] std::vector<NodeId> list_copied_archive_holders() const;

 private:
  // True if this holder lacks data that a peer has, or that a silent peer may have.
  [[nodiscard]] bool is_incomplete_copy() const;

  const ReplicaEnvironment& environment_;
  const ReplicaLogs& logs_;
  const ReplicaLifecycle& lifecycle_;
  const pb::ChannelConfig& config_ = lifecycle_.get_config();
  Backfill& backfill_;
  Finder find_archive_;
};

}  // namespace vmesh::log
