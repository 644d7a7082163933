#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/context.h"

namespace vmesh::ingest {

// Polls the replicas for the end of a frame log. The directory must list the channel.
class TailWatcher {
 public:
  // Each poll schedules `timer` for the next one.
  TailWatcher(Context& context, Timer& timer, ChannelId channel_id)
      : context_(context),
        timer_(timer),
        channel_id_(channel_id),
        token_(context.generate_token()) {}

  // With `is_waiting`, the replicas list this node as that of a waiting publisher. See
  // pb::TailRequest.
  void poll_replicas(bool is_waiting, bool has_same_bitstream = false);
  // These poll for a new main publisher, and for one with a backlog. See BacklogReporter.
  void poll_as_successor();
  void poll_backlog(std::uint64_t session_id);
  [[nodiscard]] bool is_own_reply(const pb::TailReply& reply) const {
    return reply.token() == token_;
  }
  // Returns true if the reply shows another session or frame than all before it.
  bool handle_reply(const NodeId& source, const pb::TailReply& reply);

  // True while a quorum answers. The tail then includes every committed record.
  [[nodiscard]] bool has_quorum() const;
  // The greatest tail of any reply.
  [[nodiscard]] const pb::LogSummary& get_tail() const { return tail_; }
  [[nodiscard]] bool is_lease_vacant() const;
  [[nodiscard]] bool has_waiting_publisher() const {
    return has_reply_with(&Reply::has_waiting_publisher);
  }
  // True if a waiting publisher expects to continue the log's bitstream.
  [[nodiscard]] bool has_same_bitstream() const {
    return has_reply_with(&Reply::has_same_bitstream);
  }
  [[nodiscard]] bool has_backlog() const { return has_reply_with(&Reply::has_backlog); }
  [[nodiscard]] bool has_successor() const { return has_reply_with(&Reply::has_successor); }
  // True if the publisher of the tail's main session is known to have connected after `time`.
  [[nodiscard]] bool has_connected_after(MonotonicTime time) const;
  [[nodiscard]] bool is_waiting_refused() const;
  // True if a quorum has received no frame and no new session for `duration`.
  [[nodiscard]] bool is_silent_for(Duration duration) const;

 private:
  struct Reply {
    MonotonicTime time;
    bool is_lease_live = false;
    bool has_waiting_publisher = false;
    bool has_same_bitstream = false;
    bool refuses_waiting = false;
    Duration frame_age{};
    bool has_backlog = false;
    bool has_successor = false;
    std::uint64_t main_session_id = 0;
    MonotonicTime connect_time = kDistantPast;  // Of that session's publisher, at the latest.
  };

  void send_request(pb::TailRequest request);

  // Returns null unless `replica` has answered recently.
  [[nodiscard]] const Reply* find_reply(const NodeId& replica) const;
  [[nodiscard]] bool has_reply_with(bool Reply::*flag) const;
  [[nodiscard]] const pb::Membership& get_membership() const;

  Context& context_;
  Timer& timer_;
  ChannelId channel_id_;
  std::uint64_t token_;
  MonotonicTime next_poll_time_ = kDistantPast;
  std::map<NodeId, Reply> replies_;
  pb::LogSummary tail_;
  std::set<NodeId> history_sources_;  // A replica that has just restarted knows little.
};

}  // namespace vmesh::ingest
