#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "proto/directory.pb.h"
#include "proto/media.pb.h"

namespace vmesh::codec {

struct EncoderParameters {
  std::string channel;
  std::string rendition;          // As in URLs, such as "720p.2".
  std::uint64_t bitrate_bps = 0;  // 0 selects the source rendition.
  std::uint32_t cpu_us_per_frame = 0;
  std::uint64_t salt = 0;
  std::string state;  // EncoderOutput::state to resume from. Empty starts the rendition.
  pb::Codec codec = pb::CODEC_SYNTHETIC;
  std::uint32_t width = 0;  // H.264 only.
  std::uint32_t height = 0;
  int priority_rank = 1;  // Of the channel. See get_priority_rank.
};

struct InputFrame {
  std::uint64_t session_id = 0;
  std::uint64_t frame_index = 0;
  std::uint32_t fps = 0;
  Sequence sequence = 0;  // The segment that the frame belongs to.
  std::string payload;
  std::uint64_t discontinuity_sequence = 0;
  std::vector<pb::TimedMetadata> metadata{};  // H.264 only.
};

// Encodes `frame` if it is set, then completes the segment if `ends_segment`. The first frame after
// a completed segment is a keyframe. A segment has at least one frame.
struct EncoderJob {
  std::optional<InputFrame> frame;
  bool ends_segment = false;

  // H.264 only.
  Sequence sequence = 0;  // The segment that `ends_segment` completes.
  pb::MediaState media;   // After `frame`, or else after the previous frame.
  // `frame` precedes EncoderParameters::state. It restores the decoder, and has no output.
  bool replay = false;
  bool has_backlog = false;  // The encoder may use more threads.

  // Low-latency channels only: the job completes this part. Always set with `ends_segment` there.
  std::optional<std::uint32_t> part_index;
};

// The body of a segment is its last job's `segment_prefix`, then every job's `payload`, then every
// job's `trailing_payload`. With parts, see pb::PartEnd.
struct EncoderOutput {
  std::string payload;
  std::string segment_prefix;
  std::string state;  // Lets another encoder continue after this job, also inside a segment.
  std::string trailing_payload;
  std::optional<pb::SegmentMedia> segment_media;
  std::string warning;  // A failure that the encoder concealed, or that needs a replay.
  std::string part_prefix;
  std::string segment_suffix;
  // The job has no output, and the encoder is unusable: it lost its worker, or fell too far behind
  // the renditions whose decoder it shared. A new one can resume from the previous job's state.
  bool needs_replay = false;
};

// Encodes one rendition. Two encoders that resume from one state may produce different valid
// bytes. Not thread-safe.
class Encoder {
 public:
  virtual ~Encoder() = default;

  // Throws Error if the input cannot be encoded.
  [[nodiscard]] virtual EncoderOutput encode(const EncoderJob& job) = 0;
};

}  // namespace vmesh::codec
