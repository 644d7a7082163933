#pragma once

#include <deque>
#include <map>
#include <optional>

#include "log/position_history.h"
#include "log/replica_log.h"

namespace vmesh::log {

// What a replica knows about the publishers that do not write its frame log. Kept in memory.
class PublisherRegistry {
 public:
  explicit PublisherRegistry(Context& context) : context_(context) {}

  // `frame_time` is when the last frame or session of `state`, the frame log's tail, arrived.
  void track_tail(const pb::FrameState& state, MonotonicTime frame_time);
  void handle_refusal(const pb::IngestRefusal& refusal);
  void handle_tail_request(const NodeId& source, const pb::TailRequest& request,
                           ReplicaLog& frames);
  void fill_status(pb::ReplicaStatus& status) const;

 private:
  void exchange_backlog(const pb::TailRequest& request, pb::TailReply& reply);

  Context& context_;
  std::optional<pb::IngestRefusal> last_refusal_;
  std::deque<MonotonicTime> replacement_times_;
  std::map<NodeId, MonotonicTime> waiting_until_;  // By the node of a waiting publisher.
  MonotonicTime same_bitstream_until_ = kDistantPast;
  std::uint64_t backlog_session_id_ = 0;
  MonotonicTime backlog_until_ = kDistantPast;
  MonotonicTime successor_until_ = kDistantPast;
  std::optional<std::uint64_t> main_session_id_;
  std::optional<MonotonicTime> connect_time_;  // Of that session's publisher.
  std::optional<MonotonicTime> frame_time_;
  PositionHistory history_;
};

}  // namespace vmesh::log
