#include "node/isolation_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace vmesh::node {
namespace {

// The monitor of node c0-n0, among ten cabinets of two nodes.
class IsolationMonitorTest : public testing::Test {
 protected:
  IsolationMonitorTest() {
    for (int index = 0; index < 20; ++index) {
      pb::NodeInfo node;
      node.set_cabinet(fmt::format("c{}", index / 2));
      node.set_id(fmt::format("{}-n{}", node.cabinet(), index % 2));
      node.set_version(1);
      context.get_directory().update_node(node);
    }
  }

  static Settings create_settings() {
    Settings settings;
    settings.self.set_id("c0-n0");
    settings.self.set_cabinet("c0");
    return settings;
  }

  // Returns true if the node was isolated at any tick.
  bool advance_time(Duration duration) {
    bool was_isolated = false;
    for (; duration > 0s; duration -= 250ms) {
      context.set_time(context.get_time() + 250ms);
      if (has_controller) {
        pb::Message response;
        response.mutable_control()->mutable_report_response()->set_degraded(is_degraded);
        monitor.handle_message("controller", response);
      }
      monitor.handle_tick();
      for (const Effect& effect : context.take_effects()) {
        const NodeId& node_id = std::get<SendMessage>(effect).destination;
        probed_ids.insert(node_id);
        if (!silent_cabinets.contains(node_id.substr(0, 2))) send_reply(node_id);
      }
      was_isolated |= monitor.is_isolated();
    }
    return was_isolated;
  }

  void send_reply(const NodeId& node_id) {
    pb::Message reply;
    reply.mutable_log()->mutable_heartbeat_reply();
    monitor.handle_message(node_id, reply);
  }

  Context context{create_settings(), 1, MonotonicTime(1h)};
  IsolationMonitor monitor{context};
  bool has_controller = true;
  bool is_degraded = false;
  std::set<std::string> silent_cabinets;
  std::set<NodeId> probed_ids;
};

TEST_F(IsolationMonitorTest, SendsNothingWhileAControllerAnswers) {
  EXPECT_TRUE(monitor.is_isolated());
  EXPECT_FALSE(advance_time(60s));
  EXPECT_TRUE(probed_ids.empty());
}

TEST_F(IsolationMonitorTest, KeepsProbingHalfOfTheCabinetsWithoutControllers) {
  advance_time(1s);
  has_controller = false;
  EXPECT_FALSE(advance_time(60s));
  EXPECT_EQ(probed_ids.size(), 4);
}

TEST_F(IsolationMonitorTest, FindsAnotherPeerWhenItsPeersAreLost) {
  advance_time(1s);
  has_controller = false;
  for (int round = 0; round < 5; ++round) {
    EXPECT_FALSE(advance_time(10s));
    const auto peer = std::ranges::find_if(
        probed_ids, [&](const NodeId& id) { return !silent_cabinets.contains(id.substr(0, 2)); });
    silent_cabinets.insert(peer->substr(0, 2));
  }
  EXPECT_FALSE(advance_time(10s));
}

TEST_F(IsolationMonitorTest, MinorityIsIsolatedUntilHalfOfTheCabinetsAnswer) {
  advance_time(1s);
  is_degraded = true;
  for (int index = 1; index < 10; ++index) silent_cabinets.insert(fmt::format("c{}", index));
  advance_time(6s);
  send_reply("c0-n1");
  EXPECT_TRUE(monitor.is_isolated());
  for (const char* cabinet : {"c7", "c2", "c5", "c9"}) {
    EXPECT_TRUE(monitor.is_isolated()) << cabinet;
    silent_cabinets.erase(cabinet);
    advance_time(5s);
  }
  EXPECT_FALSE(advance_time(30s));
}

TEST_F(IsolationMonitorTest, CabinetsThatAreMarkedDownDoNotCount) {
  advance_time(1s);
  for (int index = 6; index < 20; ++index) {
    pb::NodeInfo node =
        *context.get_directory().find_node(fmt::format("c{}-n{}", index / 2, index % 2));
    node.set_suppressed(true);
    node.set_version(2);
    context.get_directory().update_node(node);
    silent_cabinets.insert(node.cabinet());
  }
  has_controller = false;
  advance_time(10s);
  EXPECT_FALSE(advance_time(30s));
}

}  // namespace
}  // namespace vmesh::node
