#include <gmock/gmock.h>

#include <list>
#include <numeric>
#include <random>

#include "support/media_frames.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

constexpr int kGopFrameCount = 50;
constexpr Duration kFrameInterval = 40ms;
constexpr std::int64_t kFrameTicks = 3600;
constexpr std::int64_t kFrameSampleCount = 1920;

// An encoder's connection. Pictures and audio packets contain their index in the event.
struct Publisher {
  NodeId node;
  std::string role = "main";  // Empty for a client that resumes its session.
  char bitstream = 'm';
  int keyframe_phase = 0;
  int delay = 0;        // In frames.
  int audio_delay = 0;  // Behind the video, in frames.
  std::uint64_t session_id = 1;
  std::optional<int> start_picture;  // By default, the event's current one.
  bool has_still_picture = false;    // Its pictures repeat after two GOPs.
  bool has_audio = true;
  std::string hello_fields;
  int lost_picture = -1;  // Hold frames replace it and the rest of its GOP.
  bool reports_loss = true;
  int audio_drift = 0;  // Added to each audio pts, in samples.

  bool is_sending = true;  // Otherwise its frames wait, as in a socket.
  ConnectionId connection_id = 0;
  int first_picture = 0;
  int next_picture = 0;
  std::int64_t next_packet = 0;
};

struct Output {
  std::vector<int> pictures;
  std::string bitstreams;  // Of each run of pictures.
  std::vector<int> packets;
  int timing_error_count = 0;  // Pictures and packets that do not start where the previous ends.
  pb::FrameState state;
  int takeover_count = 0;
};

std::vector<int> create_range(int begin, int end) {
  std::vector<int> values(end - begin);
  std::iota(values.begin(), values.end(), begin);
  return values;
}

const Duration kBatchDuration = Settings().frame_batch_duration;

class PublisherCluster : public ScriptedCluster {
 public:
  explicit PublisherCluster(bool is_transcoded = false) {
    for (auto& [node_id, node] : nodes) node.settings.frame_batch_duration = kBatchDuration;
    config.set_codec(pb::CODEC_H264);
    config.mutable_renditions(0)->add_candidates("x");
    if (is_transcoded) {
      *config.add_renditions() = config.renditions(0);
      config.mutable_renditions(1)->set_name("720p");
      config.mutable_renditions(1)->set_bitrate_bps(1000);
    }
    drop_filter = [this](const NodeId& /*source*/, const SendMessage& send) {
      if (send.message.log_number() != kFrameLog) return false;
      for (const pb::Record& record : send.message.log().append_request().records()) {
        records_[{record.epoch(), record.index()}] = record;
      }
      return false;
    };
    start_cluster();
  }

  // The publisher starts at its next keyframe.
  Publisher& connect(Publisher settings) {
    Publisher& publisher = publishers_.emplace_back(std::move(settings));
    publisher.connection_id = publishers_.size();
    publisher.first_picture = publisher.start_picture.value_or(picture_count);
    while (publisher.first_picture % kGopFrameCount != publisher.keyframe_phase)
      ++publisher.first_picture;
    publisher.next_picture = publisher.first_picture;
    publisher.next_packet = (publisher.first_picture * kFrameSampleCount + 1023) / 1024;
    send(publisher, ingest::kHello,
         fmt::format(R"({{"version":1,"channel":"live","stream_key":"key","codec":"h264",)"
                     R"("attempt":{},"session_id":{}{}{}}})",
                     publisher.connection_id, publisher.session_id, publisher.hello_fields,
                     publisher.role.empty() ? "" : R"(,"role":")" + publisher.role + '"'));
    return publisher;
  }

  void send(const Publisher& publisher, std::uint8_t type, const std::string& body = {}) {
    if (!is_closed(publisher))
      deliver_input(publisher.node, IngestMessage{publisher.connection_id, type, body});
  }

  void run_event(Duration duration) {
    for (auto count = duration / kFrameInterval; count > 0; --count) {
      ++picture_count;
      for (Publisher& publisher : publishers_) {
        while (publisher.is_sending && publisher.next_picture < picture_count - publisher.delay)
          send_frame(publisher);
      }
      advance_time(kFrameInterval);
    }
  }

  bool is_closed(const Publisher& publisher) {
    return nodes[publisher.node].closed_connections.contains(publisher.connection_id);
  }
  const SendIngest& get_last_reply(const Publisher& publisher) {
    return nodes[publisher.node].ingest_replies[publisher.connection_id].back();
  }

  bool has_ready(const Publisher& publisher) {
    return std::ranges::any_of(
        nodes[publisher.node].ingest_replies[publisher.connection_id],
        [](const SendIngest& reply) { return reply.type == ingest::kReady; });
  }

  std::string show_channel() {
    deliver_input("z", ChannelStatusRequest{1, "live"});
    advance_time(130ms);
    return nodes["z"].admin_response.json;
  }

  // Reads the frame log of replica a.
  Output read_log() {
    const pb::LogSummary tail = get_log_status("a", kFrameLog).tail();
    std::deque<const pb::Record*> records;
    for (std::uint64_t epoch = tail.epoch(), index = tail.index(); index > 0; --index) {
      records.push_front(&records_.at({epoch, index}));
      epoch = records.front()->previous_epoch();
    }
    Output output{.state = tail.state().frames()};
    pb::MediaFrame frame;
    std::int64_t next_dts = 0;
    std::int64_t next_pts = 0;
    for (const pb::Record* record : records) {
      output.takeover_count += record->epoch_start().cause() == "publisher_takeover" ? 1 : 0;
      if (!record->has_frame() || !frame.ParseFromString(record->frame().payload())) continue;
      for (const pb::AudioPacket& packet : frame.audio()) {
        output.packets.push_back(std::stoi(packet.data()));
        output.timing_error_count +=
            std::exchange(next_pts, packet.pts() + 1024) != packet.pts() ? 1 : 0;
      }
      if (frame.has_hold_time()) continue;
      const std::string& data = frame.video().data();
      if (!output.bitstreams.ends_with(data[5])) output.bitstreams += data[5];
      output.pictures.push_back(std::stoi(data.substr(6)));
      output.timing_error_count +=
          std::exchange(next_dts, frame.video().dts() + kFrameTicks) != frame.video().dts() ? 1 : 0;
    }
    return output;
  }

  // The log has the event up to `missing_count` pictures ago, as if from one connection.
  void expect_seamless_log(int missing_count = 0) {
    advance_time(kBatchDuration);
    const Output output = read_log();
    EXPECT_EQ(output.pictures, create_range(0, picture_count - missing_count));
    EXPECT_EQ(output.packets, create_range(0, static_cast<int>(output.packets.size())));
    EXPECT_GT(output.packets.size(), output.pictures.size());
    EXPECT_EQ(output.timing_error_count, 0);
    EXPECT_EQ(output.state.discontinuity_sequence(), 0);
  }

  int picture_count = 0;

  bool is_paused(const Publisher& publisher) {
    return nodes[publisher.node].paused_connections.contains(publisher.connection_id);
  }

  // Sends as much of `duration` as the node reads at once. Returns the number of frames.
  int send_burst(Publisher& publisher, Duration duration) {
    int count = 0;
    for (; count < duration / kFrameInterval && !is_paused(publisher); ++count)
      send_frame(publisher);
    return count;
  }

  void send_frame(Publisher& publisher) {
    const int picture = publisher.next_picture++;
    const int index = picture - publisher.first_picture;
    pb::MediaFrame frame =
        create_video_frame(index * kFrameTicks, kFrameTicks, index % kGopFrameCount == 0);
    frame.mutable_video()->set_data(
        fmt::format("{0}{0}{0}\x08\x65{1}{2:06}", '\0', publisher.bitstream,
                    publisher.has_still_picture ? picture % (2 * kGopFrameCount) : picture));
    if (publisher.lost_picture >= 0 && picture >= publisher.lost_picture &&
        picture / kGopFrameCount == publisher.lost_picture / kGopFrameCount) {
      frame.clear_video();
      frame.set_hold_time(index * kFrameTicks);
      frame.set_reports_loss(picture == publisher.lost_picture && publisher.reports_loss);
    }
    // A connection that starts later has its own rounding error.
    const std::int64_t origin =
        publisher.first_picture * kFrameSampleCount + publisher.first_picture % 7;
    for (; publisher.has_audio &&
           publisher.next_packet * 1024 <= (picture - publisher.audio_delay) * kFrameSampleCount;
         ++publisher.next_packet) {
      pb::AudioPacket& packet = *frame.add_audio();
      packet.set_data(std::to_string(publisher.next_packet));
      packet.set_pts(publisher.next_packet * 1024 - origin + publisher.audio_drift);
      packet.set_sample_count(1024);
    }
    send(publisher, ingest::kFrame, ingest::encode_frame_index(index) + frame.SerializeAsString());
  }

 private:
  std::list<Publisher> publishers_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, pb::Record> records_;  // By epoch and index.
};

class BufferedSessionTest : public testing::Test, public PublisherCluster {
 protected:
  explicit BufferedSessionTest(bool is_transcoded = false) : PublisherCluster(is_transcoded) {}

  void lose_node(Publisher& publisher) {
    isolated_nodes.insert(publisher.node);
    publisher.is_sending = false;
  }
};

TEST_F(BufferedSessionTest, SurvivesAnOutageOfItsNodeOrOfTheQuorum) {
  const Publisher& publisher = connect({"d"});
  for (const std::set<NodeId>& node_ids : {std::set<NodeId>{"d"}, {"b", "c"}}) {
    run_event(1s);
    const std::string acknowledgement = get_last_reply(publisher).body;
    isolated_nodes = node_ids;
    run_event(4s);
    EXPECT_EQ(get_last_reply(publisher).body, acknowledgement);
    isolated_nodes.clear();
    run_event(1s);
    EXPECT_EQ(get_last_reply(publisher).body, ingest::encode_frame_index(picture_count));
  }
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, SavesTheFramesOfAnInputThatEndsDuringAnOutage) {
  const Publisher& publisher = connect({"d"});
  run_event(1s);
  isolated_nodes = {"d"};
  run_event(2s);
  send(publisher, ingest::kEnd);
  isolated_nodes.clear();
  advance_time(1s);
  EXPECT_EQ(get_last_reply(publisher).type, ingest::kEnd);
  EXPECT_FALSE(read_log().state.open());
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, ChannelEndSavesEveryFrameAndClosesBothPublishers) {
  const Publisher& main = connect({"d"});
  const Publisher& backup = connect({"y", "backup"});
  run_event(3s);
  config.set_end_count(1);
  publish_config();
  advance_time(100ms);
  run_event(4s);
  expect_seamless_log(100);
  EXPECT_TRUE(read_log().state.broadcast().ended());
  EXPECT_THAT(show_channel(), HasSubstr(R"("state":"ended")"));
  for (const Publisher* publisher : {&main, &backup}) {
    EXPECT_THAT(get_last_reply(*publisher).body, HasSubstr("vmesh channel end"));
  }
  connect({"y", "backup"});
  run_event(4s);
  EXPECT_EQ(read_log().state.broadcast().number(), 1);
}

TEST(ClosedSessionTest, ImmediateReconnectionLosesNoFrame) {
  for (const char* node_id : {"d", "y"}) {
    PublisherCluster cluster;
    Publisher& closed = cluster.connect({"d"});
    cluster.send_burst(closed, 3 * kFrameInterval);
    cluster.send(closed, ingest::kEnd);
    const Publisher& next = cluster.connect({node_id});
    cluster.advance_time(500ms);
    EXPECT_EQ(cluster.read_log().pictures, create_range(0, 3)) << node_id;
    EXPECT_EQ(cluster.get_last_reply(next).type, ingest::kReady);
  }
}

TEST(ClosedSessionTest, ReconnectionAfterAnOutageLosesNoFrame) {
  PublisherCluster cluster;
  const Publisher& closed = cluster.connect({"d"});
  cluster.run_event(1s);
  cluster.isolated_nodes = {"d"};
  cluster.run_event(3s);
  cluster.send(closed, ingest::kEnd);
  cluster.isolated_nodes.clear();
  const Publisher& next = cluster.connect({"d"});
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.read_log().pictures, create_range(0, 100));
  EXPECT_EQ(cluster.get_last_reply(next).type, ingest::kReady);
}

TEST(ClosedSessionTest, ReconnectionWaitsForFramesThatThePacerDelays) {
  PublisherCluster cluster;
  Publisher& first = cluster.connect({"d"});
  const int first_count = cluster.send_burst(first, 10s);
  cluster.send(first, ingest::kEnd);
  Publisher& closed = cluster.connect({.node = "d", .start_picture = first_count});
  cluster.advance_time(100ms);
  // The node has read these before it paused the connection.
  for (int count = 0; count < 100; ++count) cluster.send_frame(closed);
  cluster.send(closed, ingest::kEnd);
  const Publisher& next = cluster.connect({"d"});
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.read_log().pictures, create_range(0, first_count + 100));
  EXPECT_EQ(cluster.get_last_reply(next).type, ingest::kReady);
}

// Delivers the frames before `end_picture` as fast as the node reads them, and then END, as the
// socket buffers of a closed connection do. Returns the time until `successor` has READY.
Duration drain_backlog(PublisherCluster& cluster, Publisher& publisher, int end_picture,
                       const Publisher& successor) {
  Duration elapsed{};
  for (; elapsed < 60s && !cluster.has_ready(successor); elapsed += 10ms) {
    while (publisher.next_picture < end_picture && !cluster.is_paused(publisher) &&
           !cluster.is_closed(publisher)) {
      cluster.send_frame(publisher);
      if (publisher.next_picture == end_picture) cluster.send(publisher, ingest::kEnd);
    }
    cluster.advance_time(10ms);
  }
  return elapsed;
}

TEST(ClosedSessionTest, ReconnectionWaitsForUnreadFrames) {
  for (const char* node_id : {"d", "y"}) {
    for (const Duration read_duration : {2s, 60s}) {  // The pacer pauses the second.
      PublisherCluster cluster;
      Publisher& closed = cluster.connect({"d"});
      cluster.send_burst(closed, read_duration);
      const Publisher& next = cluster.connect({node_id});
      cluster.advance_time(200ms);
      EXPECT_LT(drain_backlog(cluster, closed, 600, next), 16s);
      EXPECT_EQ(cluster.read_log().pictures, create_range(0, 600)) << node_id;
    }
  }
}

TEST(ClosedSessionTest, ReconnectionWaitsForAnAnnouncedEnd) {
  PublisherCluster cluster;
  Publisher& closed = cluster.connect({"d"});
  cluster.run_event(1s);
  cluster.send(closed, ingest::kKeepalive);
  const Publisher& next = cluster.connect({.node = "y", .start_picture = 1000});
  cluster.run_event(4s);
  cluster.send(closed, ingest::kEnd);
  cluster.advance_time(300ms);
  EXPECT_EQ(cluster.read_log().pictures, create_range(0, 125));
  EXPECT_TRUE(cluster.has_ready(next));
}

TEST(ClosedSessionTest, ReconnectionReplacesAnEndlessPacedPublisher) {
  for (const char* node_id : {"d", "y"}) {
    PublisherCluster cluster;
    Publisher& old = cluster.connect({"d"});
    cluster.send_burst(old, 60s);
    EXPECT_LT(drain_backlog(cluster, old, INT_MAX, cluster.connect({node_id})), 3s) << node_id;
  }
}

TEST(ClosedSessionTest, ReconnectionReplacesALivePublisherAtThePacersLimit) {
  PublisherCluster cluster;
  Publisher& old = cluster.connect({"d"});
  cluster.picture_count = cluster.send_burst(old, 60s);
  const Publisher& next = cluster.connect({.node = "y", .start_picture = 1000});
  cluster.run_event(3s);
  EXPECT_TRUE(cluster.has_ready(next));
}

TEST(ClosedSessionTest, ReconnectionReplacesAPublisherAboveTwiceRealTime) {
  for (const char* node_id : {"d", "y"}) {
    for (const Duration media_per_step : {200ms, 320ms, 800ms}) {  // 2.5, 4 and 10 times.
      PublisherCluster cluster;
      Publisher& old = cluster.connect({"d"});
      cluster.send_burst(old, 2s);
      const Publisher& next = cluster.connect({node_id});
      for (Duration elapsed{}; elapsed < 3s; elapsed += 80ms) {
        cluster.send_burst(old, media_per_step);
        cluster.advance_time(80ms);
      }
      EXPECT_TRUE(cluster.has_ready(next)) << node_id << " " << media_per_step / 1ms;
    }
  }
}

TEST(ClosedSessionTest, SuccessorStopsWaitingBeforeItsBufferOverflows) {
  for (const char* node_id : {"d", "y"}) {
    PublisherCluster cluster;
    Publisher& closed = cluster.connect({"d"});
    cluster.send_burst(closed, 60s);
    const Publisher& next = cluster.connect({node_id});
    cluster.advance_time(200ms);
    cluster.send_burst(closed, 20s);
    cluster.send(closed, ingest::kEnd);
    cluster.advance_time(5s);
    ASSERT_FALSE(cluster.has_ready(next));
    cluster.send(next, ingest::kKeepalive, "buffer_filling");
    cluster.advance_time(200ms);
    EXPECT_TRUE(cluster.has_ready(next)) << node_id;
  }
}

TEST(ClosedSessionTest, BufferReportAfterReadyAnnouncesNoEnd) {
  PublisherCluster cluster;
  const Publisher& live = cluster.connect({"d"});
  cluster.run_event(1s);
  cluster.send(live, ingest::kKeepalive, "buffer_filling");
  cluster.run_event(1s);
  EXPECT_FALSE(cluster.is_closed(live));
  const Publisher& next = cluster.connect({"y"});
  cluster.run_event(200ms);
  EXPECT_TRUE(cluster.has_ready(next));
}

TEST(ClosedSessionTest, DelayedClaimOfAnOlderConnectionDoesNotFenceANewerOne) {
  for (const bool is_older_delayed : {false, true}) {
    PublisherCluster cluster;
    std::set<NodeId> delayed_nodes = {"d", "y"};
    cluster.drop_filter = [&](const NodeId& source, const SendMessage& send) {
      return send.message.log().has_lease_request() && delayed_nodes.contains(source);
    };
    const Publisher& older = cluster.connect({"d"});
    cluster.advance_time(1s);
    const Publisher& newer = cluster.connect({.node = "y", .session_id = 2});
    cluster.advance_time(100ms);
    delayed_nodes.erase(is_older_delayed ? "y" : "d");
    cluster.advance_time(200ms);
    delayed_nodes.clear();
    cluster.advance_time(500ms);
    cluster.run_event(2s);
    EXPECT_THAT(cluster.get_last_reply(older).body, HasSubstr("fenced")) << is_older_delayed;
    EXPECT_FALSE(cluster.is_closed(newer)) << is_older_delayed;
    EXPECT_EQ(cluster.get_last_reply(newer).type, ingest::kAck) << is_older_delayed;
  }
}

TEST(ClosedSessionTest, BacklogOfALostNodeDelaysASuccessorForOneLease) {
  PublisherCluster cluster;
  cluster.send_burst(cluster.connect({"d"}), 60s);
  cluster.advance_time(200ms);
  cluster.isolated_nodes = {"d"};
  const Publisher& next = cluster.connect({"y"});
  cluster.advance_time(Settings().lease_duration + 200ms);
  EXPECT_TRUE(cluster.has_ready(next));
}

TEST(ClosedSessionTest, OnlyTheLaterOfTwoConnectionsReplacesTheOther) {
  for (const bool is_older_delayed : {false, true}) {
    PublisherCluster cluster;
    cluster.isolated_nodes = {"d", "y"};
    const Publisher& older = cluster.connect({"d"});
    cluster.advance_time(1s);
    const Publisher& newer = cluster.connect({"y"});
    cluster.advance_time(1s);
    cluster.isolated_nodes.erase(is_older_delayed ? "y" : "d");
    cluster.advance_time(200ms);
    cluster.isolated_nodes.clear();
    cluster.advance_time(200ms);  // For READY.
    cluster.run_event(2s);
    EXPECT_THAT(cluster.get_last_reply(older).body, HasSubstr("fenced"));
    EXPECT_FALSE(cluster.is_closed(newer)) << is_older_delayed;
  }
}

TEST_F(BufferedSessionTest, ChannelEndInAnOutageSavesTheBuffer) {
  const Publisher& publisher = connect({"d"});
  run_event(1s);
  isolated_nodes = {"d"};
  run_event(2s);
  config.set_end_count(1);
  publish_config();
  advance_time(2s);
  isolated_nodes.clear();
  advance_time(1s);
  expect_seamless_log();
  EXPECT_TRUE(read_log().state.broadcast().ended());
  EXPECT_THAT(get_last_reply(publisher).body, HasSubstr("vmesh channel end"));
}

TEST_F(BufferedSessionTest, ChannelEndWaitsForTheNodeOfAnUnresumableClient) {
  connect({.node = "d", .role = "", .hello_fields = R"(,"resumable":false)"});
  run_event(1s);
  advance_time(200ms);
  isolated_nodes = {"d"};
  config.set_end_count(1);
  publish_config();
  advance_time(4s);
  EXPECT_TRUE(read_log().state.open());
  advance_time(7s);
  EXPECT_TRUE(read_log().state.broadcast().ended());
}

class UnresumableClientTest : public BufferedSessionTest {
 protected:
  // The node has received 10 frames that no replica has.
  void SetUp() override {
    Publisher& client = connect({.node = "d", .role = "", .hello_fields = R"(,"resumable":false)"});
    run_event(1s);
    advance_time(kBatchDuration);
    isolated_nodes = {"d"};
    run_event(400ms);
    client.is_sending = false;
    advance_time(1s);
  }

  void end_outage() {
    advance_time(2s);
    isolated_nodes.clear();
    advance_time(2s);
  }
};

TEST_F(UnresumableClientTest, ChannelEndInAnOutageSavesTheReceivedFrames) {
  config.set_end_count(1);
  publish_config();
  end_outage();
  expect_seamless_log();
  EXPECT_TRUE(read_log().state.broadcast().ended());
}

TEST_F(UnresumableClientTest, InterruptedResendingRepeatsNoFrame) {
  for (Duration duration = 10ms; duration < 150ms; duration += 20ms) {
    isolated_nodes = {"a"};
    advance_time(duration);
    isolated_nodes = {"d"};
    advance_time(800ms);
  }
  end_outage();
  expect_seamless_log();
}

TEST_F(UnresumableClientTest, FramesAreDiscardedAfterAnotherReady) {
  const Publisher& client = connect({.node = "y", .role = ""});
  advance_time(200ms);
  ASSERT_EQ(get_last_reply(client).body, ingest::encode_frame_index(25));
  deliver_input("y", IngestClosed{client.connection_id});
  end_outage();
  expect_seamless_log(10);
}

TEST_F(UnresumableClientTest, FramesAreDiscardedAfterAKeyRotation) {
  config.set_stream_key_hash(hash_stream_key("other"));
  publish_config();
  end_outage();
  expect_seamless_log(10);
}

TEST_F(BufferedSessionTest, ChannelEndWithoutTheIngestNodeTakesTheSessionTimeout) {
  Publisher& publisher = connect({"d"});
  run_event(1s);
  lose_node(publisher);
  config.set_end_count(1);
  publish_config();
  advance_time(11s);
  EXPECT_TRUE(read_log().state.broadcast().ended());
}

TEST(ClosedSessionTest, ChannelEndWithoutTheIngestNodeRefusesNoNewPublisher) {
  for (const std::string role : {"", "main", "backup"}) {
    PublisherCluster cluster;
    cluster.connect({"d"});
    cluster.run_event(1s);
    cluster.isolated_nodes = {"d"};
    cluster.config.set_end_count(1);
    cluster.publish_config();
    cluster.advance_time(1s);
    const Publisher& next = cluster.connect({.node = "y", .role = role, .session_id = 2});
    cluster.advance_time(role == "backup" ? 10s : 1s);
    EXPECT_EQ(cluster.get_last_reply(next).type, ingest::kReady) << role;
    EXPECT_TRUE(cluster.read_log().state.broadcast().ended()) << role;
  }
}

TEST(ClosedSessionTest, LastEndNamesALostQuorum) {
  for (const char* role : {"", "main"}) {
    PublisherCluster cluster;
    cluster.connect({"d", role});
    cluster.run_event(1s);
    cluster.isolated_nodes = {"b", "c"};
    cluster.run_event(12s);
    cluster.isolated_nodes.clear();
    cluster.advance_time(13s);
    EXPECT_THAT(cluster.show_channel(), HasSubstr("ingest_lost")) << role;
  }
}

TEST(ClosedSessionTest, LastEndNamesADisconnectedPublisher) {
  for (const char* role : {"", "main"}) {
    PublisherCluster cluster;
    const Publisher& publisher = cluster.connect({"d", role});
    cluster.run_event(1s);
    cluster.deliver_input("d", IngestClosed{publisher.connection_id});
    cluster.advance_time(13s);
    EXPECT_THAT(cluster.show_channel(), HasSubstr(R"("cause":"broadcaster_gone")")) << role;
  }
}

TEST_F(BufferedSessionTest, LastEndDistinguishesAnImpliedEnd) {
  const Publisher& publisher = connect({"d"});
  run_event(1s);
  send(publisher, ingest::kEnd, "disconnected");
  advance_time(1s);
  EXPECT_EQ(get_last_reply(publisher).type, ingest::kEnd);
  EXPECT_THAT(show_channel(), HasSubstr(R"("cause":"broadcaster_gone")"));
}

TEST(ClosedSessionTest, LastEndNamesAKeyRotation) {
  for (const char* role : {"", "main"}) {
    PublisherCluster cluster;
    cluster.connect({"d", role});
    cluster.run_event(1s);
    cluster.config.set_stream_key_hash(hash_stream_key("other"));
    cluster.publish_config();
    cluster.advance_time(13s);
    EXPECT_THAT(cluster.show_channel(), HasSubstr("key_rotated"));
  }
}

TEST(ClosedSessionTest, SuspensionEndsTheSessionAtOnceAlthoughABackupWaits) {
  PublisherCluster cluster;
  cluster.connect({"d"});
  cluster.connect({"y", "backup"});
  cluster.run_event(3s);
  cluster.config.set_suspended(true);
  cluster.publish_config();
  cluster.advance_time(500ms);
  const pb::FrameState state = cluster.read_log().state;
  EXPECT_FALSE(state.open());
  EXPECT_EQ(state.end().cause(), pb::SessionEnd::CAUSE_SUSPENDED);
}

TEST_F(BufferedSessionTest, GivesUpAfterTheSessionTimeout) {
  const Publisher& publisher = connect({"d"});
  run_event(1s);
  isolated_nodes = {"d"};
  run_event(9s);
  EXPECT_FALSE(is_closed(publisher));
  run_event(2s);
  EXPECT_THAT(get_last_reply(publisher).body, HasSubstr("no quorum of replicas"));
}

TEST_F(BufferedSessionTest, PausesTheClientWhenTheBufferIsFull) {
  const Publisher& publisher = connect({"d"});
  isolated_nodes = {"d"};
  advance_time(1s);
  pb::MediaFrame frame = create_video_frame(0, kFrameTicks, true);
  frame.add_audio()->set_data(std::string(1 << 20, 'x'));
  frame.mutable_audio(0)->set_sample_count(1024);
  for (int index = 0; index < 48; ++index) {
    ASSERT_TRUE(nodes["d"].paused_connections.empty());
    send(publisher, ingest::kFrame, ingest::encode_frame_index(index) + frame.SerializeAsString());
    advance_time(100ms);  // Stays below the bitrate limit.
  }
  EXPECT_FALSE(nodes["d"].paused_connections.empty());
}

TEST_F(BufferedSessionTest, NewerPublisherFencesOneThatIsCutOff) {
  const Publisher& old = connect({"d"});
  run_event(2s);
  isolated_nodes = {"d"};
  Publisher& newer = connect({"y", "main", 'n'});
  run_event(1s);
  lose_node(newer);  // The old publisher finds a vacant lease.
  run_event(1s);
  isolated_nodes.erase("d");
  run_event(1s);
  EXPECT_THAT(get_last_reply(old).body, HasSubstr("fenced"));
  EXPECT_EQ(read_log().bitstreams, "mn");
}

TEST_F(BufferedSessionTest, PublisherThatReconnectsWithItsSessionIdFencesItsOldConnection) {
  Publisher& old = connect({"d"});
  run_event(2s);
  old.is_sending = false;
  connect({.node = "y", .bitstream = 'n', .session_id = old.session_id});
  run_event(1s);
  EXPECT_THAT(get_last_reply(old).body, HasSubstr("fenced"));
  EXPECT_EQ(read_log().bitstreams, "mn");
  advance_time(kBatchDuration);
  EXPECT_EQ(read_log().pictures, create_range(0, picture_count));
}

TEST_F(BufferedSessionTest, PublisherWaitsIfAClientResumesItsSession) {
  Publisher& old = connect({"d"});
  run_event(1s);
  old.is_sending = false;
  advance_time(kBatchDuration);
  Publisher& client =
      connect({.node = "y", .role = "", .session_id = read_log().state.session_id()});
  client.first_picture = 0;
  client.next_picture = old.next_picture;
  client.next_packet = old.next_packet;
  run_event(1s);
  EXPECT_THAT(show_channel(), HasSubstr(R"("waiting_ingest":["d"])"));
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, StatusWarnsOfPublishersThatKeepReplacingEachOther) {
  for (const char* node_id : {"d", "y", "d", "y"}) {
    EXPECT_THAT(show_channel(), testing::Not(HasSubstr("competing_publishers")));
    connect({node_id});
    run_event(1s);
  }
  EXPECT_THAT(show_channel(), HasSubstr("competing_publishers"));
}

TEST_F(BufferedSessionTest, BackupCommitsNothingWhileTheMainIsHealthyOrBothPause) {
  connect({"d"});
  const Publisher& backup = connect({"y", "backup"});
  run_event(12s);
  advance_time(3s);
  run_event(1s);
  EXPECT_EQ(get_last_reply(backup).type, ingest::kReady);
  EXPECT_EQ(read_log().takeover_count, 0);
  EXPECT_THAT(show_channel(), HasSubstr(R"("ingest_role":"main","waiting_ingest":["y"])"));
}

TEST(BackupPublisherTest, ContinuesTheSameBitstreamAtTheNextFrame) {
  for (const auto& [main_delay, backup_delay] : {std::pair(0, 0), {5, 0}, {0, 5}, {0, 40}}) {
    SCOPED_TRACE(fmt::format("main_delay={}, backup_delay={}", main_delay, backup_delay));
    PublisherCluster cluster;
    Publisher& main =
        cluster.connect({.node = "d", .delay = main_delay, .audio_delay = main_delay});
    cluster.run_event(1s);
    cluster.connect(
        {.node = "y", .role = "backup", .delay = backup_delay, .audio_delay = backup_delay / 5});
    cluster.run_event(4500ms);
    cluster.isolated_nodes = {"d"};
    main.is_sending = false;
    cluster.run_event(720ms + backup_delay * kFrameInterval);
    cluster.expect_seamless_log(backup_delay);
  }
}

TEST_F(BufferedSessionTest, DisplacedMainBecomesTheBackup) {
  Publisher& main = connect({"d"});
  Publisher& backup = connect({"y", "backup"});
  run_event(3s);
  lose_node(main);
  run_event(4s);
  isolated_nodes.clear();
  main.is_sending = true;
  run_event(3s);
  EXPECT_THAT(show_channel(), HasSubstr(R"("ingest_role":"backup","waiting_ingest":["d"])"));
  lose_node(backup);
  run_event(1s);
  expect_seamless_log();
  EXPECT_EQ(read_log().takeover_count, 2);
}

TEST_F(BufferedSessionTest, NewPublisherWaitsOnlyWhileABackupIsOnAir) {
  Publisher& backup = connect({"y", "backup", 'b'});
  run_event(2s);
  const Publisher& main = connect({"d"});
  run_event(2s);
  EXPECT_EQ(read_log().bitstreams, "b");
  lose_node(backup);
  run_event(2s);
  connect({"z", "main", 'n'});
  run_event(1s);
  EXPECT_EQ(read_log().bitstreams, "bmn");
  EXPECT_THAT(get_last_reply(main).body, HasSubstr("fenced"));
}

TEST(BackupPublisherTest, AnotherEncoderStartsAtAKeyframeWithin2Seconds) {
  for (int phase = 0; phase < kGopFrameCount; phase += 7) {
    PublisherCluster cluster;
    Publisher& main = cluster.connect({"d"});
    cluster.connect({"y", "backup", 'b', phase});
    cluster.run_event(4s);
    main.is_sending = false;  // Its connection and its lease stay.
    cluster.run_event(1700ms);
    const Output output = cluster.read_log();
    ASSERT_EQ(output.bitstreams, "mb");
    EXPECT_EQ(output.pictures[100] % kGopFrameCount, phase);
    EXPECT_GE(output.pictures[100], 100 - 13);
    EXPECT_EQ(output.state.discontinuity_sequence(), 1);
  }
}

TEST_F(BufferedSessionTest, BackupContinuesAtOnceWhenTheMainEnds) {
  Publisher& main = connect({"d"});
  connect({"y", "backup"});
  run_event(3s);
  send(main, ingest::kEnd);
  main.is_sending = false;
  run_event(240ms);
  expect_seamless_log();
  EXPECT_EQ(get_last_reply(main).type, ingest::kEnd);
}

TEST_F(BufferedSessionTest, SessionEndsWhenBothPublishersEnd) {
  const Publisher& main = connect({"d"});
  const Publisher& backup = connect({"y", "backup"});
  run_event(3s);
  send(main, ingest::kEnd);
  send(backup, ingest::kEnd);
  advance_time(1s);
  EXPECT_FALSE(read_log().state.open());
  EXPECT_TRUE(is_closed(main) && is_closed(backup));
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, BackupThatHasDisconnectedSavesTheFramesThatALostMainMissed) {
  Publisher& main = connect({"d"});
  const Publisher& backup = connect({"y", "backup"});
  run_event(3s);
  lose_node(main);
  run_event(200ms);
  send(backup, ingest::kEnd);
  deliver_input("y", IngestClosed{backup.connection_id});
  advance_time(2s);
  EXPECT_FALSE(read_log().state.open());
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, DrainHandsTheSessionToTheBackup) {
  const Publisher& main = connect({"d"});
  connect({"y", "backup"});
  run_event(3s);
  deliver_input("d", StopRequest{});
  run_event(1240ms);
  EXPECT_THAT(get_last_reply(main).body, HasSubstr("draining"));
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, TakeoverAfterSkippedFramesAcknowledgesNothing) {
  Publisher& backup = connect({"y", "backup", 'b'});
  run_event(2s);
  const Publisher& main = connect({"d"});
  run_event(3s);
  lose_node(backup);
  run_event(3s);
  ASSERT_EQ(read_log().bitstreams, "bm");
  EXPECT_EQ(get_last_reply(main).type, ingest::kReady);
  send(main, ingest::kEnd);
  advance_time(1s);
  EXPECT_THAT(get_last_reply(main).body, HasSubstr("frames_skipped"));
}

TEST_F(BufferedSessionTest, BackupThatSkipsNoFrameIsAcknowledged) {
  const Publisher& backup = connect({"y", "backup"});
  run_event(2s);
  send(backup, ingest::kEnd);
  advance_time(2s);
  EXPECT_EQ(get_last_reply(backup).type, ingest::kEnd);
  expect_seamless_log();
}

TEST_F(BufferedSessionTest, EndOfAWaitingPublisherIsNotEchoed) {
  connect({"y", "backup", 'b'});
  run_event(2s);
  const Publisher& main = connect({"d"});
  run_event(2s);
  send(main, ingest::kEnd);
  EXPECT_THAT(get_last_reply(main).body, HasSubstr("frames_skipped"));
  EXPECT_THAT(show_channel(), testing::Not(HasSubstr("frames_skipped")));
}

TEST_F(BufferedSessionTest, WaitingPublisherIsPaced) {
  Publisher& backup = connect({"y", "backup"});
  EXPECT_LE(send_burst(backup, 60s), 11s / kFrameInterval);
}

// A slow start earns a backlog, which the publisher sends before it takes over.
class BackloggedBackupTest : public BufferedSessionTest {
 protected:
  void SetUp() override {
    Publisher& main = connect({"d"});
    Publisher& backup = connect({"y", "backup", 'b'});
    backup.is_sending = false;
    for (int count = 0; count < 5; ++count) {
      send_burst(backup, kFrameInterval);
      run_event(8s);
    }
    lose_node(main);
    advance_time(1s);
    send_burst(backup, 40s);
    advance_time(1s);
    send_burst(backup, 1s);
    advance_time(1s);
    ASSERT_EQ(read_log().bitstreams, "mb");
  }
};

TEST_F(BackloggedBackupTest, KeyRotationDiscardsTheBuffer) {
  config.set_stream_key_hash(hash_stream_key("other"));
  publish_config();
  advance_time(500ms);
  EXPECT_FALSE(read_log().state.open());
}

TEST_F(BackloggedBackupTest, ChannelEndDoesNotWaitForTheBuffer) {
  config.set_end_count(1);
  publish_config();
  advance_time(3s);
  EXPECT_TRUE(read_log().state.broadcast().ended());
}

TEST_F(BufferedSessionTest, RevokedBackupDoesNotTakeOverAfterItsEnd) {
  connect({.node = "d", .delay = 25});
  const Publisher& backup = connect({"y", "backup"});
  run_event(3s);
  send(backup, ingest::kEnd);
  config.set_stream_key_hash(hash_stream_key("other"));
  publish_config();
  advance_time(3s);
  EXPECT_EQ(read_log().takeover_count, 0);
}

TEST_F(BufferedSessionTest, PacedPublisherStaysPacedInAnOutage) {
  Publisher& main = connect({"d"});
  send_burst(main, 60s);
  isolated_nodes = {"d"};
  advance_time(2s);
  EXPECT_LE(send_burst(main, 60s), 3s / kFrameInterval);
}

TEST_F(BufferedSessionTest, ExcessBackupsAreRefusedAndTheMainIsNot) {
  for (int count = 0; count < 8; ++count) ASSERT_FALSE(is_closed(connect({"y", "backup"})));
  EXPECT_THAT(get_last_reply(connect({"y", "backup"})).body, HasSubstr("overloaded"));
  EXPECT_EQ(get_last_reply(connect({"y"})).type, ingest::kReady);
}

TEST_F(BufferedSessionTest, BackupIsRefusedWhilePublishersWaitAt16OtherNodes) {
  pb::Message request = create_message();
  request.mutable_log()->mutable_tail_request()->set_is_waiting(true);
  for (int index = 0; index < 16; ++index) {
    for (const char* replica : {"a", "b", "c"})
      deliver_input(replica, PeerMessage{fmt::format("n{}", index), request});
  }
  const Publisher& backup = connect({"y", "backup"});
  advance_time(200ms);
  EXPECT_THAT(get_last_reply(backup).body, HasSubstr("overloaded"));
}

TEST(BackupPublisherTest, AudioDriftLosesAndRepeatsNothing) {
  for (const int audio_drift : {-2800, -1024, 960, 1440, 5000}) {
    for (const int audio_delay : {0, 5}) {
      SCOPED_TRACE(fmt::format("audio_drift={}, audio_delay={}", audio_drift, audio_delay));
      PublisherCluster cluster;
      Publisher& main = cluster.connect({"d"});
      cluster.connect(
          {.node = "y", .role = "backup", .audio_delay = audio_delay, .audio_drift = audio_drift});
      cluster.run_event(4400ms);
      cluster.send(main, ingest::kEnd);
      main.is_sending = false;
      cluster.run_event(3s);
      cluster.expect_seamless_log();
    }
  }
}

TEST(BackupPublisherTest, StillPictureRepeatsNothing) {
  // Without sound, only equal timestamps identify the picture.
  for (const auto& [start_picture, has_audio] : {std::pair(0, true), {100, true}, {0, false}}) {
    for (const int delay : {-110, -8, 8, 110}) {
      SCOPED_TRACE(fmt::format("{}, {}, delay={}", start_picture, has_audio, delay));
      PublisherCluster cluster;
      Publisher settings{.node = "d", .has_still_picture = true, .has_audio = has_audio};
      Publisher& main = cluster.connect(settings);
      cluster.run_event(kFrameInterval);
      main.delay = std::max(-delay, 0);
      cluster.picture_count += main.delay;
      settings.node = "y";
      settings.role = "backup";
      settings.delay = std::max(delay, 0);
      settings.start_picture = start_picture;
      cluster.connect(settings);
      cluster.run_event(13s);
      cluster.send(main, ingest::kEnd);
      main.is_sending = false;
      cluster.run_event(6s);
      cluster.advance_time(kBatchDuration);
      const Output output = cluster.read_log();
      EXPECT_EQ(output.pictures.size(), cluster.picture_count - settings.delay);
      EXPECT_EQ(output.packets, create_range(0, static_cast<int>(output.packets.size())));
    }
  }
}

TEST(BackupPublisherTest, LateBackupContinuesAMainThatHasEnded) {
  for (const int delay : {24, 25, 26, 50, 225}) {
    SCOPED_TRACE(fmt::format("delay={}", delay));
    PublisherCluster cluster;
    Publisher& main = cluster.connect({"d"});
    cluster.connect({.node = "y", .role = "backup", .delay = delay});
    cluster.run_event(10'400ms);
    cluster.send(main, ingest::kEnd);
    main.is_sending = false;
    cluster.run_event(delay * kFrameInterval + 1800ms);  // The backup completes the segment.
    EXPECT_EQ(cluster.read_log().state.next_sequence(), 6);
    EXPECT_TRUE(cluster.read_log().state.media().segment_starts_with_keyframe());
    cluster.run_event(1s);
    cluster.expect_seamless_log(delay);
    EXPECT_EQ(cluster.get_last_reply(main).type, ingest::kEnd);
  }
}

TEST(BackupPublisherTest, CompleteLastGopDoesNotWaitForALateBackup) {
  for (const bool adds_frames : {false, true}) {
    PublisherCluster cluster;
    Publisher& main = cluster.connect({"d"});
    Publisher& backup = cluster.connect({.node = "y", .role = "backup", .delay = 225});
    cluster.run_event(12s);
    cluster.send(main, ingest::kEnd);
    main.is_sending = false;
    cluster.run_event(400ms);
    EXPECT_EQ(cluster.read_log().state.next_sequence(), 6);
    cluster.run_event(adds_frames ? 10'600ms : 8600ms);
    cluster.send(backup, ingest::kEnd);
    cluster.advance_time(2s);
    EXPECT_EQ(cluster.read_log().state.next_sequence(), adds_frames ? 7 : 6);
    EXPECT_TRUE(cluster.read_log().state.media().segment_starts_with_keyframe());
    cluster.expect_seamless_log(225);
  }
}

TEST(BackupPublisherTest, ReconnectedMainWaitsForALateBackup) {
  for (const bool has_ended : {false, true}) {
    PublisherCluster cluster;
    Publisher& main = cluster.connect({"d"});
    cluster.connect({.node = "y", .role = "backup", .delay = 125});
    cluster.run_event(7s);
    if (has_ended) cluster.send(main, ingest::kEnd);
    main.is_sending = false;
    cluster.run_event(2s);
    cluster.connect({"d"});
    cluster.run_event(8s);
    cluster.expect_seamless_log(125);
  }
}

TEST_F(BufferedSessionTest, ReconnectedMainTakesOverIfTheLateBackupIsLost) {
  Publisher& main = connect({"d"});
  Publisher& backup = connect({.node = "y", .role = "backup", .delay = 200});
  run_event(10s);
  lose_node(main);
  run_event(2s);
  connect({"z", "main", 'n'});
  run_event(1s);
  lose_node(backup);
  run_event(1s);
  EXPECT_EQ(read_log().bitstreams, "mn");
}

TEST_F(BufferedSessionTest, BackupThatIs2SecondsLateSplitsNoSegment) {
  Publisher& main = connect({"d"});
  connect({.node = "y", .role = "backup", .delay = 50});
  run_event(4400ms);
  send(main, ingest::kEnd);
  main.is_sending = false;
  run_event(3s);
  EXPECT_EQ(read_log().state.next_sequence(), 2);
}

TEST_F(BufferedSessionTest, LastSegmentEndsWithTheSessionIfALateBackupAddsNoFrame) {
  Publisher& main = connect({"d"});
  Publisher& backup = connect({.node = "y", .role = "backup", .delay = 100});
  run_event(7s);
  send(main, ingest::kEnd);
  main.is_sending = false;
  run_event(4s);
  EXPECT_EQ(read_log().state.segment_frame_count(), 25);
  send(backup, ingest::kEnd);
  advance_time(1s);
  EXPECT_FALSE(read_log().state.open());
  EXPECT_EQ(read_log().state.next_sequence(), 4);
}

TEST_F(BufferedSessionTest, LateBackupThatConnectedRecentlyRepeatsNothing) {
  Publisher& main = connect({"d"});
  run_event(16s);
  connect({.node = "y", .role = "backup", .delay = 150, .start_picture = 250});
  run_event(3s);
  main.is_sending = false;
  run_event(8s);
  expect_seamless_log(150);
}

TEST_F(BufferedSessionTest, EarlyBackupKeepsItsFramesThroughAnOutage) {
  Publisher& main = connect({"d"});
  run_event(1s);
  connect({.node = "y", .role = "backup", .delay = -200, .start_picture = 250});
  run_event(10s);
  isolated_nodes = {"b", "c", "d"};
  run_event(4s);
  isolated_nodes.clear();
  lose_node(main);
  run_event(2s);
  expect_seamless_log(-200);
}

TEST_F(BufferedSessionTest, EarlyBackupThatHasEndedSavesWhatALostMainMissed) {
  Publisher& main = connect({"d"});
  run_event(1s);
  Publisher& backup = connect({.node = "y", .role = "backup", .delay = -125});
  run_event(4s);
  send(backup, ingest::kEnd);
  backup.is_sending = false;
  run_event(2s);
  lose_node(main);
  run_event(3s);
  expect_seamless_log();
}

TEST(BackupPublisherTest, IntactBackupReplacesAPublisherThatLosesPictures) {
  for (const int delay : {0, 50}) {
    PublisherCluster cluster;
    cluster.connect({.node = "d", .lost_picture = 120});
    cluster.connect({.node = "y", .role = "backup", .delay = delay, .lost_picture = 220});
    cluster.run_event(14s);
    cluster.expect_seamless_log();
  }
}

TEST(BackupPublisherTest, LossesOfBothPublishersInOneGopDropNoAudio) {
  for (const auto& [main_loss, backup_loss] : {std::pair(125, 108), {108, 125}, {148, 108}}) {
    for (const int delay : {0, 8, 50}) {
      SCOPED_TRACE(fmt::format("main_loss={}, delay={}", main_loss, delay));
      PublisherCluster cluster;
      cluster.connect({.node = "d", .lost_picture = main_loss});
      cluster.connect({.node = "y", .role = "backup", .delay = delay, .lost_picture = backup_loss});
      cluster.run_event(11s);
      const Output output = cluster.read_log();
      EXPECT_GT(output.packets.size(), 400);
      EXPECT_EQ(output.packets, create_range(0, static_cast<int>(output.packets.size())));
      EXPECT_EQ(output.state.discontinuity_sequence(), 0);
    }
  }
}

TEST(BackupPublisherTest, LossWithoutAnIntactBackupCostsOnlyItsGop) {
  for (const bool has_backup : {false, true}) {
    PublisherCluster cluster;
    cluster.connect({.node = "d", .lost_picture = 120});
    if (has_backup) cluster.connect({.node = "y", .role = "backup", .lost_picture = 120});
    cluster.run_event(6400ms);
    cluster.advance_time(kBatchDuration);
    EXPECT_EQ(cluster.read_log().pictures.size(), 130);
  }
}

TEST_F(BufferedSessionTest, BackupDoesNotContinueAGopOfWhichTheLogLacksPictures) {
  Publisher& main = connect({.node = "d", .lost_picture = 110, .reports_loss = false});
  connect({"y", "backup"});
  run_event(4800ms);
  lose_node(main);
  run_event(3s);
  EXPECT_EQ(read_log().pictures.at(110), 150);
}

class TimedOutSessionTest : public BufferedSessionTest {
 protected:
  TimedOutSessionTest() : BufferedSessionTest(/*is_transcoded=*/true) {}

  void SetUp() override {
    Publisher& client = connect({.node = "d", .role = ""});
    run_event(3s);
    advance_time(kBatchDuration);
    lose_node(client);
    next_packet_ = client.next_packet;
    advance_time(12s);
    ASSERT_FALSE(read_log().state.open());
  }

  Publisher& continue_session() {
    Publisher& client = connect({.node = "y",
                                 .role = "",
                                 .session_id = 2,
                                 .start_picture = 0,
                                 .hello_fields = R"(,"previous_session_id":1)"});
    client.next_picture = picture_count;
    client.next_packet = next_packet_;
    return client;
  }

 private:
  std::int64_t next_packet_ = 0;
};

TEST_F(TimedOutSessionTest, ClientContinuesAtTheNextFrame) {
  EXPECT_NE(get_log_status("a", 2).tail().state().checkpoint().keyframe_index(), 0);
  continue_session().is_sending = false;  // As if its READY were lost.
  ASSERT_EQ(get_last_reply(continue_session()).body, ingest::encode_frame_index(75));
  run_event(3s);
  expect_seamless_log();
}

TEST_F(TimedOutSessionTest, NoSilenceReplacesTheAudioThatMayStillFollow) {
  EXPECT_FALSE(read_log().state.media().ends_audio());
}

TEST(LaggingAudioTest, SilenceEndsASessionWithoutAClientOrASegmentWithoutAudio) {
  for (const bool is_closed : {false, true}) {
    PublisherCluster cluster;
    Publisher& client = cluster.connect({.node = "d", .role = ""});
    cluster.run_event(2s);
    client.has_audio = is_closed;
    cluster.run_event(400ms);
    if (is_closed) cluster.deliver_input("d", IngestClosed{client.connection_id});
    cluster.advance_time(12s);
    EXPECT_NE(cluster.read_log().state.timeout_epoch(), 0);
    EXPECT_TRUE(cluster.read_log().state.media().ends_audio()) << is_closed;
  }
}

TEST_F(TimedOutSessionTest, ClientDoesNotReplaceANewerPublisher) {
  const Publisher& newer = connect({.node = "z", .role = "", .bitstream = 'n', .session_id = 3});
  run_event(2s);
  EXPECT_THAT(get_last_reply(continue_session()).body, HasSubstr("session_closed"));
  run_event(1s);
  EXPECT_FALSE(is_closed(newer));
}

TEST_F(TimedOutSessionTest, ClientDoesNotContinueAfterChannelEnd) {
  config.set_end_count(1);
  publish_config();
  advance_time(2s);
  EXPECT_THAT(get_last_reply(continue_session()).body, HasSubstr("session_closed"));
}

TEST_F(TimedOutSessionTest, ReplicasIdleOnceTheSessionCannotBeContinued) {
  advance_time(40s);
  EXPECT_TRUE(get_status("a").idle());
  EXPECT_THAT(get_last_reply(continue_session()).body, HasSubstr("session_closed"));
}

TEST(BackupPublisherTest, RandomOutagesLoseAndRepeatNoFrame) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    PublisherCluster cluster;
    const std::array publishers = {
        &cluster.connect({seed % 2 == 0 ? "d" : "b"}),
        &cluster.connect({.node = "y", .role = "backup", .audio_delay = 3})};
    for (int fault = 0; fault < 8; ++fault) {
      cluster.run_event(400ms + random() % 1000 * 1ms);
      for (const char* node_id : {"a", "b", "c", "d", "y"}) {
        if (random() % 3 == 0) cluster.isolated_nodes.insert(node_id);
      }
      for (Publisher* publisher : publishers) publisher->is_sending = random() % 3 != 0;
      cluster.run_event(random() % 3000 * 1ms);
      cluster.isolated_nodes.clear();
      for (Publisher* publisher : publishers) publisher->is_sending = true;
    }
    cluster.run_event(2s);
    cluster.expect_seamless_log();
  }
}

}  // namespace
}  // namespace vmesh::test
