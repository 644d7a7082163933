#include "ingest/media_segmenter.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "core/error.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using vmesh::test::create_video_frame;

constexpr std::int64_t kSecond = 90'000;
constexpr std::uint32_t kFrameDuration = 3000;

// Records the segments that the frames of one session complete.
struct Recorder {
  void add_frame(const pb::MediaFrame& frame) {
    const FrameStates states = add_media_frame(state, frame.SerializeAsString(), 0);
    if (states.before) record_segment(*states.before);
    late_count += states.before ? 1 : 0;
    state = states.after;
    ++frame_count;
    if (state.segment_frame_count() == 0) record_segment(state);
  }

  void add_frames(int count, const std::set<int>& keyframe_indexes) {
    for (int index = 0; index < count; ++index) {
      add_frame(create_video_frame(std::int64_t{index} * kFrameDuration, kFrameDuration,
                                   keyframe_indexes.contains(index)));
    }
  }

  void record_segment(const pb::FrameState& end) {
    durations.push_back(end.media().end_time() - end.media().segment_start_time());
    frame_counts.push_back(std::exchange(frame_count, 0));
    EXPECT_EQ(end.next_sequence(), durations.size());
  }

  // Returns what() of the refusal.
  std::string add_bad_frame(const pb::MediaFrame& frame) {
    try {
      add_frame(frame);
    } catch (const Error& error) {
      return error.what();
    }
    return "accepted";
  }

  pb::FrameState state;
  int frame_count = 0;
  int late_count = 0;  // Segments whose end waited for the next frame.
  std::vector<std::int64_t> durations;
  std::vector<int> frame_counts;
};

TEST(MediaSegmenterTest, MillisecondTimestampsAtNtscRateNeitherDriftNorWait) {
  Recorder recorder;
  constexpr std::int64_t kFrameCount = 60'000;
  for (std::int64_t index = 0; index < kFrameCount; ++index) {
    recorder.add_frame(create_video_frame(index * 3003 / 90 * 90, 2970, index % 60 == 0));
  }
  EXPECT_THAT(recorder.frame_counts, Each(60));
  EXPECT_EQ(recorder.late_count, 0);
  const std::int64_t total = std::reduce(recorder.durations.begin(), recorder.durations.end());
  EXPECT_LT(std::abs(total - kFrameCount * 3003), 180);
}

TEST(MediaSegmenterTest, SegmentWithAudioEndsAtTheNextFrame) {
  Recorder recorder;
  for (std::int64_t index = 0; index <= 120; ++index) {
    pb::MediaFrame frame = create_video_frame(index * kFrameDuration, kFrameDuration, index == 0);
    pb::AudioPacket& packet = *frame.add_audio();
    packet.set_data("audio");
    packet.set_pts(index * 1024);
    packet.set_sample_count(1024);
    recorder.add_frame(frame);
  }
  EXPECT_THAT(recorder.frame_counts, ElementsAre(60, 60));
  EXPECT_THAT(recorder.durations, Each(2 * kSecond));
  EXPECT_EQ(recorder.late_count, 2);
}

TEST(MediaSegmenterTest, TrailingFrameAfterAnEndedSegmentStartsAnotherSegment) {
  Recorder recorder;
  recorder.add_frames(60, {0});
  pb::MediaFrame frame;
  frame.set_hold_time(std::int64_t{59} * kFrameDuration);
  frame.set_duration(kFrameDuration);
  recorder.add_frame(frame);
  EXPECT_THAT(recorder.frame_counts, ElementsAre(60));
  EXPECT_EQ(recorder.state.segment_frame_count(), 1);
}

TEST(MediaSegmenterTest, LongGopDoesNotChangeTheSegmentDuration) {
  Recorder recorder;
  recorder.add_frames(1500, {0, 250, 500, 750, 1000, 1250});
  EXPECT_EQ(recorder.frame_counts, std::vector(25, 60));
}

TEST(MediaSegmenterTest, OneShortSegmentRealignsAfterAnExtraKeyframe) {
  Recorder recorder;
  recorder.add_frames(260, {0, 60, 80, 140, 200});
  EXPECT_THAT(recorder.frame_counts, ElementsAre(60, 60, 20, 60, 60));
}

TEST(MediaSegmenterTest, SlightlyShortGopBecomesTheSegment) {
  Recorder recorder;
  recorder.add_frames(151, {0, 50, 100, 150});
  EXPECT_THAT(recorder.frame_counts, ElementsAre(50, 50, 50));
}

TEST(MediaSegmenterTest, SegmentEndsOnlyAfterTheOutstandingBFrames) {
  Recorder recorder;
  for (std::int64_t index = 0; index < 130; ++index) {  // I, then P B B B in decoding order.
    pb::MediaFrame frame = create_video_frame(index * kFrameDuration, kFrameDuration, index == 0);
    frame.mutable_video()->set_composition_offset(index == 0 ? 3000 : index % 4 == 1 ? 12000 : 0);
    recorder.add_frame(frame);
  }
  EXPECT_THAT(recorder.frame_counts, ElementsAre(61, 60));
}

TEST(MediaSegmenterTest, ForwardJumpBecomesADiscontinuity) {
  Recorder recorder;
  recorder.add_frames(30, {0});
  recorder.add_frame(create_video_frame(3600 * kSecond, kFrameDuration, false));
  EXPECT_THAT(recorder.frame_counts, ElementsAre(30));
  EXPECT_EQ(recorder.state.discontinuity_sequence(), 1);
}

TEST(MediaSegmenterTest, ForwardJumpAdvancesTheTimelineByAtMost30Seconds) {
  Recorder recorder;
  recorder.add_frames(30, {0});
  const std::int64_t start_time = recorder.state.media().segment_start_time();
  recorder.add_frame(create_video_frame(3600 * kSecond, kFrameDuration, false));
  recorder.add_frame(create_video_frame(3600 * kSecond + kFrameDuration, kFrameDuration, false));
  const std::int64_t end_time = start_time + recorder.durations.at(0);
  EXPECT_EQ(recorder.state.media().frame_time(), end_time + 30 * kSecond + kFrameDuration);
  EXPECT_EQ(recorder.state.discontinuity_sequence(), 1);
}

TEST(MediaSegmenterTest, IrregularTimesNeverGiveADurationThatRoundsAboveTheTarget) {
  std::mt19937_64 random(1);
  const auto draw_duration = [&] { return 1 + random() % (random() % 20 == 0 ? 300'000 : 9000); };
  Recorder recorder;
  std::int64_t time = 0;
  for (int index = 0; index < 20'000; ++index) {
    pb::MediaFrame frame =
        create_video_frame(time, draw_duration(), index % 6 == 0 || random() % 20 == 0);
    frame.mutable_video()->set_composition_offset(static_cast<std::int32_t>(random() % 20'000));
    recorder.add_frame(frame);
    time += static_cast<std::int64_t>(draw_duration());
  }
  EXPECT_THAT(recorder.durations,
              Each(::testing::AllOf(::testing::Gt(0), ::testing::Lt(5 * kSecond / 2))));
}

TEST(MediaSegmenterTest, RefusalsNameTheirCause) {
  Recorder recorder;
  EXPECT_THAT(recorder.add_bad_frame({}), HasSubstr("no track"));
  pb::MediaFrame frame = create_video_frame(0, kFrameDuration, true);
  frame.mutable_video()->set_keyframe(false);
  EXPECT_THAT(recorder.add_bad_frame(frame), HasSubstr("without a keyframe"));
  frame = create_video_frame(0, kFrameDuration, true);
  frame.mutable_config()->mutable_video()->set_width(100'000);
  EXPECT_THAT(recorder.add_bad_frame(frame), HasSubstr("width=100000"));
  frame = create_video_frame(0, kFrameDuration, true);
  frame.mutable_video()->mutable_data()->pop_back();
  EXPECT_THAT(recorder.add_bad_frame(frame), HasSubstr("4-byte lengths"));
  EXPECT_THAT(recorder.add_bad_frame(create_video_frame(0, 0, true)), HasSubstr("duration=0"));

  recorder.add_frames(601, {0});
  EXPECT_THAT(recorder.add_bad_frame(create_video_frame(0, kFrameDuration, false)),
              HasSubstr("expected above the previous frame's"));
  EXPECT_THAT(recorder.add_bad_frame(create_video_frame(1'803'000, kFrameDuration, false)),
              HasSubstr("gop_too_long: frame_index=601"));
}

}  // namespace
}  // namespace vmesh::ingest
