#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/repair.h"
#include "control/tail_merge.h"
#include "core/merge_archive.h"
#include "core/protocol_level.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

// Replica c is lost, and replica a loses power. The test runs the controller's steps.
class MergeTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.set_low_latency(has_parts());
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
  }

  [[nodiscard]] virtual bool has_parts() const { return false; }

  void fail_replicas() {
    nodes["c"].core.reset();
    start_node("a");
    advance_time(1s);
  }

  control::ChannelReports collect_reports() {
    control::ChannelReports reports;
    for (const auto& [node_id, node] : nodes) {
      if (!node.core) continue;
      const pb::NodeReport report = node.core->create_report();
      for (const auto& replica : report.replicas()) reports.add_replica(node_id, replica, {});
    }
    return reports;
  }

  // Returns the name of the step, or "none".
  std::string_view run_controller_step(Duration duration = 3s) {
    return apply_controller_step(collect_reports(), duration);
  }

  std::string_view apply_controller_step(const control::ChannelReports& reports,
                                         Duration duration = 3s) {
    const auto step =
        control::update_merge(config, reports, [&](const NodeId& id) { return !nodes[id].core; });
    publish_config();
    advance_time(duration);
    return step ? step->name : "none";
  }

  void merge_tails() {
    ASSERT_EQ(run_controller_step(), "membership_sealed");
    ASSERT_EQ(run_controller_step(), "tails_merged");
  }

  void return_excluded_replica(std::string_view expected_step) {
    start_node("c");
    advance_time(1s);
    EXPECT_EQ(run_controller_step(5s), expected_step);
  }

  void readmit_replica() {
    EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
    EXPECT_EQ(run_controller_step(), "replica_readmitted");
  }

  // Replicas a and c commit `frame_count` frames that b lacks, and then a is rolled back.
  // Returns the process of c.
  std::unique_ptr<test::JoinedCores> roll_back_frames(int frame_count) {
    const ScriptedNode& node = nodes["a"];
    const auto [wal_entries, segments] = std::pair(node.wal_entries, node.segments);
    isolated_nodes = {"b"};
    send_frames(frame_count);
    nodes["a"].wal_entries = wal_entries;
    nodes["a"].segments = segments;
    nodes["x"].core.reset();
    nodes["y"].core.reset();
    std::unique_ptr<test::JoinedCores> core = std::move(nodes["c"].core);
    isolated_nodes.clear();
    fail_replicas();
    start_node("x");
    return core;
  }

  const ViewerResponse& fetch(ViewerRequest::Kind kind, const std::string& rendition,
                              std::optional<Sequence> sequence = {},
                              std::optional<PartIndex> part_index = {}) {
    deliver_input("z", ViewerRequest{.kind = kind,
                                     .channel = "live",
                                     .rendition = rendition,
                                     .sequence = sequence,
                                     .part_index = part_index});
    advance_time(1s);
    return nodes["z"].viewer_response;
  }

  std::string fetch_playlist(const std::string& rendition) {
    return *fetch(ViewerRequest::Kind::kPlaylist, rendition).body;
  }

  int count_events(const NodeId& node_id, std::string_view name) {
    return static_cast<int>(std::ranges::count(nodes[node_id].events, name, &Event::name));
  }
};

TEST_F(MergeTest, SkipsTheNameOfABroadcastThatOnlyTheLostReplicaMayKnow) {
  send_frames(25);
  config.set_end_count(1);
  publish_config();
  advance_time(1s);
  fail_replicas();
  merge_tails();
  send_hello("y", create_hello(2, 1));
  send_frames(20);
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("1.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source.2").status, 503);
  EXPECT_THAT(fetch_playlist("source.4"), testing::EndsWith("2.seg\n"));
}

TEST_F(MergeTest, EndsPlaylistAndSessionAndKeepsThePartialSegment) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  EXPECT_THAT(fetch_playlist("source.2"), testing::EndsWith("#EXTINF:0.500,\n1.seg\n"));
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1).body, "20,21,22,23,24,");
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1).status, 503);
  send_hello("y", create_hello(1, 2));
  EXPECT_THAT(describe_last_reply(), HasSubstr(R"("next_frame_index":25)"));
  return_excluded_replica("merge_verified");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
}

class PartMergeTest : public MergeTest {
 protected:
  [[nodiscard]] bool has_parts() const override { return true; }
};

TEST_F(PartMergeTest, NeverContinuesOrEndsPlaylistThatListedPartOfTheSegmentInProgress) {
  send_frames(25);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).body, "20,21,22,");
  fail_replicas();
  merge_tails();
  EXPECT_THAT(fetch_playlist("source"), HasSubstr("rendition_shed"));
  EXPECT_NE(fetch(ViewerRequest::Kind::kSegment, "source", 1, 1).status, 200);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1, 0).body, "20,21,22,");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1, 1).body, "23,24,");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 0, 1).body, "3,4,5,");
}

TEST_F(PartMergeTest, RenamedPartsKeepTheTagsOfTheirBreak) {
  pb::Message message;
  message.mutable_control()->mutable_push()->set_protocol_level(kCueProtocolLevel);
  deliver_input("y", PeerMessage{"controller", message});
  deliver_input("y", ResourceSample{.unix_time_ms = 1'800'000'000'000});
  send_frames(5);
  message.set_channel_id(kChannelId);
  message.set_config_version(config.version());
  message.mutable_log()->mutable_cue_request()->set_id("halftime");
  message.mutable_log()->mutable_cue_request()->set_duration_ms(9000);
  deliver_input("y", PeerMessage{"controller", message});
  send_frames(20);
  fail_replicas();
  // The session's end never reaches the primary, so the segment stays open.
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_read_reply();
  };
  merge_tails();
  const std::string playlist = fetch_playlist("source.2");
  EXPECT_THAT(playlist, HasSubstr("#EXT-X-CUE-OUT:9.000\n#EXT-X-PART:"));
  EXPECT_THAT(playlist, testing::Not(HasSubstr("#EXTINF")));
}

TEST_F(PartMergeTest, ListedPartOfTheSegmentInProgressKeepsItsUrl) {
  send_frames(27);
  fail_replicas();
  start_node("b");  // Neither survivor knows the commit index.
  merge_tails();
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).body, "20,21,22,");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 1).body, "23,24,25,");
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source.2", 1, 2).status, 200);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1, 2).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1).status, 503);
}

TEST_F(PartMergeTest, ListedPartThatOneSurvivorLacksKeepsItsUrlIfTheOtherKnowsItsCommit) {
  send_frames(20);
  isolated_nodes = {"a"};
  send_frames(5);
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  isolated_nodes.clear();
  ASSERT_EQ(run_controller_step(), "tails_merged");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).body, "20,21,22,");
}

TEST_F(PartMergeTest, SurvivorsGiveEachLogPositionTheSameName) {
  send_frames(20);
  isolated_nodes = {"a"};
  send_frames(7);
  nodes["x"].core.reset();
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  isolated_nodes.clear();
  ASSERT_EQ(run_controller_step(), "tails_merged");
  const pb::LiveEdge copied = get_log_status("a", kSourceLog).live_edge();
  const pb::LiveEdge original = get_log_status("b", kSourceLog).live_edge();
  ASSERT_EQ(copied.log_index(), original.log_index());
  EXPECT_EQ(copied.generation(), original.generation());
}

TEST_F(MergeTest, OldPlaylistDoesNotGoBackwardsBeforeTheRenditionResumes) {
  send_frames(25);
  roll_back_frames(40);
  nodes["x"].core.reset();
  merge_tails();
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source").status, 503);
}

TEST_F(PartMergeTest, ListedPartKeepsItsUrlThroughTwoMergesOfItsSegment) {
  send_frames(25);
  nodes["x"].core.reset();
  fail_replicas();
  merge_tails();
  EXPECT_THAT(fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).status,
              testing::AnyOf(200, 503));
  control::increment_membership_number(*config.mutable_membership());
  publish_config();
  fail_replicas();
  merge_tails();
  start_node("x");
  advance_time(2s);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).body, "20,21,22,");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.3", 1, 0).body, "20,21,22,");
}

TEST_F(PartMergeTest, ViewerOfPartsThatARollbackLostGetsNoShorterPlaylist) {
  send_frames(20);
  advance_time(200ms);
  roll_back_frames(7);
  merge_tails();
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source").status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source", 1, 2).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1, 1).status, 503);
}

// The lost replica and a rolled-back one may have committed another version of that part.
TEST_F(PartMergeTest, PartWithoutProofOfItsCommitNeverAppearsUnderTheOldName) {
  send_frames(21);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log_number() == kSourceLog && send.destination != "a" &&
           (send.message.log().has_append_request() || send.message.log().has_copy_reply());
  };
  send_frames(3);
  nodes["x"].core.reset();
  fail_replicas();
  drop_filter = nullptr;
  merge_tails();
  EXPECT_NE(fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).status, 200);
  start_node("x");
  advance_time(2s);
  EXPECT_THAT(fetch_playlist("source"), HasSubstr("rendition_shed"));
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).status, 503);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1, 0).body, "20,21,22,");
}

TEST_F(PartMergeTest, PlaylistThatListedPartsEndsWithThemOnceTheMergeIsVerified) {
  send_frames(27);
  fail_replicas();
  merge_tails();
  EXPECT_THAT(*fetch(ViewerRequest::Kind::kPlaylist, "source", 1, 1).body,
              testing::EndsWith("URI=\"1.1.seg\"\n"));
  return_excluded_replica("merge_verified");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("URI=\"1.1.seg\"\n#EXT-X-ENDLIST\n"));
}

class RenamedSegmentTest : public MergeTest {
 protected:
  // Replica a gets the last record of segment 1, but not its commit record. Replica b gets neither.
  void merge_without_commit_record(bool reaches_excluded_replica) {
    send_frames(39);
    isolated_nodes = {"b"};
    drop_filter = [=](const NodeId&, const SendMessage& send) {
      const auto& records = send.message.log().append_request().records();
      return send.message.log_number() == kSourceLog &&
             (send.destination == "a" || !reaches_excluded_replica) &&
             (send.message.log().has_copy_reply() ||
              (!records.empty() && records[0].state().checkpoint().next_sequence() == 2 &&
               !records[0].chunk().ends_segment()));
    };
    send_frames(1);
    fail_replicas();
    ASSERT_EQ(run_controller_step(), "membership_sealed");
    isolated_nodes.clear();
    drop_filter = nullptr;
    ASSERT_EQ(run_controller_step(), "tails_merged");
    ASSERT_EQ(config.merges(0).logs(kSourceLog).first_renamed_sequence(), 1);
  }
};

TEST_F(RenamedSegmentTest, OldPlaylistEndsBeforeASegmentThatNoReplicaProves) {
  merge_without_commit_record(/*reaches_excluded_replica=*/false);
  return_excluded_replica("merge_verified");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
}

// A survivor that was rolled back may have held the second commit record.
TEST_F(RenamedSegmentTest, OldPlaylistEndsAfterASegmentThatTheExcludedReplicaProves) {
  merge_without_commit_record(/*reaches_excluded_replica=*/true);
  return_excluded_replica("unmerged_data_archived");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n1.seg\n#EXT-X-ENDLIST\n"));
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1).status, 200);
}

TEST_F(MergeTest, OldPlaylistEndsOnceTheExcludedReplicaVotesWithANewDisk) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  const std::vector<std::string> wal_entries = std::exchange(nodes["c"].wal_entries, {});
  return_excluded_replica("excluded_replica_returned");
  EXPECT_EQ(run_controller_step(), "replica_readmitted");
  EXPECT_EQ(run_controller_step(), "excluded_logs_lost");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
  nodes["c"].wal_entries = wal_entries;
  return_excluded_replica("merge_verified");
}

TEST_F(MergeTest, ReplicaThatMissedTwoMergesVerifiesBoth) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  control::increment_membership_number(*config.mutable_membership());
  publish_config();
  fail_replicas();
  merge_tails();
  return_excluded_replica("merge_verified");
  EXPECT_THAT(fetch_playlist("source.2"), testing::EndsWith("\n1.seg\n#EXT-X-ENDLIST\n"));
}

TEST_F(MergeTest, PlaylistThatAnEarlierReleaseEndedStaysEnded) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  config.mutable_merges(0)->clear_survivors();
  publish_config();
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
}

// The finalizer of b's uncommitted tail starts before the merge, and gets its grant after it.
TEST_F(MergeTest, EndsSessionThroughAFinalizerThatPrecedesIt) {
  send_frames(5);
  send_ingest(ingest::kFrame, ingest::encode_frame_index(5) + "payload");
  nodes["y"].core.reset();
  fail_replicas();
  advance_time(1s);
  drop_filter = [](const NodeId& source, const SendMessage& send) {
    return source == "a" && send.message.log().has_lease_request();
  };
  ASSERT_EQ(run_controller_step(50ms), "membership_sealed");
  ASSERT_EQ(run_controller_step(), "tails_merged");
  send_hello("d", create_hello(1, 2));
  EXPECT_THAT(describe_last_reply(), HasSubstr("session_closed"));
}

TEST_F(MergeTest, PrimaryReadsNoFrameOfAnExcludedReplicaThatHasNotLearnedOfTheMerge) {
  send_frames(25);
  nodes["x"].core.reset();  // No replica trims the next frames.
  std::unique_ptr<test::JoinedCores> paused_core = roll_back_frames(10);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.has_config() ||
           (send.message.log_number() == kFrameLog && send.message.log().has_lease_request());
  };
  merge_tails();
  nodes["c"].core = std::move(paused_core);
  advance_time(500ms);
  drop_filter = nullptr;
  advance_time(2s);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1).body, "20,21,22,23,24,");
}

TEST_F(MergeTest, CommitIndexOfAnExcludedReplicaIsNoLagOfThePrimary) {
  send_frames(25);
  std::unique_ptr<test::JoinedCores> paused_core = roll_back_frames(10);
  int rewind_count = 0;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    rewind_count += send.message.log().read_request().rewind() ? 1 : 0;
    return send.message.has_config() ||
           (send.message.log_number() == kFrameLog && send.message.log().has_lease_request());
  };
  merge_tails();
  nodes["c"].core = std::move(paused_core);
  rewind_count = 0;
  advance_time(2s);
  EXPECT_EQ(rewind_count, 0);
}

TEST_F(MergeTest, ViewerOfSegmentsThatARollbackLostGetsNo404AndNoShorterPlaylist) {
  send_frames(25);
  roll_back_frames(40);  // Lists segments 1 and 2.
  merge_tails();
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 2).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source", 2).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source", 1).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source").status, 503);
}

TEST_F(MergeTest, NodeThatHasNotLearnedOfItGivesNo404AndNoShorterPlaylist) {
  send_frames(25);
  roll_back_frames(40);
  std::unique_ptr<test::JoinedCores> paused_core = std::move(nodes["z"].core);
  merge_tails();
  nodes["z"].core = std::move(paused_core);
  drop_filter = [](const NodeId&, const SendMessage& send) { return send.message.has_config(); };
  for (const auto kind : {ViewerRequest::Kind::kPlaylist, ViewerRequest::Kind::kSegment}) {
    nodes["z"].viewer_response = {};
    fetch(kind, "source", 2);
    advance_time(3s);
    EXPECT_EQ(nodes["z"].viewer_response.status, 503);
  }
}

TEST_F(MergeTest, SegmentThatOnlyBothLogsHoldKeepsItsName) {
  nodes["a"].fails_segment_writes = nodes["b"].fails_segment_writes = true;
  send_frames(25);
  fail_replicas();
  start_node("b");
  merge_tails();
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 0).status, 200);
}

TEST_F(MergeTest, ListedSegmentThatOneSurvivorHoldsOnlyAsRecordsKeepsItsName) {
  send_frames(19);
  isolated_nodes = {"b"};
  nodes["a"].fails_segment_writes = true;
  send_frames(1);
  ASSERT_EQ(nodes["c"].segments.size(), 1);
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  isolated_nodes.clear();
  ASSERT_EQ(run_controller_step(), "tails_merged");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 0).body,
            nodes["c"].segments.begin()->second->body());
}

TEST_F(PartMergeTest, ListedPartKeepsItsUrlIfItsOnlySurvivorLosesPower) {
  send_frames(20);
  isolated_nodes = {"b"};
  send_frames(3);
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  isolated_nodes.clear();
  ASSERT_EQ(run_controller_step(), "tails_merged");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 0).body, "20,21,22,");
}

// Every disk is intact, but the survivors cannot tell this from a rollback of b.
TEST_F(MergeTest, SegmentWhoseCommitOnlyTheLostReplicaCanProveIsNeverListedAndIsRenamed) {
  send_frames(19);
  isolated_nodes = {"b"};
  drop_filter = [has_segment = false](const NodeId&, const SendMessage& send) mutable {
    if (send.destination != "a") return false;
    const bool drops = has_segment;
    for (const pb::Record& record : send.message.log().append_request().records()) {
      has_segment |= record.chunk().ends_segment();
    }
    return drops;
  };
  send_frames(1);
  ASSERT_EQ(get_log_status("a", kSourceLog).tail().state().checkpoint().next_sequence(), 1);
  EXPECT_EQ(get_log_status("c", kSourceLog).live_edge().next_sequence(), 0);
  EXPECT_TRUE(nodes["c"].segments.empty());
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  isolated_nodes.clear();
  drop_filter = nullptr;
  ASSERT_EQ(run_controller_step(), "tails_merged");
  EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 0).status, 503);
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source").status, 503);
  EXPECT_THAT(fetch_playlist("source.2"), HasSubstr("#EXTINF:2.000,\n0.seg\n"));
  EXPECT_THAT(*fetch(ViewerRequest::Kind::kSegment, "source.2", 0).body,
              testing::EndsWith("18,19,"));
}

TEST_F(MergeTest, SuccessorListsTheLastSegmentOfAPrimaryThatFailedBeforeItsCommitRecord) {
  send_frames(5);
  drop_filter = [has_segment = false](const NodeId&, const SendMessage& send) mutable {
    const auto& records = send.message.log().append_request().records();
    if (send.message.log_number() != kSourceLog || records.empty()) return false;
    has_segment |= records[0].chunk().ends_segment();
    return has_segment && !records[0].chunk().ends_segment();
  };
  send_ingest(ingest::kEnd);
  advance_time(300ms);
  ASSERT_TRUE(nodes["a"].segments.empty());
  drop_filter = nullptr;
  start_node("x");
  advance_time(3s);
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n"));
}

TEST_F(MergeTest, ReturnOfThirdReplicaBeforeTheMergeKeepsTheNames) {
  send_frames(25);
  fail_replicas();
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  start_node("c");
  EXPECT_EQ(run_controller_step(), "membership_unsealed");
  send_hello("y", create_hello(1, 2));
  send_frames(15);
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n1.seg\n"));
}

TEST_F(MergeTest, SurvivorsNeedNoSecondMergeAfterAnotherPowerLoss) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  fail_replicas();
  EXPECT_TRUE(get_status("a").active());
  EXPECT_EQ(run_controller_step(), "none");
}

TEST_F(MergeTest, NodeOfExcludedReplicaVotesOnlyAfterItHasCopiedEverything) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  restart_process("c");
  advance_time(1s);
  EXPECT_EQ(count_events("c", "replica_excluded"), 1);
  EXPECT_FALSE(get_status("c").intact());
  EXPECT_EQ(run_controller_step(), "merge_verified");
  readmit_replica();
  EXPECT_TRUE(get_status("c").active());
}

class SurvivorLossTest : public MergeTest {
 protected:
  // Survivors a and b acknowledge 25 frames of a second session.
  void SetUp() override {
    MergeTest::SetUp();
    initial_config = config;
    send_frames(20);
    fail_replicas();
    merge_tails();
    send_hello("y", create_hello(2, 1));
    send_frames(25);
  }

  void expect_second_merge() {
    merge_tails();
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.3", 2).body, "40,41,42,43,44,");
    expect_acknowledgements();
  }

  void expect_acknowledgements() {
    EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source.2", 1).status, 200);
    send_hello("y", create_hello(3, 1));
    send_frames(3);
    EXPECT_EQ(describe_last_reply(), "ACK 3");
  }

  pb::ChannelConfig initial_config;
};

TEST_F(SurvivorLossTest, OtherSurvivorMergesWithTheExcludedReplica) {
  nodes["b"].core.reset();
  return_excluded_replica("merge_verified");
  EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
  expect_second_merge();
}

TEST_F(SurvivorLossTest, ChannelResumesIfTheLossInterruptsAReadmission) {
  return_excluded_replica("merge_verified");
  EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
  isolated_nodes = {"b"};
  EXPECT_EQ(run_controller_step(10ms), "replica_readmitted");
  nodes["b"].core.reset();
  expect_second_merge();
}

TEST_F(SurvivorLossTest, ChannelResumesIfTheExcludedReplicaRestartsAfterItsReport) {
  return_excluded_replica("merge_verified");
  const control::ChannelReports reports = collect_reports();
  nodes["b"].core.reset();
  start_node("c");
  apply_controller_step(reports);
  EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
  expect_second_merge();
}

TEST_F(SurvivorLossTest, ReadmissionWaitsUntilTheExcludedReplicaIsDurablyIntact) {
  return_excluded_replica("merge_verified");
  nodes["c"].syncs_automatically = false;
  EXPECT_EQ(run_controller_step(100ms), "excluded_replica_returned");
  EXPECT_EQ(run_controller_step(100ms), "none");
  nodes["c"].syncs_automatically = true;
  sync_wal("c");
  const control::ChannelReports reports = collect_reports();
  nodes["b"].core.reset();
  start_node("c");
  EXPECT_EQ(apply_controller_step(reports), "replica_readmitted");
  expect_second_merge();
}

TEST_F(SurvivorLossTest, ReportThatPrecedesTheExclusionCausesNoStep) {
  isolated_nodes = {"c"};
  const pb::ChannelConfig merged_config = std::exchange(config, initial_config);
  start_node("c");
  config = merged_config;
  const control::ChannelReports reports = collect_reports();
  ASSERT_TRUE(reports.get_replica(config.id(), "c").reconciling());
  ASSERT_TRUE(reports.get_replica(config.id(), "c").intact());
  EXPECT_EQ(apply_controller_step(reports), "none");
}

TEST_F(SurvivorLossTest, SurvivorWithANewDiskNeedsNoSecondMerge) {
  nodes["b"].wal_entries.clear();
  nodes["b"].segments.clear();
  start_node("b");
  return_excluded_replica("merge_verified");
  readmit_replica();
  expect_acknowledgements();
}

TEST_F(SurvivorLossTest, JointPhaseKeepsTheExclusionAndNeedsTheNewMemberForAReconciliation) {
  pb::Membership& membership = *config.mutable_membership();
  membership.set_number(membership.number() + 1);
  for (const char* node_id : {"a", "b", "z"}) membership.add_next_replicas(node_id);
  publish_config();
  return_excluded_replica("merge_verified");
  EXPECT_EQ(run_controller_step(), "none");
  EXPECT_FALSE(get_status("c").active());
  isolated_nodes = {"z"};  // It may have voted with replica a under the next membership.
  start_node("a");
  advance_time(1s);
  EXPECT_FALSE(get_status("a").active());
  isolated_nodes.clear();
  advance_time(1s);
  EXPECT_TRUE(get_status("a").active());
}

TEST_F(SurvivorLossTest, LaterProcessWithANewDiskIsNotIntact) {
  return_excluded_replica("merge_verified");
  readmit_replica();
  nodes["b"].core.reset();
  nodes["c"].wal_entries.clear();
  start_node("c");
  advance_time(1s);
  EXPECT_FALSE(get_status("c").intact());
  EXPECT_EQ(run_controller_step(), "none");
}

// Replica a lacks 25 acknowledged frames, and survivor b is lost before a has copied them.
class InterruptedMergeTest : public MergeTest {
 protected:
  // Only `holder` receives two further frames.
  void interrupt_merge(const NodeId& holder) {
    send_frames(20);
    isolated_nodes = {"a"};
    send_frames(25);
    ASSERT_EQ(describe_last_reply(), "ACK 45");
    if (!holder.empty()) {
      isolated_nodes = {"a", holder == "b" ? "c" : "b"};
      send_frames(2);
    }
    for (const char* node_id : {"b", "c", "y"}) nodes[node_id].core.reset();
    isolated_nodes = {"a"};
    for (const char* node_id : {"a", "b", "y"}) start_node(node_id);
    advance_time(1s);
    merge_tails();
    nodes["b"].core.reset();
    isolated_nodes.clear();
    return_excluded_replica("merge_verified");
  }

  void expect_every_acknowledged_frame() {
    EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
    merge_tails();
    EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 1).status, 200);
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.3", 2).body, "40,41,42,43,44,");
    send_hello("y", create_hello(2, 1));
    send_frames(3);
    EXPECT_EQ(describe_last_reply(), "ACK 3");
  }
};

TEST_F(InterruptedMergeTest, ExcludedReplicaSuppliesTheMergedTailsAlsoAfterARestart) {
  interrupt_merge({});
  start_node("c");
  advance_time(1s);
  expect_every_acknowledged_frame();
}

TEST_F(InterruptedMergeTest, SecondMergeOmitsFramesThatOnlyTheLostSurvivorHeld) {
  interrupt_merge("b");
  expect_every_acknowledged_frame();
}

TEST_F(InterruptedMergeTest, SecondMergeFollowsIfTheLostSurvivorReturnsWithANewDisk) {
  interrupt_merge("b");
  nodes["b"].wal_entries.clear();
  nodes["b"].segments.clear();
  start_node("b");
  expect_every_acknowledged_frame();
}

TEST_F(InterruptedMergeTest, ExcludedReplicaDropsFramesBeyondTheMergedTail) {
  interrupt_merge("c");
  expect_every_acknowledged_frame();
}

TEST_F(InterruptedMergeTest, ExcludedReplicaWithANewDiskCausesNoSecondMerge) {
  interrupt_merge({});
  nodes["c"].wal_entries.clear();
  nodes["c"].segments.clear();
  start_node("c");
  advance_time(1s);
  EXPECT_EQ(run_controller_step(), "excluded_replica_returned");
  EXPECT_EQ(run_controller_step(), "membership_sealed");
  EXPECT_TRUE(control::has_inconsistent_tails(config, collect_reports()));
}

TEST_F(MergeTest, ExcludedReplicaKeepsUnmergedDataUntilExpiryWhileItsNodeVotesAgain) {
  send_frames(25);
  roll_back_frames(20);
  const std::string body = nodes["c"].segments.at({{kChannelId, kSourceLog}, 1})->body();
  const auto count_copies = [&] {
    return std::ranges::count_if(nodes["c"].segments,
                                 [&](const auto& entry) { return entry.second->body() == body; });
  };
  merge_tails();
  for (int count = 0; count < 2; ++count) {
    restart_process("c");
    advance_time(kDefaultRetention - 1s);
    EXPECT_EQ(count_copies(), 1);
  }
  ASSERT_EQ(count_events("c", "unmerged_frames_found"), 1);
  EXPECT_THAT(std::ranges::find(nodes["c"].events, "unmerged_frames_found", &Event::name)->detail,
              testing::MatchesRegex(".*next_frame_index=25;.*next_frame_index=45"));
  EXPECT_EQ(run_controller_step(), "unmerged_data_archived");
  readmit_replica();
  EXPECT_TRUE(get_status("c").active());
  EXPECT_EQ(count_copies(), 1);
  ASSERT_TRUE(control::expire_merge_archive(config));
  publish_config();
  EXPECT_EQ(count_copies(), 0);
}

// The broadcaster may send those frames again, so the old name must not list them.
TEST_F(MergeTest, UnacknowledgedFramesOfTheExcludedReplicaGetNoArchive) {
  send_frames(25);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log_number() == kFrameLog && send.destination != "c" &&
           send.message.log().has_append_request();
  };
  send_frames(2);
  nodes["y"].core.reset();
  fail_replicas();
  drop_filter = nullptr;
  merge_tails();
  return_excluded_replica("merge_verified");
  EXPECT_EQ(count_events("c", "unmerged_frames_found"), 1);
  readmit_replica();
}

TEST_F(MergeTest, OldPlaylistEndsOnlyOnceTheExcludedReplicaHasProvenItsEnd) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source").status, 503);
  return_excluded_replica("merge_verified");
  EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
}

TEST_F(MergeTest, BlockingReloadListsTheLastProvenSegmentWithoutAnEndTag) {
  send_frames(25);
  fail_replicas();
  merge_tails();
  EXPECT_THAT(*fetch(ViewerRequest::Kind::kPlaylist, "source", 0).body,
              testing::EndsWith("\n0.seg\n"));
  EXPECT_EQ(fetch(ViewerRequest::Kind::kPlaylist, "source", 1).status, 503);
}

TEST_F(MergeTest, RewindUrlThatNamesTheMergeEndsWithTheLastSegmentOfTheSurvivors) {
  send_frames(25);
  roll_back_frames(40);
  merge_tails();
  const auto fetch_rewind_playlist = [&](std::uint64_t merge_number) {
    deliver_input("z", ViewerRequest{.kind = ViewerRequest::Kind::kPlaylist,
                                     .channel = "live",
                                     .rendition = "source",
                                     .rewind = RewindQuery{.merge_number = merge_number}});
    advance_time(1s);
    return *nodes["z"].viewer_response.body;
  };
  EXPECT_THAT(fetch_rewind_playlist(0), HasSubstr("rendition_shed"));
  const std::string playlist = fetch_rewind_playlist(1);
  EXPECT_THAT(playlist, testing::EndsWith("\n0.seg\n#EXT-X-ENDLIST\n"));
  return_excluded_replica("unmerged_data_archived");
  EXPECT_EQ(fetch_rewind_playlist(1), playlist);
}

TEST_F(MergeTest, ExcludedReplicaServesEveryFrameThatARollbackLostUnderTheOldName) {
  send_frames(25);
  roll_back_frames(40);  // Lists segments 1 and 2.
  const std::string body = nodes["c"].segments.at({{kChannelId, kSourceLog}, 1})->body();
  merge_tails();
  return_excluded_replica("unmerged_data_archived");
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(fetch_playlist("source"), testing::EndsWith("\n3.seg\n#EXT-X-ENDLIST\n"));
    EXPECT_EQ(fetch(ViewerRequest::Kind::kSegment, "source", 0).status, 200);
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1).body, body);
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 3).body, "60,61,62,63,64,");
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source.2", 1).body, "20,21,22,23,24,");
    for (const char* node_id : {"c", "z"}) start_node(node_id);
    advance_time(1s);
  }
}

TEST_F(MergeTest, ArchiveSurvivesARecoveryOfItsChannel) {
  send_frames(25);
  roll_back_frames(40);
  merge_tails();
  return_excluded_replica("unmerged_data_archived");
  const std::string body = *fetch(ViewerRequest::Kind::kSegment, "source", 2).body;
  const SegmentKey key{{get_merge_archive_id(config, config.merges(0)), kSourceLog}, 2};
  ASSERT_TRUE(nodes["c"].segments.contains(key));

  for (const char* node_id : {"a", "b"}) nodes[node_id].core.reset();
  pb::ArchivedGeneration& archive = *config.add_archives();
  archive.set_id(config.id());
  archive.mutable_merges()->Swap(config.mutable_merges());
  archive.mutable_membership()->set_number(config.membership().number() + 1);
  *archive.mutable_membership()->mutable_retiring_replicas() = config.membership().replicas();
  config.set_id(kChannelId + 1);
  config.set_generation(1);
  config.clear_membership();
  for (const char* node_id : {"c", "d", "x"}) config.mutable_membership()->add_replicas(node_id);
  publish_config();
  advance_time(5s);
  for (const char* node_id : {"z", "c"}) {
    start_node(node_id);
    advance_time(2s);
    EXPECT_TRUE(nodes["c"].segments.contains(key));
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 2).body, body);
  }
  for (const char* node_id : {"d", "x"}) EXPECT_TRUE(nodes[node_id].segments.contains(key));

  config.clear_archives();
  publish_config();
  advance_time(2s);
  EXPECT_FALSE(nodes["c"].segments.contains(key));
}

TEST_F(MergeTest, ArchiveMovesWithTheReplicasOfItsChannel) {
  send_frames(25);
  roll_back_frames(40);
  merge_tails();
  return_excluded_replica("unmerged_data_archived");
  readmit_replica();
  const std::string playlist = fetch_playlist("source");
  ASSERT_THAT(playlist, testing::EndsWith("\n3.seg\n#EXT-X-ENDLIST\n"));

  pb::Membership& membership = *config.mutable_membership();
  for (const char* node_id : {"d", "x", "y"}) {
    start_node(node_id);
    const NodeId removed_id = membership.replicas(0);
    control::increment_membership_number(membership);
    membership.mutable_next_replicas()->Add(membership.replicas().begin() + 1,
                                            membership.replicas().end());
    membership.add_next_replicas(node_id);
    membership.set_joining_process_token(nodes[node_id].core->create_report().process_token());
    publish_config();
    advance_time(3s);
    *membership.mutable_replicas() = membership.next_replicas();
    control::increment_membership_number(membership);
    publish_config();
    advance_time(3s);
    nodes[removed_id].core.reset();
    start_node("z");
    advance_time(2s);
    EXPECT_EQ(fetch_playlist("source"), playlist) << "without " << removed_id;
    EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 3).body, "60,61,62,63,64,");
  }
}

TEST_F(MergeTest, ArchiveServesFinishedSegmentsWhileASurvivorIsDown) {
  send_frames(25);
  roll_back_frames(40);
  merge_tails();
  nodes["b"].core.reset();
  return_excluded_replica("unmerged_data_archived");
  EXPECT_THAT(*fetch(ViewerRequest::Kind::kSegment, "source", 2).body, testing::EndsWith(",59,"));
  restart_process("b");
  advance_time(5s);
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 3).body, "60,61,62,63,64,");
}

TEST_F(PartMergeTest, ExcludedReplicaServesThePartsThatARollbackLost) {
  send_frames(20);
  roll_back_frames(7);
  merge_tails();
  return_excluded_replica("unmerged_data_archived");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 1).body, "23,24,25,");
  EXPECT_EQ(*fetch(ViewerRequest::Kind::kSegment, "source", 1, 2).body, "26,");
}

TEST_F(MergeTest, RenditionThatIsAheadOfTheMergedFramesIsNotMerged) {
  send_frames(25);
  const std::vector<std::string> wal_entries = nodes["a"].wal_entries;
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.destination == "b" && send.message.log_number() == kFrameLog;
  };
  send_frames(4);
  nodes["a"].wal_entries = wal_entries;
  nodes["y"].core.reset();
  fail_replicas();
  drop_filter = nullptr;
  ASSERT_EQ(run_controller_step(), "membership_sealed");
  EXPECT_EQ(run_controller_step(), "none");
}

TEST_F(MergeTest, ConflictWithCommittedRecordStopsTheReplicaDurably) {
  send_frames(2);
  advance_time(1s);  // Includes a heartbeat, which has the commit index.
  const pb::LogStatus status = get_log_status("a", kSourceLog);
  pb::Message message = create_message(kSourceLog);
  pb::AppendRequest& request = *message.mutable_log()->mutable_append_request();
  request.set_epoch(status.commit_epoch() + 1);
  pb::Record& record = *request.add_records();
  record.set_epoch(request.epoch());
  record.set_index(status.commit_index());
  record.set_previous_epoch(status.commit_epoch());
  send_request("a", message);
  EXPECT_FALSE(get_status("a").active());
  advance_time(500ms);
  restart_process("a");
  advance_time(1s);
  EXPECT_FALSE(get_status("a").active());
  EXPECT_THAT(get_status("a").stop_reason(), HasSubstr("conflicts with commit_index"));
  EXPECT_TRUE(nodes["a"].core->create_report().replicas(0).stopped());
}

}  // namespace
}  // namespace vmesh::test
