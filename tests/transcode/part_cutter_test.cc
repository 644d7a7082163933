#include "transcode/part_cutter.h"

#include <gmock/gmock.h>

#include <vector>

namespace vmesh::transcode {
namespace {

struct Part {
  std::uint32_t end_us = 0;  // Of its last frame.
  std::uint32_t duration_us = 0;
};

std::vector<Part> cut_segment(std::uint32_t fps) {
  std::vector<Part> parts;
  pb::PartPosition position;
  pb::Record record;
  record.mutable_frame();
  pb::FrameState& input = *record.mutable_state()->mutable_frames();
  input.set_fps(fps);
  for (std::uint32_t count = 1; count <= 2 * fps; ++count) {
    input.set_segment_frame_count(count % (2 * fps));
    const std::uint32_t end_us = count * 1'000'000 / fps;
    if (const auto duration_us = cut_part(position, record, end_us)) {
      parts.push_back({end_us, *duration_us});
    }
  }
  EXPECT_EQ(position.count(), 0);
  return parts;
}

TEST(PartCutterTest, DurationsAreValidAtEveryFrameRateAndExactAtCommonOnes) {
  for (std::uint32_t fps = 1; fps <= 240; ++fps) {
    SCOPED_TRACE(fps);
    std::uint32_t end_us = 0;
    for (const Part& part : cut_segment(fps)) {
      EXPECT_LE(part.duration_us, 340'000);
      EXPECT_TRUE(part.duration_us >= 289'000 || part.end_us == 2'000'000);
      end_us += part.duration_us;
      const bool is_exact = fps == 10 || fps == 12 || fps == 15 || fps >= 20;
      if (fps < 3) continue;
      EXPECT_NEAR(end_us, part.end_us, is_exact ? 0 : 1e6 / fps);
    }
  }
}

}  // namespace
}  // namespace vmesh::transcode
