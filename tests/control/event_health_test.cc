// The changes of a channel's health that only a controller can see.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/test_cluster.h"
#include "events/event_format.h"

namespace vmesh::control {
namespace {

using nlohmann::json;

class EventHealthTest : public testing::Test {
 protected:
  EventHealthTest() {
    EXPECT_EQ(cluster.create_channel("final").status, 200);
    config = cluster.get_stored_config("final");
    pb::Message message;
    pb::ChannelEventReport& report =
        *message.mutable_control()->mutable_event_report()->add_channels();
    report.set_channel("final");
    report.set_channel_id(config.id());
    pb::ChannelEvent& start = *report.add_events();
    start.set_type(pb::ChannelEvent::TYPE_SESSION_STARTED);
    start.set_number(5);
    start.set_session_epoch(1);
    start.set_session_id(4711);
    get_replica_node(0).agent->send_to_controller(message);
    cluster.run_for(2s);
  }

  TestCluster::Node& get_replica_node(int index) {
    return cluster.get_node(config.membership().replicas(index));
  }
  void isolate_replica(int index) {
    cluster.set_isolated(config.membership().replicas(index), true);
  }
  json list_events() {
    const RequestId request_id =
        cluster.start_request("c1-controller", {.kind = ControlRequest::Kind::kListEvents});
    return cluster.wait_for_reply(request_id).body.at("events");
  }
  void expect_degradation_within(Duration timeout) {
    const std::string start_timestamp = events::format_timestamp(cluster.get_unix_time_ms());
    cluster.run_for(timeout);
    const json events = list_events();
    ASSERT_EQ(events.size(), 2) << events;
    EXPECT_EQ(events[1]["type"], "channel.degraded");
    EXPECT_EQ(events[1]["data"],
              json({{"channel", "final"}, {"session_id", 4711}, {"cause", "replica_unavailable"}}));
    EXPECT_GE(events[1]["timestamp"], start_timestamp);
    EXPECT_LE(events[1]["timestamp"], events::format_timestamp(cluster.get_unix_time_ms()));
    cluster.run_for(5s);
    EXPECT_EQ(list_events(), events);
  }

  TestCluster cluster{4, 2, 3};
  pb::ChannelConfig config;
};

TEST_F(EventHealthTest, ReportsOneDegradationWhenEveryReplicaIsDown) {
  for (const int index : {0, 1, 2}) isolate_replica(index);
  expect_degradation_within(7s);
}

TEST_F(EventHealthTest, ReportsDegradationWhenTheRemainingReplicaBecomesInactive) {
  isolate_replica(0);
  isolate_replica(1);
  cluster.run_for(10s);
  EXPECT_EQ(list_events().size(), 1);  // An active replica reports its own view.
  get_replica_node(2).activates = false;
  expect_degradation_within(3s);
}

TEST_F(EventHealthTest, ReportsNoDegradationAfterARestartOfTheControllers) {
  cluster.restart_controllers();
  cluster.run_for(15s);
  EXPECT_EQ(list_events().size(), 1);
}

}  // namespace
}  // namespace vmesh::control
