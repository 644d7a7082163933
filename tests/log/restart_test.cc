#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// Replica c is lost for good, and replica a restarts.
class RestartTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
    send_frames(5);
    nodes["c"].core.reset();
  }

  bool votes_after_restart() {
    restart_process("a");
    advance_time(500ms);
    return get_status("a").active();
  }

  ScriptedNode& node = nodes["a"];
};

TEST_F(RestartTest, CurrentDiskVotesWithoutItsPeers) {
  isolated_nodes = {"b"};
  EXPECT_TRUE(votes_after_restart());
  EXPECT_TRUE(votes_after_restart());
}

TEST_F(RestartTest, SessionContinuesAfterRestart) {
  restart_process("a");
  send_frames(20);
  EXPECT_EQ(describe_last_reply(), "ACK 25");
  EXPECT_TRUE(node.segments.contains({{kChannelId, kSourceLog}, 0}));
}

// A rebuilt store would otherwise place the generation again, and repeat its segment numbers.
TEST_F(RestartTest, ReplicaWithoutASavedDirectoryKnowsThatItsGenerationWasInitialized) {
  send_frames(20);
  config.set_initialized(false);
  config.set_version(0);
  restart_process("a");
  advance_time(500ms);
  deliver_input("a", ViewerRequest{.request_id = 1,
                                   .kind = ViewerRequest::Kind::kSegment,
                                   .channel = "live",
                                   .rendition = "source",
                                   .sequence = 0});
  advance_time(500ms);
  EXPECT_EQ(node.viewer_response.status, 200);
}

TEST_F(RestartTest, DiskWithoutEvidenceDoesNotVote) {
  node.evidence = {};
  EXPECT_FALSE(votes_after_restart());
  // The second process has evidence, but only of the unproven state that it started with.
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, DiskThatLacksTheLastSyncedEntryDoesNotVote) {
  node.wal_entries.pop_back();
  EXPECT_FALSE(votes_after_restart());
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, DiskThatLacksAnEarlierEntryDoesNotVote) {
  node.wal_entries.erase(node.wal_entries.end() - 3);
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, DiskThatLacksItsOldestFileDoesNotVote) {
  node.wal_entries.erase(node.wal_entries.begin());
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, CopyOfAnotherNodesDiskDoesNotVote) {
  node.wal_entries = nodes["b"].wal_entries;
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, DiskThatHoldsMoreThanTheEvidenceVotes) {
  const DiskEvidence evidence = node.evidence;
  send_frames(3);
  node.evidence = evidence;
  EXPECT_TRUE(votes_after_restart());
}

TEST_F(RestartTest, LongerDivergedCopyDoesNotVote) {
  const DiskEvidence evidence = node.evidence;
  const std::vector<std::string> common_entries = node.wal_entries;
  send_frames(10);
  const std::vector<std::string> diverged_entries = node.wal_entries;
  node.evidence = evidence;
  node.wal_entries = common_entries;
  isolated_nodes = {"b", "x", "y"};
  ASSERT_TRUE(votes_after_restart());
  ASSERT_LE(node.wal_entries.size(), diverged_entries.size());
  node.wal_entries = diverged_entries;
  EXPECT_FALSE(votes_after_restart());
}

TEST_F(RestartTest, TrimmedLogVotes) {
  node.settings.wal_file_bytes = 1000;
  restart_process("a");
  send_frames(80);
  ASSERT_GE(node.trim_count, 2);
  EXPECT_TRUE(votes_after_restart());
}

TEST_F(RestartTest, LogThatWasRewrittenAfterAFailedSyncVotes) {
  node.fails_syncs = true;
  send_frames(2);
  node.fails_syncs = false;
  advance_time(1500ms);
  EXPECT_TRUE(votes_after_restart());
}

}  // namespace
}  // namespace vmesh::test
