#include "log/commit_tracker.h"

#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::log {
namespace {

class CommitTrackerTest : public testing::Test {
 protected:
  void acknowledge(const NodeId& replica, Position position,
                   const std::map<NodeId, std::uint64_t>& incarnations = {}) {
    pb::AppendReply reply;
    reply.set_epoch(position.epoch);
    reply.set_synced_index(position.index);
    reply.mutable_incarnations()->mutable_by_node()->insert(incarnations.begin(),
                                                            incarnations.end());
    tracker.add_acknowledgement(replica, reply, membership);
  }

  pb::Membership membership = test::create_channel_config().membership();
  CommitTracker tracker;
};

TEST_F(CommitTrackerTest, CommitsLowerIndexOfTwoReplicas) {
  acknowledge("a", {1, 9});
  acknowledge("x", {1, 9});
  EXPECT_EQ(tracker.get_commit(), Position{});
  acknowledge("b", {1, 7});
  EXPECT_EQ(tracker.get_commit(), (Position{1, 7}));
}

TEST_F(CommitTrackerTest, NeedsBothZonesWhileTwoReplicasShareOne) {
  for (const char* replica : {"a", "b"}) membership.add_same_zone_replicas(replica);
  acknowledge("a", {1, 9});
  acknowledge("b", {1, 9});
  EXPECT_EQ(tracker.get_commit(), Position{});
  acknowledge("c", {1, 7});
  EXPECT_EQ(tracker.get_commit(), (Position{1, 7}));
}

TEST_F(CommitTrackerTest, DoesNotCombineEpochs) {
  acknowledge("a", {1, 9});
  acknowledge("b", {2, 9});
  acknowledge("c", {1, 9});
  EXPECT_EQ(tracker.get_commit(), Position{});
}

TEST_F(CommitTrackerTest, DoesNotCombineMemberships) {
  acknowledge("a", {1, 9});
  membership.set_number(2);
  acknowledge("b", {1, 9});
  EXPECT_EQ(tracker.get_commit(), Position{});
}

TEST_F(CommitTrackerTest, NeedsBothMajoritiesInJointPhase) {
  for (const char* replica : {"a", "b", "d"}) membership.add_next_replicas(replica);
  acknowledge("a", {1, 9});
  acknowledge("c", {1, 9});
  EXPECT_EQ(tracker.get_commit(), Position{});
  acknowledge("d", {1, 9});
  EXPECT_EQ(tracker.get_commit(), (Position{1, 9}));
}

TEST_F(CommitTrackerTest, DiscardsAcknowledgementOfReplicaThatHasRestarted) {
  acknowledge("a", {1, 9}, {{"a", 1}});
  acknowledge("b", {1, 9}, {{"a", 2}});
  EXPECT_EQ(tracker.get_commit(), Position{});
}

}  // namespace
}  // namespace vmesh::log
