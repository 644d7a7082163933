#pragma once

#include <optional>
#include <utility>

#include "log/move_policy.h"
#include "log/writer.h"

namespace vmesh::ingest {

// Acquires a channel's frame log, and then writes it.
class FrameLogOwner {
 public:
  virtual ~FrameLogOwner() = default;

  virtual void handle_message(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                              const pb::Heartbeat::Lease& lease);
  void handle_tick();

  // Releases the lease. The owner may then be destroyed.
  void finish();
  [[nodiscard]] bool is_finished() const { return finished_; }
  // Returns the records that finish() left uncommitted, unless the replicas lack space for them.
  [[nodiscard]] log::UncommittedTail take_uncommitted_tail() {
    return std::exchange(uncommitted_tail_, {});
  }
  // 0 until the channel is known.
  [[nodiscard]] ChannelId get_channel_id() const { return channel_id_; }

 protected:
  explicit FrameLogOwner(Context& context) : context_(context) {}

  void set_channel_id(ChannelId channel_id) { channel_id_ = channel_id; }
  // Requires neither a candidate nor a writer.
  void acquire(std::optional<pb::SessionClaim> claim);
  // Returns the lease or the request for it, and destroys the writer or the candidate.
  void release();
  [[nodiscard]] Context& get_context() const { return context_; }
  // Null except while the lease is being acquired.
  [[nodiscard]] const log::Candidate* find_candidate() const;
  // Null until the lease is granted.
  [[nodiscard]] log::Writer* find_writer();
  // Releases the lease, and returns true, if another node would commit frames measurably sooner.
  // `input_lag` is the time by which the next frame is overdue. Requires a writer.
  bool try_leave_link(Duration input_lag);
  // True if the last reply of a replica said that an encoder has no time to absorb batches.
  [[nodiscard]] bool needs_single_frames() const { return needs_single_frames_; }
  // Runs after each message and tick.
  virtual void update_state() = 0;

 private:
  // Returns the epoch-start record, whose state may differ from that of grant.tail.
  [[nodiscard]] virtual pb::Record create_first_record(const log::Grant& grant) = 0;

  Context& context_;
  ChannelId channel_id_ = 0;
  std::optional<log::Candidate> candidate_;
  std::optional<log::Writer> writer_;
  std::optional<log::MovePolicy> move_policy_;  // Set with writer_.
  log::UncommittedTail uncommitted_tail_;
  bool finished_ = false;
  bool needs_single_frames_ = false;
};

}  // namespace vmesh::ingest
