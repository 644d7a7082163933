#include "rtmp/translator.h"

#include "core/big_endian.h"
#include "core/error_json.h"
#include "rtmp/amf.h"
#include "source/publish_address.h"

namespace vmesh::rtmp {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxCommandSize = std::size_t{64} << 10;
constexpr std::size_t kMaxOpeningMessageCount = 128;
// parse_message yields after this many messages, or bytes of their bodies.
constexpr std::size_t kYieldMessageCount = 16;
constexpr std::size_t kYieldByteCount = std::size_t{16} << 10;
constexpr std::size_t kMaxPendingCount = 1024;
constexpr std::uint32_t kPublishStreamId = 1;

void send_control(MessageType type, std::uint64_t value, std::size_t size, std::string& output) {
  Message message{.type = type};
  append_big_endian(message.body, value, size);
  output += encode_chunks(message);
}

void send_command(const json& values, std::uint32_t stream_id, std::string& output) {
  output += encode_chunks({.type = kCommand, .stream_id = stream_id, .body = encode_amf(values)});
}

}  // namespace

std::optional<net::FramedMessage> Translator::parse_message(std::string_view& input,
                                                            std::string& output) {
  if (phase_ == Phase::kEnded) {
    input = {};
    aggregate_ = AggregateReader();
  }
  has_yielded_ = false;
  try {
    for (std::size_t count = 0, byte_count = 0; messages_.empty(); ++count) {
      has_yielded_ = count == kYieldMessageCount || byte_count >= kYieldByteCount;
      if (has_yielded_) return std::nullopt;
      const bool is_part = aggregate_.has_message();
      std::optional<Message> message =
          is_part ? aggregate_.read_message() : reader_.read_message(input, output);
      if (!message) return std::nullopt;
      if (phase_ < Phase::kStreaming && ++opening_message_count_ > kMaxOpeningMessageCount) {
        throw Error("bad_message", "more than {} RTMP messages precede NetStream.Publish.Start",
                    kMaxOpeningMessageCount);
      }
      byte_count += message->body.size();
      if (message->type == kAggregate && !is_part) {
        aggregate_ = AggregateReader(std::move(*message));
      } else {
        handle_message(*message, output);
      }
      if (!aggregate_.has_message()) handled_byte_count_ = reader_.get_complete_byte_count();
      queue_frames();
    }
  } catch (const Error& error) {
    if (phase_ == Phase::kStreaming) {
      // Pictures that still wait for the refused track must not start a broadcast.
      if (frame_count_ == 0) normalizer_ = source::Normalizer(source::kRtmpWrapPeriod);
      messages_.push_back(
          {ingest::kError, format_error_json(error.get_code(), error.get_message())});
    }
    throw;
  }
  net::FramedMessage message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

void Translator::handle_message(const Message& message, std::string& output) {
  if (message.type == kWindowSize) {
    window_size_ = ByteReader(message.body, "the RTMP window size").read_integer(4);
  } else if (message.type == kAudio || message.type == kVideo) {
    if (phase_ != Phase::kStreaming) {
      throw Error("bad_message", "RTMP media arrived before NetStream.Publish.Start");
    }
    normalizer_.set_input_position(handled_byte_count_);
    flv_reader_.read_tag(message, normalizer_);
  } else if (message.type == kCommand || message.type == kAmf3Command) {
    if (message.body.empty() || message.body.size() > kMaxCommandSize) {
      throw Error("bad_message", "an RTMP command has {} bytes, expected 1 to {}",
                  message.body.size(), kMaxCommandSize);
    }
    // An AMF3 command is a format byte, which some clients omit, and AMF0 values.
    const std::size_t offset = message.type == kAmf3Command && message.body[0] == 0 ? 1 : 0;
    handle_command(decode_amf(message.body.substr(offset)), message.stream_id, output);
  }
}

// `values` holds the name, a transaction id, an object and the arguments.
void Translator::handle_command(json values, std::uint32_t stream_id, std::string& output) {
  while (values.size() < 4) values.push_back(nullptr);
  if (!values[1].is_number()) values[1] = 0;
  const json& name = values[0];
  if (name == "connect" && phase_ == Phase::kConnecting) {
    handle_connect(values, output);
  } else if (name == "createStream") {
    send_command(json::array({"_result", values[1], nullptr, kPublishStreamId}), 0, output);
  } else if (name == "releaseStream" || name == "FCPublish") {
    send_command(json::array({"_result", values[1], nullptr}), 0, output);
  } else if (name == "publish") {
    handle_publish(values[3], stream_id);
  } else if (name == "FCUnpublish" || name == "deleteStream" || name == "closeStream") {
    end_session();
  } else if (name == "play") {
    throw Error("bad_message", "RTMP playback is not offered; use HLS on the HTTP port");
  }
}

void Translator::handle_connect(const json& values, std::string& output) {
  const json& properties = values[2];
  if (properties.contains("app") && properties["app"].is_string()) application_ = properties["app"];
  phase_ = Phase::kConnected;
  send_control(kWindowSize, window_size_, 4, output);
  send_control(kPeerBandwidth, std::uint64_t{window_size_} << 8U | 2U, 5, output);  // Dynamic.
  const json server = {{"fmsVer", "vmesh"}, {"capabilities", 31}};
  const json status = {{"level", "status"},
                       {"code", "NetConnection.Connect.Success"},
                       {"description", "Connected."},
                       {"objectEncoding", 0}};
  send_command(json::array({"_result", values[1], server, status}), 0, output);
}

void Translator::handle_publish(const json& stream_name, std::uint32_t stream_id) {
  if (phase_ != Phase::kConnected || !stream_name.is_string()) {
    throw Error("bad_message", "expected one RTMP publish command with a name, after connect");
  }
  stream_id_ = stream_id;
  const std::string name = stream_name;
  const source::PublishAddress address =
      source::parse_rtmp_path(name.empty() ? application_ : application_ + "/" + name);
  const json hello = {{"version", ingest::kProtocolVersion},
                      {"channel", address.channel},
                      {"stream_key", address.stream_key},
                      {"session_id", session_id_},
                      {"attempt", 0},
                      {"role", address.role},
                      {"codec", "h264"}};
  messages_.push_back({ingest::kHello, hello.dump()});
  phase_ = Phase::kAwaitingReady;
}

void Translator::queue_frames() {
  const std::uint64_t previous_count = frame_count_;
  while (const std::optional<pb::MediaFrame> frame = normalizer_.pop_frame()) {
    messages_.push_back({ingest::kFrame, ingest::encode_frame_index(frame_count_++)});
    frame->AppendToString(&messages_.back().body);
  }
  if (frame_count_ == previous_count) return;
  pending_acknowledgements_.emplace_back(
      frame_count_, normalizer_.find_held_position().value_or(handled_byte_count_));
  // A backup's frames are not committed while it waits.
  if (pending_acknowledgements_.size() > kMaxPendingCount) pending_acknowledgements_.pop_front();
}

void Translator::end_session() {
  if (phase_ != Phase::kStreaming) return;
  phase_ = Phase::kEnded;
  normalizer_.finish();
  queue_frames();
  messages_.push_back({ingest::kEnd, {}});
}

std::vector<net::FramedMessage> Translator::finish_input() {
  if (phase_ == Phase::kStreaming) {
    end_session();
    messages_.back().body = ingest::kImpliedEndBody;
  }
  return {std::move_iterator(messages_.begin()), std::move_iterator(messages_.end())};
}

void Translator::encode_message(std::uint8_t type, std::string_view body, std::string& output) {
  if (type == ingest::kReady) {
    phase_ = Phase::kStreaming;
    reader_.accept_media();
    send_control(kUserControl, stream_id_, 6, output);  // Event 0, Stream Begin.
    send_status("status", "NetStream.Publish.Start", "Publishing.", output);
  } else if (type == ingest::kAck) {
    acknowledge_frames(ingest::decode_frame_index(body), output);
  } else if (type == ingest::kError && phase_ != Phase::kConnecting) {
    const json error = json::parse(body);
    const std::string code = error.at("code");
    // OBS reports BadName as a wrong stream key.
    const bool is_bad_name =
        code == "unauthorized" || code == "unknown_channel" || code == "bad_url";
    send_status("error", is_bad_name ? "NetStream.Publish.BadName" : "NetStream.Failed",
                code + ": " + error.at("message").get<std::string>(), output);
  }
}

// Acknowledges at half of the window, since only committed bytes count.
void Translator::acknowledge_frames(std::uint64_t frame_count, std::string& output) {
  std::uint64_t byte_count = acknowledged_byte_count_;
  while (!pending_acknowledgements_.empty() &&
         pending_acknowledgements_.front().first <= frame_count) {
    byte_count = pending_acknowledgements_.front().second;
    pending_acknowledgements_.pop_front();
  }
  if (byte_count - acknowledged_byte_count_ <= window_size_ / 2) return;
  acknowledged_byte_count_ = byte_count;
  send_control(kAcknowledgement, byte_count, 4, output);
}

void Translator::send_status(std::string_view level, std::string_view code,
                             std::string_view description, std::string& output) const {
  const json status = {{"level", level}, {"code", code}, {"description", description}};
  send_command(json::array({"onStatus", 0, nullptr, status}), stream_id_, output);
}

}  // namespace vmesh::rtmp
