#include <gtest/gtest.h>

#include "control/store.h"
#include "control/tail_merge.h"
#include "node/channel_diagnosis.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

constexpr std::size_t kSegmentCount = 5;

// A replica deletes saved segments only with proof that they are no longer needed.
class HandoverTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
    send_frames(2 * kFps * kSegmentCount);
    send_ingest(ingest::kEnd);
    advance_time(2s);
  }

  void restart_with_empty_disk(const NodeId& node_id) {
    nodes[node_id].wal_entries.clear();
    nodes[node_id].segments.clear();
    start_node(node_id);
  }

  // Leaves the only copy of each segment at c, and blocks backfill.
  void replace_disks_without_backfill() {
    drop_filter = [](const NodeId&, const SendMessage& send) {
      return send.message.log().has_backfill_reply();
    };
    for (const char* node_id : {"a", "b"}) {
      restart_with_empty_disk(node_id);
      advance_time(1s);
    }
  }

  void unassign_replica_c() {
    config.mutable_membership()->set_number(3);
    config.mutable_membership()->set_replicas(2, "d");
    publish_config();
  }

  void merge_without_replica_c() {
    nodes["c"].core.reset();
    start_node("a");
    for (int step = 0; step < 2; ++step) {
      advance_time(1s);
      control::ChannelReports reports;
      for (const char* node_id : {"a", "b"}) {
        reports.add_replica(node_id, nodes[node_id].core->create_report().replicas(0), {});
      }
      ASSERT_TRUE(
          control::update_merge(config, reports, [](const NodeId& id) { return id == "c"; }));
      publish_config();
    }
    advance_time(3s);
  }

  std::string diagnose_channel() {
    node::Replies replies;
    for (const char* node_id : {"a", "b", "c"}) {
      pb::Message message = create_message();
      message.mutable_log()->mutable_status_request()->set_token(1);
      replies[node_id] = send_request(node_id, message).status_reply();
    }
    return node::diagnose_channel(config, replies)["problems"].dump();
  }
};

TEST_F(HandoverTest, GenerationThatHasNotStartedIsAProblem) {
  config.set_initialized(false);
  config.add_archives()->mutable_membership()->add_retiring_replicas("d");
  EXPECT_NE(diagnose_channel().find("generation_changing"), std::string::npos);
}

TEST_F(HandoverTest, TombstoneDeletesSegmentsAtOnce) {
  nodes["b"].core.reset();
  config.set_deleted(true);
  publish_config();
  restart_process("b");
  for (const char* node_id : {"a", "b"}) EXPECT_TRUE(nodes[node_id].segments.empty());
}

TEST_F(HandoverTest, MissedDeletionIsProvenOnlyByACreationInTheSameStoreEra) {
  nodes["a"].core.reset();
  config.set_id(kChannelId + 1);
  config.set_generation(1);
  for (const control::StoreEra era : {1U, 0U}) {
    config.mutable_identity_stamp()->set_time_ms(config.version());
    config.mutable_identity_stamp()->set_version(
        control::create_version(era, config.version() + 1));
    publish_config();
    restart_process("a");
    advance_time(1s);
    EXPECT_EQ(nodes["a"].segments.size(), era == 0 ? 0 : kSegmentCount);
  }
}

TEST_F(HandoverTest, UnknownChannelIdKeepsSegmentsForTheRetention) {
  config.set_id(kChannelId + 1);
  config.set_generation(1);
  publish_config();
  advance_time(kDefaultRetention - 1s);
  EXPECT_EQ(nodes["a"].segments.size(), kSegmentCount);
  advance_time(3s);
  EXPECT_TRUE(nodes["a"].segments.empty());
}

TEST_F(HandoverTest, UnknownChannelIdKeepsItsLogsThroughWalTrimAndRestart) {
  const pb::ChannelConfig original = config;
  const LogIndex tail_index = get_log_status("a", kFrameLog).tail().index();
  config.set_id(kChannelId + 1);
  config.set_generation(1);
  publish_config();
  for (const auto& [node_id, node] : nodes) restart_process(node_id);
  const int trim_count = nodes["a"].trim_count;
  advance_time(30s);
  ASSERT_GT(nodes["a"].trim_count, trim_count);
  for (auto& [node_id, node] : nodes) node.core.reset();
  const std::uint64_t version = config.version();
  config = original;
  config.set_version(version + 1);
  config.set_min_next_generation(2);  // As in the merge of both records.
  for (const auto& [node_id, node] : nodes) restart_process(node_id);
  advance_time(1s);
  EXPECT_TRUE(get_status("a").active());
  EXPECT_GE(get_log_status("a", kFrameLog).tail().index(), tail_index);
  EXPECT_EQ(nodes["a"].segments.size(), kSegmentCount);
}

TEST_F(HandoverTest, UnassignedReplicaKeepsSegmentsUntilAQuorumHoldsThem) {
  replace_disks_without_backfill();
  unassign_replica_c();
  advance_time(10s);
  restart_process("c");
  advance_time(10s);
  EXPECT_EQ(nodes["c"].segments.size(), kSegmentCount);
  drop_filter = nullptr;
  advance_time(10s);
  for (const char* node_id : {"a", "b"}) EXPECT_EQ(nodes[node_id].segments.size(), kSegmentCount);
  EXPECT_TRUE(nodes["c"].segments.empty());
}

TEST_F(HandoverTest, UnsyncedCopiesDoNotReleaseAnUnassignedReplica) {
  replace_disks_without_backfill();
  for (const char* node_id : {"a", "b"}) nodes[node_id].fails_segment_writes = true;
  drop_filter = nullptr;
  unassign_replica_c();
  advance_time(20s);
  EXPECT_EQ(nodes["c"].segments.size(), kSegmentCount);
}

TEST_F(HandoverTest, ExcludedReplicaSuppliesSegmentsThatBothSurvivorsLack) {
  replace_disks_without_backfill();
  merge_without_replica_c();
  drop_filter = nullptr;
  start_node("c");
  advance_time(10s);
  for (const char* node_id : {"a", "b", "c"}) {
    EXPECT_EQ(nodes[node_id].segments.size(), kSegmentCount);
  }
}

TEST_F(HandoverTest, ExcludedReplicaThatWasReplacedSuppliesItsSegmentsAndThenDeletesThem) {
  replace_disks_without_backfill();
  merge_without_replica_c();
  control::increment_membership_number(*config.mutable_membership());
  config.mutable_membership()->set_replicas(2, "d");
  publish_config();
  drop_filter = nullptr;
  start_node("c");
  advance_time(10s);
  EXPECT_EQ(nodes["c"].core->create_report().replicas(0).excluding_merge_number(), 1);
  config.mutable_merges(0)->set_outcome(pb::MERGE_OUTCOME_COMPLETE);
  publish_config();
  advance_time(10s);
  EXPECT_EQ(nodes["a"].segments.size(), kSegmentCount);
  EXPECT_TRUE(nodes["c"].segments.empty());
}

TEST_F(HandoverTest, ReplacedDiskIsReportedUntilItHasEverySegment) {
  nodes["a"].settings.repair_bytes_per_second = 60;  // One segment.
  restart_with_empty_disk("a");
  pb::Message registration;
  pb::ReportResponse& response = *registration.mutable_control()->mutable_report_response();
  pb::NodeInfo& info = *response.mutable_entries()->add_nodes() = nodes["a"].settings.self;
  info.set_version(1);
  response.set_to_revision(config.version());
  deliver_input("a", PeerMessage{"controller", registration});
  for (int step = 0; step < 1000 && nodes["a"].segments.size() < kSegmentCount; ++step) {
    ASSERT_NE(diagnose_channel(), "[]") << "segment_count=" << nodes["a"].segments.size();
    ASSERT_TRUE(nodes["a"].core->find_readiness_error());
    advance_time(10ms);
  }
  advance_time(1s);
  EXPECT_FALSE(nodes["a"].core->find_readiness_error());
  EXPECT_EQ(diagnose_channel(), "[]");
}

TEST_F(HandoverTest, SegmentThatNoPeerCanReadDoesNotBlockOlderOnes) {
  constexpr SegmentKey kUnreadableKey{{kChannelId, kSourceLog}, 3};
  for (const char* node_id : {"b", "c"}) nodes[node_id].unreadable_segments = {kUnreadableKey};
  restart_with_empty_disk("a");
  advance_time(5s);
  EXPECT_EQ(nodes["a"].segments.size(), kSegmentCount - 1);
  nodes["b"].unreadable_segments.clear();
  advance_time(60s);  // The scrubber reads it again.
  EXPECT_EQ(nodes["a"].segments.size(), kSegmentCount);
}

TEST_F(HandoverTest, ReplicaWithFailedDiskAcquiresNoLeaseOffAir) {
  send_hello("y", create_hello(2, 1));
  send_frames(5);
  nodes["a"].fails_syncs = true;
  send_frames(5);
  send_ingest(ingest::kEnd);
  advance_time(1s);
  const Epoch epoch = get_log_status("b", kFrameLog).tail().epoch();
  advance_time(30s);
  EXPECT_EQ(get_log_status("b", kFrameLog).tail().epoch(), epoch);
}

// `channel recover` and the quorum metric read these flags.
TEST_F(HandoverTest, ReplicaWhoseDiskStaysFailedIsReportedAsLost) {
  const auto is_usable = [&] {
    const pb::ReplicaReport report = nodes["a"].core->create_report().replicas(0);
    return report.active() || report.intact();
  };
  nodes["a"].fails_syncs = true;
  send_hello("y", create_hello(2, 1));
  advance_time(5s);
  EXPECT_TRUE(is_usable());
  advance_time(6s);
  EXPECT_FALSE(is_usable());
  nodes["a"].fails_syncs = false;
  advance_time(2s);
  EXPECT_TRUE(is_usable());
}

}  // namespace
}  // namespace vmesh::test
