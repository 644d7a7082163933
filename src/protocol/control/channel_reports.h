#pragma once

#include <list>
#include <map>
#include <queue>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "proto/control.pb.h"

namespace vmesh::control {

// The recent reports of replicas and primaries that reached this controller.
class ChannelReports {
 public:
  void add_replica(const NodeId& node_id, const pb::ReplicaReport& report, MonotonicTime now);
  // Keeps the report with the highest epoch of each log.
  void add_primary(const NodeId& node_id, const pb::PrimaryReport& report, MonotonicTime now);
  // Removes the reports that their nodes have stopped repeating.
  void remove_expired(MonotonicTime now);
  // Returns the channels whose reports have appeared, expired, or changed in more than a counter.
  [[nodiscard]] std::set<ChannelId> take_changed_ids() { return std::exchange(changed_ids_, {}); }

  struct Primary {
    NodeId node_id;
    pb::PrimaryReport report;
    MonotonicTime time;
    MonotonicTime progress_time;  // Of its last new segment, or the last report without input.
  };

  // Returns a report with default values if there is none.
  [[nodiscard]] const pb::ReplicaReport& get_replica(ChannelId channel_id,
                                                     const NodeId& node_id) const;
  // Returns when that report arrived, or kDistantPast.
  [[nodiscard]] MonotonicTime get_replica_time(ChannelId channel_id, const NodeId& node_id) const;
  [[nodiscard]] const Primary* find_primary(LogId log_id) const;
  [[nodiscard]] const std::map<LogId, Primary>& get_primaries() const { return primaries_; }

 private:
  struct Replica {
    NodeId node_id;
    pb::ReplicaReport report;
    MonotonicTime time;
  };
  using Expiry = std::pair<MonotonicTime, ChannelId>;

  [[nodiscard]] const Replica* find_replica(ChannelId channel_id, const NodeId& node_id) const;

  // Off-air channels have replicas too, so there may be far more of them than of primaries.
  std::unordered_map<ChannelId, std::list<Replica>> replicas_;
  // For each entry of replicas_, a time before which none of its reports expires.
  std::priority_queue<Expiry, std::vector<Expiry>, std::greater<>> expiries_;
  std::map<LogId, Primary> primaries_;
  std::set<ChannelId> changed_ids_;
};

}  // namespace vmesh::control
