#pragma once

#include <map>
#include <optional>
#include <set>

#include "log/reconciler.h"

namespace vmesh::log {

// Between a replica's statuses, unless it and its peers are steady.
inline constexpr Duration kStatusInterval = 500ms;

// Limits the repair traffic that all replicas of a node receive.
class RepairBudget {
 public:
  explicit RepairBudget(Context& context) : context_(context) {}

  [[nodiscard]] bool is_available() const { return context_.get_time() >= available_time_; }
  void consume_bytes(std::size_t byte_count);

 private:
  Context& context_;
  MonotonicTime available_time_ = kDistantPast;
};

// Copies the retained segments that a peer has and this replica lacks, newest first. It serves new
// members, replicas that were down, and segments that failed their digest or cannot be read.
class Backfill {
 public:
  Backfill(ReplicaEnvironment& environment, ReplicaLogs& logs, RepairBudget& budget)
      : environment_(environment), context_(environment.context), logs_(logs), budget_(budget) {}

  void handle_peer_status(const NodeId& source, const pb::ReplicaStatus& status);
  // Copies what only the former replica `source` holds, and then confirms that to it.
  void handle_former_replica_status(const NodeId& source, const pb::ReplicaStatus& status);
  void handle_request(const NodeId& source, LogNumber number, const pb::BackfillRequest& request);
  void handle_reply(LogNumber number, pb::BackfillReply reply);
  void handle_tick();
  // True if handle_tick has to start or to supervise a transfer.
  [[nodiscard]] bool is_busy() const { return is_throttled_ || !transfers_.empty(); }
  // True if every other member has recently reported that it votes.
  [[nodiscard]] bool are_peers_active(const pb::Membership& membership) const;
  // True if every other member has also reported the tails that this replica has.
  [[nodiscard]] bool are_tails_equal(const pb::Membership& membership) const;
  // True if a quorum of peers lacks disk space, and this replica's last frames. Those are not
  // committed, and a writer that adopted them could commit nothing, so this replica grants no
  // lease.
  [[nodiscard]] bool is_ahead_of_full_quorum(const pb::Membership& membership) const;
  // Call at a membership change. A retiring replica may have saved segments since its last status.
  void clear_inventories();
  // True if an active peer has reported a greater tail of the frame log.
  [[nodiscard]] bool lacks_peer_frames() const;
  // True if a peer holds a retained segment that this replica has not synced, or has not had time
  // to say whether it does.
  [[nodiscard]] bool is_in_progress(const pb::Membership& membership) const;
  // The same for the copy of an archive, whose records are copied as well.
  [[nodiscard]] bool is_archive_in_progress(const pb::Membership& membership) const;
  [[nodiscard]] bool has_archive_space() const;
  // True if a peer holds a missing segment of that archive, or a silent survivor may hold one.
  [[nodiscard]] bool is_archive_incomplete(const pb::Membership& membership) const;
  // Records the peers whose copy of that archive this replica holds in full. An archive does not
  // grow, so a peer that becomes silent stays recorded, until any data is missing again.
  void update_copied_peers();
  [[nodiscard]] bool has_copied_peer(const NodeId& peer) const {
    return copied_peers_.contains(peer);
  }

  // True if every other member has reported recently, and no peer holds a missing segment. While
  // a retiring replica is silent, or an inventory is outdated, any missing segment counts as held.
  [[nodiscard]] bool is_complete(const pb::Membership& membership) const;

 private:
  struct PeerInventory {
    pb::ReplicaStatus status;
    MonotonicTime expiry_time;
  };
  struct MissingSegment {
    NodeId source;
    Sequence sequence = 0;
  };
  struct Transfer {
    MissingSegment segment;
    MonotonicTime deadline;
  };

  [[nodiscard]] std::optional<MissingSegment> find_missing(LogNumber number,
                                                           std::uint64_t random_value) const;

  // True if a peer has reported a greater tail of a rendition log.
  [[nodiscard]] bool lacks_peer_records() const;
  [[nodiscard]] bool has_member_inventories(const pb::Membership& membership) const;
  // True if a member's inventory predates this replica's base, which may have skipped segments.
  [[nodiscard]] bool has_outdated_inventory(const pb::Membership& membership,
                                            LogNumber number) const;

  ReplicaEnvironment& environment_;
  Context& context_;
  ReplicaLogs& logs_;
  RepairBudget& budget_;
  std::map<NodeId, PeerInventory> inventories_;
  std::set<NodeId> copied_peers_;
  std::map<LogNumber, Transfer> transfers_;  // One at a time for each log.
  bool needs_scan_ = false;
  bool is_throttled_ = false;  // The last scan waited for the budget, or for syncs.
  // Members that are up report by this time. Unset until the first tick after an inventory is lost.
  std::optional<MonotonicTime> inventory_deadline_;
};

}  // namespace vmesh::log
