#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "log/record_log.h"
#include "runtime/context.h"

namespace vmesh::log {

// A lease and an epoch that a quorum of replicas has granted.
struct Grant {
  Epoch epoch = 0;
  std::uint64_t token = 0;
  pb::LogSummary tail;  // The most recent one in a quorum.
  NodeId tail_source;
  pb::Cause cause = pb::CAUSE_RELEASED;  // Why the lease was available.
  Duration move_penalty{};
  MonotonicTime request_time;  // The lease counts from here.
  pb::Incarnations incarnations;
  // In a failover: the time since the previous holder's last renewal or its release.
  std::optional<Duration> takeover_duration;
};

// Acquires the lease of one log. It raises the epoch only after a quorum has said that the lease is
// available, so a candidate that is cut off cannot depose a healthy holder. Only the resumption of
// a silent ingest node's session saves that round trip: replicas grant its probe. The directory
// must list the channel whenever a method other than withdraw is called.
class Candidate {
 public:
  // The candidate is passive: it waits for the replicas' vacancy notices. `fps` is that of the
  // claim's publisher, if it is known.
  Candidate(Context& context, LogId log_id, std::optional<pb::SessionClaim> claim = {},
            std::uint32_t fps = 0);

  // `listener` runs after each timeout: a repetition, a withdrawal or the end of the probing. It
  // may destroy the candidate.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }

  // Also asks the replicas, until `deadline`.
  void probe_until(MonotonicTime deadline);

  // Returns the grant once a quorum has made it. The candidate must then be discarded.
  [[nodiscard]] std::optional<Grant> handle_reply(const NodeId& source, const pb::Message& message);
  // Returns the grants of an unfinished request to their replicas.
  void withdraw();

  [[nodiscard]] bool is_probing() const { return context_.get_time() < probe_deadline_; }
  [[nodiscard]] bool is_requesting() const { return request_.has_value(); }
  // Set once a replica has reported that the claimed session has ended.
  [[nodiscard]] std::optional<std::uint64_t> get_session_end() const { return session_end_; }
  // Returns each replica's last answer, for error messages.
  [[nodiscard]] std::string describe_replies() const;
  // True if so many replicas have refused for their disks that the others are no quorum.
  [[nodiscard]] bool is_quorum_full() const;
  // True if every quorum has a replica whose last reply was `result`.
  [[nodiscard]] bool is_refused(pb::LeaseReply::Result result) const;

 private:
  struct Reply {
    pb::LeaseReply reply;
    std::uint64_t membership_number = 0;
    MonotonicTime time;
  };
  struct Request {
    Epoch epoch = 0;
    MonotonicTime start_time;
    Duration refusal_timeout;
    pb::Cause cause = pb::CAUSE_RELEASED;
    Duration move_penalty{};
    bool refused = false;
    std::optional<MonotonicTime> quorum_time;  // Set while it waits for a preferred quorum.
    std::optional<MonotonicTime> holder_time;
  };

  [[nodiscard]] const pb::Membership& get_membership() const;
  [[nodiscard]] const Reply* find_reply(const NodeId& replica, pb::LeaseReply::Result result) const;
  [[nodiscard]] const pb::LeaseReply* find_grant(const NodeId& replica) const;
  [[nodiscard]] bool is_in_previous_cabinet(const NodeId& replica) const;
  // Returns the granting replica with the most recent tail, or an empty id if none has granted.
  [[nodiscard]] NodeId select_tail_source(bool includes_previous_cabinet) const;
  [[nodiscard]] std::optional<Grant> collect_grant();
  // `notice` is the reply that makes the candidate ask for `epoch`.
  void begin_request(Epoch epoch, const pb::LeaseReply& notice, MonotonicTime start_time);
  [[nodiscard]] Duration get_resend_interval() const;
  // Returns when request_ is withdrawn without a quorum.
  [[nodiscard]] MonotonicTime get_withdrawal_time() const;
  void send_request();
  void schedule_timeout();
  void handle_timeout();

  Context& context_;
  LogId log_id_;
  std::optional<pb::SessionClaim> claim_;
  std::uint32_t fps_;
  std::uint64_t token_;
  MonotonicTime probe_start_time_ = kDistantPast;
  MonotonicTime probe_deadline_ = kDistantPast;
  std::optional<Request> request_;
  Epoch highest_epoch_ = 0;
  Epoch withdrawn_epoch_ = 0;
  std::map<NodeId, Reply> replies_;
  pb::Incarnations incarnations_;
  std::optional<std::uint64_t> session_end_;
  MonotonicTime send_time_ = kDistantPast;
  std::function<void()> listener_;
  Timer timer_{context_.get_timers(), [this] { handle_timeout(); }};
};

// Sends `body` to every replica of `log_id`. Does nothing if the channel has been deleted.
void send_to_replicas(Context& context, LogId log_id, const pb::LogMessage& body);

}  // namespace vmesh::log
