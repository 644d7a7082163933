#include "broadcaster.h"

#include "reference_codec.h"

namespace vmesh::bench {
namespace {

using nlohmann::json;

enum MessageType : int { kHello = 1, kReady, kFrame, kAck, kEnd, kError, kKeepalive };

constexpr Seconds kSilenceTimeout = 0.6;
constexpr Seconds kReadyTimeout = 2;
constexpr Seconds kRetryDelay = 0.02;
constexpr Seconds kMinRestartDelay = 1;  // After a refused start.
// HELLO precedes the first frame by this much, so that READY does not delay it.
constexpr Seconds kHelloLead = 0.1;
constexpr Seconds kFlowControlInterval = 0.002;
constexpr std::size_t kMaxUnsentSize = 1 << 20;

std::string encode_message(MessageType type, std::string_view body) {
  std::string message;
  append_integer(message, body.size() + 1, 4);
  append_integer(message, type, 1);
  return message.append(body);
}

}  // namespace

Broadcaster::Broadcaster(const Context& context, const ChannelPlan& channel,
                         const BroadcastPlan& broadcast, std::deque<Session>& sessions)
    : context_(context),
      sessions_(sessions),
      connection_(context.loop, *this, channel.source_address),
      timer_(context.loop, [this] { handle_timer(); }) {
  start_session(channel, broadcast);
}

void Broadcaster::start_session(const ChannelPlan& channel, const BroadcastPlan& broadcast) {
  session_ = &sessions_.emplace_back(Session{.channel = &channel, .schedule = broadcast});
  state_ = State::kDisconnected;
  attempt_ = acknowledged_count_ = 0;
  acknowledgement_delays_ms_.clear();
  timer_.schedule_at(broadcast.start_s - kHelloLead);
}

void Broadcaster::finish_session(std::string_view outcome) {
  if (session_->is_over) return;
  session_->is_over = true;
  session_->acknowledged_count = acknowledged_count_;
  connection_.close();
  timer_.cancel();
  json fields = session_->schedule;
  fields.update({{"channel", session_->channel->name},
                 {"outcome", outcome},
                 {"sent_count", session_->sent_count},
                 {"acknowledged_count", acknowledged_count_},
                 {"acknowledgement_delays_ms", acknowledgement_delays_ms_}});
  context_.history.write_record("session", std::move(fields));
}

void Broadcaster::apply_fault(const ClientFaultPlan& fault) {
  if (fault.mode == "delay") {
    delay_fault_ = fault;
    return;
  }
  if (session_->is_over || attempt_ == 0) return;
  if (fault.mode == "reset") connection_.reset();
  if (fault.mode == "silent") connection_.abandon();
  if (fault.mode == "truncated_frame" && connection_.is_open()) {
    const std::string message = encode_frame(next_frame_index_);
    connection_.send(std::string_view(message).substr(0, message.size() / 2));
  }
  disconnect(fault.mode, fault.until_s);
}

void Broadcaster::handle_timer() {
  const Seconds now = context_.loop.get_time();
  const BroadcastPlan& schedule = session_->schedule;
  if (schedule.ending != "end" && now >= session_->get_send_time(schedule.frame_count)) {
    connection_.abandon();
    return finish_session("vanished");
  }
  if (state_ == State::kDisconnected) return connect();
  if (now >= receive_time_ + kSilenceTimeout) return disconnect("silence", now);
  if (state_ == State::kAwaitingReady && now >= hello_time_ + kReadyTimeout) {
    return disconnect("no_ready", now);
  }
  timer_.schedule_at(std::min(receive_time_ + kSilenceTimeout, now + 0.1));
  if (state_ == State::kSending) send_due_frames();
}

void Broadcaster::connect() {
  const ChannelPlan& channel = *session_->channel;
  const NodePlan& node = context_.select_random_node(host_);
  host_ = node.host;
  received_.clear();
  const json hello = {{"version", 1},
                      {"channel", channel.name},
                      {"stream_key", channel.stream_key},
                      {"session_id", session_->schedule.session_id},
                      {"attempt", attempt_++},
                      {"fps", channel.fps},
                      {"gop_frames", session_->get_gop_frames()}};
  connection_.open({node.host, node.ingest_port});
  connection_.send(encode_message(kHello, hello.dump()));
  state_ = State::kAwaitingReady;
  hello_time_ = receive_time_ = context_.loop.get_time();
  timer_.schedule_after(kSilenceTimeout);
}

void Broadcaster::disconnect(std::string_view cause, Seconds retry_time) {
  record_event("disconnect", {{"cause", cause}});
  connection_.close();
  state_ = State::kDisconnected;
  timer_.schedule_at(retry_time);
}

std::string Broadcaster::encode_frame(std::uint64_t frame_index) const {
  std::string body;
  append_integer(body, frame_index, 8);
  return encode_message(kFrame, body + session_->generate_payload(frame_index));
}

void Broadcaster::send_due_frames() {
  const Seconds now = context_.loop.get_time();
  const Seconds delay = now < delay_fault_.until_s ? delay_fault_.delay_s : 0;
  for (; next_frame_index_ < session_->schedule.frame_count; ++next_frame_index_) {
    if (connection_.get_unsent_size() > kMaxUnsentSize) {
      return timer_.schedule_after(kFlowControlInterval);
    }
    const Seconds send_time = session_->get_send_time(next_frame_index_) + delay;
    if (send_time > now) {
      return timer_.schedule_at(std::min(send_time, receive_time_ + kSilenceTimeout));
    }
    connection_.send(encode_frame(next_frame_index_));
    session_->sent_count = std::max(session_->sent_count, next_frame_index_ + 1);
  }
  if (session_->schedule.ending != "end") return;
  connection_.send(encode_message(kEnd, {}));
  state_ = State::kAwaitingEnd;
}

void Broadcaster::handle_data(std::string_view data) {
  receive_time_ = context_.loop.get_time();
  received_.append(data);
  while (connection_.is_open() && received_.size() >= 5) {
    const std::size_t size = 4 + parse_integer(std::string_view(received_).substr(0, 4));
    if (size == 4) return handle_message(0, {});
    if (received_.size() < size) return;
    const std::string message = received_.substr(4, size - 4);
    received_.erase(0, size);
    handle_message(message[0], std::string_view(message).substr(1));
  }
}

void Broadcaster::handle_close() { disconnect("closed", context_.loop.get_time() + kRetryDelay); }

void Broadcaster::handle_message(int type, std::string_view body) {
  const bool is_ready = state_ != State::kAwaitingReady;
  if (type == kKeepalive) return;
  if (type == kError) return handle_error(body);
  if (type == kReady && !is_ready && body.size() == 8) return handle_ready(parse_integer(body));
  if (type == kAck && is_ready && body.size() == 8) {
    return handle_acknowledgement(parse_integer(body));
  }
  if (type == kEnd && state_ == State::kAwaitingEnd) {
    handle_acknowledgement(session_->schedule.frame_count);
    return finish_session("ended");
  }
  record_event("unexpected_message", {{"message_type", type}});
  handle_close();
}

void Broadcaster::handle_ready(std::uint64_t next_frame_index) {
  record_event("ready", {{"next_frame_index", next_frame_index}});
  handle_acknowledgement(next_frame_index);
  if (session_->channel->replaces_frames) {
    auto& versions = session_->versions;
    versions.erase(versions.lower_bound(next_frame_index), versions.end());
    versions[next_frame_index] = attempt_;
  }
  next_frame_index_ = next_frame_index;
  state_ = State::kSending;
  timer_.schedule_after(0);
}

void Broadcaster::handle_acknowledgement(std::uint64_t next_frame_index) {
  if (next_frame_index < acknowledged_count_ || next_frame_index > session_->sent_count) {
    return record_event("acknowledgement_out_of_range", {{"next_frame_index", next_frame_index},
                                                         {"minimum", acknowledged_count_},
                                                         {"maximum", session_->sent_count}});
  }
  const Seconds now = context_.loop.get_time();
  for (; acknowledged_count_ < next_frame_index; ++acknowledged_count_) {
    acknowledgement_delays_ms_.resize(acknowledged_count_ / session_->get_gop_frames() + 1);
    const Seconds delay = now - session_->get_send_time(acknowledged_count_);
    std::int64_t& worst_ms = acknowledgement_delays_ms_.back();
    worst_ms = std::max<std::int64_t>(worst_ms, std::llround(delay * 1e3));
  }
}

void Broadcaster::handle_error(std::string_view body) {
  json error = json::parse(body, nullptr, false);
  if (!error.is_object()) error = {{"code", "malformed_error"}, {"retryable", true}};
  record_event("error", {{"error", error}});
  // Without a READY no frame was sent, so the refused session leaves nothing to resume.
  if (error["code"] == "overloaded" && session_->sent_count == 0 &&
      session_->channel->restarts_after_refusal) {
    finish_session("refused");
    return restart_session(context_.loop.draw_uniform(kMinRestartDelay, 2 * kMinRestartDelay));
  }
  if (error["retryable"] == true) return handle_close();
  if (error["next_frame_index"].is_number_unsigned()) {
    handle_acknowledgement(error["next_frame_index"]);
  }
  const BroadcastPlan& schedule = session_->schedule;
  const bool is_closed = error["code"] == "session_closed";
  // The echo of END may have been lost.
  if (is_closed && acknowledged_count_ == schedule.frame_count) return finish_session("ended");
  finish_session(is_closed ? "closed" : "rejected");
  if (is_closed && schedule.ending != "fenced") restart_session(0);
}

void Broadcaster::restart_session(Seconds delay) {
  const BroadcastPlan schedule = session_->schedule;
  const Seconds start_time = context_.loop.get_time() + delay + kHelloLead;
  const double frame_count = (session_->get_send_time(schedule.frame_count) - start_time) *
                             static_cast<double>(session_->channel->fps);
  if (frame_count < 1) return;
  start_session(*session_->channel, {context_.loop.get_random()() >> 12, start_time,
                                     static_cast<std::uint64_t>(frame_count), schedule.ending});
}

void Broadcaster::record_event(std::string_view event, json fields) {
  fields.update({{"event", event},
                 {"channel", session_->channel->name},
                 {"session_id", session_->schedule.session_id},
                 {"host", host_}});
  context_.history.write_record("ingest", std::move(fields));
}

}  // namespace vmesh::bench
