#include "delivery/serving/playlist.h"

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

void add_part(pb::SegmentInfo& info, std::uint32_t duration_us) {
  pb::PartInfo& part = *info.add_parts();
  part.set_duration_us(duration_us);
  part.set_independent(info.parts_size() == 1);
}

TEST(PlaylistTest, ListsPartsOfTheLastThreeTargetDurations) {
  pb::LiveEdge live_edge;
  for (Sequence sequence = 7; sequence < 11; ++sequence) {
    add_entry(live_edge, sequence, 2'000'000, 0);
    add_part(*live_edge.mutable_window()->rbegin(), 320'000);
  }
  EXPECT_EQ(format_rendition_report("720p.2", live_edge),
            "#EXT-X-RENDITION-REPORT:URI=\"../720p.2/playlist.m3u8\",LAST-MSN=10,LAST-PART=0\n");
  pb::SegmentInfo& open = *live_edge.mutable_open_segment();
  open.set_sequence(11);
  open.set_discontinuity_sequence(1);
  add_part(open, 333'333);
  add_part(open, 333'334);
  EXPECT_EQ(format_media_playlist(live_edge, 11, pb::CODEC_SYNTHETIC, true) +
                format_preload_hint({11, 2}, pb::CODEC_SYNTHETIC) +
                format_rendition_report("360p", live_edge),
            R"(#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.45
#EXT-X-PART-INF:PART-TARGET=0.34
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXTINF:2.000,
7.seg
#EXT-X-PART:DURATION=0.32,URI="8.0.seg",INDEPENDENT=YES
#EXTINF:2.000,
8.seg
#EXT-X-PART:DURATION=0.32,URI="9.0.seg",INDEPENDENT=YES
#EXTINF:2.000,
9.seg
#EXT-X-PART:DURATION=0.32,URI="10.0.seg",INDEPENDENT=YES
#EXTINF:2.000,
10.seg
#EXT-X-DISCONTINUITY
#EXT-X-PART:DURATION=0.33333,URI="11.0.seg",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.33333,URI="11.1.seg"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="11.2.seg"
#EXT-X-RENDITION-REPORT:URI="../360p/playlist.m3u8",LAST-MSN=11,LAST-PART=1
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
