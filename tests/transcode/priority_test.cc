// Channels of different priorities that share the cores of nodes x, y and z.

#include <gmock/gmock.h>

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

constexpr LogNumber kTopLog = 2;
constexpr LogNumber kLowestLog = 3;

class PriorityTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_nodes(double x_cores, double y_cores = 4) {
    nodes["x"].settings.self.set_cores(x_cores);
    nodes["y"].settings.self.set_cores(y_cores);
    start_cluster();
  }

  // Its top rendition needs one core, and its lowest half of one. Returns the reply to its HELLO.
  std::string start_broadcast(const std::string& name, pb::Priority priority,
                              const std::vector<NodeId>& candidates = {"x"}) {
    if (!channels_.contains(name)) create_channel(name, priority, candidates);
    Channel& channel = channels_.at(name);
    channel.connection_id = ++connection_id_;
    std::string hello = create_hello(connection_id_, 1);
    hello.replace(hello.find("live"), 4, name);
    deliver_input("d", IngestMessage{connection_id_, ingest::kHello, hello});
    const std::vector<SendIngest>& replies = nodes["d"].ingest_replies[connection_id_];
    for (int count = 0; count < 2 * kFps && replies.empty(); ++count) run_for(100ms);
    channel.is_on_air = replies.at(0).type == ingest::kReady;
    return channel.is_on_air ? "READY" : replies.at(0).body;
  }

  void end_broadcast(const std::string& name) {
    channels_.at(name).is_on_air = false;
    deliver_input("d", IngestMessage{channels_.at(name).connection_id, ingest::kEnd});
  }

  void set_priority(const std::string& name, pb::Priority priority) {
    channels_.at(name).config.set_priority(priority);
    push_channel(channels_.at(name).config);
  }

  void run_for(Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (auto& [name, channel] : channels_) {
        if (!channel.is_on_air) continue;
        deliver_input("d", IngestMessage{channel.connection_id, ingest::kFrame,
                                         ingest::encode_frame_index(channel.frame_index++) + "x"});
      }
      advance_time(100ms);
    }
  }

  // Returns the primary's id, followed by " paused" if it is.
  std::string describe_primary(const std::string& name, LogNumber number = kTopLog) {
    for (const auto& [node_id, node] : nodes) {
      const pb::NodeReport report = node.core ? node.core->create_report() : pb::NodeReport();
      for (const pb::PrimaryReport& primary : report.primaries()) {
        if (primary.channel_id() == channels_.at(name).config.id() &&
            primary.log_number() == number) {
          return node_id + (primary.paused() ? " paused" : "");
        }
      }
    }
    return "none";
  }

  std::ptrdiff_t count_events(std::string_view event_name, const std::string& name) {
    std::ptrdiff_t count = 0;
    for (const auto& [node_id, node] : nodes) {
      count += std::ranges::count_if(node.events, [&](const Event& event) {
        return event.name == event_name && event.channel == name && event.log_id.number == kTopLog;
      });
    }
    return count;
  }

  void watch_top_rendition(const std::string& name, std::uint32_t viewer_count) {
    deliver_input("a", ViewerRequest{.request_id = ++connection_id_,
                                     .kind = ViewerRequest::Kind::kSegment,
                                     .channel = name,
                                     .rendition = "top",
                                     .sequence = channels_.at(name).frame_index / (2 * kFps),
                                     .request_count = viewer_count});
  }

 private:
  struct Channel {
    pb::ChannelConfig config = create_channel_config();
    ConnectionId connection_id = 0;
    std::uint64_t frame_index = 0;
    bool is_on_air = false;
  };

  void create_channel(const std::string& name, pb::Priority priority,
                      const std::vector<NodeId>& candidates) {
    pb::ChannelConfig& channel = channels_[name].config;
    channel.set_id(kChannelId + channels_.size());
    channel.set_name(name);
    channel.set_priority(priority);
    channel.mutable_renditions(0)->add_candidates("d");
    for (const auto& [rendition_name, cost_us] : {std::pair{"top", 100'000}, {"lowest", 50'000}}) {
      pb::RenditionConfig& rendition = *channel.add_renditions();
      rendition.set_name(rendition_name);
      rendition.set_cpu_us_per_frame(cost_us);
      rendition.mutable_candidates()->Add(candidates.begin(), candidates.end());
    }
    push_channel(channel);
    run_for(300ms);
    channel.set_initialized(true);
    push_channel(channel);
    run_for(300ms);
  }

  void push_channel(pb::ChannelConfig& channel) {
    channel.set_version(++version_);
    pb::Message message;
    *message.mutable_control()->mutable_push()->add_channels() = channel;
    for (const auto& [node_id, node] : nodes) {
      deliver_input(node_id, PeerMessage{"controller", message});
    }
  }

  std::map<std::string, Channel> channels_;
  std::uint64_t connection_id_ = 100;
  std::uint64_t version_ = 100;
};

TEST_F(PriorityTest, UnwatchedMatchKeepsItsTopRenditionBeforeAWatchedCreator) {
  start_nodes(2.5);
  ASSERT_EQ(start_broadcast("creator", pb::PRIORITY_NORMAL), "READY");
  for (int count = 0; count < 4; ++count) {
    run_for(2s);
    watch_top_rendition("creator", 1000);
  }
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH), "READY");
  run_for(3s);
  EXPECT_EQ(describe_primary("creator"), "x paused");
  EXPECT_EQ(describe_primary("creator", kLowestLog), "x");
  EXPECT_EQ(count_events("rendition_paused", "match"), 0);
  end_broadcast("match");
  run_for(6s);
  EXPECT_EQ(describe_primary("creator"), "x");
}

TEST_F(PriorityTest, PausedRenditionTakesTheCoresOnceItsPriorityIsHigher) {
  start_nodes(2.5);
  ASSERT_EQ(start_broadcast("first", pb::PRIORITY_NORMAL), "READY");
  ASSERT_EQ(start_broadcast("second", pb::PRIORITY_LOW), "READY");
  run_for(3s);
  ASSERT_EQ(describe_primary("second"), "x paused");
  set_priority("second", pb::PRIORITY_HIGH);
  run_for(1s);
  EXPECT_EQ(describe_primary("first"), "x paused");
  EXPECT_EQ(describe_primary("second"), "x");
}

TEST_F(PriorityTest, TakeoverPreemptsALowerPriorityAndMovesOnce) {
  start_nodes(4, 2.5);
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH, {"x", "y"}), "READY");
  ASSERT_EQ(start_broadcast("creator", pb::PRIORITY_LOW, {"y"}), "READY");
  run_for(5s);
  nodes["x"].core.reset();
  run_for(5s);
  EXPECT_EQ(describe_primary("match"), "y");
  EXPECT_EQ(describe_primary("creator"), "y paused");
  EXPECT_EQ(count_events("rendition_paused", "match"), 0);
  EXPECT_EQ(count_events("lease_acquired", "match"), 2);
}

TEST_F(PriorityTest, OverloadedMatchMovesToAStandbyThatRunsALowerPriority) {
  start_nodes(1.2, 2);
  ASSERT_EQ(start_broadcast("creator", pb::PRIORITY_LOW, {"y"}), "READY");
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH, {"x", "y"}), "READY");
  run_for(6s);
  EXPECT_EQ(describe_primary("match"), "y");
  EXPECT_EQ(describe_primary("creator"), "y paused");
}

TEST_F(PriorityTest, PausedRenditionsMoveOnlyAsFarAsAStandbyCanRunThem) {
  start_nodes(2.4, 1.4);
  isolated_nodes = {"y"};
  const std::vector<std::string> names = {"first", "second", "third"};
  for (const std::string& name : names) {
    ASSERT_EQ(start_broadcast(name, pb::PRIORITY_NORMAL, {"x", "y"}), "READY");
  }
  run_for(5s);
  isolated_nodes.clear();
  run_for(30s);
  std::multiset<std::string> primaries;
  for (const std::string& name : names) primaries.insert(describe_primary(name));
  EXPECT_THAT(primaries, testing::ElementsAre("x paused", "x paused", "y"));
}

TEST_F(PriorityTest, BacklogsOfEndedBroadcastsRunOnlyAsFarAsTheyFit) {
  start_nodes(3.8);
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH), "READY");
  const std::vector<std::string> names = {"first", "second", "third", "fourth"};
  for (const std::string& name : names) {
    ASSERT_EQ(start_broadcast(name, pb::PRIORITY_LOW), "READY");
  }
  run_for(4s);
  nodes["x"].frame_cost = 10ms;
  for (const std::string& name : names) end_broadcast(name);
  std::size_t max_encoder_count = 0;
  for (int count = 0; count < 100; ++count) {
    run_for(100ms);
    std::set<EncoderId> encoder_ids;
    for (const ScriptedJob& job : nodes["x"].encoder_jobs) encoder_ids.insert(job.encoder_id);
    if (count > kFps) max_encoder_count = std::max(max_encoder_count, encoder_ids.size());
  }
  EXPECT_LE(max_encoder_count, 4);  // The match's two, and two of one core each.
  for (const std::string& name : names) EXPECT_EQ(describe_primary(name), "none");
}

TEST_F(PriorityTest, TakeoverAvoidsAStandbyWithoutSpareCores) {
  start_nodes(4, 1.6);
  ASSERT_EQ(start_broadcast("moved", pb::PRIORITY_NORMAL, {"x", "y", "z"}), "READY");
  ASSERT_EQ(start_broadcast("resident", pb::PRIORITY_NORMAL, {"y"}), "READY");
  run_for(5s);
  nodes["x"].core.reset();
  run_for(5s);
  EXPECT_EQ(describe_primary("moved"), "z");
  EXPECT_EQ(count_events("lease_acquired", "moved"), 2);
  EXPECT_EQ(count_events("rendition_paused", "resident"), 0);
}

TEST_F(PriorityTest, TakeoverAvoidsAStandbyWhoseCpuIsBusy) {
  start_nodes(4);
  ASSERT_EQ(start_broadcast("moved", pb::PRIORITY_NORMAL, {"x", "y", "z"}), "READY");
  run_for(5s);
  nodes["x"].core.reset();
  deliver_input("y", EncoderCpuMeasured{0.3});
  run_for(5s);
  EXPECT_EQ(describe_primary("moved"), "z");
  EXPECT_EQ(describe_primary("moved", kLowestLog), "z");
}

TEST_F(PriorityTest, BroadcastIsRefusedIfItsLowestRenditionDoesNotFit) {
  start_nodes(2);
  for (const char* name : {"first", "second"}) {
    ASSERT_EQ(start_broadcast(name, pb::PRIORITY_NORMAL), "READY");
  }
  // The reservations count before any frame has arrived.
  const std::string error = start_broadcast("third", pb::PRIORITY_NORMAL);
  EXPECT_THAT(error, HasSubstr(R"("code":"overloaded")"));
  EXPECT_THAT(error, HasSubstr(R"("retryable":true)"));
  EXPECT_EQ(start_broadcast("match", pb::PRIORITY_HIGH), "READY");  // It may use the reserve.
  run_for(5s);
  for (const char* name : {"first", "second", "match"}) {
    EXPECT_EQ(describe_primary(name, kLowestLog), "x");
  }
  end_broadcast("match");
  end_broadcast("first");
  run_for(3s);
  EXPECT_EQ(start_broadcast("third", pb::PRIORITY_NORMAL), "READY");
}

TEST_F(PriorityTest, BroadcastIsRefusedIfItWouldDisplaceAHigherPriority) {
  start_nodes(1.9);
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH), "READY");
  run_for(3s);
  EXPECT_THAT(start_broadcast("creator", pb::PRIORITY_LOW), HasSubstr("overloaded"));
  EXPECT_EQ(count_events("rendition_paused", "match"), 0);
}

TEST_F(PriorityTest, BroadcastStartsAtTheCandidateThatHasReservedItsCores) {
  start_nodes(1);
  ASSERT_EQ(start_broadcast("first", pb::PRIORITY_NORMAL), "READY");
  ASSERT_EQ(start_broadcast("second", pb::PRIORITY_NORMAL, {"x", "y"}), "READY");
  run_for(300ms);
  EXPECT_EQ(describe_primary("second", kLowestLog), "y");
}

TEST_F(PriorityTest, SilentCandidatesRefuseNoBroadcast) {
  start_nodes(4);
  isolated_nodes = {"x", "y", "z"};
  EXPECT_EQ(start_broadcast("first", pb::PRIORITY_NORMAL, {"x", "y", "z"}), "READY");
}

TEST_F(PriorityTest, LogLoadPausesTheLowestPriorityFirst) {
  start_nodes(4);
  ASSERT_EQ(start_broadcast("match", pb::PRIORITY_HIGH), "READY");
  ASSERT_EQ(start_broadcast("creator", pb::PRIORITY_LOW), "READY");
  run_for(1s);
  processing_delays["x"] = 400ms;
  for (int count = 0; count < 50 && describe_primary("creator") == "x"; ++count) run_for(100ms);
  EXPECT_EQ(describe_primary("creator"), "x paused");
  EXPECT_EQ(describe_primary("match"), "x");
}

}  // namespace
}  // namespace vmesh::test
