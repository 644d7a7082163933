#include "codec/fmp4_reader.h"

#include "codec/fmp4_constants.h"
#include "core/big_endian.h"

namespace vmesh::codec {
namespace {

constexpr std::string_view kSubject = "an MP4 fragment";
constexpr std::size_t kVersionAndFlagsSize = 4;

struct Box {
  std::string_view type;
  ByteReader content;
};

Box read_box(ByteReader& reader) {
  const std::uint32_t size = reader.read_integer(4);
  const std::string_view type = reader.read_bytes(4);
  // A size below kBoxHeaderSize wraps around, and so exceeds the input.
  return {type, {reader.read_bytes(std::size_t{size} - kBoxHeaderSize), kSubject}};
}

// Returns the content of the next box, which is a full box, after its version and flags.
ByteReader read_full_box(ByteReader& reader, std::string_view expected_type) {
  Box box = read_box(reader);
  if (box.type != expected_type) {
    throw Error("bad_message", "{} lacks its {} box", kSubject, expected_type);
  }
  box.content.read_bytes(kVersionAndFlagsSize);
  return box.content;
}

// `fragment` begins with the moof box that contains the traf box `track`.
void read_track(ByteReader track, ByteReader fragment, std::vector<VideoSample>& samples) {
  if (read_full_box(track, "tfhd").read_integer(4) != kVideoTrackId) return;
  ByteReader start = read_full_box(track, "tfdt");
  std::uint64_t time = std::uint64_t{start.read_integer(4)} << 32U;
  time |= start.read_integer(4);
  ByteReader run = read_full_box(track, "trun");
  const std::uint32_t sample_count = run.read_integer(4);
  fragment.read_bytes(run.read_integer(4));
  for (std::uint32_t index = 0; index < sample_count; ++index) {
    const std::uint32_t duration = run.read_integer(4);
    const std::string_view data = fragment.read_bytes(run.read_integer(4));
    const bool is_keyframe = run.read_integer(4) == kSyncSampleFlags;
    const auto composition_offset = static_cast<std::int32_t>(run.read_integer(4));
    samples.push_back({data, static_cast<std::int64_t>(time + composition_offset), is_keyframe});
    time += duration;
  }
}

}  // namespace

std::vector<VideoSample> read_video_samples(std::string_view segment) {
  std::vector<VideoSample> samples;
  for (ByteReader reader(segment, kSubject); !reader.get_rest().empty();) {
    const ByteReader fragment = reader;
    Box box = read_box(reader);
    while (box.type == "moof" && !box.content.get_rest().empty()) {
      const Box child = read_box(box.content);
      if (child.type == "traf") read_track(child.content, fragment, samples);
    }
  }
  return samples;
}

}  // namespace vmesh::codec
