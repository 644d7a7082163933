#include "delivery/serving/rewind_playlist.h"

#include <gmock/gmock.h>

#include <random>

#include "delivery/serving/playlist.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

using testing::HasSubstr;

class RewindPlaylistTest : public testing::Test {
 protected:
  void add_segments(int count, std::uint32_t duration_us = 2'000'000) {
    for (; count > 0; --count) {
      time_us += duration_us;
      pb::SegmentInfo& info = *complete.add_window();
      info.set_sequence(live_edge.next_sequence());
      info.set_duration_us(duration_us);
      info.set_discontinuity_sequence(discontinuity_sequence);
      if (config.codec() == pb::CODEC_H264) {
        info.mutable_media()->mutable_config();
        info.mutable_media()->set_unix_time_ms(time_us / 1000);
      }
      live_edge.set_next_sequence(info.sequence() + 1);
      *live_edge.add_window() = info;
      if (live_edge.window_size() <= 6) continue;
      log::append_to_history(*live_edge.mutable_history(), live_edge.window(0));
      live_edge.mutable_window()->DeleteSubrange(0, 1);
      log::trim_history(*live_edge.mutable_history(),
                        std::chrono::milliseconds(config.retention_ms()));
    }
  }

  std::string format_playlist(RewindQuery query = {}) {
    return *RewindPlaylists().create_response({.rewind = query}, config, live_edge, false).body;
  }

  Sequence get_first_sequence(RewindQuery query = {}) {
    const std::string text = format_playlist(query);
    return std::stoull(text.substr(text.find("MEDIA-SEQUENCE:") + 15));
  }

  void SetUp() override { config.set_retention_ms(600'000); }

  pb::ChannelConfig config;
  pb::LiveEdge live_edge;
  pb::LiveEdge complete;  // Its window has every segment.
  std::int64_t time_us = 1'800'000'000'000'000;
  std::uint64_t discontinuity_sequence = 0;
};

TEST_F(RewindPlaylistTest, DeltaUpdateKeepsTheLastSixTargetDurations) {
  add_segments(100);
  ++discontinuity_sequence;
  add_segments(3, 4'000'000);
  EXPECT_EQ(format_playlist({.is_delta = true}),
            "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:2\n"
            "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=12.0\n"
            "#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n"
            "#EXT-X-SKIP:SKIPPED-SEGMENTS=100\n#EXT-X-DISCONTINUITY\n"
            "#EXTINF:4.000,\n100.seg\n#EXTINF:4.000,\n101.seg\n#EXTINF:4.000,\n102.seg\n");
}

TEST_F(RewindPlaylistTest, RepeatsTheLivePlaylistsEntriesAndNeverGoesBackUnderClockSteps) {
  std::mt19937 random(1);
  Sequence previous_first = 0;
  const auto get_entries = [](const std::string& text) {
    return text.substr(text.find("#EXT-X-MEDIA-SEQUENCE"));
  };
  for (int step = 0; step < 400; ++step) {
    discontinuity_sequence += random() % 16 == 0 ? 1 : 0;
    if (random() % 32 == 0)
      time_us += (static_cast<std::int64_t>(random() % 800) - 400) * 1'000'000;
    add_segments(1 + static_cast<int>(random() % 4), 1'000'000 + random() % 2 * 1'002'000);
    const Sequence first = get_first_sequence();
    ASSERT_GE(first, previous_first);
    complete.mutable_window()->DeleteSubrange(0, static_cast<int>(first - previous_first));
    previous_first = first;
    ASSERT_EQ(get_entries(format_playlist()), get_entries(format_media_playlist(complete, 0)));
  }
  EXPECT_GT(previous_first, 0);
}

TEST_F(RewindPlaylistTest, OmitsWhatExpiredDuringAPauseOfTheBroadcast) {
  add_segments(1000);
  EXPECT_EQ(get_first_sequence(), 1000 - 306);
  EXPECT_EQ(get_first_sequence({600}), 1000 - 306);
  EXPECT_EQ(get_first_sequence({894}), 894);
  EXPECT_EQ(get_first_sequence({5000}), 994);
}

TEST_F(RewindPlaylistTest, OnlyAppendsLinesWhileNothingExpires) {
  config.set_codec(pb::CODEC_H264);
  for (int index = 0; index < 100; ++index) {
    const std::string previous = format_playlist();
    discontinuity_sequence = index / 30;
    add_segments(1, 2'002'667);
    ASSERT_THAT(format_playlist(), testing::StartsWith(previous));
  }
}

TEST_F(RewindPlaylistTest, KeepsSpansFromRecordsWithoutATime) {
  add_segments(10);
  live_edge.mutable_history(0)->clear_eviction_time_us();  // As in release 0.2.0.
  add_segments(2);
  EXPECT_EQ(get_first_sequence(), 0);
}

TEST_F(RewindPlaylistTest, ADayOfSegmentsFitsASmallNoticeAndIsCompressedOnce) {
  config.set_retention_ms(7 * 24 * 3600 * 1000);
  add_segments(44'000);
  EXPECT_EQ(get_first_sequence(), 44'000 - 43'206);
  EXPECT_LT(live_edge.ByteSizeLong(), 200);
  RewindPlaylists playlists;
  const ViewerRequest request{.rewind = RewindQuery{}};
  const ViewerResponse response = playlists.create_response(request, config, live_edge, true);
  EXPECT_THAT(*response.body, testing::EndsWith("43999.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_LT(response.gzip_body->size(), response.body->size() / 5);
  EXPECT_EQ(playlists.create_response(request, config, live_edge, true).gzip_body,
            response.gzip_body);
}

TEST_F(RewindPlaylistTest, ListsEveryRetainedSegmentOfIrregularDurations) {
  config.set_retention_ms(24 * 3600 * 1000);
  for (int index = 0; index < 4500; ++index) add_segments(1, 1'990'000 + index % 2 * 20'000);
  EXPECT_EQ(get_first_sequence(), 0);
  EXPECT_THAT(format_playlist(), HasSubstr("#EXTINF:1.990,\n500.seg\n#EXTINF:2.010,\n501.seg\n"));
}

TEST_F(RewindPlaylistTest, ListsEveryRetainedSegmentIfEachFollowsADiscontinuity) {
  config.set_codec(pb::CODEC_H264);
  config.set_retention_ms(24 * 3600 * 1000);
  for (; discontinuity_sequence < 2400; ++discontinuity_sequence) add_segments(1, 1'000'000);
  EXPECT_EQ(get_first_sequence(), 0);
}

TEST(SegmentHistoryTest, LongSpansDoNotRaiseTheLimitForShortOnes) {
  pb::LiveEdge live_edge;
  pb::SegmentInfo info;
  for (int index = 0; index < 3000; ++index) {
    info.set_discontinuity_sequence(index);
    info.set_duration_us(index == 0 ? 3'600'000'000 : 25'000);
    info.mutable_media()->set_unix_time_ms(1'800'000'000'000);
    log::append_to_history(*live_edge.mutable_history(), info);
    log::trim_history(*live_edge.mutable_history(), 24h);
    ASSERT_LE(live_edge.ByteSizeLong(), 32 << 10);
  }
}

TEST_F(RewindPlaylistTest, EachSessionKeepsItsInitializationSegment) {
  config.set_codec(pb::CODEC_H264);
  for (const char* record : {"a", "a", "b", "b", "b", "a", "a"}) {
    pb::SegmentInfo info;
    info.set_sequence(live_edge.next_sequence());
    info.set_discontinuity_sequence(info.sequence());
    info.set_duration_us(2'000'000);
    pb::MediaConfig& media_config = *info.mutable_media()->mutable_config();
    media_config.mutable_video()->set_avc_decoder_configuration(record);
    *live_edge.add_window() = info;
    live_edge.set_next_sequence(info.sequence() + 1);
  }
  const auto list_maps = [](const std::string& text) {
    std::string maps;
    for (auto start = text.find("#EXT-X-MAP"); start != std::string::npos;
         start = text.find("#EXT-X-MAP", start + 1)) {
      maps += text.substr(start, text.find('\n', start) - start);
    }
    return maps;
  };
  EXPECT_EQ(list_maps(format_playlist()),
            list_maps(format_media_playlist(live_edge, 7, config.codec())));
  EXPECT_THAT(format_playlist(), HasSubstr("#EXT-X-MAP"));
}

TEST(SegmentHistoryTest, RepeatedConfigurationIsStoredOnceAndSurvivesTrimming) {
  log::History history;
  pb::SegmentInfo info;
  info.set_duration_us(1'000'000);
  pb::MediaConfig& media_config = *info.mutable_media()->mutable_config();
  media_config.mutable_video()->set_avc_decoder_configuration(std::string(300, 'x'));
  for (Sequence sequence = 0; sequence < 700; ++sequence) {
    info.set_sequence(sequence);
    info.set_discontinuity_sequence(sequence);
    log::append_to_history(history, info);
    log::trim_history(history, 600s);
  }
  ASSERT_EQ(history.size(), 600);
  EXPECT_EQ(history[0].config().SerializeAsString(), media_config.SerializeAsString());
}

TEST(SegmentHistoryTest, HoldsADayOfIrregularDurations) {
  log::History history;
  pb::HistorySpan& span = *history.Add();
  for (int index = 0; index < 43'200; ++index) {
    span.add_durations_us(1'990'000 + index % 2 * 20'000);
    span.add_segment_counts(1);
  }
  log::trim_history(history, 24h);
  EXPECT_EQ(history[0].sequence(), 0);
}

TEST(SegmentHistoryTest, FormatChangesOfShortSegmentsStayNear16KiBAtAnyRetention) {
  for (const Duration retention : {600s, 86'400s}) {
    pb::LiveEdge live_edge;
    for (int index = 0; index < 1000; ++index) {
      pb::SegmentInfo info;
      info.set_duration_us(25'000);
      info.mutable_media()->mutable_config()->mutable_video()->set_avc_decoder_configuration(
          std::to_string(index) + std::string(100, 'x'));
      log::append_to_history(*live_edge.mutable_history(), info);
      log::trim_history(*live_edge.mutable_history(), retention);
    }
    EXPECT_LE(live_edge.ByteSizeLong(), 17 << 10);
  }
}

}  // namespace
}  // namespace vmesh::delivery
