#include "ingest/pacer.h"

#include <gtest/gtest.h>

#include <optional>

#include "codec/media_config.h"
#include "ingest/media_segmenter.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

constexpr int kFps = 10;
constexpr int kLeadFrameCount = Pacer::kMaxLead / 1s * kFps;
constexpr std::int64_t kHourMs = 3'600'000;

class PacerTest : public testing::Test {
 protected:
  PacerTest() {
    context.set_unix_time_ms(1'800'000'000'000);
    state.set_fps(kFps);
    connect();
  }

  void connect(bool is_retry = false) { pacer.emplace(context, timer, state, is_retry); }
  void advance_time(Duration duration) { context.set_time(context.get_time() + duration); }
  void step_wall_clock(std::int64_t step_ms) {
    context.set_unix_time_ms(context.get_unix_time_ms() + step_ms);
  }

  void add_frame(std::size_t byte_count = 100, Duration media_duration = {}) {
    const pb::FrameState previous = state;
    state.set_next_frame_index(state.next_frame_index() + 1);
    if (media_duration > 0s) {
      state.mutable_media()->set_end_time(state.media().end_time() +
                                          media_duration / 1ms * codec::kTicksPerMillisecond);
    }
    pacer.value().add_frame(previous, state, byte_count);
  }

  // Adds a keyframe `step` after the previous one, through the segmenter.
  void add_picture(Duration step) {
    dts += step / 1ms * codec::kTicksPerMillisecond;
    const std::string payload = test::create_video_frame(dts, 9000, true).SerializeAsString();
    const pb::FrameState previous = state;
    state = add_media_frame(previous, payload, context.get_unix_time_ms()).after;
    pacer.value().add_frame(previous, state, payload.size());
  }

  [[nodiscard]] std::int64_t get_date_ms(std::int64_t time) const {
    return state.media().unix_time_offset_ms() + time / codec::kTicksPerMillisecond;
  }

  // Returns the number of frames that the pacer accepts at once.
  int send_burst(std::size_t byte_count = 100, Duration media_duration = {}) {
    int frame_count = 0;
    for (; pacer.value().accepts_frame(); ++frame_count) add_frame(byte_count, media_duration);
    return frame_count;
  }

  Context context{Settings(), 1, MonotonicTime()};
  pb::FrameState state;
  Timer timer{context.get_timers(), [] {}};
  std::optional<Pacer> pacer;
  std::int64_t dts = 0;
};

TEST_F(PacerTest, LimitsFastPublisherToRealTimeAfterItsLead) {
  EXPECT_EQ(send_burst(), kLeadFrameCount + 1);
  EXPECT_EQ(context.get_wakeup_time(), context.get_time() + 100ms);
  advance_time(3s);
  EXPECT_EQ(send_burst(), 3 * kFps);
}

TEST_F(PacerTest, CountsMediaTimeOfH264Frames) { EXPECT_EQ(send_burst(100, 500ms), 21); }

TEST_F(PacerTest, LimitsBytesIndependentlyOfMediaTime) {
  EXPECT_EQ(send_burst(1 << 20), 9);
  advance_time(500ms);
  EXPECT_EQ(send_burst(1 << 20), 5);
}

TEST_F(PacerTest, NeverDelaysPublisherWithSlightlyFastClock) {
  for (int index = 0; index < 5 * 3600 * kFps; ++index) {
    ASSERT_TRUE(pacer.value().accepts_frame()) << "frame_index=" << index;
    add_frame();
    advance_time(99900us);
  }
}

TEST_F(PacerTest, TimestampJumpDelaysNoFrame) {
  add_picture(100ms);
  add_picture(29s);
  EXPECT_TRUE(pacer.value().accepts_frame());
}

TEST_F(PacerTest, NoTimestampsMoveTheDatesAheadOrBackwards) {
  const std::int64_t start_time_ms = context.get_unix_time_ms();
  for (const Duration step : {100ms, 2400ms, 5000ms, 29'000ms}) {
    for (int count = 0; count < 200; ++count) {
      while (!pacer.value().accepts_frame()) advance_time(100ms);
      const std::int64_t previous_date_ms = get_date_ms(state.media().end_time());
      add_picture(step);
      ASSERT_GE(get_date_ms(state.media().frame_time()), previous_date_ms);
      // One frame beyond the lead, and a clock that is 0.2% fast.
      const std::int64_t now_ms = context.get_unix_time_ms();
      ASSERT_LE(get_date_ms(state.media().end_time()) - now_ms,
                Pacer::kMaxLead / 1ms + 2450 + (now_ms - start_time_ms) / 500);
    }
  }
}

TEST_F(PacerTest, GapInMediaTimeIsNoBacklog) {
  add_frame(100, 1s);
  advance_time(9s);
  add_frame(100, 9s);
  EXPECT_EQ(send_burst(100, 1s), 10);  // The first frame is still 1 s ahead.
}

TEST_F(PacerTest, NewConnectionOrSessionGetsNoNewLead) {
  send_burst();
  connect(/*is_retry=*/true);
  EXPECT_EQ(send_burst(), 0);
  state.set_next_frame_index(0);
  connect();
  EXPECT_EQ(send_burst(), 0);
}

TEST_F(PacerTest, ResumedSessionSendsItsBacklogAtOnce) {
  add_frame();
  advance_time(30s);
  connect();
  EXPECT_EQ(send_burst(), 30 * kFps + kLeadFrameCount);
}

TEST_F(PacerTest, NewSessionHasBacklogOnlyAfterFailedConnections) {
  advance_time(1h);
  connect();
  EXPECT_EQ(send_burst(), kLeadFrameCount + 1);
  state.set_next_frame_index(0);
  advance_time(1h);
  connect(/*is_retry=*/true);
  EXPECT_EQ(send_burst(), Pacer::kMaxBacklog / 1s * kFps + kLeadFrameCount + 1);
}

TEST_F(PacerTest, RetriedSessionsShareOneBacklog) {
  advance_time(1h);
  connect(/*is_retry=*/true);
  for (int count = 0; count < 100 * kFps; ++count) add_frame();
  state.set_next_frame_index(0);
  connect(/*is_retry=*/true);
  EXPECT_EQ(send_burst(), 20 * kFps + kLeadFrameCount + 1);
}

TEST_F(PacerTest, LimitsTheRateOfTinyFramesAcrossConnections) {
  EXPECT_LT(send_burst(30, 1ms), 1400);
  connect();
  EXPECT_EQ(send_burst(30, 1ms), 0);
  advance_time(100ms);
  EXPECT_NEAR(send_burst(30, 1ms), 200, 10);
}

TEST_F(PacerTest, SessionCatchesUpAtANodeWhoseClockIsBehind) {
  for (std::int64_t offset_ms = 0; offset_ms <= 30'000; offset_ms += 500) {
    state.set_next_frame_index(0);
    advance_time(1h);
    connect();
    add_frame();
    advance_time(4s);
    step_wall_clock(-offset_ms);
    connect(true);
    EXPECT_GE(send_burst(), kLeadFrameCount) << "offset_ms=" << offset_ms;
  }
}

TEST_F(PacerTest, WallClockStepBackwardsDelaysNoFrame) {
  add_frame();
  step_wall_clock(-kHourMs);
  EXPECT_EQ(send_burst(), kLeadFrameCount);
  step_wall_clock(-kHourMs);
  connect();
  EXPECT_GT(send_burst(), kLeadFrameCount);
}

}  // namespace
}  // namespace vmesh::ingest
