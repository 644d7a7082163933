#include "sim/broadcaster.h"

#include <nlohmann/json.hpp>

#include "core/ingest_protocol.h"

namespace vmesh::sim {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kSilenceTimeout = 600ms;
constexpr Duration kReadyTimeout = 2s;
constexpr Duration kSuspensionDelay = 5s;
constexpr Duration kRetryDelay = 40ms;
constexpr std::size_t kMaxFastFrameCount = 32;  // In flight, as in a full socket buffer.
constexpr int kSessionIdBitCount = 53;

}  // namespace

std::string format_hello(const std::string& channel, const std::string& stream_key,
                         std::uint64_t session_id, std::uint64_t attempt, std::uint32_t fps) {
  return nlohmann::json{{"version", ingest::kProtocolVersion},
                        {"channel", channel},
                        {"stream_key", stream_key},
                        {"session_id", session_id},
                        {"attempt", attempt},
                        {"fps", fps},
                        {"gop_frames", 2 * fps}}
      .dump();
}

Broadcaster::Broadcaster(Cluster& cluster, History& history, std::string channel,
                         std::string stream_key)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      history_(history),
      channel_(std::move(channel)),
      stream_key_(std::move(stream_key)),
      node_(&cluster.select_random_node()) {
  environment_.schedule_periodically(kPollInterval, [this] {
    check_timeouts();
    send_due_frames();
  });
}

void Broadcaster::start_session() {
  session_id_ = environment_.get_random().draw_bits() >> (64 - kSessionIdBitCount);
  progress_time_ = environment_.get_time();
  history_.get_session(session_id_) = {.channel = channel_, .start_time = progress_time_};
  attempt_ = 0;
  ready_attempt_ = 0;
  end_time_ = MonotonicTime::max();
  connect({});
}

void Broadcaster::end_session() { end_time_ = std::min(end_time_, environment_.get_time()); }

void Broadcaster::vanish() {
  environment_.trace(TraceLevel::kEvents, channel_, "session_id={} vanishes", session_id_);
  connection_.reset();
  state_ = State::kIdle;
}

void Broadcaster::reconnect(Duration hello_delay) {
  if (is_active()) connect(hello_delay);
}

Duration Broadcaster::compute_acknowledgement_delay() const {
  return environment_.get_time() -
         get_send_time(history_.get_session(session_id_).acknowledged_count);
}

Duration Broadcaster::compute_stall_duration() const {
  return environment_.get_time() - progress_time_;
}

void Broadcaster::connect(Duration hello_delay) {
  // A connection that stays half open lets its delayed HELLO get as far as READY.
  if (connection_ && environment_.get_random().draw_bool(0.5)) node_->close_ingest(connection_);
  node_ = &cluster_.select_fallback_node(*node_);
  connection_ = node_->open_ingest();
  connection_->to_node->initial_delay = hello_delay;
  connect_time_ = receive_time_ = environment_.get_time();
  state_ = State::kConnecting;
  ++attempt_;
  environment_.trace(TraceLevel::kEvents, channel_, "session_id={}, attempt={} connects to {}",
                     session_id_, attempt_, node_->get_id());

  const auto is_current = [this, session_id = session_id_, attempt = attempt_] {
    return connection_ && session_id == session_id_ && attempt == attempt_;
  };
  connection_->handle_close = [this, is_current] {
    if (is_current()) back_off();
  };
  connection_->handle_message = [this, is_current, session_id = session_id_, attempt = attempt_,
                                 hello_time = connect_time_ + hello_delay](
                                    std::uint8_t type, const std::string& body) {
    if (is_current()) return handle_message(type, body);
    require(type != ingest::kReady || session_id != session_id_ || attempt >= ready_attempt_ ||
                hello_time <= ready_time_,
            "P21", "session_id={}: the delayed attempt={} displaced attempt={}", session_id,
            attempt, ready_attempt_);
  };
  node_->send_ingest(
      connection_, ingest::kHello,
      format_hello(channel_, stream_key_, session_id_, attempt_, cluster_.get_scenario().fps));
}

void Broadcaster::handle_message(std::uint8_t type, const std::string& body) {
  receive_time_ = environment_.get_time();
  const SessionHistory& session = history_.get_session(session_id_);
  const std::uint64_t acknowledged_count = session.acknowledged_count;
  if (type == ingest::kReady) {
    environment_.trace(TraceLevel::kEvents, channel_, "READY {}", ingest::decode_frame_index(body));
    require(state_ == State::kConnecting, "P21", "session_id={} got a second READY", session_id_);
    require(connect_time_ <= history_.get_suspension_time(channel_), "suspension",
            "session_id={} connected after the suspension, and got READY", session_id_);
    history_.record_ready(session_id_, ingest::decode_frame_index(body));
    state_ = State::kStreaming;
    ready_attempt_ = attempt_;
    ready_time_ = receive_time_;
    send_due_frames();
  } else if (type == ingest::kAck) {
    environment_.trace(TraceLevel::kClients, channel_, "ACK {}", ingest::decode_frame_index(body));
    require(state_ != State::kConnecting, "P21", "session_id={} got ACK before READY", session_id_);
    history_.record_acknowledgement(session_id_, ingest::decode_frame_index(body));
    require(get_send_time(session.acknowledged_count - 1) - kSuspensionDelay <=
                history_.get_suspension_time(channel_),
            "suspension",
            "session_id={}: a frame from over 5 s after the suspension was acknowledged",
            session_id_);
  } else if (type == ingest::kEnd) {
    environment_.trace(TraceLevel::kEvents, channel_, "END {}", session.payloads.size());
    require(state_ == State::kEnding, "P21", "session_id={} got an unrequested END", session_id_);
    history_.record_session_end(session_id_, session.payloads.size());
    node_->close_ingest(std::exchange(connection_, {}));
    state_ = State::kIdle;
  } else if (type == ingest::kError) {
    handle_error(body);
  }
  if (session.acknowledged_count > acknowledged_count) progress_time_ = receive_time_;
}

void Broadcaster::handle_error(const std::string& body) {
  environment_.trace(TraceLevel::kEvents, channel_, "ERROR {}", body);
  const nlohmann::json error = nlohmann::json::parse(body);
  if (error.at("code") == "channel_suspended" && history_.may_be_suspended(channel_))
    return back_off();
  if (error.at("code") != "session_closed") {
    require(error.at("retryable").get<bool>(), "P21", "a valid session got the error {}", body);
    return back_off();
  }
  history_.record_session_end(session_id_, error.at("next_frame_index").get<std::uint64_t>());
  connection_.reset();
  state_ = State::kIdle;
  if (end_time_ == MonotonicTime::max()) start_session();
}

void Broadcaster::back_off() {
  connection_.reset();
  state_ = State::kBackingOff;
}

void Broadcaster::check_timeouts() {
  if (!is_active()) return;
  const MonotonicTime now = environment_.get_time();
  if (now - receive_time_ >= (state_ == State::kBackingOff ? kRetryDelay : kSilenceTimeout) ||
      (state_ == State::kConnecting && now - connect_time_ >= kReadyTimeout)) {
    connect({});
  }
}

void Broadcaster::send_due_frames() {
  if (state_ != State::kStreaming) return;
  SessionHistory& session = history_.get_session(session_id_);
  std::vector<std::string>& payloads = session.payloads;
  const MonotonicTime now = environment_.get_time();
  while (get_send_time(payloads.size()) <= std::min(now, end_time_)) {
    if (speed_ > 1 && payloads.size() >= session.acknowledged_count + kMaxFastFrameCount) return;
    const std::uint64_t index = payloads.size();
    payloads.push_back(fmt::format("frame {} of attempt {}", index, attempt_) +
                       std::string(frame_padding_bytes_, '.'));
    node_->send_ingest(connection_, ingest::kFrame,
                       ingest::encode_frame_index(index) + payloads.back());
  }
  if (now >= end_time_) {
    node_->send_ingest(connection_, ingest::kEnd, "");
    state_ = State::kEnding;
  }
}

MonotonicTime Broadcaster::get_send_time(std::uint64_t frame_index) const {
  return history_.get_session(session_id_).start_time +
         from_seconds(static_cast<double>(frame_index) / cluster_.get_scenario().fps / speed_);
}

void send_invalid_publish(Cluster& cluster, const std::string& channel) {
  NodeHost& node = cluster.select_random_node();
  const std::shared_ptr<IngestConnection> connection = node.open_ingest();
  connection->handle_close = [] {};
  connection->handle_message = [](std::uint8_t type, const std::string&) {
    require(type == ingest::kError || type == ingest::kKeepalive, "P21",
            "an invalid publisher got a message of type={}", type);
  };
  Random& random = cluster.get_environment().get_random();
  const std::string hello = format_hello(random.draw_bool(0.8) ? channel : "missing", "wrong-key",
                                         1, 1, cluster.get_scenario().fps);
  if (random.draw_bool(0.8)) {
    node.send_ingest(connection, ingest::kHello, random.draw_bool(0.8) ? hello : hello.substr(1));
  }
  node.send_ingest(connection, ingest::kFrame, ingest::encode_frame_index(0) + "payload");
}

}  // namespace vmesh::sim
