#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "sim/cluster.h"
#include "sim/history.h"

namespace vmesh::sim {

[[nodiscard]] std::string format_hello(const std::string& channel, const std::string& stream_key,
                                       std::uint64_t session_id, std::uint64_t attempt,
                                       std::uint32_t fps);

// A client of the native ingest protocol. Each attempt sends its own content for a frame index, so
// a node that uses a frame of an earlier attempt produces wrong bytes.
class Broadcaster {
 public:
  Broadcaster(Cluster& cluster, History& history, std::string channel, std::string stream_key);
  Broadcaster(const Broadcaster&) = delete;
  Broadcaster& operator=(const Broadcaster&) = delete;

  // Abandons any current session. Also starts a new one each time a node closes the session.
  void start_session();
  // Stops producing frames, and sends END after the last one.
  void end_session();
  // Sends nothing more, and leaves the connection open.
  void vanish();
  // Resumes the session at another node. With a non-zero `hello_delay`, that attempt's HELLO
  // arrives so much later, by which time the client may have made further attempts.
  void reconnect(Duration hello_delay = {});

  void set_frame_padding(std::size_t byte_count) { frame_padding_bytes_ = byte_count; }
  // As a multiple of real time. Call between sessions.
  void set_speed(double speed) { speed_ = speed; }

  [[nodiscard]] std::size_t get_frame_padding() const { return frame_padding_bytes_; }
  [[nodiscard]] bool is_active() const { return state_ != State::kIdle; }
  [[nodiscard]] std::uint64_t get_session_id() const { return session_id_; }
  [[nodiscard]] NodeHost& get_node() const { return *node_; }
  // Returns the time since the scheduled send time of the oldest unacknowledged frame.
  [[nodiscard]] Duration compute_acknowledgement_delay() const;
  // Returns the time since the session started or an acknowledgement last made progress.
  [[nodiscard]] Duration compute_stall_duration() const;

 private:
  enum class State : std::uint8_t { kIdle, kBackingOff, kConnecting, kStreaming, kEnding };

  void connect(Duration hello_delay);
  void handle_message(std::uint8_t type, const std::string& body);
  void handle_error(const std::string& body);
  void check_timeouts();
  void send_due_frames();
  void back_off();
  [[nodiscard]] MonotonicTime get_send_time(std::uint64_t frame_index) const;

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  std::string channel_;
  std::string stream_key_;

  std::size_t frame_padding_bytes_ = cluster_.get_scenario().frame_padding_bytes;
  double speed_ = 1;
  State state_ = State::kIdle;
  std::uint64_t session_id_ = 0;
  std::uint64_t attempt_ = 0;
  std::uint64_t ready_attempt_ = 0;  // The highest that got READY,
  MonotonicTime ready_time_;         // and when.
  MonotonicTime end_time_;           // No frame is due after it.
  NodeHost* node_;
  std::shared_ptr<IngestConnection> connection_;
  MonotonicTime connect_time_;
  MonotonicTime receive_time_;
  MonotonicTime progress_time_;
};

// Opens a connection to a random node with a wrong key, a malformed HELLO or no HELLO. Checks that
// the node sends nothing but KEEPALIVE and ERROR.
void send_invalid_publish(Cluster& cluster, const std::string& channel);

}  // namespace vmesh::sim
