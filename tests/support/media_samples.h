#pragma once

// Minimal H.264 and AAC data, and the bytes of an RTMP publisher.

#include <string>

#include "rtmp/amf.h"
#include "rtmp/chunk_stream.h"

namespace vmesh::test {

// Baseline profile. The second has 68 rows of macroblocks, cropped to 1080 pixels.
inline const std::string kSps320x240("\x67\x42\x00\x1e\xda\x05\x07\xe4", 8);
inline const std::string kSps1920x1080("\x67\x42\x00\x28\xda\x01\xe0\x08\x9f\x95", 10);
inline const std::string kInterlacedSps("\x67\x4d\x00\x1e\xda\x05\x04\x12", 8);  // 320x256.
inline const std::string kPps = "\x68\xce\x38\x80";
inline const std::string kStartCode("\0\0\0\1", 4);
inline const std::string kAac44100 = "\x12\x10";

// Returns an Annex B access unit.
inline std::string create_picture(bool is_idr, const std::string& sps = kSps320x240) {
  const std::string prefix = kStartCode + "\x09\xf0" + kStartCode;
  return prefix + (is_idr ? sps + kStartCode + kPps + kStartCode + "\x65\x88\x84" : "\x41\x9a");
}

inline std::string create_rtmp_command(const nlohmann::json& values) {
  return rtmp::encode_chunks({.type = rtmp::kCommand, .body = rtmp::encode_amf(values)});
}

// Returns the handshake, and the commands that OBS sends up to publish.
inline std::string create_rtmp_opening(const std::string& stream_name = "final?key=secret") {
  using nlohmann::json;
  return '\3' + std::string(2 * rtmp::kHandshakeSize, 'x') +
         create_rtmp_command(json::array({"connect", 1, {{"app", "live"}, {"type", "x"}}})) +
         create_rtmp_command(json::array({"releaseStream", 2, nullptr, stream_name})) +
         create_rtmp_command(json::array({"FCPublish", 3, nullptr, stream_name})) +
         create_rtmp_command(json::array({"createStream", 4, nullptr})) +
         create_rtmp_command(json::array({"publish", 5, nullptr, stream_name, "live"}));
}

// Returns an AAC configuration, and then a picture and an AAC frame for every 23 ms.
inline std::string create_rtmp_media(std::uint32_t frame_count, std::uint32_t start_ms = 0) {
  using rtmp::encode_chunks;
  std::string bytes = encode_chunks({rtmp::kAudio, 1, 0, std::string("\xaf\0", 2) + kAac44100});
  for (std::uint32_t index = 0; index < frame_count; ++index) {
    const std::uint32_t time = start_ms + 23 * index;
    const std::string picture = create_picture(index == 0) + std::string(300, 'p');
    bytes += encode_chunks({rtmp::kAudio, 1, time, "\xaf\1sound"});
    bytes += encode_chunks({rtmp::kVideo, 1, time, std::string("\x27\1\0\0\x2e", 5) + picture});
  }
  return bytes;
}

}  // namespace vmesh::test
