#include <fmt/core.h>
#include <gtest/gtest.h>

#include "node/lookup_forwarder.h"
#include "support/scripted_cluster.h"

namespace vmesh::node {
namespace {

class CoreIsolationTest : public testing::Test, public test::ScriptedCluster {
 public:
  CoreIsolationTest() {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("d");
    send_frames(30);
  }

  [[nodiscard]] const test::JoinedCores& get_replica() { return *nodes.at("a").core; }
};

TEST_F(CoreIsolationTest, UnwatchedChannelDoesNotWakeDeliveryCore) {
  const int initial_count = get_replica().get_urgent_update_count();
  send_frames(60);
  EXPECT_GE(nodes.at("a").segments.size(), 4);
  EXPECT_EQ(get_replica().get_urgent_update_count(), initial_count);
  EXPECT_EQ(get_replica().get_urgent_request_count(), 0);
}

TEST_F(CoreIsolationTest, PlaylistRequestsWakeLogCoreOncePerChannel) {
  for (int index = 0; index < 60; ++index) {
    nodes.at("z").viewer_response = {};
    deliver_input("z", ViewerRequest{.request_id = 1,
                                     .kind = ViewerRequest::Kind::kPlaylist,
                                     .channel = "live",
                                     .rendition = "source"});
    send_frames(1);
    ASSERT_EQ(nodes.at("z").viewer_response.status, 200) << "index=" << index;
  }
  EXPECT_EQ(nodes.at("z").viewer_response.next_sequence, 4);
  EXPECT_EQ(get_replica().get_urgent_request_count(), 1);

  send_frames(400);
  const int final_count = get_replica().get_urgent_update_count();
  send_frames(40);
  EXPECT_EQ(get_replica().get_urgent_update_count(), final_count);
}

TEST(LookupForwarderTest, FloodOfNamesReachesLogCoreAtBoundedRate) {
  Context context({}, 1, {});
  RequestQueue requests(context);
  LookupForwarder forwarder(context, requests);
  int batch_count = 0;
  int request_count = 0;
  for (int index = 0; index < 50'000; ++index) {
    context.set_time(context.get_time() + 20us);
    forwarder.resolve_channel(fmt::format("name-{}", index), [](Resolution) {});
    const DeliveryRequests batch = requests.take_batch();
    batch_count += static_cast<int>(batch.is_urgent);
    for (const DeliveryRequest& request : batch.messages) {
      ++request_count;
      forwarder.handle_response({std::get<LookupRequest>(request).name, Resolution::kUnknown});
    }
  }
  EXPECT_LE(batch_count, 510);
  EXPECT_LE(request_count, 3400);
  EXPECT_GE(request_count, 2000);
}

TEST(LookupForwarderTest, CallerAcceptsUnknownOnlyFromLaterRequest) {
  Context context({}, 1, {});
  RequestQueue requests(context);
  LookupForwarder forwarder(context, requests);
  std::vector<Resolution> results;
  const auto add_result = [&](Resolution resolution) { results.push_back(resolution); };
  for (int index = 0; index < 2; ++index) forwarder.resolve_channel("final", add_result);
  EXPECT_EQ(requests.take_batch().messages.size(), 1);
  forwarder.handle_response({"final", Resolution::kUnknown});
  EXPECT_EQ(results, std::vector{Resolution::kUnknown});
  EXPECT_EQ(requests.take_batch().messages.size(), 1);

  context.set_time(context.get_time() + 950ms);  // The log core is stalled.
  context.get_timers().run_due_timers(context.get_time());
  EXPECT_EQ(results, (std::vector{Resolution::kUnknown, Resolution::kUnavailable}));
}

}  // namespace
}  // namespace vmesh::node
