#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "log/replica_log.h"

namespace vmesh::log {

// Brings a replica that restarted, or joined the membership, to a state in which it may vote.
//
// A rolled-back disk looks healthy, and any one peer may have missed what this replica once
// granted or acknowledged. So the replica has a new incarnation recorded by every other member of
// each set that it belongs to, adopts their highest fences and copies their most recent tails.
//
// After a merge only the two survivors vote, so each has witnessed every quorum of the other.
//
// The membership of a joint phase names the new member's process, so no earlier process has voted
// under it. That process needs only two active members of the old set.
class Reconciler {
 public:
  // `intact`: this disk has held the channel since the replica was last active.
  Reconciler(ReplicaEnvironment& environment, ReplicaLogs& logs, const pb::ChannelConfig& config,
             bool intact);

  void handle_reply(const NodeId& source, const pb::ReplicaStatus& status);
  // Repeats the request once to a peer that reconciles too, since it may just have started.
  void handle_peer_request(const NodeId& peer);
  // Sends due requests. Returns true once the logs hold everything that the peers reported.
  [[nodiscard]] bool reconcile_logs();
  // False until the logs have adopted the fences of enough peers.
  [[nodiscard]] bool is_copying() const { return is_copying_; }
  // Returns the time since the last reply of `peer`, or else since the reconciliation began.
  [[nodiscard]] Duration get_silence_duration(const NodeId& peer) const;

 private:
  struct PeerReply {
    std::uint64_t incarnation = 0;  // The peer's own, when it replied.
    MonotonicTime time;
    bool active = false;
    bool intact = false;
    bool used = false;  // It has granted an epoch.
    std::vector<Position> tails;
  };

  void choose_incarnation(std::uint64_t highest_known);
  // Each returns the peers whose tails this replica needs, or none while their replies are too few.
  [[nodiscard]] std::vector<NodeId> select_sources_after_restart() const;
  [[nodiscard]] std::vector<NodeId> select_sources_for_joining() const;
  [[nodiscard]] bool copy_missing_records(const std::vector<NodeId>& sources);
  [[nodiscard]] bool has_intact_archive_source() const;
  void send_request(const NodeId& peer);

  ReplicaEnvironment& environment_;
  Context& context_;
  ReplicaLogs& logs_;
  const pb::ChannelConfig& config_;
  bool intact_;
  MonotonicTime start_time_ = context_.get_time();
  bool is_copying_ = false;
  std::uint64_t incarnation_ = 0;
  std::map<NodeId, PeerReply> replies_;
  Throttle request_throttle_;
  std::set<NodeId> requesting_peers_;
};

}  // namespace vmesh::log
