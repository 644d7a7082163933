#include "rtmp/flv_tags.h"

#include <map>

#include "core/big_endian.h"

namespace vmesh::rtmp {
namespace {

using source::Ticks;

enum PacketType : std::uint8_t { kConfiguration = 0, kCodedData = 1 };

constexpr std::uint32_t kAvcCodecId = 7;
constexpr std::uint32_t kAacCodecId = 10;
constexpr std::uint32_t kEnhancedAudioCodecId = 9;
constexpr std::uint32_t kCommandFrameType = 5;

std::string get_codec_name(const std::map<std::uint32_t, std::string>& names, std::uint32_t id) {
  return names.contains(id) ? names.at(id) : fmt::format("FLV codec id {}", id);
}

// Reads the FourCC of an enhanced RTMP header.
std::string read_enhanced_codec_name(ByteReader& reader) {
  std::string code(reader.read_bytes(4));
  std::erase_if(code, [](char c) { return c < ' ' || c > '~'; });
  return fmt::format("{} in enhanced RTMP", code == "hvc1" ? "HEVC" : code);
}

void add_video_tag(ByteReader reader, Ticks time, source::Normalizer& normalizer) {
  const std::uint32_t header = reader.read_integer(1);
  if (header >= 0x80) throw source::create_codec_error("video", read_enhanced_codec_name(reader));
  if (header >> 4U == kCommandFrameType) return;
  if (const std::uint32_t id = header & 15U; id != kAvcCodecId) {
    throw source::create_codec_error(
        "video", get_codec_name({{2, "Sorenson H.263"}, {4, "VP6"}, {12, "HEVC"}}, id));
  }
  const std::uint32_t packet_type = reader.read_integer(1);
  const Ticks offset_ms = static_cast<Ticks>(reader.read_integer(3) ^ 0x800000U) - 0x800000;
  if (packet_type == kConfiguration) normalizer.set_video_configuration(reader.get_rest());
  if (packet_type != kCodedData) return;
  normalizer.add_video(reader.get_rest(), time, offset_ms * source::kTicksPerMillisecond);
}

void add_audio_tag(ByteReader reader, Ticks time, source::Normalizer& normalizer) {
  const std::uint32_t id = reader.read_integer(1) >> 4U;
  if (id == kEnhancedAudioCodecId) {
    throw source::create_codec_error("audio", read_enhanced_codec_name(reader));
  }
  if (id != kAacCodecId) {
    throw source::create_codec_error(
        "audio", get_codec_name({{2, "MP3"}, {3, "PCM"}, {11, "Speex"}, {13, "Opus"}}, id));
  }
  if (reader.read_integer(1) == kConfiguration) {
    normalizer.set_audio_configuration(reader.get_rest());
  } else {
    normalizer.add_audio(reader.get_rest(), time);
  }
}

}  // namespace

void add_flv_tag(const Message& message, source::Normalizer& normalizer) {
  if (message.body.empty()) return;
  const auto add_tag = message.type == kVideo ? add_video_tag : add_audio_tag;
  add_tag({message.body, "an FLV tag"}, message.timestamp * source::kTicksPerMillisecond,
          normalizer);
}

}  // namespace vmesh::rtmp
