#include "log/learners.h"

#include <algorithm>

#include "core/channel.h"
#include "core/ingest_protocol.h"

namespace vmesh::log {
namespace {

constexpr Duration kSegmentDuration = std::chrono::seconds(ingest::kSegmentSeconds);
// The repair of a lost acknowledgement would delay a segment that ends within this time.
constexpr Duration kAwaitedDuration = 200ms;

// True if `state` is at a segment boundary, or at most `margin` before the next one.
bool is_near_segment_end(const pb::LogState& state, Duration margin) {
  const auto is_near = [&](const auto& progress) {
    return progress.segment_frame_count() == 0 || progress.segment_frame_count() * Duration(1s) >=
                                                      progress.fps() * (kSegmentDuration - margin);
  };
  return state.has_frames() ? is_near(state.frames()) : is_near(state.checkpoint());
}

// True if the commit of record `index` lists a segment or part, or changes an epoch, a session or
// a playlist's name or state. Requires an index above the base.
bool is_commit_visible(const RecordLog& records, LogIndex index) {
  const pb::Record& record = records.get_record(index);
  if (!record.has_chunk()) return !record.has_frame();
  const pb::Checkpoint& previous = records.get_state(index - 1).checkpoint();
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  return checkpoint.generation() != previous.generation() ||
         checkpoint.paused() != previous.paused() || checkpoint.idleness() != previous.idleness() ||
         checkpoint.broadcast().number() != previous.broadcast().number() ||
         checkpoint.broadcast().ended() != previous.broadcast().ended();
}

}  // namespace

// Primaries learn each commit of frames at once. Replicas do so only for the records that viewers
// wait for, and learn other commits from the writer's next append or heartbeat.
Learners find_learners(const pb::ChannelConfig& config, const ReplicaLogs& logs, LogNumber number) {
  const RecordLog& records = logs[number]->get_records();
  const Position tail = records.get_tail();
  Learners learners{.is_awaited = config.low_latency()};
  bool has_replica_learners = records.get_commit().epoch != tail.epoch;
  // A committed tail counts too, since a peer may still need this acknowledgement of it.
  for (LogIndex index = std::min<LogIndex>(records.get_commit_index() + 1, tail.index);
       index <= tail.index; ++index) {
    learners.is_awaited |= is_near_segment_end(records.get_state(index), kAwaitedDuration);
    has_replica_learners |= index <= records.get_base_index() || is_commit_visible(records, index);
  }
  learners.is_awaited |= has_replica_learners;
  if (has_replica_learners) learners.replicas = get_members(config.membership());
  if (number != kFrameLog) return learners;
  learners.ends_segment = records.get_state(tail.index).frames().segment_frame_count() == 0;
  for (LogNumber reader_log = kSourceLog; reader_log < logs.size(); ++reader_log) {
    const LeaseGrantor& lease = logs[reader_log]->get_lease();
    const NodeId& holder = lease.get_fence().holder();
    if (lease.is_live() && !holder.empty() && !contains_node(learners.replicas, holder) &&
        !contains_node(learners.primaries, holder)) {
      learners.primaries.push_back(holder);
    }
  }
  return learners;
}

}  // namespace vmesh::log
