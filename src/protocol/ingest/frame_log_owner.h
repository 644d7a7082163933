#pragma once

#include <functional>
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
  // Has update_state run soon, for a change that this object may not have seen.
  void request_update();
  // `listener` runs in finish().
  void set_finish_listener(std::function<void()> listener) {
    finish_listener_ = std::move(listener);
  }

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
  explicit FrameLogOwner(Context& context) : context_(context) { request_update(); }

  void set_channel_id(ChannelId channel_id) { channel_id_ = channel_id; }
  // Requires neither a candidate nor a writer.
  void acquire(std::optional<pb::SessionClaim> claim, std::uint32_t fps = 0);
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
  // True if that reply said that no rendition but the source runs.
  [[nodiscard]] bool is_ladder_idle() const { return is_ladder_idle_; }
  // Calls update_state, and schedules the next call.
  void run_update();
  // Within update_state, Timer::schedule_by brings the next call forward.
  [[nodiscard]] Timer& get_update_timer() { return update_timer_; }

 private:
  // Runs after each message and timeout, and at least once in two heartbeat intervals.
  virtual void update_state() = 0;
  // Runs before each new writer is created.
  virtual void handle_grant(const log::Grant& /*grant*/) {}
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
  bool is_ladder_idle_ = false;
  std::function<void()> finish_listener_;
  Timer update_timer_{context_.get_timers(), [this] { run_update(); }};
};

}  // namespace vmesh::ingest
