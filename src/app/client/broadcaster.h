#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/manifest.h"
#include "core/stream_key.h"
#include "core/time.h"

namespace boost::asio::ssl {
class context;
}  // namespace boost::asio::ssl

namespace vmesh::client {

class MediaInput;

struct BroadcastConfig {
  std::string channel;
  std::string stream_key;
  std::optional<SrtAttestation> srt_attestation;  // Replaces stream_key.
  // If "main" or "backup", the first node buffers the frames, and the session is never resumed.
  std::string role;
  std::vector<cluster::Process> nodes;  // Tried in order. Not empty.
  // If set, connections use TLS and ingest_tls_port.
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  // If set, the session carries its H.264 frames as they arrive, and not synthetic ones.
  MediaInput* input = nullptr;
  std::uint32_t fps = 30;
  std::uint64_t bitrate_bps = 6'000'000;
  std::uint64_t frame_count = std::numeric_limits<std::uint64_t>::max();
  // With `role`, when the sender of `input` connected. The node must then be on this host.
  MonotonicTime start_time = MonotonicClock::now();
  Duration progress_timeout = 30s;  // Limit of the time without an acknowledged frame.

  // Once this returns true, the session ends after the frames already sent.
  std::function<bool()> should_stop = [] { return false; };
  // Needs `role`. True if `input` has ended because its sender became unreachable.
  std::function<bool()> is_input_interrupted = [] { return false; };
  // Optional. True once the sender of `input` has disconnected, even if frames remain.
  std::function<bool()> is_sender_gone;
  // Needs `role`. True if the buffer before `input` will overflow unless it is read soon.
  std::function<bool()> is_buffer_filling = [] { return false; };
  // Receives "ready", "disconnected" and "ended", each with a description.
  std::function<void(const std::string& event, const std::string& detail)> on_event;

  [[nodiscard]] std::size_t get_frame_size() const { return bitrate_bps / 8 / fps; }
  [[nodiscard]] MonotonicTime get_send_time(std::uint64_t frame_index) const {
    return start_time + from_seconds(static_cast<double>(frame_index) / fps);
  }
};

struct BroadcastResult {
  std::uint64_t session_id = 0;
  std::uint64_t acknowledged_count = 0;
  std::uint64_t attempt_count = 0;
};

// Publishes one session in real time, and resumes it in another cabinet after
// a failure. If the session has timed out meanwhile, a new one continues it. Blocks until the end
// of the session is committed. Throws Error with the code of a non-retryable refusal,
// "protocol_violation", "bad_certificate" if every node fails verification, or "unavailable" after
// config.progress_timeout. If config.input fails, ends the session and then throws its error.
BroadcastResult publish_session(const BroadcastConfig& config);

}  // namespace vmesh::client
