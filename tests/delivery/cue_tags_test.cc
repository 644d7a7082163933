#include <gmock/gmock.h>

#include "delivery/serving/playlist.h"
#include "delivery/serving/rewind_playlist.h"
#include "log/break_history.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::int64_t kStartMs = 1'800'000'000'000;  // 2027-01-15T08:00:00Z.

// Synthetic segments of 2 s.
pb::LiveEdge create_live_edge(Sequence window_start, Sequence next_sequence) {
  pb::LiveEdge live_edge;
  live_edge.set_next_sequence(next_sequence);
  for (Sequence sequence = 0; sequence < next_sequence; ++sequence) {
    pb::SegmentInfo info;
    info.set_sequence(sequence);
    info.set_duration_us(2'000'000);
    info.set_unix_time_ms(kStartMs + static_cast<std::int64_t>(2000 * sequence));
    if (sequence < window_start) log::append_to_history(*live_edge.mutable_history(), info);
    if (sequence >= window_start) *live_edge.add_window() = info;
  }
  return live_edge;
}

pb::AdBreak& add_break(pb::LiveEdge& live_edge, const std::string& id, std::int64_t start,
                       std::int64_t end) {
  pb::AdBreak& ad_break = *live_edge.add_ad_breaks();
  ad_break.set_id(id);
  ad_break.set_start_sequence(start);
  ad_break.set_start_unix_time_ms(kStartMs + 2000 * start);
  ad_break.set_end_sequence(end);
  ad_break.set_end_unix_time_ms(kStartMs + 2000 * end);
  return ad_break;
}

TEST(CueTagsTest, ListsABreakThatBeganBeforeTheWindowAndTheNextOne) {
  pb::LiveEdge live_edge = create_live_edge(3, 5);
  add_break(live_edge, "gone", 0, 1);
  pb::AdBreak& first = add_break(live_edge, "first", 1, 4);
  first.set_planned_duration_ms(30'000);
  first.set_out_section("\xfc\x0a");
  first.set_in_section("\xfc\x0b");
  add_break(live_edge, "\"\n#{$é}%,", 4, 9);
  add_break(live_edge, "nested", 4, 5).set_is_nested(true);
  EXPECT_THAT(format_media_playlist(live_edge, 5), testing::EndsWith(R"(
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:06.000Z
#EXT-X-DATERANGE:ID="first",START-DATE="2027-01-15T08:00:02.000Z",PLANNED-DURATION=30.000,SCTE35-OUT=0xFC0A
#EXT-X-CUE-OUT-CONT:ElapsedTime=4.000,Duration=30.000
#EXTINF:2.000,
3.seg
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:08.000Z
#EXT-X-DATERANGE:ID="first",START-DATE="2027-01-15T08:00:02.000Z",DURATION=6.000,SCTE35-IN=0xFC0B
#EXT-X-CUE-IN
#EXT-X-DATERANGE:ID="%22%0A%23%7B%24%C3%A9%7D%25%2C",START-DATE="2027-01-15T08:00:08.000Z"
#EXT-X-CUE-OUT
#EXT-X-DATERANGE:ID="nested",START-DATE="2027-01-15T08:00:08.000Z"
#EXTINF:2.000,
4.seg
)"));
}

TEST(CueTagsTest, DeltaPlaylistKeepsTheDateRangesOfSkippedSegments) {
  pb::LiveEdge live_edge = create_live_edge(14, 20);
  add_break(live_edge, "early", 1, 3);
  const ViewerResponse response = RewindPlaylists().create_response(
      {.rewind = RewindQuery{.is_delta = true}}, pb::ChannelConfig(), live_edge, false);
  EXPECT_THAT(*response.body, HasSubstr(R"(
#EXT-X-SKIP:SKIPPED-SEGMENTS=14
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:28.000Z
#EXT-X-DATERANGE:ID="early",START-DATE="2027-01-15T08:00:02.000Z"
#EXT-X-DATERANGE:ID="early",START-DATE="2027-01-15T08:00:02.000Z",DURATION=4.000
#EXTINF:2.000,
14.seg
)"));
  EXPECT_THAT(*response.body, Not(HasSubstr("#EXT-X-CUE")));
}

TEST(CueTagsTest, TooManyBreaksShortenTheHistoryAndLeaveNoSegmentWithoutItsTags) {
  pb::LiveEdge live_edge = create_live_edge(294, 300);
  for (std::int64_t start = 0; start < 299; ++start)
    add_break(live_edge, std::to_string(start), start, start + 1)
        .set_out_section(std::string(1000, 'x'));
  log::trim_breaks(live_edge);
  EXPECT_LE(live_edge.ad_breaks_size(), 64);
  EXPECT_GE(live_edge.ad_breaks_size(), 60);
  EXPECT_EQ(live_edge.ad_breaks(0).end_sequence(), live_edge.history(0).sequence());
}

}  // namespace
}  // namespace vmesh::delivery
