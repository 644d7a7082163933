#pragma once

#include <functional>

#include "ingest/backlog_reporter.h"
#include "ingest/session.h"
#include "ingest/tail_watcher.h"
#include "ingest/takeover_policy.h"

namespace vmesh::ingest {

// The session of an RTMP or SRT publisher, which neither resends nor changes node. It buffers the
// frames, and watches the frame log whenever it does not write it. It then resumes its own session
// after an outage, takes over from a publisher that has stalled, or is fenced by a newer one.
class BufferedSession : public Session {
 public:
  // `has_closing_session` returns whether Session::is_closing holds for a channel at this node.
  BufferedSession(const ClientConnection& client, Context& context, RefusalReporter& refusals,
                  Hello hello, std::function<bool(ChannelId)> has_closing_session)
      : Session(client, context, refusals, std::move(hello)),
        has_closing_session_(std::move(has_closing_session)),
        input_pacer_(context, get_update_timer(), {}, /*is_retry=*/false),
        backlog_(context, get_update_timer()),
        connect_time_(
            std::min(get_hello().connect_time.value_or(MonotonicTime::max()), context.get_time())),
        contact_time_(context.get_time()) {}

  void handle_message(const NodeId& source, const pb::Message& message) override;
  [[nodiscard]] bool is_closing() override;

 private:
  // This publisher's session in the frame log.
  struct LogSession {
    std::uint64_t id = 0;
    Entry entry;
    std::uint64_t first_frame_index = 0;  // The log's index of entry.frame_index.
    // The audio of earlier frames that the log lacks, which travels with the first frame.
    google::protobuf::RepeatedPtrField<pb::AudioPacket> leading_audio;
    google::protobuf::RepeatedPtrField<pb::InputSignal> leading_signals;  // Likewise.
    // An acknowledgement would also cover earlier frames, which may be in no segment.
    bool follows_skipped_frames = false;

    // Returns the publisher's index of the frame after `state`.
    [[nodiscard]] std::uint64_t get_next_index(const pb::FrameState& state) const {
      return entry.frame_index + (state.next_frame_index() - first_frame_index);
    }
  };

  void start_session(const pb::ChannelConfig& config) override;
  [[nodiscard]] pb::Record create_first_record(const log::Grant& grant) override;
  void handle_frame(std::string payload, std::int64_t unix_time_ms) override;
  void update_state() override;
  void pace_client();

  void advance_writer(log::Writer& writer);
  void append_frames(const log::Writer& writer);
  // True if the frame at `index` reports a loss, which a waiting publisher may not have.
  [[nodiscard]] bool must_offer_frame(std::uint64_t index) const;
  [[nodiscard]] std::string create_payload(std::uint64_t index) const;
  void discard_unwanted_frames(const pb::FrameState& state);
  void end_or_hand_over();
  // Releases the log if a waiting publisher may continue it. Returns false once none will.
  [[nodiscard]] bool try_hand_over();
  [[nodiscard]] bool awaits_handover(const TailWatcher& watcher);

  void advance_watch(TailWatcher& watcher);
  void advance_start(const TailWatcher& watcher);
  void advance_wait(const TailWatcher& watcher);
  void claim_log(const pb::LogSummary& tail);
  void take_over(pb::Record& first_record, Entry entry);

  [[nodiscard]] bool is_own_session(const pb::FrameState& state) const {
    return log_session_ && log_session_->id == state.session_id() && state.has_takeover();
  }
  [[nodiscard]] bool has_input_ended();
  [[nodiscard]] Error create_fenced_error() const;
  void check_timeouts();
  void close_session();
  void abort_session(const Error& error);

  std::function<bool(ChannelId)> has_closing_session_;
  bool awaits_closing_session_ = false;
  FrameBuffer buffer_;
  Pacer input_pacer_;  // Limits the frames that enter buffer_, with or without a writer.
  BacklogReporter backlog_;
  MonotonicTime connect_time_;
  std::optional<LogSession> log_session_;      // Empty while another publisher has the log.
  std::optional<TailWatcher> watcher_;         // Set without a writer, and at the end of the input.
  std::optional<TakeoverPolicy> takeover_;     // Set while the publisher waits.
  std::optional<log::Position> claimed_tail_;  // Of a conditional claim.
  pb::LogSummary start_tail_;                  // The watched tail at an unconditional claim.
  std::uint64_t attempt_count_ = 0;
  std::uint64_t main_session_id_ = 0;  // The log's at READY. Another one fences a main publisher.
  std::optional<std::uint32_t>
      end_count_;  // The log's at the start. A higher one closes the session.
  std::optional<std::uint64_t> invalid_frame_index_;  // The input ends before it.
  MonotonicTime contact_time_;  // When a quorum last committed, or answered a waiting publisher.
  std::optional<MonotonicTime> handover_start_time_;
  MonotonicTime declined_offer_time_ = kDistantPast;  // When nobody took over for a lossy frame.
  std::optional<MonotonicTime> end_deadline_;  // For the buffered frames, after `channel end`.
};

}  // namespace vmesh::ingest
