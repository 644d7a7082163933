#include <gmock/gmock.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// Replicas a and b have confirmed that the channel is signed. No other node can learn it.
class PolicyVersionTest : public testing::Test, public ScriptedCluster {
 protected:
  static constexpr std::uint64_t kPolicyVersion = 40;

  PolicyVersionTest() {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
    send_hello("y");
    send_frames(3 * kFps);
    drop_filter = [](const NodeId&, const SendMessage& send) { return send.message.has_config(); };
    config.set_version(config.version() + 1);
    config.set_playback(pb::PLAYBACK_SIGNED);
    config.set_policy_version(kPolicyVersion);
    send_config("a");
    send_config("b");
    send_frames(2 * kFps);
  }

  void send_config(const NodeId& node_id) {
    pb::Message message;
    *message.mutable_control()->mutable_push()->add_channels() = config;
    deliver_input(node_id, PeerMessage{"controller", message});
  }

  ViewerResponse fetch_segment(const NodeId& node_id, Sequence sequence) {
    nodes[node_id].viewer_response = {};
    deliver_input(node_id, ViewerRequest{.request_id = ++request_count_,
                                         .kind = ViewerRequest::Kind::kSegment,
                                         .channel = "live",
                                         .rendition = "source",
                                         .sequence = sequence});
    advance_time(1500ms);
    return nodes[node_id].viewer_response;
  }

 private:
  RequestId request_count_ = 0;
};

TEST_F(PolicyVersionTest, ReplicaThatHasNotHeardTakesTheVersionFromTheCommitRecord) {
  const auto get_version = [&](Sequence sequence) {
    const SegmentKey key{{kChannelId, kSourceLog}, sequence};
    return nodes["c"].segments.at(key)->info().policy_version().channel();
  };
  EXPECT_EQ(get_version(0), 0);
  EXPECT_EQ(get_version(1), kPolicyVersion);
}

TEST_F(PolicyVersionTest, NodeThatHasNotHeardServesOnlyEarlierSegments) {
  EXPECT_EQ(fetch_segment("c", 0).status, 200);
  const ViewerResponse withheld = fetch_segment("c", 1);
  ASSERT_EQ(withheld.status, 503);
  EXPECT_THAT(*withheld.body, testing::HasSubstr("who may watch"));
  send_config("c");
  const ViewerResponse challenge = fetch_segment("c", 0);
  EXPECT_EQ(challenge.status, 401);
  EXPECT_NE(challenge.policy, nullptr);
}

}  // namespace
}  // namespace vmesh::test
