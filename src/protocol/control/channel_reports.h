#pragma once

#include <map>
#include <utility>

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

  struct Primary {
    NodeId node_id;
    pb::PrimaryReport report;
    MonotonicTime time;
    MonotonicTime progress_time;  // Of its last new segment, or the last report without input.
  };

  // Returns a report with default values if there is none.
  [[nodiscard]] const pb::ReplicaReport& get_replica(ChannelId channel_id,
                                                     const NodeId& node_id) const;
  [[nodiscard]] const Primary* find_primary(LogId log_id) const;

 private:
  struct Replica {
    pb::ReplicaReport report;
    MonotonicTime time;
  };

  std::map<std::pair<ChannelId, NodeId>, Replica> replicas_;
  std::map<LogId, Primary> primaries_;
};

}  // namespace vmesh::control
