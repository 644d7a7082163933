#include "client/broadcaster.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <thread>

#include "client/ingest_connection.h"
#include "client/media_input.h"
#include "codec/synthetic_segment.h"
#include "core/error.h"
#include "core/error_json.h"
#include "core/ingest_protocol.h"
#include "ingest/hello.h"
#include "system/system.h"

namespace vmesh::client {
namespace {

constexpr Duration kSilenceTimeout = 600ms;
constexpr Duration kMaxOpeningTimeout = 2400ms;
constexpr Duration kReadyTimeout = 2s;
constexpr Duration kAbandonTimeout = 1s;  // Ten KEEPALIVE intervals.
// Of media. A session can end only after the frames in flight, which a node may read in real time.
constexpr Duration kMaxUnacknowledgedDuration = 3s;
constexpr Duration kRetryDelay = 20ms;

class Broadcaster {
 public:
  explicit Broadcaster(const BroadcastConfig& config)
      : config_(config), frame_count_(config.frame_count) {
    result_.session_id = ingest::derive_session_id(generate_seed());
  }

  BroadcastResult run() {
    while (true) {
      try {
        if (!previous_session_id_ || wait_for_frame()) run_attempt();
        report_event("ended", fmt::format("{} frames are committed", result_.acknowledged_count));
        if (const std::optional<Error> error = get_input_error()) throw Error(*error);
        return result_;
      } catch (const Error& error) {
        if (!is_resumable(error)) throw;
        last_failure_ = fmt::format("{}: {}", get_node().id, error.get_message());
        report_event("disconnected", last_failure_);
      }
      select_next_node();
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

 private:
  [[nodiscard]] const cluster::Process& get_node() const { return config_.nodes.at(node_index_); }

  void report_event(const std::string& event, const std::string& detail) const {
    if (config_.on_event) config_.on_event(event, detail);
  }

  [[nodiscard]] std::optional<Error> get_input_error() const {
    return config_.input != nullptr ? config_.input->get_error() : std::nullopt;
  }

  [[nodiscard]] bool resends_frames() const { return config_.role.empty(); }
  [[nodiscard]] Duration get_silence_timeout() const {
    return resends_frames() ? kSilenceTimeout : config_.progress_timeout;
  }

  bool is_resumable(const Error& error) {
    if (!resends_frames()) return false;
    if (error.get_code() != "bad_certificate") return error.get_code() == "disconnected";
    // select_next_node can skip nodes, so a repeated failure also ends the search.
    const bool is_new = unverified_indexes_.insert(node_index_).second;
    return is_new && unverified_indexes_.size() < config_.nodes.size();
  }

  void select_next_node() {
    const std::string cabinet = get_node().cabinet;
    for (std::size_t step = 0; step <= config_.nodes.size(); ++step) {
      node_index_ = (node_index_ + 1) % config_.nodes.size();
      if (get_node().cabinet != cabinet) return;
    }
  }

  // A stalled input would only let another session time out. Returns false if no frame is left.
  bool wait_for_frame() {
    while (true) {
      check_progress();
      if (config_.input != nullptr) read_input();
      if (result_.acknowledged_count == frame_count_) return false;
      if (MonotonicClock::now() >= get_due_time(result_.acknowledged_count)) return true;
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  // Returns when the session has ended. Throws Error "disconnected" if it can be resumed.
  void run_attempt() {
    ++result_.attempt_count;
    next_index_.reset();
    is_hello_sent_ = is_error_sent_ = is_buffer_reported_ = is_end_sent_ = false;
    const cluster::Process& node = get_node();
    IngestConnection connection(node.get_public_host(),
                                config_.tls_context ? node.ingest_tls_port : node.ingest_port,
                                config_.tls_context.get());
    MonotonicTime ready_deadline = MonotonicTime::max();
    MonotonicTime answer_time = MonotonicClock::now();
    int handshake_count = 0;
    bool has_message = false;
    Duration max_round_trip{};
    const auto record_answer = [&] {
      const MonotonicTime previous_time = std::exchange(answer_time, MonotonicClock::now());
      if (!has_message) max_round_trip = std::max(max_round_trip, answer_time - previous_time);
    };
    const auto get_timeout = [&] {
      return has_message ? get_silence_timeout()
                         : std::max(get_silence_timeout(), opening_timeout_);
    };
    while (true) {
      check_progress();
      // The demultiplexer of a client whose key is unchecked must not start.
      if (config_.input != nullptr && (resends_frames() || next_index_)) {
        read_input();
        connection.watch_descriptor(config_.input->get_descriptor());
      }
      if (connection.is_writable()) send_due_message(connection);
      MonotonicTime deadline = answer_time + get_timeout();
      if (connection.is_writable() && next_index_ && !is_end_sent_) {
        deadline = std::min(deadline, get_due_time(*next_index_));
      }
      if (!next_index_ && config_.is_sender_gone) {
        // A stalled node would read the HELLO later, and replace the sender's next session.
        if (MonotonicClock::now() >= answer_time + kAbandonTimeout && config_.is_sender_gone())
          throw Error("unavailable", "the sender closed before the node answered its HELLO");
        deadline = std::min(deadline, MonotonicClock::now() + kRetryDelay);
      }
      if (const auto message = connection.receive_message(deadline)) {
        record_answer();
        if (!std::exchange(has_message, true)) {
          ready_deadline = answer_time + kReadyTimeout;
          opening_timeout_ = std::clamp(2 * max_round_trip, kSilenceTimeout, kMaxOpeningTimeout);
          unanswered_count_ = 0;
        }
        if (handle_message(*message)) return;
      }
      if (std::exchange(handshake_count, connection.get_handshake_count()) !=
          connection.get_handshake_count())
        record_answer();
      if (const Duration timeout = get_timeout(); MonotonicClock::now() >= answer_time + timeout) {
        // One silent node has probably failed. Several may be too far away for the timeout.
        if (!has_message && ++unanswered_count_ % 3 == 0)
          opening_timeout_ = std::min(2 * opening_timeout_, kMaxOpeningTimeout);
        throw Error("disconnected", "no message for {} s", to_seconds(timeout));
      }
      if (resends_frames() && !next_index_ && MonotonicClock::now() >= ready_deadline) {
        throw Error("disconnected", "no READY within {} s", to_seconds(kReadyTimeout));
      }
    }
  }

  void read_input() {
    MediaInput& input = *config_.input;
    input.release_frames(resends_frames() ? result_.acknowledged_count : sent_count_);
    input.read_frames();
    if (input.has_ended()) frame_count_ = std::min(frame_count_, input.get_frame_count());
  }

  [[nodiscard]] MonotonicTime get_due_time(std::uint64_t index) const {
    if (config_.input == nullptr) return config_.get_send_time(index);
    const MediaInput& input = *config_.input;
    if (!resends_frames())
      return index < input.get_frame_count() ? kDistantPast : MonotonicTime::max();
    // A timeout makes transcoders output every picture, and B-frames cannot follow those.
    const bool is_due =
        index < input.get_grouped_frame_count() &&
        (!input.starts_group(index) ||
         input.get_duration(result_.acknowledged_count, index) < kMaxUnacknowledgedDuration);
    return is_due ? kDistantPast : MonotonicTime::max();
  }

  [[nodiscard]] std::string create_hello() const {
    nlohmann::json hello = {
        {"version", ingest::kProtocolVersion},  {"channel", config_.channel},
        {"stream_key", config_.stream_key},     {"session_id", result_.session_id},
        {"attempt", result_.attempt_count - 1}, {"resumable", config_.nodes.size() > 1}};
    if (!resends_frames()) {
      hello["role"] = config_.role;
      hello["srt_connect_time_ms"] = config_.start_time.time_since_epoch() / 1ms;
    }
    if (previous_session_id_) {
      hello["previous_session_id"] = *previous_session_id_;
    } else {
      hello["acknowledged_count"] = result_.acknowledged_count - index_offset_;
    }
    if (const auto& attestation = config_.srt_attestation) {
      hello.update(
          {{"srt_token", attestation->token}, {"gateway_secret", attestation->gateway_secret}});
    }
    if (config_.input != nullptr) {
      hello["codec"] = "h264";
    } else {
      hello.update({{"fps", config_.fps}, {"gop_frames", 2 * config_.fps}});
    }
    return hello.dump();
  }

  void check_progress() {
    if (config_.should_stop()) {
      if (sent_count_ == 0) throw Error("interrupted", "stopped before the first frame");
      frame_count_ = sent_count_;
    }
    if (!resends_frames() || MonotonicClock::now() - progress_time_ < config_.progress_timeout)
      return;
    throw Error("unavailable", "no frame acknowledged for {} s (acknowledged_count={}, last {})",
                to_seconds(config_.progress_timeout), result_.acknowledged_count, last_failure_);
  }

  // Returns a serialized MediaFrame, which a parser merges into the frame that it follows.
  [[nodiscard]] std::string encode_group_flag(std::uint64_t index) const {
    pb::MediaFrame frame;
    frame.set_awaits_next_frame(resends_frames() && index + 1 < frame_count_ &&
                                !config_.input->starts_group(index + 1));
    return frame.SerializeAsString();
  }

  void send_due_message(IngestConnection& connection) {
    if (!is_hello_sent_) {
      connection.send_message(ingest::kHello, create_hello());
      is_hello_sent_ = true;
    } else if (!next_index_ && !is_buffer_reported_ && config_.is_buffer_filling()) {
      // The node then stops waiting for the previous session's backlog.
      connection.send_message(ingest::kKeepalive, "buffer_filling");
      is_buffer_reported_ = true;
    } else if (!next_index_ || is_end_sent_) {
      return;
    } else if (const auto error = get_input_error();
               error && !std::exchange(is_error_sent_, true)) {
      connection.send_message(ingest::kError,
                              format_error_json(error->get_code(), error->get_message()));
    } else if (!is_end_announced_ && config_.is_sender_gone && config_.is_sender_gone()) {
      // The sender's next session, at any node, then waits for the frames in the latency buffer.
      connection.send_message(ingest::kKeepalive, "");
      is_end_announced_ = true;
    } else if (*next_index_ == frame_count_) {
      connection.send_message(ingest::kEnd,
                              config_.is_input_interrupted() ? ingest::kImpliedEndBody : "");
      is_end_sent_ = true;
    } else if (MonotonicClock::now() >= get_due_time(*next_index_)) {
      const std::uint64_t index = *next_index_ - index_offset_;
      const std::string payload =
          config_.input != nullptr
              ? config_.input->get_frame(*next_index_) + encode_group_flag(*next_index_)
              : codec::generate_payload(result_.session_id, index, config_.get_frame_size());
      connection.send_message(ingest::kFrame, ingest::encode_frame_index(index) + payload);
      sent_count_ = std::max(sent_count_, ++*next_index_);
    }
  }

  // Returns true if the session has ended.
  bool handle_message(const net::FramedMessage& message) {
    switch (message.type) {
      case ingest::kKeepalive:
        return false;
      case ingest::kReady:
        record_acknowledgement(message.body);
        next_index_ = result_.acknowledged_count;
        previous_session_id_.reset();
        unverified_indexes_.clear();
        report_event("ready", fmt::format("{} from frame {}", get_node().id, *next_index_));
        return false;
      case ingest::kAck:
        record_acknowledgement(message.body);
        return false;
      case ingest::kError:
        handle_error(message.body);
        break;
      default:
        if (message.type == ingest::kEnd && is_end_sent_) break;
        throw Error("protocol_violation", "{} sent an unexpected message of type={}", get_node().id,
                    message.type);
    }
    result_.acknowledged_count = frame_count_;
    return true;
  }

  // Returns only if the error replaces a lost echo of END.
  void handle_error(const std::string& body) {
    const auto error = nlohmann::json::parse(body, nullptr, false);
    if (!error.contains("code")) throw Error("protocol_violation", "ERROR has body {:.200}", body);
    const std::string code = error.value("code", "");
    const std::string message = error.value("message", "");
    if (resends_frames() && error.value("retryable", false))
      throw Error("disconnected", "{}: {}", code, message);
    const auto final_index = error.find("next_frame_index");
    if (final_index == error.end() || !final_index->is_number_unsigned())
      throw Error(code, "{}", message);
    const std::uint64_t count = index_offset_ + final_index->get<std::uint64_t>();
    if (count == frame_count_) return;
    if (count < result_.acknowledged_count || count > sent_count_) throw Error(code, "{}", message);
    // The next node accepts the continuation only if the session has timed out.
    result_.acknowledged_count = count;
    previous_session_id_ =
        std::exchange(result_.session_id, ingest::derive_session_id(generate_seed()));
    if (config_.input == nullptr) index_offset_ = count;
    throw Error("disconnected", "{}: {}", code, message);
  }

  void record_acknowledgement(const std::string& body) {
    if (body.size() != ingest::kFrameIndexSize) {
      throw Error("protocol_violation", "next_frame_index has {} bytes, expected 8", body.size());
    }
    const std::uint64_t count = index_offset_ + ingest::decode_frame_index(body);
    if (count < result_.acknowledged_count || count > sent_count_) {
      throw Error("protocol_violation", "{} sent next_frame_index={}, expected {} to {}",
                  get_node().id, count, result_.acknowledged_count, sent_count_);
    }
    if (count > result_.acknowledged_count) progress_time_ = MonotonicClock::now();
    result_.acknowledged_count = count;
  }

  const BroadcastConfig& config_;
  BroadcastResult result_;
  std::uint64_t frame_count_;
  std::uint64_t sent_count_ = 0;  // Over all attempts.
  MonotonicTime progress_time_ = MonotonicClock::now();
  std::string last_failure_ = "failure: none";
  std::size_t node_index_ = 0;
  std::set<std::size_t> unverified_indexes_;          // Since the last READY.
  std::optional<std::uint64_t> previous_session_id_;  // Has ended. Set until the next one's READY.
  std::uint64_t index_offset_ = 0;              // Each synthetic session numbers its frames from 0.
  Duration opening_timeout_ = kSilenceTimeout;  // For each handshake, and for the first message.
  int unanswered_count_ = 0;  // Attempts that have reached it since the last message.

  // State of the current attempt.
  std::optional<std::uint64_t> next_index_;  // Empty before READY.
  bool is_hello_sent_ = false;
  bool is_error_sent_ = false;
  bool is_buffer_reported_ = false;
  bool is_end_announced_ = false;
  bool is_end_sent_ = false;
};

}  // namespace

BroadcastResult publish_session(const BroadcastConfig& config) { return Broadcaster(config).run(); }

}  // namespace vmesh::client
