#include "ingest/frame_rate.h"

#include <gmock/gmock.h>

#include "ingest/media_segmenter.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

constexpr std::uint32_t kTicksPerMillisecond = 90;

class FrameRateTest : public testing::Test {
 protected:
  // Repeats `durations_ms`, and returns FrameState.fps after each frame.
  std::vector<std::uint32_t> add_frames(const std::vector<std::uint32_t>& durations_ms,
                                        int repetition_count) {
    std::vector<std::uint32_t> rates;
    for (int count = 0; count < repetition_count; ++count) {
      for (const std::uint32_t duration_ms : durations_ms) {
        const std::uint32_t duration = duration_ms * kTicksPerMillisecond;
        const pb::MediaFrame frame = test::create_video_frame(time_, duration, true);
        state_ = add_media_frame(state_, frame.SerializeAsString(), 0).after;
        time_ += duration;
        rates.push_back(state_.fps());
      }
    }
    return rates;
  }

 private:
  pb::FrameState state_;
  std::int64_t time_ = 0;
};

TEST_F(FrameRateTest, IgnoresLatePictures) {
  EXPECT_THAT(add_frames({33, 34, 33, 33, 34, 63, 3}, 50), Each(AllOf(Ge(25), Le(33))));
}

TEST_F(FrameRateTest, AveragesBurstsOfTimestamps) {
  EXPECT_THAT(add_frames({195, 1, 1, 1, 1, 1}, 10), Each(Le(40)));
  EXPECT_THAT(add_frames({195, 1, 1, 1, 1, 1}, 50), Each(AllOf(Ge(22), Le(40))));
}

TEST_F(FrameRateTest, IgnoresTheBurstAfterAStall) {
  add_frames({33}, 100);
  for (const int frame_count : {15, 60, 150, 30, 30}) {
    add_frames({32U * frame_count + 33}, 1);
    EXPECT_THAT(add_frames({1}, frame_count), Each(AllOf(Ge(25), Le(33))));
  }
}

TEST(UpdateFrameRateTest, IgnoresTheBurstAfterHoldFrames) {
  pb::FrameState state;
  const auto add_frames = [&](std::int64_t interval_ms, int count, bool is_hold_frame) {
    for (const std::int64_t interval = interval_ms * kTicksPerMillisecond; count > 0; --count) {
      update_frame_rate(state, interval, interval, is_hold_frame);
      state.set_next_frame_index(state.next_frame_index() + 1);
      ASSERT_THAT(state.fps(), AllOf(Ge(25), Le(36)));
    }
  };
  add_frames(33, 100, false);
  add_frames(33, 60, true);
  add_frames(1, 60, false);
  add_frames(33, 100, false);
}

TEST_F(FrameRateTest, IgnoresABurstAtTheStartOfASession) {
  EXPECT_THAT(add_frames({1}, 30), Each(Le(33)));
  EXPECT_NEAR(add_frames({20}, 200).back(), 50, 2);
}

TEST_F(FrameRateTest, FollowsARiseWithinTwoSecondsAndAFallWithinFour) {
  EXPECT_EQ(add_frames({500}, 10).back(), 2);
  EXPECT_NEAR(add_frames({20}, 100).back(), 50, 2);
  EXPECT_NEAR(add_frames({8}, 250).back(), 125, 2);
  EXPECT_EQ(add_frames({200}, 20).back(), 5);
}

TEST_F(FrameRateTest, FallsAtOnceToALowRate) {
  EXPECT_EQ(add_frames({33}, 100).back(), 30);
  EXPECT_THAT(add_frames({250}, 8), Each(4));
}

}  // namespace
}  // namespace vmesh::ingest
