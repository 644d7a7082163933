#include <gtest/gtest.h>

#include "ingest/media_segmenter.h"
#include "log/record_log.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

// Returns the start of a replay after a keyframe at index 1, and recovery points at 2 to 6.
std::uint64_t find_replay_index(const std::string& slice) {
  pb::FrameState state;
  pb::Checkpoint checkpoint;
  for (int index = 1; index <= 6; ++index) {
    pb::MediaFrame frame = test::create_video_frame(3000 * index, 3000, index == 1);
    frame.mutable_video()->set_recovery_point(index > 1);
    frame.mutable_video()->set_data(std::string("\0\0\0\3", 4) + slice);
    state = add_media_frame(state, frame.SerializeAsString(), 0).after;
    log::add_random_access_point(checkpoint, LogIndex(index), state.media());
  }
  return checkpoint.keyframe_index();
}

TEST(IntraRefreshTest, ReplayCoversTwoWholePeriods) {
  EXPECT_EQ(find_replay_index("\x41\x9a\x20"), 4);  // P slices.
  EXPECT_EQ(find_replay_index("\x41\x88\x84"), 5);  // The I slices of open GOPs.
}

}  // namespace
}  // namespace vmesh::ingest
