#include "control/etcd_member_policy.h"

#include <gtest/gtest.h>

namespace vmesh::control {
namespace {

using Kind = EtcdAction::Kind;

class EtcdMemberPolicyTest : public testing::Test {
 protected:
  // Polls once a second, and expects the first action after `expected_delay`.
  void expect_action(EtcdMemberPolicy& policy, Duration expected_delay, EtcdAction expected) {
    const MonotonicTime start_time = now;
    const std::optional<EtcdAction> action = wait_for_action(policy);
    ASSERT_TRUE(action.has_value());
    EXPECT_NEAR(to_seconds(now - start_time), to_seconds(expected_delay), 1.5);
    EXPECT_EQ(action.value_or(expected).kind, expected.kind);
    EXPECT_EQ(action.value_or(expected).member_id, expected.member_id);
  }
  std::optional<EtcdAction> wait_for_action(EtcdMemberPolicy& policy, int poll_count = 200) {
    for (int poll = 0; poll < poll_count; ++poll) {
      if (auto action = policy.choose_action(members, now += 1s, zones)) return action;
    }
    return std::nullopt;
  }

  MonotonicTime now;
  EtcdZones zones;
  std::vector<EtcdMember> members = {{.id = 1, .name = "c1-etcd", .is_healthy = true},
                                     {.id = 2, .name = "c2-etcd", .is_healthy = true},
                                     {.id = 3, .name = "c3-etcd"}};
  EtcdMemberPolicy spare{{.cabinet = "c4"}};
};

TEST_F(EtcdMemberPolicyTest, RemovesAddsAndPromotesAfterTimeout) {
  expect_action(spare, 45s, {Kind::kRemove, 3});
  members.pop_back();
  expect_action(spare, 1s, {Kind::kAddSelf});
  members.push_back(
      {.id = 4, .name = "c4-etcd-replacement", .is_learner = true, .is_healthy = true});
  expect_action(spare, 1s, {Kind::kPromote, 4});
  members.back().is_learner = false;
  EXPECT_FALSE(wait_for_action(spare));
}

TEST_F(EtcdMemberPolicyTest, LetsAZoneWithoutAMemberGoFirst) {
  zones = {{{"c1", "z1"}, {"c4", "z1"}, {"c3", "z3"}, {"c6", "z3"}}, {"c1", "c2", "c4", "c6"}};
  EtcdMemberPolicy neighbor({.cabinet = "c6"});
  expect_action(neighbor, 45s, {Kind::kRemove, 3});
  expect_action(spare, 135s, {Kind::kRemove, 3});
  zones.live_cabinets.erase("c6");
  EtcdMemberPolicy only_host({.cabinet = "c4"});
  expect_action(only_host, 45s, {Kind::kRemove, 3});
}

TEST_F(EtcdMemberPolicyTest, ReturnedZoneTakesOverAReplacementAndTriesOnlyOnce) {
  zones = {{{"c1", "z1"}, {"c4", "z1"}, {"c5", "z1"}}, {"c1", "c2", "c3", "c4", "c5"}};
  const EtcdMember replacement{.id = 4, .name = "c4-etcd-replacement", .is_healthy = true};
  members.back() = replacement;
  EtcdMemberPolicy crowded({.cabinet = "c5"});
  EXPECT_FALSE(wait_for_action(crowded));
  EtcdMemberPolicy returned({.cabinet = "c3"});
  members[1].is_healthy = false;
  EXPECT_FALSE(wait_for_action(returned, 40));
  members[1].is_healthy = true;
  expect_action(returned, 45s, {Kind::kRemove, 4});
  members.pop_back();
  expect_action(returned, 1s, {Kind::kAddSelf});
  members.push_back(replacement);  // Its learner has failed.
  EXPECT_FALSE(wait_for_action(returned));
}

TEST_F(EtcdMemberPolicyTest, PutsNoSecondMemberInOneCabinet) {
  EtcdMemberPolicy policy({.cabinet = "c1"});
  EXPECT_FALSE(wait_for_action(policy));
  members.pop_back();
  EXPECT_FALSE(wait_for_action(policy));
}

TEST_F(EtcdMemberPolicyTest, ReplacesLostMemberOfOwnCabinet) {
  EtcdMemberPolicy policy({.cabinet = "c3"});
  expect_action(policy, 45s, {Kind::kRemove, 3});
}

TEST_F(EtcdMemberPolicyTest, ContinuesReplacementOfDeadController) {
  members.back() = {.id = 5, .is_learner = true};
  expect_action(spare, 23s, {Kind::kRemove, 5});
  members.pop_back();
  expect_action(spare, 15s, {Kind::kAddSelf});
}

TEST_F(EtcdMemberPolicyTest, WaitsLongerThanOtherControllersAfterItsLearnerFailed) {
  for (const Duration expected_delay : {15s, 30s, 45s}) {
    members.pop_back();
    expect_action(spare, expected_delay, {Kind::kAddSelf});
    members.push_back({.id = 5, .is_learner = true});
    expect_action(spare, 23s, {Kind::kRemove, 5});
  }
}

TEST_F(EtcdMemberPolicyTest, CountsNoTimeWithoutQuorumAndForgetsEarlierOutage) {
  EXPECT_FALSE(wait_for_action(spare, 40));
  members.back().is_healthy = true;
  EXPECT_FALSE(wait_for_action(spare, 1));
  members.back().is_healthy = false;
  EXPECT_FALSE(wait_for_action(spare, 1));
  now += 600s;
  expect_action(spare, 45s, {Kind::kRemove, 3});
}

}  // namespace
}  // namespace vmesh::control
