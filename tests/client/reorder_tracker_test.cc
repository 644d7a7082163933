#include "client/reorder_tracker.h"

#include <gmock/gmock.h>

#include <vector>

namespace vmesh::client {
namespace {

using testing::ElementsAre;

// Returns the grouped count after each frame. The arguments are in frame intervals.
std::vector<std::uint64_t> list_grouped_counts(const std::vector<int>& display_indexes, int delay,
                                               int interval_ticks = 3000) {
  ReorderTracker tracker;
  std::vector<std::uint64_t> counts;
  int index = 0;
  for (const int display_index : display_indexes) {
    pb::MediaFrame frame;
    frame.mutable_video()->set_keyframe(index == 0);
    frame.mutable_video()->set_dts(std::int64_t{index} * interval_ticks);
    frame.mutable_video()->set_composition_offset((display_index + delay - index) * interval_ticks);
    ++index;
    tracker.add_frame(frame);
    counts.push_back(tracker.get_grouped_count());
  }
  return counts;
}

TEST(ReorderTrackerTest, DelaysNoFrameWithoutBFrames) {
  EXPECT_THAT(list_grouped_counts({0, 1, 2}, 0), ElementsAre(1, 2, 3));
  EXPECT_THAT(list_grouped_counts({0, 1, 2}, 2), ElementsAre(1, 2, 3));
}

TEST(ReorderTrackerTest, CompletesAGroupAtItsLastBFrame) {
  EXPECT_THAT(list_grouped_counts({0, 4, 2, 1, 3, 6, 5}, 2), ElementsAre(1, 1, 1, 1, 5, 5, 7));
}

TEST(ReorderTrackerTest, NextPictureCompletesAGroupWithMissingFrames) {
  EXPECT_THAT(list_grouped_counts({0, 4, 2, 8}, 2), ElementsAre(1, 1, 1, 3));
}

TEST(ReorderTrackerTest, DelaysNoFrameForOverASecond) {
  EXPECT_THAT(list_grouped_counts({0, 4, 2}, 2, 90'000), ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace vmesh::client
