#pragma once

#include <map>
#include <span>

#include "core/ids.h"
#include "core/time.h"

namespace vmesh::log {

// Keeps a rendition off a standby whose host is persistently slow, while another one's is not.
class StandbyRanking {
 public:
  // `delay` is the standby's HostDelay.
  void record_delay(const NodeId& standby, Duration delay, MonotonicTime now);
  // Moves the slow ones of `standbys` to the end, and otherwise keeps their order.
  void sort_standbys(std::span<NodeId> standbys, MonotonicTime now) const;

 private:
  struct Report {
    Duration delay;
    MonotonicTime time;
  };

  std::map<NodeId, Report> reports_;
};

}  // namespace vmesh::log
