#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/settings.h"
#include "core/time.h"
#include "proto/log.pb.h"
#include "runtime/timer_queue.h"

namespace vmesh {

class Context;

// Between the repetitions of a release, or of an overdue renewal.
inline constexpr Duration kUrgentHeartbeatInterval = 10ms;

// A lease outlasts the time of its next heartbeat by this much. So does the longest outage that it
// survives, plus a margin.
[[nodiscard]] inline Duration get_lease_grace(const Settings& settings) {
  return settings.lease_duration - settings.heartbeat_interval;
}

// The longest interval that a heartbeat may state. It doubles the time until a takeover.
[[nodiscard]] inline Duration get_max_heartbeat_interval(const Settings& settings) {
  return get_lease_grace(settings);
}

// Returns by how much the stated interval of `heartbeat` lengthens its leases.
[[nodiscard]] inline Duration get_lease_extension(const Settings& settings,
                                                  const pb::Heartbeat& heartbeat) {
  return std::clamp<Duration>(std::chrono::milliseconds(heartbeat.interval_ms()),
                              settings.heartbeat_interval, get_max_heartbeat_interval(settings)) -
         settings.heartbeat_interval;
}

// One lease of this node, as its liveness sessions see it.
class LeaseHolder {
 public:
  // Attaches the lease to the sessions of the channel's current replicas.
  virtual void update_membership() = 0;
  [[nodiscard]] virtual ChannelId get_channel_id() const = 0;
  [[nodiscard]] virtual pb::Heartbeat::Lease create_lease() const = 0;
  // Returns the longest time from now to the next heartbeat that this lease allows.
  [[nodiscard]] virtual Duration get_heartbeat_interval() const = 0;
  // Returns the highest Heartbeat.renewal_time_ns that `replica` has honoured for this lease.
  [[nodiscard]] virtual MonotonicTime get_renewal_time(const NodeId& replica) const = 0;

 protected:
  ~LeaseHolder() = default;
};

// The holder's end of one liveness session per replica node, to which all leases at that node
// attach. A heartbeat names the leases, states the interval to the next one, echoes the node's
// latest reply, and repeats each release until the node has confirmed it. It shares the packet of
// an append if there is one in time.
class LivenessSessions {
 public:
  explicit LivenessSessions(Context& context) : context_(context) {}

  // `holder` must be detached before its destruction.
  void attach_lease(const NodeId& replica, LeaseHolder& holder);
  void detach_lease(const NodeId& replica, const LeaseHolder& holder);
  // Requires lease.release.
  void release_lease(const NodeId& replica, const pb::Heartbeat::Lease& lease);
  // The current input sends records to `replica`. If `notice_delay` is above 0, `replica` sends
  // this node a sync notice within that time, for which the reply to a heartbeat may wait.
  void handle_append(const NodeId& replica, Duration notice_delay = {});
  void handle_reply(const NodeId& replica, const pb::Heartbeat& reply);
  // Call once the holders of a deleted channel have released their leases.
  void handle_channel_change(ChannelId channel_id);
  // Call after each input, once the holders have handled it.
  void flush_sessions();

  // Returns for how long `replica` has been silent although a reply was due. May be negative.
  [[nodiscard]] Duration get_silence(const NodeId& replica) const;
  // Returns the time until which `replica` may hold the reply to the last heartbeat for a notice.
  [[nodiscard]] MonotonicTime get_reply_due_time(const NodeId& replica) const;

 private:
  struct Release {
    pb::Heartbeat::Lease lease;
    MonotonicTime time;
  };
  struct Session {
    Session(LivenessSessions& sessions, const NodeId& replica);

    NodeId replica;
    std::vector<LeaseHolder*> holders;
    std::vector<Release> releases;
    std::optional<std::int64_t> reply_time_ns;
    MonotonicTime send_time = kDistantPast;  // Of the last heartbeat.
    MonotonicTime next_time = kDistantPast;  // What it stated, or earlier.
    MonotonicTime reply_due_time = kDistantPast;
    std::optional<Duration> notice_delay;  // Set if the current input has an append.
    Timer timer;
  };

  Session& use_session(const NodeId& replica);
  void handle_timeout(Session& session);
  [[nodiscard]] Duration compute_interval(const Session& session) const;
  // Returns the time after which a lease of `session` has less than its whole grace, as far as
  // replies have shown.
  [[nodiscard]] MonotonicTime get_confirmed_time(const Session& session) const;
  [[nodiscard]] bool should_join_append(const Session& session, Duration interval) const;
  void send_heartbeat(Session& session, Duration interval);
  void schedule_heartbeat(Session& session);

  Context& context_;
  std::map<NodeId, Session> sessions_;
  std::vector<NodeId> used_replicas_;  // In the current input.
};

// The replica's end, which needs no state. Returns the time from which `heartbeat` renews its
// leases, and stamps it as the reply. A long interval makes that time later. An old echo shows that
// the heartbeat has waited in a queue, or that the holder hears no replies, and makes it earlier. A
// processing delay makes it later: a node that is short of CPU time keeps its leases for longer.
[[nodiscard]] MonotonicTime answer_heartbeat(const Context& context, const NodeId& holder,
                                             pb::Heartbeat& heartbeat);

// Sends the `reply` of answer_heartbeat as late as its holder allows, or omits it.
void send_heartbeat_reply(Context& context, const NodeId& holder, pb::Heartbeat reply);

}  // namespace vmesh
