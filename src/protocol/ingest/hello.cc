#include "ingest/hello.h"

#include <nlohmann/json.hpp>

#include "core/channel.h"
#include "core/error.h"
#include "core/ingest_protocol.h"

namespace vmesh::ingest {
namespace {

constexpr std::uint64_t kMaxJsonInteger = (std::uint64_t{1} << 53U) - 1;

std::uint64_t get_integer(const nlohmann::json& hello, const char* key, std::uint64_t minimum,
                          std::uint64_t maximum) {
  const auto value = hello.find(key);
  if (value == hello.end() || !value->is_number_unsigned() || *value < minimum ||
      *value > maximum) {
    const std::string actual = value == hello.end() ? "missing"
                               : value->is_number() ? value->dump()
                                                    : value->type_name();
    throw Error("bad_message", "HELLO field {} is {}, expected an integer from {} to {}", key,
                actual, minimum, maximum);
  }
  return value->get<std::uint64_t>();
}

std::string get_string(const nlohmann::json& hello, const char* key) {
  const auto value = hello.find(key);
  if (value == hello.end() || !value->is_string()) {
    throw Error("bad_message", "HELLO field {} is {}, expected a string", key,
                value == hello.end() ? "missing" : value->type_name());
  }
  return value->get<std::string>();
}

pb::Codec get_codec(const nlohmann::json& hello) {
  if (!hello.contains("codec")) return pb::CODEC_SYNTHETIC;
  if (const auto codec = parse_codec_name(get_string(hello, "codec"))) return *codec;
  throw Error("bad_message", R"(HELLO field codec is unknown, expected "synthetic" or "h264")");
}

bool get_resumable(const nlohmann::json& hello) {
  const auto value = hello.find("resumable");
  if (value == hello.end()) return true;
  if (value->is_boolean()) return value->get<bool>();
  throw Error("bad_message", "HELLO field resumable is {}, expected a boolean", value->type_name());
}

Role get_role(const nlohmann::json& hello, pb::Codec codec) {
  if (!hello.contains("role")) return Role::kNone;
  const std::string name = get_string(hello, "role");
  if (codec == pb::CODEC_H264 && name == "main") return Role::kMain;
  if (codec == pb::CODEC_H264 && name == "backup") return Role::kBackup;
  throw Error("bad_message",
              R"(HELLO field role is invalid, expected "main" or "backup" with h264)");
}

std::uint32_t get_fps(const nlohmann::json& hello) {
  const std::uint64_t fps = get_integer(hello, "fps", 1, kMaxFps);
  const std::uint64_t gop_frames = get_integer(hello, "gop_frames", 1, kMaxJsonInteger);
  if (gop_frames != kSegmentSeconds * fps) {
    throw Error("bad_message", "HELLO field gop_frames is {}, expected 2 * fps = {}", gop_frames,
                kSegmentSeconds * fps);
  }
  return static_cast<std::uint32_t>(fps);
}

}  // namespace

std::uint64_t derive_session_id(std::uint64_t seed) { return 1 + seed % kMaxJsonInteger; }

Hello parse_hello(std::string_view body) {
  if (body.size() > kMaxHelloSize) {
    throw Error("bad_message", "HELLO has {} bytes, expected at most {}", body.size(),
                kMaxHelloSize);
  }
  const nlohmann::json json = nlohmann::json::parse(body, nullptr, false);
  if (!json.is_object()) throw Error("bad_message", "the body of HELLO is not a JSON object");
  get_integer(json, "version", kProtocolVersion, kProtocolVersion);
  Hello hello{.channel = get_string(json, "channel"),
              .stream_key = get_string(json, "stream_key"),
              .session_id = get_integer(json, "session_id", 0, kMaxJsonInteger),
              .attempt = get_integer(json, "attempt", 0, kMaxJsonInteger),
              .codec = get_codec(json),
              .resumable = get_resumable(json)};
  hello.role = get_role(json, hello.codec);
  if (hello.role != Role::kNone) hello.resumable = false;
  if (json.contains("acknowledged_count"))
    hello.acknowledged_count = get_integer(json, "acknowledged_count", 0, kMaxJsonInteger);
  if (json.contains("previous_session_id")) {
    hello.previous_session_id = get_integer(json, "previous_session_id", 0, kMaxJsonInteger);
    if (hello.previous_session_id == hello.session_id || hello.role != Role::kNone) {
      throw Error("bad_message",
                  "HELLO has previous_session_id, expected another session_id and no role");
    }
  }
  if (json.contains("srt_connect_time_ms")) {
    constexpr std::uint64_t kMaxTimeMs = Duration::max() / 1ms;
    hello.connect_time = MonotonicTime(
        std::chrono::milliseconds(get_integer(json, "srt_connect_time_ms", 0, kMaxTimeMs)));
  }
  if (json.contains("srt_token")) {
    hello.srt_attestation = {get_string(json, "srt_token"), get_string(json, "gateway_secret")};
  }
  if (hello.codec == pb::CODEC_SYNTHETIC) hello.fps = get_fps(json);
  if (!is_valid_name(hello.channel)) {
    throw Error("unknown_channel", "HELLO field channel does not match {}", kNamePattern);
  }
  return hello;
}

Error parse_input_error(std::string_view body) {
  if (body.size() <= kMaxHelloSize) {
    nlohmann::json json = nlohmann::json::parse(body, nullptr, false);
    if (json.is_object() && json["code"].is_string() && json["message"].is_string()) {
      return {json["code"], "{}", json["message"].get<std::string>()};
    }
  }
  throw Error("bad_message",
              "ERROR has {} bytes, expected JSON of at most {} with code and message", body.size(),
              kMaxHelloSize);
}

}  // namespace vmesh::ingest
