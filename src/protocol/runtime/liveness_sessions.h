#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/settings.h"
#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh {

class Context;

// The longest time between two replies in a healthy session.
[[nodiscard]] inline Duration get_reply_interval(const Settings& settings) {
  return std::max(settings.heartbeat_interval, settings.lease_duration / 6);
}

// The holder's end of one liveness session per replica node, to which all leases at that node
// attach. A heartbeat names the leases, echoes the node's latest reply, and repeats each release
// until the node has confirmed it.
class LivenessSessions {
 public:
  explicit LivenessSessions(Context& context) : context_(context) {}

  // Names `lease` in the heartbeat of the current tick. If `is_overdue`, the session sends one even
  // if the heartbeat interval has not passed.
  void renew_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease, bool is_overdue);
  // Requires lease.release.
  void release_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease);
  void handle_reply(const NodeId& replica, const pb::Heartbeat& reply);
  // Call at the end of each tick. `is_periodic` is true once per heartbeat interval.
  void send_heartbeats(bool is_periodic);

 private:
  struct Release {
    pb::Heartbeat::Lease lease;
    MonotonicTime time;
  };
  struct Session {
    std::vector<pb::Heartbeat::Lease> leases;  // Of the current tick.
    bool is_overdue = false;
    std::vector<Release> releases;
    std::optional<std::int64_t> reply_time_ns;
    MonotonicTime answered_time = kDistantPast;  // When the last answered heartbeat was sent.
  };

  void send_leases(const NodeId& replica, const Session& session,
                   const std::vector<pb::Heartbeat::Lease>& leases, bool omits_reply = false);

  Context& context_;
  std::map<NodeId, Session> sessions_;
};

// The replica's end, which needs no state. Returns the time from which `heartbeat` renews its
// leases, and stamps it as the reply. An old echo shows that the heartbeat has waited in a queue,
// or that the holder hears no replies, and its leases then count from an earlier time. A
// processing delay makes it later: a node that is short of CPU time keeps its leases for longer.
[[nodiscard]] MonotonicTime answer_heartbeat(const Context& context, const NodeId& holder,
                                             pb::Heartbeat& heartbeat);

}  // namespace vmesh
