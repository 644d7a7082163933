#include "rtmp/flv_tags.h"

#include <algorithm>
#include <map>
#include <vector>

#include "core/big_endian.h"

namespace vmesh::rtmp {
namespace {

using source::Ticks;

// The first three are also those of the legacy form.
enum PacketType : std::uint8_t {
  kConfiguration = 0,
  kCodedData = 1,
  kSequenceEnd = 2,
  kVideoWithoutOffset = 3,
  kAudioMultitrack = 5,
  kVideoMultitrack = 6,
  kModifier = 7,
};
enum MultitrackType : std::uint8_t { kOneTrack = 0, kManyCodecs = 2 };

constexpr std::uint32_t kAvcCodecId = 7;
constexpr std::uint32_t kAacCodecId = 10;
constexpr std::uint32_t kEnhancedAudioCodecId = 9;
constexpr std::uint32_t kCommandFrameType = 5;

// One track's part of a tag.
struct Packet {
  std::uint32_t type = kCodedData;
  std::string_view body;
  std::string unsupported_codec;          // Empty for H.264 and AAC.
  std::optional<std::uint32_t> track_id;  // Empty unless the tag is a multitrack one.
};
using Packets = std::vector<Packet>;

Packet read_legacy_packet(ByteReader& reader, std::uint32_t codec_id, bool is_video) {
  if (codec_id == (is_video ? kAvcCodecId : kAacCodecId)) {
    return {reader.read_integer(1), reader.get_rest()};
  }
  using Names = std::map<std::uint32_t, std::string>;
  const Names names = is_video ? Names{{2, "Sorenson H.263"}, {4, "VP6"}, {12, "HEVC"}}
                               : Names{{2, "MP3"}, {3, "PCM"}, {11, "Speex"}, {13, "Opus"}};
  return {.unsupported_codec = names.contains(codec_id) ? names.at(codec_id)
                                                        : fmt::format("FLV codec id {}", codec_id)};
}

std::string read_unsupported_codec(ByteReader& reader, bool is_video) {
  std::string code(reader.read_bytes(4));
  if (code == (is_video ? "avc1" : "mp4a")) return {};
  std::erase_if(code, [](char c) { return c < ' ' || c > '~'; });
  const std::map<std::string, std::string> names = {
      {"hvc1", "HEVC"}, {"av01", "AV1"}, {"vp09", "VP9"}, {".mp3", "MP3"}};
  return fmt::format("{} in enhanced RTMP", names.contains(code) ? names.at(code) : code);
}

// Returns the packet type after any modifiers, which only refine the timestamp below 1 ms.
std::uint32_t skip_modifiers(ByteReader& reader, std::uint32_t type) {
  while (type == kModifier) {
    const std::uint32_t size = reader.read_integer(1) + 1;
    reader.read_bytes(size == 256 ? reader.read_integer(2) + 1 : size);
    type = reader.read_integer(1) & 15U;
  }
  return type;
}

Packets read_enhanced_packets(ByteReader& reader, std::uint32_t type, bool is_video) {
  if (type != (is_video ? kVideoMultitrack : kAudioMultitrack)) {
    std::string codec = read_unsupported_codec(reader, is_video);
    return {{type, reader.get_rest(), std::move(codec)}};
  }
  const std::uint32_t header = reader.read_integer(1);
  const std::uint32_t multitrack_type = header >> 4U;
  Packets packets;
  std::string codec;
  while (!reader.get_rest().empty()) {
    if (packets.empty() || multitrack_type == kManyCodecs)
      codec = read_unsupported_codec(reader, is_video);
    const std::uint32_t track_id = reader.read_integer(1);
    const std::size_t size =
        multitrack_type == kOneTrack ? reader.get_rest().size() : reader.read_integer(3);
    packets.push_back({header & 15U, reader.read_bytes(size), codec, track_id});
    if (packets.size() > 256) throw Error("bad_message", "an FLV tag has more than 256 tracks");
  }
  // FlvReader thus uses at most one packet of a tag.
  std::ranges::sort(packets, {}, &Packet::track_id);
  if (const auto packet = std::ranges::adjacent_find(packets, {}, &Packet::track_id);
      packet != packets.end()) {
    throw Error("bad_message", "an FLV tag repeats track_id={}", packet->track_id.value_or(0));
  }
  return packets;
}

Packets read_audio_packets(ByteReader reader) {
  const std::uint32_t header = reader.read_integer(1);
  if (header >> 4U != kEnhancedAudioCodecId)
    return {read_legacy_packet(reader, header >> 4U, false)};
  return read_enhanced_packets(reader, skip_modifiers(reader, header & 15U), false);
}

Packets read_video_packets(ByteReader reader) {
  const std::uint32_t header = reader.read_integer(1);
  if ((header >> 4U & 7U) == kCommandFrameType) return {};
  if (header >= 0x80)
    return read_enhanced_packets(reader, skip_modifiers(reader, header & 15U), true);
  Packet packet = read_legacy_packet(reader, header & 15U, true);
  if (packet.type == kConfiguration) {
    reader.read_bytes(3);  // A composition offset, which the enhanced form omits.
    packet.body = reader.get_rest();
  }
  return packet.type > kSequenceEnd ? Packets() : Packets{std::move(packet)};
}

void add_video(const Packet& packet, Ticks time, source::Normalizer& normalizer) {
  if (packet.type == kConfiguration) normalizer.set_video_configuration(packet.body);
  if (packet.type == kVideoWithoutOffset) normalizer.add_video(packet.body, time, 0);
  if (packet.type != kCodedData) return;
  ByteReader reader(packet.body, "an FLV tag");
  const Ticks offset_ms = static_cast<Ticks>(reader.read_integer(3) ^ 0x800000U) - 0x800000;
  normalizer.add_video(reader.get_rest(), time, offset_ms * source::kTicksPerMillisecond);
}

void add_audio(const Packet& packet, Ticks time, source::Normalizer& normalizer) {
  if (packet.type == kConfiguration) normalizer.set_audio_configuration(packet.body);
  if (packet.type == kCodedData) normalizer.add_audio(packet.body, time);
}

}  // namespace

void FlvReader::read_tag(const Message& message, source::Normalizer& normalizer) {
  if (message.body.empty()) return;
  const bool is_video = message.type == kVideo;
  std::optional<std::uint32_t>& selected_id = track_ids_.at(is_video ? 1 : 0);
  const ByteReader reader(message.body, "an FLV tag");
  for (const Packet& packet : is_video ? read_video_packets(reader) : read_audio_packets(reader)) {
    const std::uint32_t id = packet.track_id.value_or(0);
    if (packet.unsupported_codec.empty()) {
      if (!selected_id || id < *selected_id) selected_id = id;
      if (id != selected_id) continue;
      (is_video ? add_video : add_audio)(packet, message.timestamp * source::kTicksPerMillisecond,
                                         normalizer);
    } else if (selected_id.value_or(id) == id &&
               (!packet.track_id || packet.type != kConfiguration)) {
      // A multitrack client's next configuration may be of a supported track.
      throw source::create_codec_error(is_video ? "video" : "audio", packet.unsupported_codec);
    }
  }
}

}  // namespace vmesh::rtmp
