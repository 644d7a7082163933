#include "control/upgrade.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/test_cluster.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;

class UpgradeTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(cluster.create_channel("final").status, 200); }

  void install_node(const NodeId& node_id, std::uint32_t level) {
    cluster.get_node(node_id).settings.self.set_max_protocol_level(level);
    cluster.start_node(node_id);
  }
  void install_everywhere(std::uint32_t level) {
    cluster.get_controller_settings().self.set_max_protocol_level(level);
    cluster.restart_controllers();
    for (const auto& [node_id, node] : cluster.get_nodes()) install_node(node_id, level);
    cluster.run_for(10s);
  }
  TestCluster::Reply send_request(Kind kind, std::string body = {}) {
    return cluster.wait_for_reply(
        cluster.start_request("c1-controller", {.kind = kind, .body = std::move(body)}));
  }
  int get_level() { return send_request(Kind::kGetCluster).body.at("protocol_level"); }

  TestCluster cluster{4, 1, 2};
};

TEST_F(UpgradeTest, AllowsRollbackUntilFinalizedAndNamesProcessesThatLag) {
  install_everywhere(2);
  install_node("c3-n1", 1);
  cluster.run_for(5s);
  const TestCluster::Reply refusal = send_request(Kind::kFinalizeUpgrade);
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.dump(), testing::HasSubstr("[c3-n1]"));
  EXPECT_EQ(get_level(), 1);

  install_node("c3-n1", 2);
  cluster.run_for(5s);
  EXPECT_EQ(send_request(Kind::kFinalizeUpgrade).body.at("protocol_level"), 2);
  cluster.run_for(3s);
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    EXPECT_EQ(node.context->get_directory().get_protocol_level(), 2);
  }
  EXPECT_THROW(install_node("c3-n1", 1), Error);
}

TEST_F(UpgradeTest, StopsEarlierControllerAfterFinalization) {
  install_everywhere(2);
  ASSERT_EQ(send_request(Kind::kFinalizeUpgrade).status, 200);
  cluster.get_controller_settings().self.set_max_protocol_level(1);
  cluster.start_controller("c2-controller");
  EXPECT_THROW(cluster.run_for(1s), Error);
}

TEST_F(UpgradeTest, KeepsLevelWhenStoreIsRestoredOrEmptied) {
  install_everywhere(2);
  const MemoryStore old_store = cluster.get_store();
  ASSERT_EQ(send_request(Kind::kFinalizeUpgrade).status, 200);
  for (const MemoryStore& store : {old_store, MemoryStore()}) {
    cluster.set_store(store);
    cluster.restart_controllers();
    cluster.run_for(20s);
    EXPECT_EQ(get_level(), 2);
  }
}

TEST_F(UpgradeTest, KeepsLevelWhenRestoredStoreHasEarlierRecordOfLostController) {
  const MemoryStore old_store = cluster.get_store();
  install_everywhere(2);
  ASSERT_EQ(send_request(Kind::kFinalizeUpgrade).status, 200);
  cluster.run_for(3s);
  cluster.set_paused("c2-controller", true);
  cluster.set_store(old_store);
  cluster.run_for(20s);
  EXPECT_EQ(get_level(), 2);
}

TEST_F(UpgradeTest, TakesNoLevelFromOneNodeWhileAnotherLacksIt) {
  install_everywhere(2);
  install_node("c3-n1", 1);
  cluster.run_for(5s);
  cluster.get_node("c1-n1").context->get_directory().raise_protocol_level(2);
  cluster.run_for(5s);
  EXPECT_EQ(get_level(), 1);
}

TEST_F(UpgradeTest, RestoresLevelOfBackupOnlyIfEveryProcessSupportsIt) {
  nlohmann::json backup = send_request(Kind::kGetBackup).body;
  ASSERT_EQ(backup.at("protocol_level"), 1);
  backup["protocol_level"] = 2;
  EXPECT_EQ(send_request(Kind::kRestoreBackup, backup.dump()).status, 400);
  install_everywhere(2);
  EXPECT_EQ(send_request(Kind::kRestoreBackup, backup.dump()).status, 200);
  EXPECT_EQ(get_level(), 2);
}

}  // namespace
}  // namespace vmesh::control
