#pragma once

// AAC headers and framings (ISO/IEC 14496-3). Methods throw Error "bad_message" or
// "unsupported_codec".

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/big_endian.h"

namespace vmesh::source {

struct AacFormat {
  std::string audio_specific_config;
  std::uint32_t sample_rate = 0;  // For HE-AAC, that of the core codec.
  std::uint32_t channel_count = 0;
  std::uint32_t frame_sample_count = 0;
  bool operator==(const AacFormat&) const = default;
};

[[nodiscard]] AacFormat parse_audio_specific_config(std::string_view bytes);

struct AacFrame {
  AacFormat format;
  std::string data;  // Without framing.
};

// Reads the AudioMuxElements of a LATM stream with one program and one layer.
class LatmReader {
 public:
  // Returns nothing before the first StreamMuxConfig.
  [[nodiscard]] std::vector<AacFrame> read_element(std::string_view bytes);

 private:
  void read_stream_mux_config(BitReader& reader);

  std::optional<AacFormat> format_;
  std::uint32_t subframe_count_ = 0;
};

// Converts raw, ADTS and LOAS/LATM audio to raw frames. Refuses what browsers cannot play.
class AacReader {
 public:
  // Declares the format of raw frames.
  void set_configuration(std::string_view audio_specific_config);

  // `bytes` is one raw frame, or any number of ADTS or LOAS frames. Skips a packet that is none of
  // these, as at the start of a stream, but throws after about 2 s of them.
  [[nodiscard]] std::vector<AacFrame> read_frames(std::string_view bytes);

 private:
  std::optional<AacFormat> raw_format_;
  LatmReader latm_reader_;
  int skipped_count_ = 0;  // Consecutive packets.
};

}  // namespace vmesh::source
