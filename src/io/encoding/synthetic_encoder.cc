#include "encoding/synthetic_encoder.h"

#include "codec/synthetic_format.h"
#include "core/error.h"

namespace vmesh::codec {
namespace {

// A checkpoint is this version, the current ChainState, and the header of the segment in progress.
constexpr std::uint8_t kStateVersion = 1;

class SyntheticEncoder final : public Encoder {
 public:
  explicit SyntheticEncoder(const EncoderParameters& parameters)
      : bitrate_bps_(parameters.bitrate_bps), salt_(parameters.salt) {
    if (parameters.state.empty()) {
      // Viewers know the archive "final@merge1" as the channel "final".
      state_ = create_initial_state(parameters.channel.substr(0, parameters.channel.find('@')),
                                    parameters.rendition);
      header_.initial_state = state_;
    } else {
      restore_state(parameters.state);
    }
  }

  EncoderOutput encode(const EncoderJob& job) override {
    EncoderOutput output;
    if (job.frame) append_frame(*job.frame, output.payload);
    if (job.ends_segment) finish_segment(job, output);
    append_integer(output.state, kStateVersion);
    append_state(output.state, state_);
    append_header(output.state, header_);
    return output;
  }

 private:
  void restore_state(std::string_view checkpoint) {
    FieldReader reader(checkpoint, "bad_encoder_state");
    if (const auto version = reader.read_integer<std::uint8_t>(); version != kStateVersion) {
      throw Error("bad_encoder_state", "version={}, expected {}", version, kStateVersion);
    }
    state_ = reader.read_state();
    header_ = reader.read_header();
    reader.expect_end();
  }

  void append_frame(const InputFrame& frame, std::string& output) {
    const bool is_keyframe = header_.frame_count == 0;
    if (is_keyframe) header_ = {frame.sequence, frame.session_id, frame.frame_index, 0, state_};
    const std::uint64_t expected_index = header_.first_frame_index + header_.frame_count;
    if (frame.sequence != header_.sequence || frame.session_id != header_.session_id ||
        frame.frame_index != expected_index) {
      throw Error("bad_frame",
                  "frame has sequence={}, session_id={}, frame_index={}, expected {}, {}, {}",
                  frame.sequence, frame.session_id, frame.frame_index, header_.sequence,
                  header_.session_id, expected_index);
    }
    const std::string data = encode_frame(
        {frame.session_id, frame.frame_index, salt_, bitrate_bps_, frame.fps, is_keyframe},
        frame.payload, state_);
    ++header_.frame_count;
    append_integer(output, salt_);
    append_integer(output, static_cast<std::uint32_t>(data.size()));
    output += data;
  }

  void finish_segment(const EncoderJob& job, EncoderOutput& output) {
    if (header_.frame_count == 0) {
      throw Error("bad_frame", "cannot end a segment with frame_count=0");
    }
    append_header(output.segment_prefix, header_);
    append_state(job.part_index ? output.segment_suffix : output.payload, state_);
    header_ = {.initial_state = state_};
  }

  std::uint64_t bitrate_bps_;
  std::uint64_t salt_;
  ChainState state_;
  SegmentHeader header_;  // Its frame_count is 0 between segments.
};

}  // namespace

std::unique_ptr<Encoder> create_synthetic_encoder(const EncoderParameters& parameters) {
  return std::make_unique<SyntheticEncoder>(parameters);
}

}  // namespace vmesh::codec
