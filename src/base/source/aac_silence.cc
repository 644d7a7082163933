#include "source/aac_silence.h"

#include <array>

namespace vmesh::source {
namespace {

// ISO/IEC 14496-3, 4.4.2. The element types of each channel count: 0 is a single channel, 1 a pair,
// and 3 the low-frequency channel.
constexpr std::array<std::string_view, 9> kLayouts = {"",    "0",    "1", "01",   "010",
                                                      "011", "0113", "",  "01113"};
constexpr unsigned kPairType = 1;
constexpr unsigned kEndType = 7;
// A channel without scale factor bands and tools has only fields that may be 0.
constexpr std::size_t kSilentChannelBitCount = 22;

}  // namespace

std::optional<AacFrame> create_silent_frame(std::string_view audio_specific_config) {
  AacFrame frame;
  try {
    frame.format = parse_audio_specific_config(audio_specific_config);
  } catch (const Error&) {
    return std::nullopt;
  }
  std::size_t bit_count = 0;
  const auto append_bits = [&](std::uint64_t value, std::size_t count) {
    for (; count-- > 0; ++bit_count) {
      if (bit_count % 8 == 0) frame.data.push_back(0);
      const std::uint64_t bit = (value >> count & 1U) << (7 - bit_count % 8);
      frame.data.back() = static_cast<char>(frame.data.back() | bit);
    }
  };
  std::array<unsigned, 4> next_tags{};
  for (const char digit : kLayouts.at(frame.format.channel_count)) {
    const unsigned type = digit - '0';
    append_bits(type, 3);
    append_bits(next_tags.at(type)++, 4);
    // A pair starts with its common_window flag.
    append_bits(0, type == kPairType ? 1 + 2 * kSilentChannelBitCount : kSilentChannelBitCount);
  }
  append_bits(kEndType, 3);
  return frame;
}

}  // namespace vmesh::source
