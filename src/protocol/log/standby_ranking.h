#pragma once

#include <map>
#include <span>

#include "core/ids.h"
#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Keeps a rendition off a standby that lacks the cores for it, or whose host is persistently slow,
// while another one does better.
class StandbyRanking {
 public:
  // `delay` is the standby's HostDelay.
  void record_delay(const NodeId& standby, Duration delay, MonotonicTime now);
  // Moves the slow ones of `standbys` to the end, and otherwise keeps their order.
  void sort_standbys(std::span<NodeId> standbys, MonotonicTime now) const;
  void record_shortage(const NodeId& standby, pb::CoreShortage shortage, MonotonicTime now);
  // Orders `standbys` by their recent shortages, and otherwise keeps their order.
  void sort_by_shortage(std::span<NodeId> standbys, MonotonicTime now) const;

 private:
  struct Report {
    Duration delay;
    MonotonicTime time;
  };

  std::map<NodeId, Report> reports_;
  std::map<NodeId, std::pair<pb::CoreShortage, MonotonicTime>> shortages_;
};

}  // namespace vmesh::log
