#pragma once

#include <vector>

#include "ingest/session.h"
#include "ingest/tail_watcher.h"

namespace vmesh::ingest {

// The session of a client that resends its unacknowledged frames. It acquires the frame log once,
// and after any failure has the client connect again.
class NativeSession : public Session {
 public:
  NativeSession(const ClientConnection& client, Context& context, RefusalReporter& refusals,
                Hello hello)
      : Session(client, context, refusals, std::move(hello)) {}

  void handle_message(const NodeId& source, const pb::Message& message) override;

 private:
  struct PendingFrame {
    std::string payload;
    std::int64_t unix_time_ms = 0;
  };

  void start_session(const pb::ChannelConfig& config) override;
  [[nodiscard]] pb::Record create_first_record(const log::Grant& grant) override;
  void handle_frame(std::string payload, std::int64_t unix_time_ms) override;
  void update_state() override;
  void append_pending_frames();  // Throws Error for an invalid payload.
  void end_stream();
  // With `max_tail`, the claim is conditional.
  void claim_log(const pb::LogSummary* max_tail);
  void advance_continuation(TailWatcher& watcher);
  void refuse_continuation();
  // True if the client has resumed its session without a frame, and the session's timeout has
  // passed.
  [[nodiscard]] bool poll_session_expiry(const pb::FrameState& state);
  void advance_acquisition(const log::Candidate& candidate);
  void advance_stream(const pb::FrameState& committed);
  void begin_stream(const pb::FrameState& committed);
  // The session stays open for a resumption, so the replica that ends it needs the cause.
  void record_disconnect(log::Writer& writer);
  void check_writer(const log::Writer& writer);
  // Time by which the next frame is overdue, relative to the frame with the lowest delay.
  [[nodiscard]] Duration compute_input_lag(const log::Writer& writer) const;

  std::optional<std::uint64_t> session_end_;  // Set if the recovered log has ended this session.
  Duration frame_lag_{};                      // compute_input_lag at the last frame.
  // Set before a continuation's claim, and while a resumed session has no new frame.
  std::optional<TailWatcher> watcher_;
  MonotonicTime start_time_;
  // An incomplete group of B-frames. A timeout discards it, and the client sends it again.
  std::vector<PendingFrame> pending_frames_;
  std::size_t pending_byte_count_ = 0;
};

}  // namespace vmesh::ingest
