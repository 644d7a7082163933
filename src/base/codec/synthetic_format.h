#pragma once

// The byte layout and the frame function of the synthetic codec, which the encoder and the verifier
// share. See docs/protocols.md.

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "codec/synthetic_segment.h"
#include "core/big_endian.h"

namespace vmesh::codec {

struct SegmentHeader {
  Sequence sequence = 0;
  std::uint64_t session_id = 0;
  std::uint64_t first_frame_index = 0;
  std::uint32_t frame_count = 0;
  ChainState initial_state;
};

template <typename Integer>
void append_integer(std::string& output, Integer value) {
  append_big_endian(output, value, sizeof(Integer));
}
void append_state(std::string& output, const ChainState& state);
void append_header(std::string& output, const SegmentHeader& header);

// Reads the fields of a segment or a checkpoint. Throws Error(error_code) on malformed input.
class FieldReader {
 public:
  FieldReader(std::string_view input, const char* error_code)
      : input_(input), error_code_(error_code) {}

  [[nodiscard]] std::string_view read_bytes(std::size_t size);
  template <typename Integer>
  [[nodiscard]] Integer read_integer() {
    return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
        reinterpret_cast<const unsigned char*>(read_bytes(sizeof(Integer)).data()));
  }
  [[nodiscard]] ChainState read_state();
  [[nodiscard]] SegmentHeader read_header();
  void expect_end() const;

 private:
  std::string_view input_;
  const char* error_code_;
  std::size_t offset_ = 0;
};

struct FrameParameters {
  std::uint64_t session_id = 0;
  std::uint64_t frame_index = 0;
  std::uint64_t salt = 0;
  std::uint64_t bitrate_bps = 0;  // 0 selects the source rendition.
  std::uint32_t fps = 0;
  bool is_keyframe = false;
};

// Advances `state` and returns the frame's data. Throws Error("bad_frame") if fps is 0 or the data
// would exceed 64 MiB.
[[nodiscard]] std::string encode_frame(const FrameParameters& parameters, std::string_view payload,
                                       ChainState& state);

// Returns the first `size` bytes of the SHAKE128 of `data`.
[[nodiscard]] std::string compute_shake128(std::string_view data, std::size_t size);

}  // namespace vmesh::codec
