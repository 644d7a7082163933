#include <gmock/gmock.h>

#include <random>

#include "codec/media_config.h"
#include "ingest/media_segmenter.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;

// The stream has 2 s GOPs, and a gap of `gap_ms` before every third one.
void expect_one_segment_per_gop(int fps, int jitter_ms, int gap_ms) {
  SCOPED_TRACE(testing::Message() << fps << " fps, jitter_ms=" << jitter_ms
                                  << ", gap_ms=" << gap_ms);
  std::mt19937 random(1);
  pb::FrameState state;
  std::int64_t time_ms = -100;
  for (int index = 0; index < 100 * fps; ++index) {
    const int error_ms = static_cast<int>(random() % (2 * jitter_ms + 1));
    time_ms = std::max<std::int64_t>(time_ms + 1,
                                     index * 1000 / fps + error_ms + index / (6 * fps) * gap_ms);
    const pb::MediaFrame frame = test::create_video_frame(
        time_ms * kTicksPerMillisecond, kTicksPerSecond / fps, index % (2 * fps) == 0);
    const FrameStates states = add_media_frame(state, frame.SerializeAsString(), 0);
    ASSERT_EQ(states.before.value_or(state).next_sequence(), index / (2 * fps)) << index;
    state = states.after;
  }
}

TEST(SegmentAlignmentTest, RegularGopsAreNotCutAtHighRatesWithJitterOrAfterAGap) {
  for (const int fps : {25, 30, 60, 100, 120, 144, 240}) expect_one_segment_per_gop(fps, 0, 0);
  for (const int fps : {30, 60, 120}) {
    for (const int jitter_ms : {2, 5, 12, 16}) expect_one_segment_per_gop(fps, jitter_ms, 0);
    for (const int gap_ms : {20, 43, 400}) expect_one_segment_per_gop(fps, 0, gap_ms);
  }
}

TEST(SegmentAlignmentTest, JumpAtAConfigurationChangeMovesDatesAtMostEightSeconds) {
  pb::FrameState state =
      add_media_frame({}, test::create_video_frame(0, 3000, true).SerializeAsString(), 100'000)
          .after;
  pb::MediaFrame frame = test::create_video_frame(86'400 * kTicksPerSecond, 3000, true);
  *frame.mutable_config() = test::create_media_config(640);
  state = add_media_frame(state, frame.SerializeAsString(), 100'000).after;
  const pb::MediaState& media = state.media();
  EXPECT_LE(media.unix_time_offset_ms() + media.frame_time() / kTicksPerMillisecond, 108'000);
  EXPECT_LT(media.frame_time(), 41 * kTicksPerSecond);
  EXPECT_EQ(state.discontinuity_sequence(), 1);
}

}  // namespace
}  // namespace vmesh::ingest
