// A session that ends before a paused rendition has returned.

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

class OffAirBackfillTest : public TranscodeTest {
 protected:
  void pause_high_rendition(int frame_count) {
    start_stream(2.5, 0.1);
    send_frames(frame_count);
    ASSERT_TRUE(get_live_edge(kHighLog).paused());
  }

  void end_session_and_expect_segments() {
    send_ingest(ingest::kEnd);
    advance_time(15s);
    const pb::LiveEdge live_edge = get_live_edge(kHighLog);
    EXPECT_FALSE(live_edge.paused());
    EXPECT_EQ(live_edge.next_sequence(), get_live_edge(kSourceLog).next_sequence());
    EXPECT_LT(live_edge.first_sequence(), live_edge.next_sequence());
  }
};

TEST_F(OffAirBackfillTest, RenditionThatResumesAfterTheSessionHasASegment) {
  pause_high_rendition(95);
  end_session_and_expect_segments();
}

TEST_F(OffAirBackfillTest, RenditionHasASegmentIfTheSessionEndsAtASegmentBoundary) {
  pause_high_rendition(110);
  end_session_and_expect_segments();
}

TEST_F(OffAirBackfillTest, RenditionThatResumesInTheLastSegmentHasASegment) {
  pause_high_rendition(95);
  config.mutable_renditions(1)->set_cpu_us_per_frame(1);
  publish_config();
  send_frames(8);
  end_session_and_expect_segments();
}

TEST_F(OffAirBackfillTest, RenditionHasASegmentAfterABackfillTimeout) {
  pause_high_rendition(65);
  nodes["x"].frame_cost = 100ms;
  end_session_and_expect_segments();
}

TEST_F(OffAirBackfillTest, RenditionHasASegmentAfterAPauseAboveMaxBackfillLag) {
  pause_high_rendition(305);
  end_session_and_expect_segments();
}

}  // namespace
}  // namespace vmesh::test
