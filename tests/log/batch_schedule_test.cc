#include "log/batch_schedule.h"

#include <gmock/gmock.h>

#include <numeric>

namespace vmesh::log {
namespace {

using testing::Each;
using testing::ElementsAre;

pb::ChannelConfig create_config(std::uint32_t cpu_us_per_frame, std::uint32_t width = 0) {
  pb::ChannelConfig config;
  config.add_renditions();
  config.add_renditions()->set_cpu_us_per_frame(cpu_us_per_frame);
  config.mutable_renditions(1)->set_width(width);
  return config;
}

std::vector<int> list_batch_sizes(const BatchSchedule& schedule, int fps, int frame_count) {
  std::vector<int> sizes;
  for (int index = 0, start_index = 0; index < frame_count; ++index) {
    const auto get_offset = [&](int count) { return std::chrono::microseconds(1s) * count / fps; };
    if (schedule.count_remaining_frames(get_offset(index), get_offset(index + 1)) != 0) continue;
    sizes.push_back(index + 1 - std::exchange(start_index, index + 1));
  }
  return sizes;
}

TEST(BatchScheduleTest, SlowerEncoderGetsShorterBatches) {
  EXPECT_THAT(list_batch_sizes({create_config(1000), 30, 500ms}, 30, 60),
              ElementsAre(15, 15, 15, 12, 2, 1));
  EXPECT_THAT(list_batch_sizes({create_config(16000), 30, 500ms}, 30, 60),
              ElementsAre(12, 12, 12, 6, 6, 4, 3, 2, 1, 1, 1));
}

TEST(BatchScheduleTest, HigherBitrateGetsShorterPiecesUnlessLadderIsIdle) {
  const auto count_piece_frames = [](std::uint32_t bitrate_bps, bool is_ladder_idle) {
    pb::ChannelConfig config = create_config(16000);
    config.mutable_renditions(1)->set_bitrate_bps(bitrate_bps);
    return 30 * BatchSchedule(config, 30, 500ms, is_ladder_idle).get_max_piece_duration() / 1s;
  };
  EXPECT_EQ(count_piece_frames(1'000'000, false), 6);
  EXPECT_EQ(count_piece_frames(3'000'000, false), 3);
  EXPECT_EQ(count_piece_frames(30'000'000, false), 3);
  EXPECT_EQ(count_piece_frames(30'000'000, true), 15);
}

TEST(BatchScheduleTest, IdleLadderGetsLongestBatches) {
  EXPECT_THAT(
      list_batch_sizes({create_config(16000, 1280), 30, 500ms, /*is_ladder_idle=*/true}, 30, 60),
      ElementsAre(15, 15, 15, 11, 4));
}

TEST(BatchScheduleTest, FramesBeyondUsualSegmentEndAreSingle) {
  EXPECT_THAT(list_batch_sizes({create_config(0), 10, 500ms}, 10, 23),
              ElementsAre(5, 5, 5, 4, 1, 1, 1, 1));
}

TEST(BatchScheduleTest, BatchFitsCacheOfSharedDecoder) {
  EXPECT_THAT(list_batch_sizes({create_config(1000, 1280), 60, 500ms}, 60, 120),
              Each(testing::Le(12)));
}

TEST(BatchScheduleTest, NoTakeoverEndsLaterThanOneAtLastFrame) {
  for (int fps = 1; fps <= 120; ++fps) {
    for (const double load : {0.0, 0.05, 0.3, 0.48, 0.66}) {
      const auto config = create_config(static_cast<std::uint32_t>(load * 1e6 / fps));
      const BatchSchedule schedule(config, fps, 500ms);
      const std::vector<int> sizes = list_batch_sizes(schedule, fps, 2 * fps);
      const int max_piece_size = std::max<int>(fps * schedule.get_max_piece_duration() / 1s, 1);
      ASSERT_EQ(std::reduce(sizes.begin(), sizes.end()), 2 * fps);
      ASSERT_EQ(sizes.back(), 1);
      int remaining_count = 2 * fps;
      for (const int size : sizes) {
        ASSERT_LE(size, std::max(fps / 2, 1));
        // The earlier pieces are encoded before the last one arrives.
        ASSERT_LE(size - 1 + load * std::min(size, max_piece_size) + load * remaining_count,
                  remaining_count - 1 + 2 * load + 1e-6)
            << "fps=" << fps << ", load=" << load;
        remaining_count -= size;
      }
    }
  }
}

}  // namespace
}  // namespace vmesh::log
