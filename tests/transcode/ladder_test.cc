#include <gmock/gmock.h>

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using testing::Each;
using testing::ElementsAre;

// The three renditions on x share one thread, so their results for a batch arrive in turn.
class LadderTest : public TranscodeTest {
 protected:
  void start_ladder(Duration frame_cost) {
    nodes["d"].settings.frame_batch_duration = Settings().frame_batch_duration;
    start_stream();
    send_frames(10);
    nodes["x"].frame_cost = frame_cost;
    drop_filter = [this](const NodeId& source, const SendMessage& send) {
      const pb::LogMessage& body = send.message.log();
      if (send.destination == "x") pushed_frame_count += body.read_reply().records_size();
      if (source != "x" || send.destination != "a") return false;
      for (const pb::Record& record : body.append_request().records()) {
        if (!record.has_chunk()) continue;
        send_times[record.state().checkpoint().segment_frame_count()].push_back(get_time());
      }
      return false;
    };
  }

  std::map<std::uint32_t, std::vector<MonotonicTime>> send_times;  // By the chunk's last frame.
  int pushed_frame_count = 0;
};

TEST_F(LadderTest, ChunksEndAtSameFramesAndLeaveTogether) {
  frame_cost_us = 40'000;
  start_ladder(10ms);
  send_frames(2 * kFps);
  EXPECT_EQ(pushed_frame_count, 2 * kFps);
  ASSERT_EQ(send_times.erase(0), 1);  // The segment's last chunks.
  ASSERT_THAT(send_times, Each(testing::Pair(testing::_, testing::SizeIs(3))));
  ASSERT_GT(send_times.size(), 3);
  for (const auto& [frame_count, times] : send_times) {
    EXPECT_THAT(times, Each(times[0])) << "frame_count=" << frame_count;
  }
}

TEST_F(LadderTest, LastChunkWaitsForNoOtherRendition) {
  frame_cost_us = 40'000;
  start_ladder(20ms);
  send_frames(2 * kFps);
  const std::vector<MonotonicTime>& times = send_times.at(0);
  EXPECT_THAT(times, ElementsAre(times[0], times[0] + 20ms, times[0] + 40ms));
}

TEST_F(LadderTest, LostDatagramsDoNotDelayEndOfSegment) {
  frame_cost_us = 40'000;
  start_ladder(10ms);
  send_frames(2 * kFps - 1);
  drop_filter = [record_times = drop_filter](const NodeId& source, const SendMessage& send) {
    return record_times(source, send) || (send.destination == "x" && send.lane == Lane::kDatagram);
  };
  send_frames(1);
  EXPECT_EQ(send_times[0].size(), 3);
}

TEST_F(LadderTest, HungRenditionDelaysChunkOfAnotherByLessThanItsBatch) {
  frame_cost_us = 15'000;
  start_ladder(10ms);
  send_frames(4);
  send_ingest(ingest::kFrame, ingest::encode_frame_index(2 * kFps + 4) + "payload");
  ASSERT_EQ(nodes["x"].encoder_jobs.size(), 3 * 5);
  nodes["x"].encoder_jobs.resize(10);  // The last rendition never answers.
  advance_time(150ms);
  EXPECT_TRUE(send_times.empty());
  advance_time(100ms);
  EXPECT_EQ(send_times[5].size(), 2);
}

TEST_F(LadderTest, CostlyEncoderGetsFramesBeforeItsChunkEnds) {
  frame_cost_us = 48'000;
  start_ladder(10ms);
  for (int frame_count = 1; frame_count <= 2 * kFps; ++frame_count) {
    send_frames(1);
    EXPECT_GE(pushed_frame_count, frame_count - 1);
  }
}

}  // namespace
}  // namespace vmesh::test
