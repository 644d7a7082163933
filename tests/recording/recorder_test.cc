#include "recording/recorder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/overloaded.h"
#include "core/rendition_names.h"
#include "delivery/serving/catalog.h"
#include "delivery/serving/responses.h"
#include "log/segment_history.h"
#include "support/error_text.h"
#include "support/memory_destination.h"

namespace vmesh::recording {
namespace {

using Json = nlohmann::json;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;

// One channel with a source and 720p, whose nodes answer at once.
class RecorderTest : public testing::Test {
 protected:
  struct Playlist {
    LogNumber number = kSourceLog;
    pb::LiveEdge live_edge;
  };

  RecorderTest() {
    config.set_name("final");
    config.add_renditions()->set_name("source");
    config.add_renditions()->set_name("720p");
    config.mutable_renditions(1)->set_bitrate_bps(3'000'000);
  }

  pb::LiveEdge& add_playlist(LogNumber number, std::uint32_t generation, Sequence first_sequence) {
    pb::LiveEdge& live_edge = playlists.emplace_back(Playlist{number}).live_edge;
    live_edge.set_generation(generation);
    live_edge.set_first_sequence(first_sequence);
    live_edge.set_next_sequence(first_sequence);
    return live_edge;
  }

  void add_segments(pb::LiveEdge& live_edge, int count) const {
    for (int index = 0; index < count; ++index) {
      pb::SegmentInfo& info = *live_edge.add_window();
      info.set_sequence(live_edge.next_sequence());
      info.set_duration_us(2'000'000);
      info.set_discontinuity_sequence(discontinuity_sequence);
      if (has_dates) info.set_unix_time_ms(kStartTimeMs + 2000 * std::int64_t(info.sequence()));
      if (media.has_config()) *info.mutable_media() = media;
      live_edge.set_next_sequence(info.sequence() + 1);
      if (live_edge.window_size() <= 6) continue;
      log::append_to_history(*live_edge.mutable_history(), live_edge.window(0));
      live_edge.mutable_window()->DeleteSubrange(0, 1);
      log::trim_history(*live_edge.mutable_history(), 600s);
    }
  }

  void run_for(Duration duration) { run_for(duration, *recorder); }
  void run_for(Duration duration, Recorder& subject) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 500ms) {
      for (std::deque<RecorderInput> inputs = {Tick{}}; !inputs.empty(); inputs.pop_front()) {
        for (const RecorderEffect& effect : subject.handle(inputs.front(), now)) {
          std::visit(Overloaded{[&](const Event& event) { events.push_back(event); },
                                [&](const auto& request) { inputs.push_back(answer(request)); }},
                     effect);
        }
      }
    }
  }

  RecorderInput answer(const ChannelListRequest& request) const {
    Json channels = Json::array();
    if (is_recorded) {
      channels.push_back(Json::parse(R"({"channel": "final", "token": "t",
          "nodes": [{"host": "a", "http_port": 1, "https_port": 0}]})"));
    }
    return AdminResponse{request.request_id, 200,
                         Json{{"channels", channels}, {"is_complete", is_list_complete}}.dump()};
  }

  RecorderInput answer(const MediaRequest& media) {
    const ViewerRequest& request = media.request;
    if (request.kind == ViewerRequest::Kind::kCatalog) {
      delivery::RetainedBroadcast broadcast{id, has_ended};
      for (const Playlist& playlist : playlists) {
        broadcast.playlists.push_back({&config, playlist.number, &playlist.live_edge, floor});
      }
      return delivery::create_catalog_response(request, {broadcast});
    }
    if (request.sequence.value_or(floor) < floor)
      return delivery::create_error_response(request, 410, "gone", "");
    ++fetch_count;
    ViewerResponse response = delivery::create_text_response(
        request, fmt::format("{}/{}", request.rendition, request.sequence.value_or(0)));
    response.etag = encode_hex(compute_digest(corrupts_bodies ? "" : *response.body));
    return response;
  }

  RecorderInput answer(const StorageRequest& request) {
    if (request.key.ends_with(failing_suffix)) {
      return StorageResponse{request.request_id, StorageResponse::Status::kFailed, "failed"};
    }
    if (request.body && !request.key.ends_with(".seg")) metadata_size += request.body->size();
    if (ignores_conditions) destination.get_objects().erase(request.key);
    return destination.execute_request(request);
  }

  void set_picture_size(std::uint32_t width, std::uint32_t height) {
    config.set_codec(pb::CODEC_H264);
    media.set_independent(true);
    media.set_unix_time_ms(kStartTimeMs);
    pb::VideoConfig& video = *media.mutable_config()->mutable_video();
    video.set_avc_decoder_configuration(std::string{1, 100, 0, 31});
    video.set_width(width);
    video.set_height(height);
  }

  void remove_directory() {
    std::erase_if(destination.get_objects(),
                  [](const auto& entry) { return entry.first.starts_with("final/1-a/"); });
  }

  // Ends the broadcast, whose recording must then have every segment of the source.
  void expect_complete_recording() {
    has_ended = true;
    run_for(10s);
    EXPECT_EQ(get_summary()["gaps"], Json::array());
    EXPECT_EQ(get_summary()["segment_counts"]["source"], source.next_sequence());
    for (std::uint64_t sequence = 0; sequence < source.next_sequence(); ++sequence) {
      EXPECT_EQ(get_file(fmt::format("source/{}.seg", sequence)),
                fmt::format("source/{}", sequence));
    }
    const Json index = Json::parse(destination.get_objects().at("final/broadcasts.json"));
    EXPECT_EQ(index["broadcasts"][0]["state"], "ended");
  }

  void restart_recorder() { recorder.emplace("", 2); }
  std::string& get_file(const std::string& path) {
    return destination.get_objects().at("final/1-a/" + path);
  }
  // Without the revision.
  std::string get_entries(const std::string& rendition) {
    const std::string& text = get_file(rendition + "/playlist.m3u8");
    return text.substr(text.find("#EXT-X-PLAYLIST-TYPE"));
  }
  Json get_summary() { return Json::parse(get_file("recording.json")); }
  [[nodiscard]] std::size_t count_events(std::string_view name) const {
    return std::ranges::count(events, name, &Event::name);
  }

  pb::ChannelConfig config;
  std::deque<Playlist> playlists;
  pb::LiveEdge& source = add_playlist(kSourceLog, 0, 0);
  std::string id = "1-a";
  Sequence floor = 0;
  std::uint64_t discontinuity_sequence = 0;
  pb::SegmentMedia media;
  bool has_dates = false;
  bool has_ended = false;
  bool is_recorded = true;
  bool is_list_complete = true;
  bool corrupts_bodies = false;
  bool ignores_conditions = false;
  std::string failing_suffix = "none";

  test::MemoryDestination destination;
  std::optional<Recorder> recorder{std::in_place, "", 1};
  MonotonicTime now;
  std::vector<Event> events;
  std::size_t metadata_size = 0;
  std::size_t fetch_count = 0;
};

TEST_F(RecorderTest, JoinsNamesOfShedRenditionWithAlignedGaps) {
  add_segments(source, 2);
  add_segments(add_playlist(2, 0, 0), 1);
  run_for(5s);
  EXPECT_THAT(get_entries("source"), Not(HasSubstr("ENDLIST")));
  discontinuity_sequence = 1;
  add_segments(source, 3);
  add_segments(add_playlist(2, 1, 3), 1);
  has_ended = true;
  run_for(5s);
  EXPECT_EQ(get_entries("720p"),
            "#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MEDIA-SEQUENCE:0\n"
            "#EXTINF:2.000,\n0.seg\n"
            "#EXT-X-GAP\n#EXTINF:2.000,\n1.seg\n"
            "#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n#EXTINF:2.000,\n2.seg\n"
            "#EXTINF:2.000,\n3.seg\n"
            "#EXT-X-GAP\n#EXTINF:2.000,\n4.seg\n#EXT-X-ENDLIST\n");
  EXPECT_EQ(get_file("720p/3.seg"), "720p.2/3");
  EXPECT_EQ(get_summary()["gaps"], Json::parse(R"([
      {"rendition": "720p", "first_sequence": 1, "segment_count": 2, "cause": "not_transcoded"},
      {"rendition": "720p", "first_sequence": 4, "segment_count": 1, "cause": "not_transcoded"}])"));
  EXPECT_EQ(count_events("recording_gap"), 0);
}

TEST_F(RecorderTest, ListsEachTagOfBreakOnceWhereverPlaylistsStart) {
  has_dates = true;
  pb::AdBreak& ad_break = *source.add_ad_breaks();
  ad_break.set_id("half");
  ad_break.set_start_sequence(1);
  ad_break.set_start_unix_time_ms(kStartTimeMs + 2000);
  for (int count = 0; count < 3; ++count) {
    add_segments(source, 7);
    run_for(3s);
  }
  ad_break.set_end_sequence(21);
  ad_break.set_end_unix_time_ms(kStartTimeMs + 42'000);
  add_segments(source, 1);
  run_for(3s);
  const std::string text = get_entries("source");
  EXPECT_THAT(text,
              HasSubstr("0\n#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.000Z\n"
                        "#EXTINF:2.000,\n0.seg\n"
                        "#EXT-X-DATERANGE:ID=\"half\",START-DATE=\"2027-01-15T08:00:02.000Z\"\n"
                        "#EXT-X-CUE-OUT\n#EXTINF:2.000,\n1.seg\n"));
  EXPECT_THAT(text, EndsWith(",DURATION=40.000\n#EXT-X-CUE-IN\n#EXTINF:2.000,\n21.seg\n"));
  EXPECT_EQ(text.find("#EXT-X-DATERANGE", text.find("1.seg")), text.rfind("#EXT-X-DATERANGE"));
}

TEST_F(RecorderTest, ReportsSegmentsThatExpiredWhileItWasAway) {
  add_segments(source, 1);
  run_for(3s);
  restart_recorder();
  add_segments(source, 20);
  floor = 20;
  has_ended = true;
  run_for(3s);
  EXPECT_THAT(get_entries("source"),
              EndsWith("0.seg\n#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n20.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(get_summary()["gaps"], Json::parse(R"([
      {"rendition": "source", "first_sequence": 1, "segment_count": 19, "cause": "lost"}])"));
  EXPECT_EQ(count_events("recording_gap"), 1);
}

TEST_F(RecorderTest, EndsBreakOnceWhereverItsEndLiesRelativeToLostGap) {
  has_dates = true;
  // Each recorded segment is followed by 9 lost ones. Breaks end in a gap, at a gap's end, in the
  // second gap that they reach, and in a gap at whose end the next one starts.
  for (const auto& [start, end] : {std::pair(0, 5), {20, 30}, {40, 55}, {70, 75}, {80, 85}}) {
    pb::AdBreak& ad_break = *source.add_ad_breaks();
    ad_break.set_id(std::to_string(start));
    ad_break.set_start_sequence(start);
    ad_break.set_end_sequence(end);
  }
  for (floor = 0; floor <= 90; floor = floor + 10) {
    add_segments(source, floor == 0 ? 1 : 10);
    has_ended = floor == 90;
    run_for(5s);
  }
  std::string markers;
  std::istringstream lines(get_entries("source"));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("#EXT-X-CUE-")) markers += line.substr(11, line.find(':') - 11) + ' ';
    if (line.ends_with(".seg")) markers += line.substr(0, line.find('.')) + ' ';
  }
  EXPECT_EQ(markers, "OUT 0 IN 10 OUT 20 IN 30 OUT 40 OUT-CONT 50 IN 60 OUT 70 IN OUT 80 IN 90 ");
}

TEST_F(RecorderTest, ClosesAndReportsBroadcastThatExpiredWhileItWasAway) {
  add_segments(source, 2);
  run_for(3s);
  restart_recorder();
  playlists.clear();
  id = "3-a";
  add_segments(add_playlist(kSourceLog, 2, 50), 1);
  run_for(70s);
  EXPECT_EQ(get_summary()["state"], "stopped");
  EXPECT_THAT(get_entries("source"), EndsWith("1.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(Json::parse(destination.get_objects().at("final/broadcasts.json"))["gaps"],
            Json::parse(R"([{"first_sequence": 2, "segment_count": 48}])"));
  EXPECT_EQ(count_events("recording_gap"), 1);
}

TEST_F(RecorderTest, ClosesRecordingOfDeletedChannelOnlyAfterCompleteList) {
  add_segments(source, 2);
  run_for(3s);
  restart_recorder();
  is_recorded = is_list_complete = false;
  run_for(100s);
  EXPECT_EQ(get_summary()["state"], "recording");
  is_list_complete = true;
  run_for(5s);
  EXPECT_EQ(get_summary()["state"], "stopped");
  EXPECT_TRUE(recorder->get_channels().empty());
}

TEST_F(RecorderTest, EndsPlaylistsOffAirAndContinuesThemWithNextSession) {
  add_segments(source, 1);
  run_for(65s);
  EXPECT_EQ(get_summary()["state"], "off_air");
  EXPECT_THAT(get_entries("source"), EndsWith("0.seg\n#EXT-X-ENDLIST\n"));
  add_segments(source, 1);
  run_for(6s);
  EXPECT_THAT(get_entries("source"), EndsWith("0.seg\n#EXTINF:2.000,\n1.seg\n"));
}

TEST_F(RecorderTest, StoresNoBodyThatDiffersFromItsDigest) {
  corrupts_bodies = true;
  add_segments(source, 1);
  run_for(5s);
  EXPECT_FALSE(destination.get_objects().contains("final/1-a/source/0.seg"));
  corrupts_bodies = false;
  run_for(3s);
  EXPECT_THAT(get_entries("source"), EndsWith("0.seg\n"));
}

TEST_F(RecorderTest, CopiesLaterSegmentsWhileOneWriteFails) {
  failing_suffix = "/0.seg";
  add_segments(source, 10);
  run_for(10s);
  EXPECT_TRUE(destination.get_objects().contains("final/1-a/source/9.seg"));
  failing_suffix = "none";
  run_for(5s);
  EXPECT_EQ(test::parse_recorded_playlist(get_file("source/playlist.m3u8")).entries.size(), 10);
}

TEST_F(RecorderTest, LeavesPlaylistsUnchangedIfProgressIsDamaged) {
  add_segments(source, 2);
  run_for(3s);
  const std::string text = get_entries("source");
  get_file(".progress/head").pop_back();
  restart_recorder();
  add_segments(source, 2);
  run_for(5s);
  EXPECT_EQ(get_entries("source"), text);
  EXPECT_EQ(count_events("progress_damaged"), 1);
}

TEST_F(RecorderTest, CopiesRetainedSegmentsAgainAfterDamagedDirectoryIsMoved) {
  for (int count = 0; count < 20; ++count) {
    add_segments(source, 1);
    run_for(3s);
  }
  run_for(65s);  // The index gets the revision, with the state off_air.
  get_file(".progress/head").pop_back();
  add_segments(source, 2);
  run_for(5s);
  remove_directory();
  expect_complete_recording();
}

TEST_F(RecorderTest, ForgetsIntactPagesOfMovedDirectory) {
  add_segments(source, 290);
  run_for(5s);
  get_file(".progress/page-1").pop_back();
  restart_recorder();
  run_for(5s);
  remove_directory();
  expect_complete_recording();
}

TEST_F(RecorderTest, DetectsMovedDirectoryAfterAnotherRecorderPassesItsRevision) {
  add_segments(source, 2);
  run_for(3s);
  failing_suffix = "/head";
  add_segments(source, 2);
  run_for(5s);
  remove_directory();
  failing_suffix = "none";
  Recorder other("", 2);
  floor = 4;
  for (int count = 0; count < 5; ++count) {
    add_segments(source, 1);
    run_for(3s, other);
  }
  floor = 0;
  expect_complete_recording();
}

TEST_F(RecorderTest, IndexDescribesLargestPictureOfRecording) {
  for (const std::uint32_t height : {360, 1080, 180}) {
    set_picture_size(height * 16 / 9, height);
    add_segments(source, 7);
    run_for(3s);
  }
  EXPECT_THAT(get_file("index.m3u8"), HasSubstr("RESOLUTION=1920x1080"));
  remove_directory();
  restart_recorder();  // Its first catalog has all three sizes.
  run_for(5s);
  EXPECT_THAT(get_file("index.m3u8"), HasSubstr("RESOLUTION=1920x1080"));
}

TEST_F(RecorderTest, RefusesDestinationThatIgnoresConditions) {
  ignores_conditions = true;
  EXPECT_THAT(test::get_error_text([&] { run_for(1s); }), HasSubstr("ignores If-None-Match"));
}

TEST_F(RecorderTest, UploadsOfFourHoursAreLinearAndRestartRepeatsNoSegment) {
  constexpr int kHourSegmentCount = 1800;
  pb::LiveEdge& transcoded = add_playlist(2, 0, 0);
  std::vector<std::size_t> hour_sizes;
  for (int hour = 0; hour < 4; ++hour) {
    restart_recorder();
    for (int count = 0; count < kHourSegmentCount; ++count) {
      add_segments(source, 1);
      add_segments(transcoded, 1);
      run_for(2s);
    }
    hour_sizes.push_back(std::exchange(metadata_size, 0));
  }
  has_ended = true;
  run_for(5s);
  EXPECT_EQ(fetch_count, 2 * 4 * kHourSegmentCount);
  EXPECT_EQ(test::parse_recorded_playlist(get_file("720p/playlist.m3u8")).entries.size(),
            4 * kHourSegmentCount);
  // If they were quadratic, the fourth hour would take seven times the first.
  EXPECT_LT(hour_sizes[3], hour_sizes[0] * 5 / 4);
  RecordProperty("hour_sizes", testing::PrintToString(hour_sizes));
}

}  // namespace
}  // namespace vmesh::recording
