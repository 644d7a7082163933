#include "ingest/input_meter.h"

#include <gtest/gtest.h>

#include "log/sessions.h"

namespace vmesh::ingest {
namespace {

class InputMeterTest : public testing::Test {
 protected:
  static constexpr int kFps = 30;

  InputMeterTest() { state.set_fps(kFps); }

  // Sends `duration` of media at `speed` times real time.
  void send_frames(Duration duration, double speed, std::size_t byte_count = 5000) {
    for (std::int64_t count = duration * kFps / 1s; count > 0; --count) {
      context.set_time(context.get_time() + from_seconds(1 / speed / kFps));
      const pb::FrameState previous = state;
      state.set_next_frame_index(state.next_frame_index() + 1);
      state.set_segment_frame_count(state.segment_frame_count() + 1);
      if (state.segment_frame_count() == 2 * kFps) log::end_segment(state);
      meter.add_frame(context, previous, state, byte_count);
    }
  }

  Context context{Settings(), 1, MonotonicTime()};
  pb::FrameState state;
  InputMeter meter;
};

TEST_F(InputMeterTest, SlowClockAndWallClockStepCauseNoLag) {
  send_frames(10s, 1);
  context.set_unix_time_ms(3'600'000);
  send_frames(1h, 0.9995);
  EXPECT_EQ(state.input().lag_ms(), 0);
}

TEST_F(InputMeterTest, LagGrowsAcrossConnectionsAndEndsWithTheBacklog) {
  send_frames(6s, 0.6);
  meter = {};
  send_frames(6s, 0.6);
  EXPECT_NEAR(state.input().lag_ms(), 8000, 100);
  send_frames(10s, 10);
  EXPECT_EQ(state.input().lag_ms(), 0);
}

TEST_F(InputMeterTest, NewSessionStartsWithoutLag) {
  send_frames(6s, 0.5);
  context.set_unix_time_ms(1234);
  state.set_next_frame_index(0);
  send_frames(1s, 1);
  EXPECT_EQ(state.input().lag_ms(), 0);
  EXPECT_EQ(state.input().start_unix_time_ms(), 1234 + 1000 / kFps);
}

TEST_F(InputMeterTest, BitrateCoversTheLastEightSecondsOfMedia) {
  send_frames(1s, 0.5);
  EXPECT_NEAR(state.input().bitrate_kbps(), 1200, 1);
  send_frames(9s, 0.5, 10000);
  EXPECT_NEAR(state.input().bitrate_kbps(), 2400, 1);
}

}  // namespace
}  // namespace vmesh::ingest
