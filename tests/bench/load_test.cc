#include <fmt/format.h>
#include <gtest/gtest.h>

#include "host_health.h"
#include "playback.h"
#include "playlist.h"
#include "reference_codec.h"
#include "session.h"
#include "steering.h"

namespace vmesh::bench {
namespace {

std::string encode_first_segment(const std::string& rendition, std::uint64_t bitrate_bps) {
  const SegmentMetadata metadata{.session_id = 7,
                                 .initial_state = {compute_sha256("demo/" + rendition)},
                                 .salts = std::vector<std::uint64_t>(60)};
  return encode_segment({bitrate_bps, 30}, metadata, [](std::uint64_t frame_index) {
    std::string key;
    append_integer(key, 7, 8);
    append_integer(key, frame_index, 8);
    return compute_shake128(key, 25000);
  });
}

std::string format_digest(const std::string& body) {
  const std::string digest = compute_sha256(body);
  return fmt::format("{:02x}",
                     fmt::join(std::vector<unsigned char>(digest.begin(), digest.end()), ""));
}

TEST(HostHealthTest, WithdrawsHostFromTenSecondsOfSilenceUntilItAnswers) {
  HostHealth health;
  health.record_attempt("a", 1);
  health.record_attempt("a", 9);
  EXPECT_FALSE(health.is_withdrawn("a", 10.9));
  EXPECT_TRUE(health.is_withdrawn("a", 11));
  EXPECT_FALSE(health.is_withdrawn("b", 11));
  health.record_answer("a");
  EXPECT_FALSE(health.is_withdrawn("a", 12));
}

TEST(ReferenceCodecTest, MatchesTestVectors) {
  EXPECT_EQ(format_digest(encode_first_segment("source", 0)),
            "9f51b2033f11b7d0457d0c3b357eab024eb4508bb8c780de245e3179099c3ce5");
  EXPECT_EQ(format_digest(encode_first_segment("720p", 3000000)),
            "1e93ae1e428d90ba7e52ebdf1451e7d5de79de4ff1cc3c90e7a92255987ec2d5");
}

TEST(ReferenceCodecTest, ParsesOnlyCompleteSegments) {
  const std::string body = encode_first_segment("720p", 3000000);
  EXPECT_EQ(parse_segment(body).value().final_state.rate_debt, -5781);
  EXPECT_FALSE(parse_segment(body.substr(0, body.size() - 1)));
  EXPECT_FALSE(parse_segment(body.substr(0, 80)));
  EXPECT_FALSE(parse_segment(body + "x"));
}

TEST(SessionTest, ReplacesOnlyFramesAfterResumePoint) {
  const ChannelPlan channel{.fps = 30, .keyframe_ratio = 4, .bitrates_bps = {504000}};
  const Session original{.channel = &channel};
  const Session resumed{.channel = &channel, .versions = {{0, 0}, {10, 2}}};
  EXPECT_EQ(original.generate_payload(0).size(), 8000);
  EXPECT_EQ(original.generate_payload(1).size(), 2000);
  EXPECT_EQ(original.generate_payload(9), resumed.generate_payload(9));
  EXPECT_NE(original.generate_payload(10), resumed.generate_payload(10));
}

TEST(PlaylistTest, ResolvesListedAndOlderSegments) {
  const MediaPlaylist playlist =
      parse_media_playlist(
          "#EXTM3U\r\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:5\n"
          "#EXTINF:0.5,\n5.seg\n#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n6.seg?x=1\n")
          .value();
  const Url base{{"127.0.0.1", 80}, "/live/a/720p/playlist.m3u8", "token=t"};
  EXPECT_EQ(base.resolve_reference("../720p.2/playlist.m3u8?a").path,
            "/live/a/720p.2/playlist.m3u8");
  EXPECT_EQ(base.resolve_reference("../../../../a").path, "/a");
  EXPECT_EQ(base.replace_directory_name("720p.2").path, "/live/a/720p.2/playlist.m3u8");
  EXPECT_EQ(playlist.get_end_sequence(), 7);
  EXPECT_EQ(playlist.entries[1].discontinuity_sequence, 1);
  EXPECT_EQ(playlist.get_segment_url(base, 6).query, "x=1");
  EXPECT_EQ(playlist.get_segment_url(base, 2).path, "/live/a/720p/2.seg");
}

TEST(PlaylistTest, RejectsSegmentLongerThanTargetDuration) {
  EXPECT_FALSE(parse_media_playlist("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2.6,\n0.seg\n"));
}

TEST(PlaylistTest, ResolvesAbsoluteAndRelativeVariants) {
  const auto [variants, steering_url] = parse_multivariant_playlist(
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n720p.2/playlist.m3u8\n"
      "#EXT-X-STREAM-INF:BANDWIDTH=1\nhttp://127.0.0.2:81/live/a/360p/playlist.m3u8?t=1\n",
      {{"127.0.0.1", 80}, "/live/a/index.m3u8", ""});
  ASSERT_EQ(variants.size(), 2);
  EXPECT_EQ(variants[0].url.get_directory_name(), "720p.2");
  EXPECT_EQ(variants[1].url.endpoint, (Endpoint{"127.0.0.2", 81}));
  EXPECT_EQ(variants[1].url.add_blocking_sequence(3).query, "t=1&_HLS_msn=3");
  EXPECT_FALSE(steering_url);
}

TEST(EventLoopTest, OmitsTimersFromTheLatenessOnlyAfterItsEnd) {
  const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
  EventLoop loop(now.count(), 1);
  loop.end_lateness_at(1e6);
  Timer timer(loop, [] {});
  const auto fire_timer = [&] {
    timer.schedule_after(0);
    // On a slow machine, a short timeout ends before the loop's first iteration.
    for (Seconds timeout = 0.001; timer.is_linked(); timeout *= 2) {
      loop.run_until(loop.get_time() + timeout);
    }
  };
  fire_timer();
  const auto buckets = loop.get_lateness().get_buckets();
  EXPECT_FALSE(buckets.empty());
  loop.end_lateness_at(0);
  fire_timer();
  EXPECT_EQ(loop.get_lateness().get_buckets(), buckets);
}

TEST(SteeringTest, OrdersListedAndClonedPathwaysByPriority) {
  const auto [listed, steering_url] = parse_multivariant_playlist(
      "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"steering.json?listed=a.b\",PATHWAY-ID=\"a\"\n"
      "#EXT-X-STREAM-INF:PATHWAY-ID=\"a\"\nhttp://127.0.0.2:81/live/a/360p/playlist.m3u8\n"
      "#EXT-X-STREAM-INF:PATHWAY-ID=\"b\"\nhttp://127.0.0.3:82/live/a/360p/playlist.m3u8\n",
      {{"127.0.0.1", 80}, "/live/a/index.m3u8", ""});
  EXPECT_EQ(steering_url.value().query, "listed=a.b");
  const auto manifest = parse_steering_manifest(
      R"({"VERSION": 1, "TTL": 5, "PATHWAY-PRIORITY": ["c", "a"], "PATHWAY-CLONES":
          [{"ID": "c", "BASE-ID": "b", "URI-REPLACEMENT": {"HOST": "127.0.0.4"}}]})");
  const std::vector<Variant> variants = steer_variants(listed, manifest.value());
  ASSERT_EQ(variants.size(), 2);
  EXPECT_EQ(variants[0].pathway, "c");
  EXPECT_EQ(variants[0].url.endpoint, (Endpoint{"127.0.0.4", 82}));
  EXPECT_EQ(variants[1].url.endpoint, (Endpoint{"127.0.0.2", 81}));
}

TEST(SteeringTest, RejectsManifestWithoutPathways) {
  EXPECT_FALSE(parse_steering_manifest(R"({"VERSION": 1, "TTL": 5, "PATHWAY-PRIORITY": []})"));
  EXPECT_FALSE(parse_steering_manifest(R"({"VERSION": 1, "TTL": 5})"));
  EXPECT_FALSE(parse_steering_manifest("not JSON"));
}

TEST(PlaylistTest, HttpsVariantUsesTls) {
  const Url url = Url{}.resolve_reference("https://edge/live/a/360p/playlist.m3u8");
  EXPECT_EQ(url.resolve_reference("1.seg").endpoint, (Endpoint{"edge", 443, true}));
}

TEST(PlaybackTest, StallsOnlyAfterStartedBufferIsEmpty) {
  Experience experience;
  Playback playback(10, 1000);
  playback.advance_to(11, experience);
  playback.add_segment(2, 500);
  playback.advance_to(14, experience);
  EXPECT_DOUBLE_EQ(experience.requested_s, 4);
  EXPECT_DOUBLE_EQ(experience.played_s, 2);
  EXPECT_DOUBLE_EQ(experience.stalled_s, 1);
  EXPECT_DOUBLE_EQ(experience.played_bits / experience.preferred_bits, 0.5);
}

}  // namespace
}  // namespace vmesh::bench
