#include "delivery/playlist.h"

#include <gtest/gtest.h>

namespace vmesh::delivery {
namespace {

void add_entry(pb::LiveEdge& live_edge, Sequence sequence, std::uint32_t duration_us,
               std::uint64_t discontinuity_sequence) {
  pb::SegmentInfo& info = *live_edge.add_window();
  info.set_sequence(sequence);
  info.set_duration_us(duration_us);
  info.set_discontinuity_sequence(discontinuity_sequence);
}

TEST(PlaylistTest, MarksDiscontinuityBetweenSessions) {
  pb::LiveEdge live_edge;
  add_entry(live_edge, 1840, 2'000'000, 3);
  add_entry(live_edge, 1841, 433'333, 3);
  add_entry(live_edge, 1842, 2'000'000, 4);
  EXPECT_EQ(format_media_playlist(live_edge, 1843), R"(#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-MEDIA-SEQUENCE:1840
#EXT-X-DISCONTINUITY-SEQUENCE:3
#EXTINF:2.000,
1840.seg
#EXTINF:0.433,
1841.seg
#EXT-X-DISCONTINUITY
#EXTINF:2.000,
1842.seg
)");
}

TEST(PlaylistTest, StartsAtNextSequenceWhenWindowIsEmpty) {
  EXPECT_EQ(format_media_playlist({}, 57), R"(#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-MEDIA-SEQUENCE:57
#EXT-X-DISCONTINUITY-SEQUENCE:0
)");
}

TEST(PlaylistTest, ListsBackupVariantsAfterPrimaryVariants) {
  EXPECT_EQ(
      format_multivariant_playlist({{"720p.2", 3000}, {"360p", 750}},
                                   {{"n1", "http://a/live/x/"}, {"n2", "http://b/live/x/"}},
                                   "http://b/live/x/steering.json?listed=n1.n2", "admitted=1"),
      R"(#EXTM3U
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-CONTENT-STEERING:SERVER-URI="http://b/live/x/steering.json?listed=n1.n2",PATHWAY-ID="n1"
#EXT-X-STREAM-INF:PATHWAY-ID="n1",BANDWIDTH=3000
http://a/live/x/720p.2/playlist.m3u8?admitted=1
#EXT-X-STREAM-INF:PATHWAY-ID="n1",BANDWIDTH=750
http://a/live/x/360p/playlist.m3u8?admitted=1
#EXT-X-STREAM-INF:PATHWAY-ID="n2",BANDWIDTH=3000
http://b/live/x/720p.2/playlist.m3u8?admitted=1
#EXT-X-STREAM-INF:PATHWAY-ID="n2",BANDWIDTH=750
http://b/live/x/360p/playlist.m3u8?admitted=1
)");
}

}  // namespace
}  // namespace vmesh::delivery
