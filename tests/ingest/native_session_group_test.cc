#include <gmock/gmock.h>

#include "support/media_frames.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

constexpr std::int64_t kFrameTicks = 3600;

class IncompleteGroupTest : public testing::Test, public ScriptedCluster {
 protected:
  // The last 2 of 7 frames have awaits_next_frame.
  void SetUp() override {
    config.set_codec(pb::CODEC_H264);
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_message(ingest::kHello, R"({"version":1,"channel":"live","stream_key":"key",)"
                                 R"("codec":"h264","attempt":0,"session_id":1})");
    advance_time(1s);
    send_frames(5, /*awaits_next_frame=*/false);
    send_frames(2, /*awaits_next_frame=*/true);
  }

  void send_message(std::uint8_t type, const std::string& body = {}) {
    deliver_input("d", IngestMessage{1, type, body});
  }

  void send_frames(int count, bool awaits_next_frame) {
    for (; count > 0; --count, ++next_index_) {
      pb::MediaFrame frame =
          create_video_frame(next_index_ * kFrameTicks, kFrameTicks, next_index_ == 0);
      frame.set_awaits_next_frame(awaits_next_frame);
      send_message(ingest::kFrame,
                   ingest::encode_frame_index(next_index_) + frame.SerializeAsString());
    }
    advance_time(1s);
  }

  pb::FrameState get_state() { return get_log_status("a", kFrameLog).tail().state().frames(); }

 private:
  std::int64_t next_index_ = 0;
};

TEST_F(IncompleteGroupTest, TimeoutEndsTheSessionBeforeTheGroup) {
  advance_time(11s);
  EXPECT_NE(get_state().timeout_epoch(), 0);
  EXPECT_EQ(get_state().next_frame_index(), 5);
}

TEST_F(IncompleteGroupTest, LastFrameCommitsTheGroup) {
  send_frames(1, /*awaits_next_frame=*/false);
  EXPECT_EQ(get_state().next_frame_index(), 8);
}

TEST_F(IncompleteGroupTest, EndCommitsTheGroup) {
  send_message(ingest::kEnd);
  advance_time(1s);
  EXPECT_FALSE(get_state().open());
  EXPECT_EQ(get_state().next_frame_index(), 7);
}

TEST_F(IncompleteGroupTest, ChannelEndCommitsTheGroup) {
  config.set_end_count(1);
  publish_config();
  advance_time(2s);
  EXPECT_TRUE(get_state().broadcast().ended());
  EXPECT_EQ(get_state().next_frame_index(), 7);
}

TEST_F(IncompleteGroupTest, GroupHasAtMost64Frames) {
  send_frames(63, /*awaits_next_frame=*/true);
  EXPECT_EQ(get_state().next_frame_index(), 5 + 64);
}

}  // namespace
}  // namespace vmesh::test
