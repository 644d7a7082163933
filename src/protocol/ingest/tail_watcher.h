#pragma once

#include <map>
#include <optional>

#include "runtime/context.h"

namespace vmesh::ingest {

// Polls the replicas for the end of a frame log. The directory must list the channel.
class TailWatcher {
 public:
  TailWatcher(Context& context, ChannelId channel_id)
      : context_(context), channel_id_(channel_id), token_(context.generate_token()) {}

  // With `is_waiting`, the replicas list this node as that of a waiting publisher.
  void poll_replicas(bool is_waiting);
  // Returns true if the reply shows another session or frame than all before it.
  bool handle_reply(const NodeId& source, const pb::TailReply& reply);

  // True while a quorum answers. The tail then includes every committed record.
  [[nodiscard]] bool has_quorum() const;
  // The greatest tail of any reply.
  [[nodiscard]] const pb::LogSummary& get_tail() const { return tail_; }
  [[nodiscard]] bool is_lease_vacant() const;
  [[nodiscard]] bool has_waiting_publisher() const;

 private:
  struct Reply {
    MonotonicTime time;
    bool is_lease_live = false;
    bool has_waiting_publisher = false;
  };

  // Returns null unless `replica` has answered recently.
  [[nodiscard]] const Reply* find_reply(const NodeId& replica) const;
  [[nodiscard]] const pb::Membership& get_membership() const;

  Context& context_;
  ChannelId channel_id_;
  std::uint64_t token_;
  Throttle poll_throttle_;
  std::map<NodeId, Reply> replies_;
  pb::LogSummary tail_;
};

}  // namespace vmesh::ingest
