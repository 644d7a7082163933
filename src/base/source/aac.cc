#include "source/aac.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <utility>

namespace vmesh::source {
namespace {

constexpr std::array<std::uint32_t, 13> kSampleRates = {
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};
constexpr std::uint32_t kExplicitRateIndex = 15;
constexpr std::uint32_t kLowComplexityObjectType = 2;
constexpr std::uint32_t kSbrObjectType = 5;
constexpr std::uint32_t kParametricStereoObjectType = 29;
constexpr std::size_t kMaxConfigSize = 64;
constexpr std::size_t kMaxFrameSize = 8192;
constexpr std::size_t kMaxFrameCount = 1024;  // In one packet.
constexpr int kMaxSkippedCount = 100;
constexpr std::size_t kAdtsHeaderSize = 7;
constexpr std::size_t kLoasHeaderSize = 3;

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

std::uint32_t read_object_type(BitReader& reader) {
  const std::uint32_t type = reader.read_bits(5);
  return type == 31 ? 32 + reader.read_bits(6) : type;
}

void check_object_type(std::uint32_t type) {
  if (type == kLowComplexityObjectType) return;
  const std::map<std::uint32_t, const char*> names = {{1, "AAC Main"}, {3, "AAC-SSR"},
                                                      {4, "AAC-LTP"},  {23, "AAC-LD"},
                                                      {39, "AAC-ELD"}, {42, "xHE-AAC"}};
  throw Error("unsupported_codec", "the audio has object_type={} ({}), expected AAC-LC or HE-AAC",
              type, names.contains(type) ? names.at(type) : "not AAC");
}

std::uint32_t get_channel_count(std::uint32_t configuration) {
  if (configuration >= 1 && configuration <= 7) return configuration == 7 ? 8 : configuration;
  throw Error("unsupported_codec",
              "the AAC audio has channel_configuration={}{}, which browsers cannot play; expected "
              "the channel layout mono, stereo, 3.0, 4.0, 5.0, 5.1 or 7.1 (in ffmpeg, -ac 2 or -af "
              "aformat=channel_layouts=5.1)",
              configuration, configuration == 0 ? " (a program config element, PCE)" : "");
}

// Reads an AudioSpecificConfig up to its optional extensions. Leaves audio_specific_config empty.
AacFormat read_format(BitReader& reader) {
  std::uint32_t object_type = read_object_type(reader);
  AacFormat format{.sample_rate = read_sample_rate(reader)};
  const std::uint32_t channel_configuration = reader.read_bits(4);
  if (object_type == kSbrObjectType || object_type == kParametricStereoObjectType) {
    read_sample_rate(reader);
    object_type = read_object_type(reader);
  }
  check_object_type(object_type);
  format.channel_count = get_channel_count(channel_configuration);
  format.frame_sample_count = reader.read_flag() ? 960 : 1024;
  if (reader.read_flag()) reader.read_bits(14);  // coreCoderDelay
  if (reader.read_flag()) reader.read_flag();    // extensionFlag3
  return format;
}

// Pads the last byte with zeros.
std::string read_unaligned_bytes(BitReader& reader, std::size_t bit_count) {
  std::string bytes;
  for (unsigned count = 0; bit_count > 0; bit_count -= count) {
    count = std::min<std::size_t>(bit_count, 8);
    bytes.push_back(static_cast<char>(reader.read_bits(count) << (8 - count)));
  }
  return bytes;
}

std::uint32_t read_latm_value(BitReader& reader) {
  return reader.read_bits(8 * (reader.read_bits(2) + 1));
}

void check_latm_field(std::string_view name, std::uint32_t value) {
  if (value == 0) return;
  throw Error("unsupported_codec", "the LATM audio has {}={}, expected 0", name, value);
}

void check_frame_count(std::size_t frame_count) {
  if (frame_count <= kMaxFrameCount) return;
  throw Error("bad_message", "an audio packet has more than {} AAC frames", kMaxFrameCount);
}

// Removes one frame from the front of `input`, and returns its AudioMuxElement.
std::optional<std::string_view> parse_loas_frame(std::string_view& input) {
  if (input.size() < kLoasHeaderSize) return std::nullopt;
  BitReader reader(input, "the LOAS header");
  if (reader.read_bits(11) != 0x2b7) return std::nullopt;
  const std::size_t size = reader.read_bits(13);
  if (size == 0 || size > input.size() - kLoasHeaderSize) return std::nullopt;
  const std::string_view element = input.substr(kLoasHeaderSize, size);
  input.remove_prefix(kLoasHeaderSize + size);
  return element;
}

// Removes one frame from the front of `input`. Returns nothing if no complete frame starts there.
std::optional<AacFrame> parse_adts_frame(std::string_view& input) {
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
  AacFrame frame{parse_audio_specific_config(config),
                 std::string(input.substr(header_size, size - header_size))};
  input.remove_prefix(size);
  return frame;
}

}  // namespace

AacFormat parse_audio_specific_config(std::string_view bytes) {
  if (bytes.size() > kMaxConfigSize) {
    throw Error("bad_message", "the AAC configuration has {} bytes, expected at most {}",
                bytes.size(), kMaxConfigSize);
  }
  BitReader reader(bytes, "the AAC configuration");
  AacFormat format = read_format(reader);
  format.audio_specific_config = bytes;
  return format;
}

std::vector<AacFrame> LatmReader::read_element(std::string_view bytes) {
  BitReader reader(bytes, "a LATM frame");
  if (!reader.read_flag()) read_stream_mux_config(reader);
  std::vector<AacFrame> frames;
  for (std::uint32_t index = 0; format_ && index < subframe_count_; ++index) {
    std::size_t size = 0;
    for (std::uint32_t part = 255; part == 255; size += part) part = reader.read_bits(8);
    if (size > 0) frames.push_back({*format_, read_unaligned_bytes(reader, 8 * size)});
  }
  return frames;
}

void LatmReader::read_stream_mux_config(BitReader& reader) {
  const bool is_version_one = reader.read_flag();
  if (is_version_one) {
    check_latm_field("audioMuxVersionA", reader.read_bits(1));
    read_latm_value(reader);  // taraBufferFullness
  }
  reader.read_flag();  // allStreamsSameTimeFraming, which one stream satisfies.
  subframe_count_ = reader.read_bits(6) + 1;
  check_latm_field("numProgram", reader.read_bits(4));
  check_latm_field("numLayer", reader.read_bits(3));
  std::size_t bit_count = 0;
  if (is_version_one) {
    bit_count = read_latm_value(reader);
  } else {
    BitReader end = reader;
    read_format(end);
    bit_count = reader.get_remaining_bit_count() - end.get_remaining_bit_count();
  }
  format_ = parse_audio_specific_config(read_unaligned_bytes(reader, bit_count));
  check_latm_field("frameLengthType", reader.read_bits(3));
  reader.read_bits(8);       // latmBufferFullness
  if (reader.read_flag()) {  // otherDataLenBits
    if (is_version_one) read_latm_value(reader);
    while (!is_version_one && reader.read_bits(9) >= 256) continue;
  }
  if (reader.read_flag()) reader.read_bits(8);  // crcCheckSum
}

void AacReader::set_configuration(std::string_view audio_specific_config) {
  // ffmpeg sends an empty configuration first when it copies ADTS audio.
  if (!audio_specific_config.empty())
    raw_format_ = parse_audio_specific_config(audio_specific_config);
}

std::vector<AacFrame> AacReader::read_frames(std::string_view bytes) {
  std::vector<AacFrame> frames;
  if (bytes.empty()) return frames;
  while (std::optional<AacFrame> frame = parse_adts_frame(bytes)) {
    frames.push_back(std::move(*frame));
    check_frame_count(frames.size());
  }
  if (frames.empty() && raw_format_) {
    if (bytes.size() > kMaxFrameSize) {
      throw Error("bad_message", "an AAC frame has {} bytes, expected at most {}", bytes.size(),
                  kMaxFrameSize);
    }
    frames.push_back({*raw_format_, std::string(std::exchange(bytes, {}))});
  }
  std::size_t element_count = 0;
  while (const std::optional<std::string_view> element = parse_loas_frame(bytes)) {
    std::ranges::move(latm_reader_.read_element(*element), std::back_inserter(frames));
    check_frame_count(std::max(++element_count, frames.size()));
  }
  skipped_count_ = frames.empty() ? skipped_count_ + 1 : 0;
  if (skipped_count_ > kMaxSkippedCount) {
    throw Error("bad_message",
                "{} consecutive AAC packets have no configuration, expected an "
                "AudioSpecificConfig, ADTS headers or a LATM StreamMuxConfig",
                kMaxSkippedCount);
  }
  return frames;
}

}  // namespace vmesh::source
