// Faults under which a writer keeps renewing its lease: degraded links, slow disks and encoders.

#include <gmock/gmock.h>

#include <random>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

// The ingest node is d. The only rendition has the candidates x, y and z.
class DegradationTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    pb::RenditionConfig& rendition = *config.mutable_renditions(0);
    rendition.set_cpu_us_per_frame(500'000 / kFps);
    for (const char* node_id : {"x", "y", "z"}) rendition.add_candidates(node_id);
    start_cluster();
    send_hello("d");
    send_frames(30);
  }

  // Drops `percentage` of the datagrams that `node_ids` send. Their streams stall or are
  // unaffected. The link estimates show both.
  void drop_packets(const std::set<NodeId>& node_ids, unsigned percentage, bool stalls_streams) {
    heal_links();
    for (const NodeId& node_id : node_ids) {
      loss_ratios[node_id] = percentage / 100.0;
      if (stalls_streams && percentage == 0) queue_delays[node_id] = 500ms;
    }
    drop_filter = [=, this](const NodeId& source, const SendMessage& send) {
      return node_ids.contains(source) &&
             (send.lane == Lane::kDatagram ? generator_() % 100 < percentage : stalls_streams);
    };
  }

  void heal_links() {
    drop_filter = nullptr;
    loss_ratios.clear();
    queue_delays.clear();
  }

  void inject_outage(const NodeId& node_id) {
    isolated_nodes = {node_id};
    send_frames(5);
    isolated_nodes.clear();
  }

  pb::EpochStart get_epoch_start() { return get_log_status("b", kSourceLog).tail().epoch_start(); }
  Epoch get_epoch() { return get_log_status("b", kSourceLog).fence().promised_epoch(); }

 private:
  std::mt19937 generator_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

class LossRateTest : public DegradationTest, public testing::WithParamInterface<unsigned> {};

TEST_P(LossRateTest, PrimaryWithStalledStreamsMovesWithin1Second) {
  drop_packets({"x"}, GetParam(), true);
  send_frames(10);
  EXPECT_EQ(get_epoch_start().holder(), "y");
  EXPECT_EQ(get_epoch_start().cause(), "degraded_link");
}

TEST_P(LossRateTest, IngestNodeWithStalledStreamsRefusesWithin1Second) {
  drop_packets({"d"}, GetParam(), true);
  send_frames(10);
  EXPECT_THAT(describe_last_reply(), HasSubstr("degraded link"));
  EXPECT_THAT(describe_last_reply(), HasSubstr(R"("retryable":true)"));
}

TEST_P(LossRateTest, WritersWithoutLagKeepTheirLeases) {
  drop_packets({"d", "x"}, GetParam(), false);
  send_frames(50);
  EXPECT_EQ(get_epoch(), 1);
  EXPECT_EQ(describe_last_reply(), "ACK 80");
}

INSTANTIATE_TEST_SUITE_P(Percentage, LossRateTest, testing::Values(20, 40, 60));

// The parameter is the number of frames that remain in the segment when the fault starts.
class SegmentPhaseTest : public DegradationTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    DegradationTest::SetUp();
    send_frames((3 * kFps - 1 - GetParam()) % (2 * kFps));
  }

  // A longer lease may delay a takeover by the rest of the segment, and by at most 1 s.
  static int get_slack_frame_count() { return std::min(GetParam(), kFps); }
};

INSTANTIATE_TEST_SUITE_P(RemainingFrames, SegmentPhaseTest, testing::Values(0, 3, 9, 14, 19));

TEST_P(SegmentPhaseTest, WritersMoveIfOnlySingleHeartbeatsAreAnswered) {
  std::map<std::pair<NodeId, NodeId>, int> heartbeat_counts;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (source != "d" && source != "x") return false;
    if (!send.message.log().has_heartbeat()) return send.lane != Lane::kDatagram;
    return ++heartbeat_counts[{source, send.destination}] % 25 != 0;
  };
  send_frames(9 + get_slack_frame_count());
  EXPECT_THAT(describe_last_reply(), HasSubstr("degraded link"));
  EXPECT_EQ(get_epoch_start().holder(), "y");
}

TEST_F(DegradationTest, IngestNodeRefusesIfLossDelaysItsInput) {
  drop_packets({"d"}, 30, false);
  advance_time(1s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("degraded link"));
}

TEST_F(DegradationTest, WritersWithStalledStreamsMoveWithoutLoss) {
  drop_packets({"x"}, 0, true);
  send_frames(11);
  EXPECT_EQ(get_epoch_start().cause(), "degraded_link");
  drop_packets({"d"}, 0, true);
  send_frames(8);
  EXPECT_THAT(describe_last_reply(), HasSubstr("degraded link"));
}

TEST_P(SegmentPhaseTest, HeartbeatsFromGrowingQueueDoNotExtendLease) {
  std::deque<SendMessage> queue;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == "x" && send.message.log().has_heartbeat()) queue.push_back(send);
    return source == "x";
  };
  // One heartbeat interval leaves the queue in every 300 ms.
  for (int number = 1; number <= 10 + get_slack_frame_count(); ++number) {
    send_frames(1);
    for (int count = 0; number % 3 == 0 && count < 3 && !queue.empty(); ++count) {
      deliver_input(queue.front().destination, PeerMessage{"x", queue.front().message});
      queue.pop_front();
    }
  }
  EXPECT_EQ(get_epoch_start().holder(), "y");
}

TEST_F(DegradationTest, IngestNodeKeepsSlowBroadcaster) {
  for (int index = 0; index < 5; ++index) {
    advance_time(1s);
    send_frames(1);
  }
  EXPECT_EQ(describe_last_reply(), "ACK 35");
}

TEST_F(DegradationTest, IngestNodeKeepsClientThatCannotResume) {
  send_hello("d", create_hello(1, 2).insert(1, R"("resumable":false,)"));
  drop_packets({"d"}, 30, true);
  send_frames(15);
  EXPECT_EQ(describe_last_reply(), "READY 30");
}

TEST_F(DegradationTest, LossThatFollowsLeaseDelaysTheThirdMove) {
  for (int index = 0; index < 3; ++index) {
    drop_packets({get_epoch_start().holder()}, 30, true);
    send_frames(10);
  }
  EXPECT_EQ(get_epoch(), 3);
}

TEST_F(DegradationTest, LossAfterSuccessorWasHealthyMovesLeaseAgain) {
  drop_packets({"x"}, 30, true);
  send_frames(20);
  drop_packets({"y"}, 30, true);
  send_frames(10);
  EXPECT_EQ(get_epoch(), 3);
  EXPECT_EQ(get_epoch_start().cause(), "degraded_link");
}

TEST_F(DegradationTest, PrimaryThatLeftDegradedLinkReturnsIfNoStandbyAnswers) {
  isolated_nodes = {"y", "z"};
  drop_packets({"x"}, 30, true);
  while (get_log_status("b", kSourceLog).lease_live()) send_frames(1);
  heal_links();
  send_frames(12);
  EXPECT_EQ(get_epoch(), 2);
  EXPECT_EQ(get_epoch_start().holder(), "x");
}

TEST_F(DegradationTest, LossOnAllLinksMovesNoWriter) {
  drop_packets({"d", "x"}, 30, true);
  for (const auto& [node_id, node] : nodes) loss_ratios[node_id] = 0.3;
  send_frames(14);
  heal_links();
  send_frames(20);
  EXPECT_EQ(get_epoch(), 1);
  EXPECT_EQ(describe_last_reply(), "ACK 64");
}

TEST_F(DegradationTest, PrimarySkipsStandbyWithEquallyBadLink) {
  loss_ratios["y"] = 0.3;
  send_frames(20);
  drop_packets({"x"}, 30, true);
  send_frames(10);
  EXPECT_EQ(get_epoch_start().holder(), "z");
}

TEST_F(DegradationTest, ReleaseIsRepeatedUntilEachReplicaConfirmsIt) {
  std::map<NodeId, int> release_counts;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    const auto& leases = send.message.log().heartbeat().leases();
    return !leases.empty() && leases[0].has_release() && ++release_counts[send.destination] <= 5;
  };
  deliver_input("x", StopRequest{});
  send_frames(12);
  EXPECT_EQ(get_epoch_start().cause(), "drain");
  EXPECT_EQ(release_counts, (std::map<NodeId, int>{{"a", 6}, {"b", 6}, {"c", 6}}));
}

TEST_P(SegmentPhaseTest, HeartbeatsOfHolderThatHearsNoReplyDoNotExtendLease) {
  drop_filter = [](const NodeId&, const SendMessage& send) {
    const auto& leases = send.message.log().heartbeat().leases();
    return send.destination == "x" || (!leases.empty() && leases[0].has_release());
  };
  send_frames(9 + get_slack_frame_count());
  EXPECT_EQ(get_epoch_start().holder(), "y");
}

TEST_F(DegradationTest, PrimaryLeavesLossyFrameSourceAndKeepsLease) {
  NodeId frame_source;
  const auto track_source = [&](const NodeId& source, const SendMessage& send) {
    if (send.message.log().has_read_reply()) frame_source = source;
    return false;
  };
  drop_filter = track_source;
  send_frames(1);
  const NodeId lossy_source = frame_source;
  drop_packets({lossy_source}, 25, false);
  send_frames(20);
  drop_filter = track_source;
  send_frames(1);
  EXPECT_NE(frame_source, lossy_source);
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(DegradationTest, SuccessorDoesNotNeedRecordsOfReplicaInLossyCabinet) {
  pb::Message message;
  for (const char* node_id : {"a", "x"}) {
    pb::NodeInfo& node = *message.mutable_control()->mutable_push()->add_nodes();
    node.set_id(node_id);
    node.set_cabinet("lossy");
  }
  deliver_input("y", PeerMessage{"controller", message});
  drop_packets({"x"}, 30, true);
  drop_filter = [is_lost = drop_filter](const NodeId& source, const SendMessage& send) {
    return (send.destination != "a" && is_lost(source, send)) ||
           send.message.log().has_copy_reply();
  };
  send_frames(10);
  const pb::LogStatus status = get_log_status("b", kSourceLog);
  EXPECT_EQ(status.tail().epoch_start().holder(), "y");
  EXPECT_EQ(status.live_edge().next_sequence(), 2);
}

TEST_F(DegradationTest, ReplicaThatMissedReleaseGrantsToCandidateWithQuorum) {
  pb::Message message;
  for (const char* node_id : {"a", "x"}) {
    pb::NodeInfo& node = *message.mutable_control()->mutable_push()->add_nodes();
    node.set_id(node_id);
    node.set_cabinet("lossy");
  }
  deliver_input("y", PeerMessage{"controller", message});
  drop_packets({"x"}, 0, true);
  drop_filter = [is_lost = drop_filter](const NodeId& source, const SendMessage& send) {
    const auto& leases = send.message.log().heartbeat().leases();
    return (send.destination != "a" && is_lost(source, send)) ||
           (send.destination == "c" && !leases.empty() && leases[0].has_release()) ||
           send.message.log().has_copy_reply();
  };
  send_frames(10);
  EXPECT_EQ(get_epoch_start().holder(), "y");
}

TEST_F(DegradationTest, OutagesFollowedByStalledStreamsMoveNoWriter) {
  for (const char* node_id : {"x", "x", "d", "d"}) {
    inject_outage(node_id);
    drop_packets({node_id}, 0, true);
    send_frames(2);
    heal_links();
    send_frames(3);
  }
  send_frames(10);
  EXPECT_EQ(get_epoch(), 1);
  EXPECT_EQ(describe_last_reply(), "ACK 80");
}

TEST_F(DegradationTest, SlowDisksMoveNoWriter) {
  for (const char* node_id : {"a", "b", "c"}) nodes[node_id].syncs_automatically = false;
  for (int index = 0; index < 5; ++index) {
    send_frames(10);
    for (const char* node_id : {"a", "b", "c"}) sync_wal(node_id);
  }
  EXPECT_EQ(get_epoch(), 1);
  EXPECT_EQ(describe_last_reply(), "ACK 80");
}

TEST_F(DegradationTest, BacklogOfOutageIsNotCpuOverload) {
  inject_outage("x");
  nodes["x"].frame_cost = 110ms;  // The node is busy with the other effects of the outage.
  send_frames(20);
  nodes["x"].frame_cost = 50ms;
  send_frames(40);
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(DegradationTest, FramesThatArriveLateAreNotCpuOverload) {
  nodes["x"].frame_cost = 95ms;
  std::deque<std::pair<NodeId, pb::Message>> delayed_replies;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    const auto& records = send.message.log().read_reply().records();
    if (!records.empty() && source == "a") delayed_replies.emplace_back(source, send.message);
    return !records.empty() || send.message.log().read_request().rewind() ||
           (send.message.log().has_read_request() &&
            send.message.log().read_request().limit_index() == 0);
  };
  nodes["x"].events.clear();
  for (int index = 0; index < 60; ++index) {
    if (index >= 3) {
      ASSERT_FALSE(delayed_replies.empty());
      deliver_input("x",
                    PeerMessage{delayed_replies.front().first, delayed_replies.front().second});
      delayed_replies.pop_front();
    }
    send_frames(1);
  }
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(DegradationTest, EncoderThatWaitsForTheProtocolThreadDoesNotMove) {
  nodes["x"].frame_cost = 200ms;
  nodes["x"].result_wait = 150ms;
  send_frames(50);
  EXPECT_TRUE(nodes["x"].core->create_report().cpu_overloaded());
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(DegradationTest, StarvedEncoderMovesAlsoAfterOutage) {
  inject_outage("x");
  nodes["x"].frame_cost = 200ms;
  send_frames(18);
  EXPECT_EQ(get_epoch_start().cause(), "cpu_overload");
}

}  // namespace
}  // namespace vmesh::test
