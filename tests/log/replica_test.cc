#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

constexpr SegmentKey kFirstSegment{{kChannelId, kSourceLog}, 0};

class ReplicaTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override { start_cluster(); }

  pb::LogMessage request_lease(Epoch epoch, std::uint64_t token) {
    pb::Message message = create_message();
    message.mutable_log()->mutable_lease_request()->set_epoch(epoch);
    message.mutable_log()->mutable_lease_request()->set_token(token);
    return send_request("a", message);
  }

  bool is_granted(Epoch epoch, std::uint64_t token) {
    return request_lease(epoch, token).lease_reply().result() == pb::LeaseReply::RESULT_GRANTED;
  }

  pb::AppendReply::Result send_append(Epoch epoch) {
    pb::Message message = create_message();
    message.mutable_log()->mutable_append_request()->set_epoch(epoch);
    message.mutable_log()->mutable_append_request()->set_probe_index(1);
    return send_request("a", message).append_reply().result();
  }

  void restart_with_empty_disk(const NodeId& node_id) {
    nodes[node_id].wal_entries.clear();
    nodes[node_id].segments.clear();
    start_node(node_id);
  }

  void start_stream(int frame_count) {
    config.mutable_renditions(0)->add_candidates("x");
    publish_config();
    send_hello("y");
    send_frames(frame_count);
  }

  // Node c syncs the records of the first segment, and misses their commit and the next epoch,
  // until its peers have trimmed both. Backfill cannot supply a segment afterwards.
  void isolate_replica_before_first_commit() {
    drop_filter = [this, has_segment = false](const NodeId&, const SendMessage& send) mutable {
      if (has_segment) isolated_nodes = {"c"};
      for (const pb::Record& record : send.message.log().append_request().records()) {
        has_segment |= send.destination == "c" && record.chunk().ends_segment();
      }
      return false;
    };
    start_stream(25);
    start_node("x");
    send_frames(60);
    ASSERT_TRUE(nodes["c"].segments.empty());
    drop_filter = [](const NodeId&, const SendMessage& send) {
      return send.message.log().has_backfill_reply();
    };
    isolated_nodes.clear();
  }

  // Node d replaces node c.
  void begin_joint_phase() {
    config.mutable_membership()->set_number(2);
    for (const char* id : {"a", "b", "d"}) config.mutable_membership()->add_next_replicas(id);
    config.mutable_membership()->set_joining_process_token(
        nodes["d"].core->create_report().process_token());
    publish_config();
  }
};

TEST_F(ReplicaTest, GrantsOnlyAfterExpiry) {
  ASSERT_TRUE(is_granted(1, 11));
  advance_time(650ms);
  EXPECT_FALSE(is_granted(2, 13));
  advance_time(10ms);
  EXPECT_TRUE(is_granted(2, 13));
}

TEST_F(ReplicaTest, RepeatsNoGrantAfterReconciliation) {
  ASSERT_TRUE(is_granted(1, 11));
  start_node("a");
  advance_time(300ms);
  ASSERT_TRUE(get_status("a").active());
  EXPECT_FALSE(is_granted(1, 11));
}

TEST_F(ReplicaTest, GrantsAtOnceAfterRelease) {
  ASSERT_TRUE(is_granted(1, 11));
  pb::Message message = create_message();
  message.mutable_log()->mutable_lease_release()->set_epoch(1);
  message.mutable_log()->mutable_lease_release()->set_token(11);
  send_request("a", message);
  EXPECT_TRUE(is_granted(2, 13));
}

// Another candidate of the same node has won epoch 1 at the other two replicas.
TEST_F(ReplicaTest, WithdrawalOfLosingCandidateDoesNotEndTheWinnersRenewals) {
  ASSERT_TRUE(is_granted(1, 11));
  pb::Message message = create_message();
  message.mutable_log()->mutable_lease_release()->set_epoch(1);
  message.mutable_log()->mutable_lease_release()->set_token(11);
  send_request("a", message);
  pb::Heartbeat::Lease& lease = *message.mutable_log()->mutable_heartbeat()->add_leases();
  lease.set_channel_id(kChannelId);
  lease.set_epoch(1);
  EXPECT_TRUE(send_request("a", message).heartbeat_reply().leases(0).renewed());
  EXPECT_FALSE(is_granted(2, 13));
  lease.mutable_release()->set_epoch(1);
  lease.mutable_release()->set_token(12);
  send_request("a", message);
  lease.clear_release();
  EXPECT_FALSE(send_request("a", message).heartbeat_reply().leases(0).renewed());
  EXPECT_TRUE(is_granted(2, 13));
}

TEST_F(ReplicaTest, IgnoresReleaseFromOtherNodeThanHolder) {
  ASSERT_TRUE(is_granted(1, 11));
  pb::Message message = create_message();
  message.mutable_log()->mutable_lease_release()->set_epoch(1);
  message.mutable_log()->mutable_lease_release()->set_token(11);
  deliver_input("a", PeerMessage{"b", message});
  EXPECT_FALSE(is_granted(2, 13));
}

TEST_F(ReplicaTest, AcceptsReleaseFromBeforeMembershipChange) {
  ASSERT_TRUE(is_granted(1, 11));
  pb::Message message = create_message();
  message.mutable_log()->mutable_lease_release()->set_epoch(1);
  message.mutable_log()->mutable_lease_release()->set_token(11);
  begin_joint_phase();
  send_request("a", message);
  EXPECT_TRUE(is_granted(2, 13));
}

TEST_F(ReplicaTest, ReleaseDuringReconciliationEndsTheLease) {
  ASSERT_TRUE(is_granted(1, 11));
  isolated_nodes = {"c"};
  start_node("a");
  pb::Message message = create_message();
  message.mutable_log()->mutable_lease_release()->set_epoch(1);
  message.mutable_log()->mutable_lease_release()->set_token(11);
  send_request("a", message);
  isolated_nodes.clear();
  advance_time(300ms);
  EXPECT_TRUE(is_granted(2, 13));
}

TEST_F(ReplicaTest, GrantIsSentOnlyAfterSync) {
  nodes["a"].syncs_automatically = false;
  EXPECT_FALSE(request_lease(1, 11).has_lease_reply());
  sync_wal("a");
  ASSERT_EQ(script_inbox.size(), 1);
  EXPECT_EQ(script_inbox[0].log().lease_reply().result(), pb::LeaseReply::RESULT_GRANTED);
}

TEST_F(ReplicaTest, ProbeRaisesNoEpoch) {
  EXPECT_EQ(request_lease(0, 11).lease_reply().result(), pb::LeaseReply::RESULT_AVAILABLE);
  EXPECT_EQ(get_log_status("a", kFrameLog).fence().promised_epoch(), 0);
}

TEST_F(ReplicaTest, RequestWithoutTokenDoesNotPreemptObservedLease) {
  send_append(1);
  EXPECT_FALSE(is_granted(2, 0));
}

TEST_F(ReplicaTest, StaleEpochIsRejectedAfterRestart) {
  ASSERT_TRUE(is_granted(5, 11));
  start_node("a");
  advance_time(300ms);
  EXPECT_EQ(send_append(4), pb::AppendReply::RESULT_STALE_EPOCH);
}

TEST_F(ReplicaTest, RestartedReplicaIsSilentUntilBothPeersAnswer) {
  isolated_nodes = {"c"};
  start_node("a");
  advance_time(2s);
  EXPECT_FALSE(request_lease(1, 11).has_lease_reply());
  isolated_nodes.clear();
  advance_time(300ms);
  EXPECT_TRUE(is_granted(1, 11));
}

TEST_F(ReplicaTest, WaitingReplicaActivatesAsSoonAsLastPeerStarts) {
  nodes["c"].core.reset();
  start_node("a");
  advance_time(220ms);
  start_node("c");
  advance_time(20ms);
  EXPECT_TRUE(get_status("a").active());
}

TEST_F(ReplicaTest, TwoEmptyDisksStall) {
  start_stream(3);
  nodes["b"].core.reset();
  restart_with_empty_disk("a");
  restart_with_empty_disk("b");
  advance_time(3s);
  EXPECT_FALSE(get_status("a").active());
  EXPECT_FALSE(get_status("b").active());
}

TEST_F(ReplicaTest, OlderTailIsCommittedOnlyWithEpochStartRecord) {
  send_hello("y");
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_append_reply() || send.message.log().has_sync_notice();
  };
  send_frames(1);
  nodes["y"].core.reset();
  send_hello("z", create_hello(1, 2));
  advance_time(200ms);
  EXPECT_EQ(describe_last_reply(), "none");
  EXPECT_EQ(get_log_status("a", kFrameLog).commit_index(), 1);
  drop_filter = nullptr;
  advance_time(100ms);
  EXPECT_EQ(describe_last_reply(), "READY 1");
  EXPECT_EQ(get_log_status("a", kFrameLog).commit_index(), 3);
}

TEST_F(ReplicaTest, AcknowledgementOfOldIncarnationIsDiscarded) {
  send_hello("y");
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_append_request() && send.destination != "a";
  };
  send_frames(1);
  restart_with_empty_disk("a");
  nodes["a"].core.reset();
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_append_request() && send.destination != "b";
  };
  advance_time(200ms);
  ASSERT_EQ(get_log_status("b", kFrameLog).tail().index(), 2);
  EXPECT_EQ(describe_last_reply(), "READY 0");
}

TEST_F(ReplicaTest, VoteOfOldIncarnationIsDiscarded) {
  NodeId voter = "a";
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    return send.message.log().lease_request().epoch() != 0 && send.destination != voter;
  };
  send_hello("y");
  ASSERT_EQ(get_log_status("a", kFrameLog).fence().holder(), "y");
  restart_with_empty_disk("a");
  nodes["a"].core.reset();
  voter = "b";
  advance_time(200ms);
  ASSERT_EQ(get_log_status("b", kFrameLog).fence().holder(), "y");
  EXPECT_EQ(get_log_status("b", kFrameLog).tail().index(), 0);
}

TEST_F(ReplicaTest, JointPhaseNeedsMajorityOfBothSets) {
  start_stream(1);
  begin_joint_phase();
  advance_time(300ms);
  nodes["b"].syncs_automatically = nodes["d"].syncs_automatically = false;
  send_frames(1);
  EXPECT_EQ(describe_last_reply(), "ACK 1");
  sync_wal("d");
  EXPECT_EQ(describe_last_reply(), "ACK 2");
}

TEST_F(ReplicaTest, WriterResendsAtOnceUnderNewMembership) {
  start_stream(1);
  isolated_nodes = {"y"};
  send_ingest(ingest::kFrame, ingest::encode_frame_index(1) + "payload");
  begin_joint_phase();
  isolated_nodes.clear();
  advance_time(10ms);
  EXPECT_EQ(describe_last_reply(), "ACK 2");
}

TEST_F(ReplicaTest, PrimaryLeavesReplacedFrameSourceAtNextHeartbeat) {
  NodeId frame_source;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.message.log().read_request().limit_index() != 0) frame_source = send.destination;
    return false;
  };
  start_stream(5);
  const NodeId replaced_source = frame_source;
  config.mutable_membership()->set_number(3);
  std::ranges::replace(*config.mutable_membership()->mutable_replicas(), replaced_source, "d");
  publish_config();
  advance_time(60ms);
  EXPECT_NE(frame_source, replaced_source);
}

TEST_F(ReplicaTest, JointPhaseCommitsWithoutOneRemainingMember) {
  start_stream(25);
  const Epoch epoch = get_log_status("a", kSourceLog).fence().promised_epoch();
  isolated_nodes = {"b"};
  begin_joint_phase();
  send_frames(30);
  EXPECT_EQ(describe_last_reply(), "ACK 55");
  EXPECT_EQ(get_log_status("a", kSourceLog).fence().promised_epoch(), epoch);
}

TEST_F(ReplicaTest, NewMemberCopiesFromAnotherPeerWhenItsSourceFails) {
  start_stream(5);
  isolated_nodes = {"b"};
  send_frames(1);
  isolated_nodes.clear();
  NodeId failed_source;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == "d" && send.message.log().has_copy_request() && failed_source.empty()) {
      failed_source = send.destination;
      isolated_nodes = {failed_source};
    }
    return false;
  };
  begin_joint_phase();
  advance_time(600ms);
  ASSERT_FALSE(failed_source.empty());
  EXPECT_TRUE(get_status("d").active());
  send_frames(1);
  EXPECT_EQ(describe_last_reply(), "ACK 7");
}

TEST_F(ReplicaTest, LeasesSurviveUntilSlowNewMemberVotes) {
  start_stream(25);
  const Epoch epoch = get_log_status("a", kSourceLog).fence().promised_epoch();
  isolated_nodes = {"b", "d"};
  begin_joint_phase();
  advance_time(1200ms);
  isolated_nodes = {"b"};
  advance_time(500ms);
  send_frames(1);
  EXPECT_EQ(describe_last_reply(), "ACK 26");
  EXPECT_EQ(get_log_status("a", kSourceLog).fence().promised_epoch(), epoch);
}

TEST_F(ReplicaTest, LeasesSurviveJointPhaseWithoutQuorumUntilItIsAborted) {
  start_stream(25);
  const Epoch epoch = get_log_status("a", kSourceLog).fence().promised_epoch();
  isolated_nodes = {"b", "d"};
  begin_joint_phase();
  advance_time(1200ms);
  config.mutable_membership()->set_number(3);
  config.mutable_membership()->clear_next_replicas();
  publish_config();
  advance_time(500ms);
  send_frames(1);
  EXPECT_EQ(describe_last_reply(), "ACK 26");
  EXPECT_EQ(get_log_status("a", kSourceLog).fence().promised_epoch(), epoch);
}

TEST_F(ReplicaTest, BackfillNeedsInventoriesOfCurrentMembership) {
  start_stream(25);
  begin_joint_phase();
  advance_time(2s);
  const auto is_backfilled = [&] {
    return nodes["d"].core->create_report().replicas(0).backfilled();
  };
  ASSERT_TRUE(is_backfilled());
  pb::Membership& membership = *config.mutable_membership();
  membership.set_number(3);
  *membership.mutable_replicas() = membership.next_replicas();
  membership.clear_next_replicas();
  membership.add_retiring_replicas("c");
  publish_config();
  EXPECT_FALSE(is_backfilled());
  advance_time(600ms);
  EXPECT_TRUE(is_backfilled());
}

TEST_F(ReplicaTest, RestartedNewMemberDoesNotJoin) {
  start_stream(25);
  begin_joint_phase();
  advance_time(300ms);
  ASSERT_TRUE(get_status("d").active());
  restart_with_empty_disk("d");
  advance_time(2s);
  EXPECT_FALSE(get_status("d").active());
}

TEST_F(ReplicaTest, NewMemberNeedsTwoOldMembers) {
  start_stream(25);
  isolated_nodes = {"b", "c"};
  begin_joint_phase();
  advance_time(1s);
  EXPECT_FALSE(get_status("d").active());
  isolated_nodes = {"c"};
  advance_time(2s);
  EXPECT_TRUE(get_status("d").active());
  EXPECT_TRUE(nodes["d"].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, WholeClusterRecoversFromRotatedAndTrimmedWal) {
  for (const char* node_id : {"a", "b", "c"}) {
    nodes[node_id].settings.wal_file_bytes = 1000;
    start_node(node_id);
  }
  advance_time(500ms);
  start_stream(95);
  ASSERT_GE(nodes["a"].trim_count, 2);
  for (auto& [node_id, node] : nodes) node.core.reset();
  for (const auto& [node_id, node] : nodes) start_node(node_id);
  advance_time(1s);
  send_hello("y", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 95");
  send_frames(10);
  EXPECT_EQ(nodes["a"].segments.size(), 5);
}

TEST_F(ReplicaTest, FailedSyncStopsGrantsUntilRecovery) {
  nodes["a"].fails_syncs = true;
  EXPECT_FALSE(is_granted(1, 11));
  EXPECT_EQ(request_lease(1, 11).lease_reply().result(), pb::LeaseReply::RESULT_DISK_UNAVAILABLE);
  nodes["a"].fails_syncs = false;
  advance_time(1100ms);
  EXPECT_TRUE(is_granted(2, 13));
}

TEST_F(ReplicaTest, SegmentExpiresAfterRetention) {
  config.set_retention_ms(5000);
  start_stream(141);  // The seventh segment removes the first one from the playlist.
  advance_time(5s);
  EXPECT_TRUE(nodes["a"].segments.contains(kFirstSegment));
  advance_time(11s);
  for (const char* id : {"a", "b"}) EXPECT_FALSE(nodes[id].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, RetentionSettingOfOneNodeDeletesNothing) {
  nodes["a"].settings.self.set_default_retention_ms(1000);
  start_node("a");
  start_stream(141);
  advance_time(30s);
  for (const char* id : {"a", "b", "c"}) EXPECT_TRUE(nodes[id].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, NewMemberHasItsShareOfTheDiskBeforeItsFirstTick) {
  deliver_input("d", ResourceSample{nodes["d"].settings.disk_reserve_bytes});
  begin_joint_phase();
  EXPECT_TRUE(get_status("d").disk_error().starts_with("disk_full"));
}

TEST_F(ReplicaTest, ChannelLosesTheDiskReserveOnceItsBitrateRises) {
  config.set_retention_ms(1000);
  start_stream(600);
  const auto may_use_reserve = [&] {
    deliver_input("a", ResourceSample{nodes["a"].settings.disk_reserve_bytes * 3 / 2 - (1 << 20)});
    return get_status("a").disk_error().empty();
  };
  EXPECT_TRUE(may_use_reserve());
  deliver_input("a", ResourceSample{});
  // A whole segment of larger frames, which no playlist shows yet.
  nodes["x"].encoder_hangs = true;
  for (int index = 600; index < 620; ++index) {
    send_ingest(ingest::kFrame, ingest::encode_frame_index(index).append(1000, 'x'));
  }
  EXPECT_FALSE(may_use_reserve());
}

TEST_F(ReplicaTest, ReplicaWithoutSpaceStoresOnlyWhatAQuorumNeeds) {
  constexpr SegmentKey kLastSegment{kFirstSegment.log_id, 6};
  deliver_input("a", ResourceSample{nodes["a"].settings.disk_reserve_bytes});
  start_stream(139);
  advance_time(2s);
  EXPECT_TRUE(nodes["a"].segments.empty());
  EXPECT_TRUE(nodes["a"].core->create_report().replicas(0).lacks_space());

  // The frames that b and c have acknowledged are listed without c.
  isolated_nodes = {"c"};
  send_ingest(ingest::kEnd);
  advance_time(15s);
  EXPECT_TRUE(nodes["b"].segments.contains(kLastSegment));
  EXPECT_TRUE(nodes["a"].segments.contains(kLastSegment));
}

TEST_F(ReplicaTest, AcknowledgedFramesAreListedWhileTwoReplicasLackSpace) {
  start_stream(5);
  for (const char* id : {"b", "c"}) {
    deliver_input(id, ResourceSample{nodes[id].settings.disk_reserve_bytes});
  }
  send_frames(10);
  advance_time(14s);
  ASSERT_TRUE(nodes["b"].segments.contains(kFirstSegment));
  EXPECT_EQ(nodes["b"].segments.at(kFirstSegment)->body(), "0,1,2,3,4,");
}

TEST_F(ReplicaTest, BackfillIsIncompleteUntilItsNewestSegmentIsSynced) {
  start_stream(25);
  nodes["a"].fails_segment_writes = true;
  restart_with_empty_disk("a");
  advance_time(3s);
  EXPECT_FALSE(nodes["a"].core->create_report().replicas(0).backfilled());
  nodes["a"].fails_segment_writes = false;
  advance_time(2s);
  EXPECT_TRUE(nodes["a"].core->create_report().replicas(0).backfilled());
}

TEST_F(ReplicaTest, BackfillWaitsForDiskSpace) {
  start_stream(25);
  restart_with_empty_disk("a");
  deliver_input("a", ResourceSample{nodes["a"].settings.disk_reserve_bytes});
  advance_time(3s);
  EXPECT_TRUE(nodes["a"].segments.empty());
  deliver_input("a", ResourceSample{});
  advance_time(1s);
  EXPECT_TRUE(nodes["a"].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, CorruptSegmentIsBackfilled) {
  start_stream(25);
  nodes["a"].segments.at(kFirstSegment) = nullptr;
  pb::Message message = create_message(kSourceLog);
  message.mutable_log()->mutable_backfill_request();
  EXPECT_FALSE(send_request("a", message).backfill_reply().has_segment());
  advance_time(1s);
  EXPECT_EQ(send_request("a", message).backfill_reply().segment().body(),
            nodes["b"].segments.at(kFirstSegment)->body());
}

TEST_F(ReplicaTest, LaggingReplicaKeepsItsSegmentOfEarlierEpoch) {
  isolate_replica_before_first_commit();
  advance_time(1s);
  EXPECT_EQ(get_log_status("c", kSourceLog).tail().epoch(), 2);
  EXPECT_TRUE(nodes["c"].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, LaggingReplicaKeepsRecordsUntilTheirSegmentIsSynced) {
  isolate_replica_before_first_commit();
  nodes["c"].fails_segment_writes = true;
  advance_time(1s);
  EXPECT_EQ(get_log_status("c", kSourceLog).tail().epoch(), 1);
  nodes["c"].fails_segment_writes = false;
  advance_time(1100ms);
  EXPECT_EQ(get_log_status("c", kSourceLog).tail().epoch(), 2);
  EXPECT_TRUE(nodes["c"].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, SegmentSurvivesFailedOpen) {
  start_stream(25);
  isolated_nodes = {"b", "c"};
  pb::Message message = create_message(kSourceLog);
  message.mutable_log()->mutable_backfill_request();
  nodes["a"].fails_opens = true;
  EXPECT_FALSE(send_request("a", message).backfill_reply().has_segment());
  nodes["a"].fails_opens = false;
  EXPECT_TRUE(send_request("a", message).backfill_reply().has_segment());
}

TEST_F(ReplicaTest, UnreadableSegmentIsReplacedWithoutBeingDeleted) {
  start_stream(25);
  const SegmentPointer original = nodes["a"].segments.at(kFirstSegment);
  pb::Message message = create_message(kSourceLog);
  message.mutable_log()->mutable_backfill_request();
  nodes["a"].fails_opens = true;
  SegmentPointer replaced;  // What the replica has when the copy is on its way.
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.destination == "a" && send.message.log().backfill_reply().has_segment()) {
      replaced = nodes["a"].segments.at(kFirstSegment);
    }
    return false;
  };
  send_request("a", message);
  advance_time(1s);
  EXPECT_EQ(replaced, original);
  EXPECT_NE(nodes["a"].segments.at(kFirstSegment), original);
  EXPECT_EQ(nodes["a"].segments.at(kFirstSegment)->body(), original->body());
}

TEST_F(ReplicaTest, BackfillObeysRepairRate) {
  start_stream(105);
  nodes["a"].settings.repair_bytes_per_second = 60;  // One segment.
  restart_with_empty_disk("a");
  advance_time(2s);
  EXPECT_LE(nodes["a"].segments.size(), 3);
  advance_time(4s);
  EXPECT_EQ(nodes["a"].segments.size(), 5);
}

TEST_F(ReplicaTest, RetentionFloorOfNonMemberDeletesNothing) {
  start_stream(25);
  pb::Message message = create_message();
  pb::ReplicaStatus& status = *message.mutable_log()->mutable_peer_status() = get_status("b");
  status.mutable_logs(kSourceLog)->set_retention_floor(100);
  send_request("a", message);
  EXPECT_TRUE(nodes["a"].segments.contains(kFirstSegment));
}

TEST_F(ReplicaTest, PeerConfigWithOtherRenditionCountIsIgnored) {
  pb::Message message = create_message();
  *message.mutable_config() = config;
  message.mutable_config()->set_version(config.version() + 1);
  message.mutable_config()->add_renditions();
  send_request("a", message);
  message = create_message(2);
  message.mutable_log()->mutable_lease_request()->set_token(11);
  EXPECT_FALSE(send_request("a", message).has_lease_reply());
  EXPECT_TRUE(script_inbox.empty());
}

}  // namespace
}  // namespace vmesh::test
