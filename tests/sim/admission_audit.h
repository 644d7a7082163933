#pragma once

#include <map>
#include <set>

#include "core/ids.h"
#include "core/time.h"
#include "proto/delivery.pb.h"

namespace vmesh::sim {

// Checks P29 on the admissions between nodes: one that has just refused a join for lack of capacity
// admits none of a lower priority.
class AdmissionAudit {
 public:
  // `rank` is that of the message's channel.
  void record_message(const NodeId& source, const NodeId& destination,
                      const pb::DeliveryMessage& message, int rank, MonotonicTime now);
  void check_order() const;

 private:
  std::set<std::pair<NodeId, std::uint64_t>> requests_;           // To members, with their tokens.
  std::map<NodeId, std::map<int, MonotonicTime>> refusal_times_;  // By rank.
  int admission_count_ = 0;
  int inversion_count_ = 0;
};

}  // namespace vmesh::sim
