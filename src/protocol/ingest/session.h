#pragma once

#include <optional>
#include <string_view>

#include "core/error.h"
#include "core/ingest_protocol.h"
#include "ingest/frame_log_owner.h"
#include "ingest/hello.h"
#include "ingest/pacer.h"
#include "ingest/refusal_reporter.h"
#include "runtime/channel_resolver.h"
#include "runtime/inputs.h"

namespace vmesh::ingest {

// One broadcaster connection of the native ingest protocol. A frame is acknowledged when its record
// is committed. The object outlives its connection until the received frames are committed.
class Session : public FrameLogOwner {
 public:
  Session(Context& context, RefusalReporter& refusals, ConnectionId connection_id);

  // Returns true if `message` is a valid HELLO. The caller then resolves its channel.
  [[nodiscard]] bool handle_client_message(IngestMessage message);
  void handle_resolution(Resolution resolution);
  void handle_disconnect() { connected_ = false; }

  [[nodiscard]] const Hello& get_hello() const { return hello_; }
  // Refuses the broadcaster unless its key is that of `config`.
  void check_stream_key(const pb::ChannelConfig& config);

  // Sends ERROR and closes the connection.
  void refuse(const Error& error, std::optional<std::uint64_t> next_frame_index = {});

 private:
  enum class Phase : std::uint8_t { kAwaitingHello, kStarting, kStreaming, kEnding, kTimingOut };

  [[nodiscard]] pb::Record create_first_record(const log::Grant& grant) override;
  void advance() override;
  void advance_acquisition(const log::Candidate& candidate);
  void advance_stream(log::Writer& writer);
  // Disconnects the broadcaster of a draining node once its current segment is committed.
  void advance_drain(const pb::FrameState& state);
  void send_ready(const pb::FrameState& state);
  void check_writer(log::Writer& writer);
  // Time by which the next frame is overdue, relative to the frame with the lowest delay.
  [[nodiscard]] Duration compute_input_lag(const log::Writer& writer) const;
  void append_frame(std::string body, std::int64_t unix_time_ms);
  void append_end(Phase phase);
  void refuse_closed(std::uint64_t next_frame_index);
  void send(MessageType type, std::string body = {});
  void close();

  RefusalReporter& refusals_;
  ConnectionId connection_id_;
  bool connected_ = true;
  bool paused_ = false;
  Phase phase_ = Phase::kAwaitingHello;
  Hello hello_;
  std::optional<Pacer> pacer_;                // Set from READY on.
  std::optional<std::uint64_t> session_end_;  // Set if the recovered log has ended this session.
  std::uint64_t acknowledged_count_ = 0;
  MonotonicTime send_time_;
  MonotonicTime frame_time_;
  Duration frame_lag_{};  // compute_input_lag at frame_time_.
  std::optional<std::pair<Sequence, MonotonicTime>> drain_start_;
};

}  // namespace vmesh::ingest
