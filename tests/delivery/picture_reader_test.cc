#include <gmock/gmock.h>

#include "codec/fmp4.h"
#include "codec/placeholder_tracks.h"
#include "core/digest.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr const char* kEdge = "c4-n2";
constexpr std::int64_t kStartTimeMs = 1'800'000'000'000;

void set_size(pb::SegmentInfo& info, int width, int height) {
  pb::VideoConfig& video = *info.mutable_media()->mutable_config()->mutable_video();
  video.set_width(width);
  video.set_height(height);
}

// A 1080p source and the default ladder, whose segment 0 has just been saved.
class PictureSelectionTest : public testing::Test {
 protected:
  PictureSelectionTest() {
    for (const int height : {1080, 720, 480, 360}) {
      pb::SegmentInfo& info = *live_edges.emplace_back().add_window();
      info.set_duration_us(2'000'000);
      info.mutable_media()->set_unix_time_ms(kStartTimeMs - 2000);
      info.mutable_media()->set_independent(true);
      set_size(info, height * 16 / 9, height);
    }
  }

  pb::SegmentInfo& get_segment(std::size_t index) { return *live_edges[index].mutable_window(0); }

  // Returns "INDEX:WIDTHxHEIGHT", with the index of the rendition.
  [[nodiscard]] std::string describe_selection() const {
    std::vector<const pb::LiveEdge*> pointers;
    pointers.reserve(live_edges.size());
    for (const pb::LiveEdge& live_edge : live_edges) pointers.push_back(&live_edge);
    const auto selection =
        select_picture(pointers, {.unix_time_ms = kStartTimeMs, .next_sequence = 1});
    if (!selection) return "none";
    return fmt::format("{}:{}x{}", selection->number - kSourceLog, selection->width,
                       selection->height);
  }

  std::vector<pb::LiveEdge> live_edges;
};

TEST_F(PictureSelectionTest, TakesTheSmallestRenditionThatFillsTheShapeOfTheInput) {
  EXPECT_EQ(describe_selection(), "3:640x360");
  set_size(get_segment(0), 1440, 1080);
  EXPECT_EQ(describe_selection(), "2:640x480");
  set_size(get_segment(0), 1080, 1920);
  EXPECT_EQ(describe_selection(), "1:360x640");
  set_size(get_segment(0), 320, 180);
  EXPECT_EQ(describe_selection(), "0:320x180");
}

TEST_F(PictureSelectionTest, PrefersTheLargestRenditionWithAKeyframeToALongGop) {
  set_size(get_segment(0), 1080, 1920);
  get_segment(0).mutable_media()->set_independent(false);
  live_edges[1].clear_window();
  EXPECT_EQ(describe_selection(), "2:360x640");
  live_edges.resize(1);
  EXPECT_EQ(describe_selection(), "0:360x640");
}

TEST_F(PictureSelectionTest, SkipsSegmentsWhoseDateIsOldOrInTheFuture) {
  get_segment(3).mutable_media()->set_unix_time_ms(kStartTimeMs - 5001);
  get_segment(2).mutable_media()->set_unix_time_ms(kStartTimeMs + 1001);
  EXPECT_EQ(describe_selection(), "1:640x360");
  for (const std::size_t index : {0, 1}) get_segment(index) = get_segment(3);
  EXPECT_EQ(describe_selection(), "none");
}

// Segment N has the samples "Na " and "Nb ", in a fragment each. A job's JPEG is its samples.
class PictureReaderTest : public testing::Test {
 protected:
  PictureReaderTest() { create_network(1); }

  void create_network(std::uint64_t seed) {
    network = std::make_unique<TestNetwork>(6, 3, seed);
    network->config.set_codec(pb::CODEC_H264);
    network->update_config();
    for (const NodeId& node_id : network->get_node_ids()) {
      network->get_node(node_id).context.set_unix_time_ms(kStartTimeMs);
    }
  }

  void save_segment() {
    pb::LiveEdge& live_edge = network->live_edge;
    auto segment = std::make_shared<pb::Segment>();
    pb::SegmentInfo& info = *segment->mutable_info();
    info.set_sequence(live_edge.next_sequence());
    for (const std::uint64_t index : {2 * info.sequence(), 2 * info.sequence() + 1}) {
      const std::string data = fmt::format("{}{} ", info.sequence(), index % 2 == 0 ? 'a' : 'b');
      pb::SampleTable video;
      pb::SampleTable audio;
      codec::add_sample(video, static_cast<std::int64_t>(index), data.size(), 1);
      video.add_composition_offsets(0);
      if (index % gop_length == 0) video.add_keyframe_indexes(0);
      codec::add_sample(audio, 0, 1, 1);
      segment->mutable_body()->append(codec::create_fragment_header(index, video, audio) + data +
                                      "!");
    }
    info.set_duration_us(2'000'000);
    info.set_size(segment->body().size());
    info.set_digest(compute_digest(segment->body()));
    info.mutable_policy_version()->set_channel(policy_version);
    info.mutable_media()->set_independent(2 * info.sequence() % gop_length == 0);
    info.mutable_media()->set_unix_time_ms(
        kStartTimeMs + (network->get_time().time_since_epoch() - 2s + date_offset) / 1ms);
    set_size(info, 1280, 720);
    if (!has_video) {
      *info.mutable_media()->mutable_config()->mutable_video() =
          codec::create_placeholder_video_config();
    }
    *live_edge.add_window() = info;
    if (live_edge.window_size() > 6) live_edge.mutable_window()->DeleteSubrange(0, 1);
    live_edge.set_next_sequence(info.sequence() + 1);
    network->commit_live_edge(segment);
    for (const NodeId& node_id : network->config.membership().replicas()) {
      network->get_node(node_id).replica.other_live_edges[kSourceLog] = live_edge;
    }
  }

  // On air, it saves segment N after N + 1 intervals.
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= kStep) {
      network->run_for(kStep);
      if (is_on_air && network->get_time().time_since_epoch() % segment_interval == 0s)
        save_segment();
      for (const NodeId& node_id : network->get_node_ids()) {
        ThumbnailScheduler& scheduler = network->get_node(node_id).service.get_thumbnails();
        if (const std::optional<ThumbnailJob> job = scheduler.take_job()) {
          ThumbnailResult result;
          for (const codec::VideoSample& sample : job->samples) result.jpeg += sample.data;
          scheduler.handle_result(result);
          network->execute_effects(node_id);
        }
      }
    }
  }

  RequestId start_request(const NodeId& node_id = kEdge) {
    return network->start_request(node_id, ViewerRequest::Kind::kThumbnail, {}, "");
  }

  // Takes 6 s.
  TimedResponse get_thumbnail() {
    const RequestId request_id = start_request();
    run_for(6s);
    return network->wait_for_response(request_id);
  }

  static constexpr Duration kStep = 20ms;
  std::unique_ptr<TestNetwork> network;
  std::uint64_t gop_length = 2;  // In samples.
  Duration date_offset{};
  Duration segment_interval = 2s;
  std::uint64_t policy_version = 0;
  bool has_video = true;
  bool is_on_air = true;
};

TEST_F(PictureReaderTest, FetchesOneSegmentWithoutASubscription) {
  policy_version = 3;
  run_for(9s);
  const TimedResponse response = get_thumbnail();
  EXPECT_EQ(*response.body, "3a ");
  EXPECT_LT(response.latency, PictureReader::kPollInterval);
  EXPECT_EQ(response.required_policy.channel, 3);
  EXPECT_EQ(network->received_segment_counts[kEdge], 1);
  EXPECT_EQ(network->event_counts["stream_opened"], 0);
}

TEST_F(PictureReaderTest, LongGopIsReadFromItsKeyframeToTheNewestSegment) {
  gop_length = 7;
  run_for(7s);
  EXPECT_EQ(*get_thumbnail().body, "0a 0b 1a 1b 2a ");
  EXPECT_EQ(*get_thumbnail().body, "3b 4a 4b 5a ");
  run_for(4s);
  EXPECT_EQ(*get_thumbnail().body, "10b ");
}

TEST_F(PictureReaderTest, RefusesTheSegmentThatTheTimeoutOfASessionSaves) {
  for (const Duration offset : {0h, -1h, 1h}) {
    create_network(1);
    date_offset = offset;
    is_on_air = true;
    run_for(9s);
    is_on_air = false;
    run_for(9s);
    const RequestId request_id = start_request();
    run_for(1s);
    date_offset -= 10s;  // Its frames arrived before the pause.
    save_segment();
    run_for(6s);
    EXPECT_THAT(*network->wait_for_response(request_id).body, HasSubstr("off_air"));
  }
}

TEST_F(PictureReaderTest, WaitsForASegmentThatBeginsLaterIfDatesAreWrong) {
  for (const Duration offset : {-1h, 1h}) {
    create_network(1);
    date_offset = offset;
    is_on_air = true;
    run_for(9s);
    EXPECT_EQ(*get_thumbnail().body, "5a ");
    is_on_air = false;
    run_for(10s);
    EXPECT_THAT(*get_thumbnail().body, HasSubstr("off_air"));
  }
}

TEST_F(PictureReaderTest, InputAtHalfOfRealTimeHasAPicture) {
  create_network(1);
  segment_interval = 4s;
  date_offset = -1h;
  run_for(11s);
  EXPECT_EQ(*get_thumbnail().body, "3a ");
}

TEST_F(PictureReaderTest, NamesWhyAChannelHasNoPicture) {
  EXPECT_THAT(*get_thumbnail().body, HasSubstr("off_air"));
  is_on_air = false;
  run_for(4s);
  EXPECT_THAT(*get_thumbnail().body, HasSubstr("no segment of the last 5 s"));
  is_on_air = true;
  has_video = false;
  run_for(2s);
  EXPECT_THAT(*get_thumbnail().body, HasSubstr("no_video"));
  network->isolated_cabinets.insert("c4");
  EXPECT_THAT(*get_thumbnail().body, HasSubstr("no quorum"));
}

TEST_F(PictureReaderTest, OverloadedNodeShedsThumbnailsWhileItServesSegments) {
  network->egress_bps[kEdge] = 0.99 * TestNetwork::kUplinkBps;
  run_for(30s);
  EXPECT_THAT(*get_thumbnail().body, HasSubstr("too busy for thumbnails"));
  const RequestId request_id =
      network->send_request(kEdge, {.kind = ViewerRequest::Kind::kSegment,
                                    .channel = "final",
                                    .rendition = "720p",
                                    .sequence = network->live_edge.next_sequence() - 1,
                                    .fragmented_mp4 = true});
  run_for(1s);
  EXPECT_EQ(network->wait_for_response(request_id).status, 200);
  network->egress_bps[kEdge] = 0;
  run_for(30s);
  EXPECT_EQ(*get_thumbnail().body, "32a ");
}

TEST_F(PictureReaderTest, EveryRequestGetsARecentPictureOrAnErrorUnderRandomFaults) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    create_network(seed);
    std::mt19937_64 random(seed);
    const std::vector<NodeId> node_ids = network->get_node_ids();
    gop_length = 1 + random() % 10;
    date_offset = std::array<Duration, 3>{0s, 2500ms, -1h}.at(seed % 3);
    network->max_jitter = 30ms;
    std::map<RequestId, Duration> request_times;
    for (int index = 0; index < 300; ++index) {
      if (index % 30 == 0) {
        network->dead_nodes = {node_ids[random() % node_ids.size()]};
        network->isolated_cabinets = {fmt::format("c{}", random() % 12)};
        network->loss_probability = 0.05 * static_cast<double>(random() % 3);
      }
      request_times[start_request(node_ids[random() % node_ids.size()])] =
          network->get_time().time_since_epoch();
      run_for(200ms);
    }
    network->dead_nodes.clear();
    network->isolated_cabinets.clear();
    network->loss_probability = 0;
    run_for(10s);
    int picture_count = 0;
    for (const auto& [request_id, time] : request_times) {
      const TimedResponse response = network->wait_for_response(request_id);
      EXPECT_LE(response.latency, ThumbnailScheduler::kAttemptTimeout + kStep);
      if (response.status == 503) continue;
      ASSERT_THAT(*response.body, EndsWith(" "));
      const std::size_t offset = response.body->rfind(' ', response.body->size() - 2) + 1;
      const Duration age = time + response.latency - 2s * std::stoi(response.body->substr(offset));
      EXPECT_LE(age + 1s * response.retry_after_s, ThumbnailScheduler::kMaxPictureAge + kStep);
      ++picture_count;
    }
    EXPECT_GT(picture_count, 150);
    EXPECT_EQ(get_thumbnail().status, 200);
  }
}

}  // namespace
}  // namespace vmesh::delivery
