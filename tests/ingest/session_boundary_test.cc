#include <gtest/gtest.h>

#include "codec/media_config.h"
#include "ingest/media_segmenter.h"
#include "log/sessions.h"
#include "support/media_frames.h"

namespace vmesh::ingest {
namespace {

pb::MediaFrame create_keyframe() { return test::create_video_frame(0, 3000, true); }

TEST(SessionBoundaryTest, LastSegmentOfAReplacedSessionAwaitsNoPictureAndNoAudio) {
  pb::Record record;
  pb::FrameState& state = *record.mutable_state()->mutable_frames();
  log::begin_session(record, 1, 30);
  pb::MediaFrame reference = test::create_video_frame(3000, 3000, false);
  reference.mutable_video()->set_composition_offset(9000);
  for (const pb::MediaFrame& frame : {create_keyframe(), reference}) {
    state = add_media_frame(state, frame.SerializeAsString(), 0).after;
  }
  ASSERT_TRUE(state.media().awaits_picture());
  log::begin_session(record, 2, 30);
  EXPECT_FALSE(state.media().awaits_picture());
  EXPECT_TRUE(state.media().ends_audio());
}

TEST(SessionBoundaryTest, NewBroadcastIgnoresTheDatesOfThePreviousOne) {
  pb::Record record;
  pb::FrameState& state = *record.mutable_state()->mutable_frames();
  for (const std::int64_t unix_time_ms : {90'000'000, 1'000'000}) {
    log::begin_session(record, unix_time_ms, 30);
    log::begin_broadcast(state);
    state = add_media_frame(state, create_keyframe().SerializeAsString(), unix_time_ms).after;
    EXPECT_EQ(state.media().unix_time_offset_ms() +
                  state.media().frame_time() / codec::kTicksPerMillisecond,
              unix_time_ms);
    log::end_broadcast({}, state, unix_time_ms);
  }
}

}  // namespace
}  // namespace vmesh::ingest
