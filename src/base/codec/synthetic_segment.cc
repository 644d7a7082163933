#include "codec/synthetic_segment.h"

#include "codec/synthetic_format.h"
#include "core/digest.h"
#include "core/error.h"

namespace vmesh::codec {
namespace {

std::string format_state(const ChainState& state) {
  return fmt::format("(chain={}, rate_debt={})", encode_hex(state.chain), state.rate_debt);
}

}  // namespace

ChainState create_initial_state(std::string_view channel, std::string_view rendition) {
  return {compute_sha256(fmt::format("{}/{}", channel, rendition)), 0};
}

std::string generate_payload(std::uint64_t session_id, std::uint64_t frame_index,
                             std::size_t size) {
  std::string seed;
  append_integer(seed, session_id);
  append_integer(seed, frame_index);
  return compute_shake128(seed, size);
}

SyntheticSegment parse_segment(std::string_view body) {
  FieldReader reader(body, "bad_segment");
  const SegmentHeader header = reader.read_header();
  if (header.frame_count == 0) throw Error("bad_segment", "frame_count=0, expected at least 1");
  SyntheticSegment segment{header.sequence, header.session_id, header.first_frame_index,
                           header.initial_state};
  for (std::uint32_t index = 0; index < header.frame_count; ++index) {
    const auto salt = reader.read_integer<std::uint64_t>();
    segment.frames.push_back({salt, reader.read_bytes(reader.read_integer<std::uint32_t>())});
  }
  segment.final_state = reader.read_state();
  reader.expect_end();
  return segment;
}

void verify_segment(const SyntheticSegment& segment, std::uint64_t bitrate_bps, std::uint32_t fps,
                    const PayloadSource& get_payload) {
  ChainState state = segment.initial_state;
  std::uint64_t frame_index = segment.first_frame_index;
  for (const SyntheticFrame& frame : segment.frames) {
    const bool is_keyframe = frame_index == segment.first_frame_index;
    const std::string expected =
        encode_frame({segment.session_id, frame_index, frame.salt, bitrate_bps, fps, is_keyframe},
                     get_payload(frame_index), state);
    if (frame.data != expected) {
      throw Error("wrong_bytes",
                  "sequence={}, frame_index={}: the frame's {} bytes differ from the expected {}",
                  segment.sequence, frame_index, frame.data.size(), expected.size());
    }
    ++frame_index;
  }
  if (segment.final_state != state) {
    throw Error("wrong_bytes", "sequence={}: final_state={}, expected {}", segment.sequence,
                format_state(segment.final_state), format_state(state));
  }
}

void verify_link(const SyntheticSegment& previous, const SyntheticSegment& next) {
  if (next.sequence != previous.sequence + 1) {
    throw Error("broken_chain", "sequence={}, expected {}", next.sequence, previous.sequence + 1);
  }
  if (next.initial_state != previous.final_state) {
    throw Error("broken_chain", "sequence={}: initial_state={}, expected {}", next.sequence,
                format_state(next.initial_state), format_state(previous.final_state));
  }
  const std::uint64_t expected_index = next.session_id == previous.session_id
                                           ? previous.first_frame_index + previous.frames.size()
                                           : 0;
  if (next.first_frame_index != expected_index) {
    throw Error("broken_chain", "sequence={}: first_frame_index={}, expected {}", next.sequence,
                next.first_frame_index, expected_index);
  }
}

}  // namespace vmesh::codec
