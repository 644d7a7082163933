#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "log/candidate.h"
#include "log/heartbeat_batch.h"
#include "log/link_monitor.h"

namespace vmesh::log {

inline constexpr std::string_view kDegradedLinkCause = "degraded_link";

// The time by which the input of a writer's owner is overdue.
struct InputLag {
  Duration duration{};
  bool is_in_transit = false;  // Otherwise its sender may be the cause.
};

// Returns the epoch-start record that continues grant.tail unchanged.
[[nodiscard]] pb::Record create_first_record(const Grant& grant);

// The holder of one epoch of one log: it appends records, commits them and renews the lease. Ingest
// nodes and primaries use this same class. The directory must list the channel whenever a method
// other than release is called.
class Writer {
 public:
  enum class Status : std::uint8_t {
    kLeading,
    kSuspended,   // The lease may have expired. The owner produces nothing until a renewal.
    kExpired,     // Final. The lease has been released.
    kSuperseded,  // Final. A replica has promised a higher epoch.
  };

  // Appends `first_record`. No earlier record counts as committed until that one does.
  Writer(Context& context, LogId log_id, const Grant& grant, pb::Record first_record);

  // Sets the position of `record`, and sends it to the replicas.
  void append(pb::Record record);

  void handle_append_reply(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                              const pb::Heartbeat::Lease& lease);
  void handle_tick();
  void add_heartbeats(HeartbeatBatch& batch);

  // Releases the lease with kDegradedLinkCause, and returns true, if packet loss or congestion
  // delays the records or the owner's input. Call at each tick, if another node can continue the
  // log.
  bool release_on_degraded_link(InputLag input_lag);
  [[nodiscard]] bool has_left_degraded_link() const { return has_left_degraded_link_; }
  [[nodiscard]] bool is_lossy(const NodeId& replica) const {
    return link_monitor_.is_lossy(replica);
  }

  // Lets another candidate, `successor` first, acquire the lease at once.
  void release(std::string_view cause, const NodeId& successor = {});

  [[nodiscard]] Status get_status() const;
  [[nodiscard]] bool has_ended() const { return final_status_.has_value(); }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool has_seen_higher_epoch() const { return highest_promise_ > epoch_; }
  // The state after the last appended record.
  [[nodiscard]] const pb::LogState& get_state() const { return state_; }
  // The state after the last committed record. Null until the first record is committed.
  [[nodiscard]] const pb::LogState* find_committed_state() const;
  [[nodiscard]] bool is_all_committed() const { return uncommitted_.empty(); }
  // False while so much is uncommitted that the owner should wait.
  [[nodiscard]] bool has_capacity() const;
  // How long the oldest uncommitted record has waited since the last commit.
  [[nodiscard]] Duration get_stall_duration() const;
  // True if a replica's last answer was that it has no memory or disk space.
  [[nodiscard]] bool is_replica_full() const;

 private:
  struct Replica {
    LogIndex synced_index = 0;
    std::uint64_t incarnation = 0;  // Of the replica when it acknowledged synced_index.
    MonotonicTime renewal_time;     // Send time of the last heartbeat that it honoured.
    std::uint64_t round = 1;
    bool needs_retransmission = false;
    bool full = false;
    Throttle retry_throttle;
  };

  [[nodiscard]] const pb::Membership& get_membership() const;
  void update_membership();
  [[nodiscard]] LogIndex get_synced_index(const NodeId& replica) const;
  void advance_commit();
  // Returns the latest time at which a quorum of `membership` has renewed.
  [[nodiscard]] MonotonicTime get_renewal_time(const pb::Membership& membership) const;
  [[nodiscard]] Duration get_commit_lag() const;
  void update_earliest_release_time(InputLag input_lag);
  [[nodiscard]] bool has_lossy_quorum() const;
  [[nodiscard]] bool has_unstable_quorum(Duration min_duration) const;
  [[nodiscard]] bool is_congested(InputLag input_lag) const;
  void observe_promise(Epoch promised_epoch);
  [[nodiscard]] pb::Message create_append(const Replica& replica) const;
  void retransmit(const NodeId& node_id, Replica& replica);

  Context& context_;
  LogId log_id_;
  Epoch epoch_;
  Epoch highest_promise_ = 0;
  std::uint64_t token_;
  Position tail_;
  pb::LogState state_;
  std::deque<pb::Record> uncommitted_;
  std::deque<MonotonicTime> append_times_;  // Of uncommitted_.
  std::size_t uncommitted_bytes_ = 0;
  LogIndex commit_index_ = 0;  // Invariant: 0, or the index of a record of epoch_.
  pb::LogState committed_state_;
  MonotonicTime progress_time_;
  NodeId catch_up_source_;
  std::uint64_t membership_number_ = 0;
  std::map<NodeId, Replica> replicas_;
  pb::Incarnations incarnations_;
  MonotonicTime renewal_time_;  // The latest time at which a quorum is known to have renewed.
  std::optional<Status> final_status_;
  LinkMonitor link_monitor_;
  MonotonicTime slow_disk_time_ = kDistantPast;  // When a replica last reported a slow disk.
  bool is_measuring_loss_ = false;               // A heartbeat is sent at every tick.
  MonotonicTime earliest_release_time_;
  MonotonicTime impairment_time_ = context_.get_time();  // Tracked until earliest_release_time_.
  bool has_left_degraded_link_ = false;
};

}  // namespace vmesh::log
