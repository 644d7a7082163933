// The load of a rendition that reads no frames.

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using PausedLoadTest = TranscodeTest;

TEST_F(PausedLoadTest, RenditionResumesWhenTheFrameRateFalls) {
  start_stream(2.2, 0.1);
  ASSERT_TRUE(get_live_edge(kHighLog).paused());
  // The three renditions then take 1.8 cores, or 2.2 if the paused one kept its frame rate.
  send_hello("d", R"({"version":1,"channel":"live","stream_key":"key","fps":6,"gop_frames":12,)"
                  R"("session_id":2,"attempt":1})");
  for (int count = 0; count < 60; ++count) {
    send_frames(1);
    advance_time(70ms);
  }
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

}  // namespace
}  // namespace vmesh::test
