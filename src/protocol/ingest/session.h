#pragma once

#include <optional>
#include <string>

#include "ingest/client_connection.h"
#include "ingest/cue_writer.h"
#include "ingest/frame_log_owner.h"
#include "ingest/hello.h"
#include "ingest/input_meter.h"
#include "ingest/pacer.h"
#include "ingest/refusal_reporter.h"
#include "runtime/channel_resolver.h"
#include "runtime/inputs.h"

namespace vmesh::ingest {

[[nodiscard]] Error create_draining_error();

// One broadcaster connection after its HELLO. A frame is acknowledged when its record is committed.
// The object outlives its connection until the received frames are committed. A subclass decides
// when to hold the frame log.
class Session : public FrameLogOwner {
 public:
  void handle_client_message(IngestMessage message);
  // Takes the result of resolving the HELLO's channel.
  void handle_resolution(Resolution resolution);
  void handle_disconnect();
  // Ignores `request` unless this session writes the frame log.
  void handle_cue_request(const NodeId& source, const pb::CueRequest& request);

  [[nodiscard]] const Hello& get_hello() const { return hello_; }
  // Refuses the broadcaster unless its key is that of `config`.
  void check_stream_key(const pb::ChannelConfig& config);

  // True while the session saves the rest of an input that may have ended, which nobody will
  // resend.
  [[nodiscard]] virtual bool is_closing() { return false; }

  // Sends ERROR and closes the connection.
  void refuse(const Error& error, std::optional<std::uint64_t> next_frame_index = {});

 protected:
  static constexpr Duration kCommitTimeout = 2s;

  // In kStopped, the node ends the session, and discards further messages.
  enum class Phase : std::uint8_t { kStarting, kStreaming, kEnded, kStopped };

  Session(const ClientConnection& client, Context& context, RefusalReporter& refusals, Hello hello)
      : FrameLogOwner(context), client_(client), refusals_(refusals), hello_(std::move(hello)) {}

  [[nodiscard]] ClientConnection& get_client() { return client_; }
  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] MonotonicTime get_frame_time() const { return frame_time_; }
  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  // True once check_stream_key has failed, even if the connection was already closed.
  [[nodiscard]] bool is_revoked() const { return revocation_cause_.has_value(); }
  // True once the client has announced that only frames which it has buffered precede its END.
  [[nodiscard]] bool is_end_announced() const { return is_end_announced_; }
  // True once the client has reported that it would lose frames in a longer wait for READY.
  [[nodiscard]] bool is_client_buffer_filling() const { return is_client_buffer_filling_; }

  void send_ready(std::uint64_t next_frame_index);
  void acknowledge_frames(std::uint64_t next_frame_index);
  // Returns true once, when the client has sent no frame for session_timeout while it was not
  // paused. `is_expired` means that it has been silent that long with its earlier connections.
  [[nodiscard]] bool try_time_out(bool is_expired = false);
  // Enters kStopped, and returns true, if `channel end` applies to the frame log's `state`.
  [[nodiscard]] bool stop_ended_broadcast(const pb::FrameState& state);
  [[nodiscard]] const pb::ChannelConfig& get_config() const;
  // Disconnects the broadcaster of a draining node once its current segment is committed.
  void advance_drain(const pb::FrameState& committed);
  void refuse_closed(std::uint64_t next_frame_index);
  [[nodiscard]] Error create_full_error() const;
  // Returns the error for a `candidate` that the replicas refuse for lack of space or CPU time.
  [[nodiscard]] std::optional<Error> find_overload_error(const log::Candidate& candidate) const;
  // Why the input has ended.
  [[nodiscard]] pb::SessionEnd::Cause get_end_cause() const;
  // Empty unless the input was refused, by this node or by the client's own demultiplexer.
  [[nodiscard]] const std::string& get_refusal_code() const { return refusal_code_; }

  // Call before the first frame after `state`. See Pacer for `is_retry`.
  void start_pacing(const pb::FrameState& state, bool is_retry) {
    pacer_.emplace(get_context(), get_update_timer(), state, is_retry);
  }
  [[nodiscard]] Pacer& get_pacer() { return pacer_.value(); }

  // These require a writer. append_frame throws Error for an invalid payload.
  void append_frame(std::string payload, std::int64_t unix_time_ms);
  void append_end();
  void answer_cue_requests(const pb::FrameState& committed) {
    cues_.value().answer_requests(committed);
  }
  // Null until the writer's first record is committed.
  [[nodiscard]] const pb::FrameState* find_committed_state();

 private:
  // Runs once the client is authorized.
  virtual void start_session(const pb::ChannelConfig& config) = 0;
  // Takes the client's next frame. May throw Error.
  virtual void handle_frame(std::string payload, std::int64_t unix_time_ms) = 0;

  void handle_grant(const log::Grant& grant) override;
  void parse_frame(IngestMessage message);
  // Returns how long the frame that turns `previous` into `state` may wait for its batch.
  [[nodiscard]] Duration get_batch_delay(const pb::FrameState& previous,
                                         const pb::FrameState& state) const;

  ClientConnection client_;
  RefusalReporter& refusals_;
  Hello hello_;
  Phase phase_ = Phase::kStarting;
  std::uint64_t received_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  MonotonicTime frame_time_;                 // Of the last frame, or of READY.
  MonotonicTime pause_time_ = kDistantPast;  // When the client was last seen paused.
  std::string refusal_code_;
  std::optional<pb::SessionEnd::Cause> revocation_cause_;
  InputMeter input_meter_;
  bool is_end_announced_ = false;
  bool is_client_buffer_filling_ = false;
  bool is_end_implied_ = false;  // END had kImpliedEndBody.
  std::optional<Pacer> pacer_;
  std::optional<CueWriter> cues_;  // Of the last writer.
  std::optional<std::pair<Sequence, MonotonicTime>> drain_start_;
};

}  // namespace vmesh::ingest
