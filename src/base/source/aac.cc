#include "source/aac.h"

#include <array>

#include "core/big_endian.h"

namespace vmesh::source {
namespace {

constexpr std::array<std::uint32_t, 13> kSampleRates = {
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};
constexpr std::uint32_t kExplicitRateIndex = 15;
constexpr std::uint32_t kSbrObjectType = 5;
constexpr std::uint32_t kParametricStereoObjectType = 29;
constexpr std::size_t kMaxConfigSize = 320;
constexpr std::size_t kAdtsHeaderSize = 7;

std::uint32_t read_sample_rate(BitReader& reader) {
  const std::uint32_t index = reader.read_bits(4);
  const std::uint32_t rate = index == kExplicitRateIndex   ? reader.read_bits(24)
                             : index < kSampleRates.size() ? kSampleRates.at(index)
                                                           : 0;
  if (rate < kSampleRates.back() || rate > kSampleRates.front()) {
    throw Error("bad_message", "the AAC configuration has sample_rate={}, expected {} to {}", rate,
                kSampleRates.back(), kSampleRates.front());
  }
  return rate;
}

}  // namespace

AacFormat parse_audio_specific_config(std::string_view bytes) {
  if (bytes.size() > kMaxConfigSize) {
    throw Error("bad_message", "the AAC configuration has {} bytes, expected at most {}",
                bytes.size(), kMaxConfigSize);
  }
  BitReader reader(bytes, "the AAC configuration");
  std::uint32_t object_type = reader.read_bits(5);
  AacFormat format{.audio_specific_config = std::string(bytes)};
  if (object_type != 31) {
    format.sample_rate = read_sample_rate(reader);
    // Layout 0 is described by a program config element, which the decoder reads.
    const std::uint32_t layout = reader.read_bits(4);
    format.channel_count = layout == 0 ? 2 : layout >= 7 ? 8 : layout;
  }
  if (object_type == kSbrObjectType || object_type == kParametricStereoObjectType) {
    read_sample_rate(reader);
    object_type = reader.read_bits(5);
  }
  if (object_type < 1 || object_type > 4) {
    throw Error("unsupported_codec", "the audio has AAC object_type={}, expected AAC-LC or HE-AAC",
                object_type);
  }
  format.frame_sample_count = reader.read_flag() ? 960 : 1024;
  return format;
}

std::optional<AdtsFrame> parse_adts_frame(std::string_view& input) {
  if (input.size() < kAdtsHeaderSize) return std::nullopt;
  BitReader reader(input, "the ADTS header");
  if ((reader.read_bits(15) & ~4U) != 0x7ff8) return std::nullopt;  // Sync word and layer.
  const std::size_t header_size = kAdtsHeaderSize + (reader.read_flag() ? 0 : 2);
  const std::uint32_t object_type = reader.read_bits(2) + 1;
  const std::uint32_t rate_index = reader.read_bits(4);
  const std::uint32_t layout = reader.read_bits(4) & 7U;
  const std::size_t size = reader.read_bits(17) & 0x1fffU;
  if (size <= header_size || size > input.size() || rate_index >= kSampleRates.size()) {
    return std::nullopt;
  }
  if (const std::uint32_t block_count = (reader.read_bits(13) & 3U) + 1; block_count != 1) {
    throw Error("unsupported_codec", "an ADTS frame has {} AAC blocks, expected 1", block_count);
  }
  std::string config;
  append_big_endian(config, object_type << 11U | rate_index << 7U | layout << 3U, 2);
  AdtsFrame frame{parse_audio_specific_config(config),
                  input.substr(header_size, size - header_size)};
  input.remove_prefix(size);
  return frame;
}

}  // namespace vmesh::source
