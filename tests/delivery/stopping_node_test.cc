#include <gmock/gmock.h>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

constexpr const char* kEdge = "c3-n2";

class StoppingNodeTest : public testing::Test {
 protected:
  TimedResponse stop_during_reload(const std::vector<NodeId>& node_ids) {
    network.save_segments();
    const RequestId request_id = network.start_request(kEdge, ViewerRequest::Kind::kPlaylist, 1);
    network.run_for(200ms);
    for (const NodeId& node_id : node_ids) network.get_node(node_id).context.begin_stop();
    return network.wait_for_response(request_id);
  }

  TestNetwork network{4, 3};
};

TEST_F(StoppingNodeTest, RedirectsAHeldReload) {
  const TimedResponse response = stop_during_reload({kEdge});
  EXPECT_EQ(response.status, 307);
  EXPECT_THAT(response.location, testing::EndsWith("/720p/playlist.m3u8?_HLS_msn=1"));
  EXPECT_LT(response.latency, 1s);
}

TEST_F(StoppingNodeTest, RefusesAHeldReloadBeforeItExitsIfNoNodeAcceptsIt) {
  const TimedResponse response = stop_during_reload(network.get_node_ids());
  EXPECT_EQ(response.status, 503);
  EXPECT_LT(response.latency, 200ms + 2500ms);
}

}  // namespace
}  // namespace vmesh::delivery
