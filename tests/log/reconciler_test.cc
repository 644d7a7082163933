#include "log/reconciler.h"

#include <gtest/gtest.h>

#include "log/incarnations.h"

namespace vmesh::log {
namespace {

Settings create_settings() {
  Settings settings;
  settings.self.set_id("d");
  return settings;
}

// Node d replaces node c.
pb::ChannelConfig create_joint_config(std::uint64_t process_token) {
  pb::ChannelConfig config;
  config.set_id(1);
  config.set_initialized(true);
  pb::Membership& membership = *config.mutable_membership();
  membership.set_number(2);
  for (const char* node_id : {"a", "b", "c"}) membership.add_replicas(node_id);
  for (const char* node_id : {"a", "b", "d"}) membership.add_next_replicas(node_id);
  membership.set_joining_process_token(process_token);
  return config;
}

class ReconcilerTest : public testing::Test {
 protected:
  ReconcilerTest() {
    logs_.push_back(std::make_unique<ReplicaLog>(environment_, config_, kFrameLog, StoredLog{}));
  }

  // Delivers the reply of an active `peer` that knows `incarnation_of_a`. Returns true if the
  // reconciliation is then complete.
  bool deliver_reply(const NodeId& peer, std::uint64_t incarnation_of_a) {
    const std::uint64_t own_incarnation = get_incarnation(environment_.incarnations, "d");
    pb::ReplicaStatus status;
    status.set_active(true);
    status.set_intact(true);
    status.set_request_token(own_incarnation);
    status.add_logs();
    auto& incarnations = *status.mutable_incarnations()->mutable_by_node();
    incarnations["a"] = incarnation_of_a;
    incarnations["d"] = own_incarnation;
    reconciler_.handle_reply(peer, status);
    return reconciler_.reconcile_logs();
  }

 private:
  Context context_{create_settings(), 1, MonotonicTime()};
  WalQueue wal_{context_};
  SavedSegments::Listener listener_;
  ReplicaEnvironment environment_{context_, wal_, listener_};
  pb::ChannelConfig config_ = create_joint_config(context_.get_process_token());
  ReplicaLogs logs_;
  Reconciler reconciler_{environment_, logs_, config_, false};
};

TEST_F(ReconcilerTest, CompletesAfterBothRemainingMembersReply) {
  EXPECT_FALSE(deliver_reply("a", 1));
  EXPECT_TRUE(deliver_reply("b", 1));
}

TEST_F(ReconcilerTest, CompletesAfterOneRemainingAndTheReplacedMemberReply) {
  EXPECT_FALSE(deliver_reply("c", 1));
  EXPECT_TRUE(deliver_reply("a", 1));
}

TEST_F(ReconcilerTest, DiscardsReplyOfPeerThatHasRestartedSince) {
  EXPECT_FALSE(deliver_reply("a", 1));
  EXPECT_FALSE(deliver_reply("b", 2));
  EXPECT_TRUE(deliver_reply("a", 2));
}

TEST_F(ReconcilerTest, IgnoresDelayedReplyOfEarlierIncarnation) {
  EXPECT_FALSE(deliver_reply("b", 2));
  EXPECT_FALSE(deliver_reply("a", 1));
  EXPECT_TRUE(deliver_reply("a", 2));
}

}  // namespace
}  // namespace vmesh::log
