#include <gmock/gmock.h>

#include "core/channel.h"
#include "core/digest.h"
#include "delivery/relay/push_message.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kEdge = "c3-n2";

class MediaResponderTest : public testing::Test {
 protected:
  // Returns a push of another version of the next segment, under epoch 1.
  [[nodiscard]] pb::DeliveryMessage create_forked_push() const {
    pb::Segment segment;
    segment.set_body("forked");
    segment.mutable_info()->set_sequence(network.live_edge.next_sequence());
    segment.mutable_info()->set_digest(compute_digest(segment.body()));
    pb::LiveEdge forked = network.live_edge;
    forked.set_epoch(1);
    forked.set_log_index(forked.log_index() + 100);
    forked.set_next_sequence(forked.next_sequence() + 1);
    *forked.add_window() = segment.info();
    pb::DeliveryMessage message = create_push_message(0, forked);
    *message.mutable_push()->mutable_segment() = segment;
    return message;
  }

  TestNetwork network{4, 3};
};

TEST_F(MediaResponderTest, Answers404ForSegmentThatIsNotSaved) {
  network.save_segments(2);
  EXPECT_EQ(network.get_segment(kEdge, 2).status, 404);
  network.save_segments();
  const TimedResponse response = network.get_segment(kEdge, 2);
  EXPECT_EQ(*response.body, "body 2");
  EXPECT_EQ(response.etag, encode_hex(compute_digest("body 2")));
}

TEST_F(MediaResponderTest, EarlyRequestWithDeadReplicaDoesNotDelayTheSavedSegment) {
  network.save_segments(2);
  network.dead_nodes = {"c2-n0"};
  EXPECT_EQ(network.get_segment("c0-n0", 2).status, 404);
  network.run_for(500ms);
  network.save_segments();
  network.run_for(100ms);
  const TimedResponse response = network.get_segment("c0-n0", 2);
  EXPECT_EQ(response.status, 200);
  EXPECT_LT(response.latency, 300ms);
}

TEST_F(MediaResponderTest, Answers404ForUnknownNames) {
  network.save_segments();
  for (const char* name : {"1080p", "720p.2", "720p.1", "720p.0", "720p.", "720p.02", "\xff\""}) {
    EXPECT_EQ(network.get_playlist(kEdge, {}, name).status, 404) << name;
    EXPECT_EQ(network.get_segment(kEdge, 0, name).status, 404) << name;
  }
  EXPECT_EQ(network.join_channel(kEdge, "other").status, 404);
  network.get_node(kEdge).resolver.resolution = Resolution::kUnavailable;
  EXPECT_EQ(network.join_channel(kEdge, "other").status, 503);
}

TEST_F(MediaResponderTest, LimitsBlockingReloadInTimeAndDistance) {
  network.save_segments(5);
  EXPECT_EQ(network.get_playlist(kEdge, 4).next_sequence, 5U);
  EXPECT_EQ(network.get_playlist(kEdge, 7).status, 400);
  const TimedResponse response = network.get_playlist(kEdge, 6);
  EXPECT_EQ(response.status, 503);
  EXPECT_GE(response.latency, 6s);
}

TEST_F(MediaResponderTest, ReloadOfAListedSegmentNeedsAQuorum) {
  network.save_segments(2);
  EXPECT_EQ(network.get_playlist(kEdge, 0).next_sequence, 2U);
  const auto& replicas = network.config.membership().replicas();
  network.dead_nodes = {replicas.begin(), replicas.end()};
  EXPECT_EQ(network.get_playlist(kEdge, 0).status, 503);
}

TEST_F(MediaResponderTest, HoldsAnEmptyPlaylistBrieflyForTheFirstSegment) {
  const TimedResponse empty_response = network.get_playlist(kEdge);
  EXPECT_EQ(empty_response.status, 200);
  EXPECT_LT(empty_response.latency, 1s);
  const RequestId request_id = network.start_request(kEdge, ViewerRequest::Kind::kPlaylist);
  network.run_for(200ms);
  network.save_segments();
  EXPECT_EQ(network.wait_for_response(request_id).next_sequence, 1U);
}

TEST_F(MediaResponderTest, Answers410ForExpiredSegment) {
  network.save_segments(20);
  for (const NodeId& node_id : network.config.membership().replicas()) {
    network.get_node(node_id).replica.retention_floor = 3;
  }
  EXPECT_EQ(network.get_segment(kEdge, 2).status, 410);
  EXPECT_EQ(network.get_segment(kEdge, 3).status, 200);
}

TEST_F(MediaResponderTest, AsksRetiringReplicaThenAnswers503WhenNoReplicaHasSegment) {
  network.save_segments(20);
  network.get_node("c0-n2").replica.segments[1] = network.get_node("c0-n0").replica.segments[1];
  for (const NodeId& node_id : network.config.membership().replicas()) {
    network.get_node(node_id).replica.segments.clear();
  }
  network.config.mutable_membership()->add_retiring_replicas("c0-n2");
  network.update_config();
  EXPECT_EQ(*network.get_segment(kEdge, 1).body, "body 1");
  EXPECT_EQ(network.get_segment(kEdge, 2).status, 503);
}

TEST_F(MediaResponderTest, ServesSavedSegmentsWithTwoReplicasGone) {
  network.save_segments(20);
  network.dead_nodes = {"c0-n0", "c1-n0"};
  EXPECT_EQ(*network.get_segment(kEdge, 1).body, "body 1");
  EXPECT_EQ(network.get_segment(kEdge, 20).status, 503);
}

TEST_F(MediaResponderTest, ServesOtherCopyWhenRelayCorruptsSegment) {
  network.filter = [](const NodeId& source, SendMessage& send) {
    if (source != "c3-n0" || send.lane != Lane::kBulk) return true;
    pb::DeliveryMessage& body = *send.message.mutable_delivery();
    (body.has_push() ? body.mutable_push()->mutable_segment()
                     : body.mutable_fetch_reply()->mutable_segment())
        ->set_body("corrupt");
    return true;
  };
  EXPECT_LT(network.measure_delivery({kEdge}), 100ms);
  EXPECT_GT(network.event_counts["digest_mismatch"], 0);
}

TEST_F(MediaResponderTest, RejectsPushFromDeposedPrimary) {
  network.live_edge.set_epoch(2);
  network.measure_delivery({kEdge});
  network.inject_message("c1-n1", kEdge, create_forked_push());
  EXPECT_LT(network.measure_delivery({kEdge}), 20ms);
  EXPECT_EQ(network.event_counts["stale_output_rejected"], 1);
}

TEST_F(MediaResponderTest, RejectsPushFromDeposedPrimaryBeforeLearningHigherEpoch) {
  network.measure_delivery({kEdge});
  network.inject_message("c3-n0", kEdge, create_forked_push());
  EXPECT_LT(network.measure_delivery({kEdge}), 20ms);
  EXPECT_EQ(network.event_counts["unsolicited_output_rejected"], 1);
}

TEST_F(MediaResponderTest, RejectsLowerEpochFromSubscribedSource) {
  network.live_edge.set_epoch(2);
  std::uint64_t token = 0;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == kEdge && send.message.delivery().subscribe().push_mask() != 0) {
      token = send.message.delivery().subscribe().token();
    }
    return true;
  };
  network.measure_delivery({kEdge});
  pb::DeliveryMessage push = create_forked_push();
  push.mutable_push()->set_token(token);
  network.inject_message("c3-n0", kEdge, push);
  EXPECT_LT(network.measure_delivery({kEdge}), 20ms);
  EXPECT_EQ(network.event_counts["stale_output_rejected"], 1);
}

TEST_F(MediaResponderTest, ReportsNothingForLateNoticesOfOlderEpoch) {
  network.max_jitter = 100ms;
  network.measure_delivery({kEdge});
  for (Epoch epoch = 2; epoch < 30; ++epoch) {
    network.live_edge.set_epoch(epoch);
    network.save_segments();
    network.run_for(20ms);
  }
  network.run_for(1s);
  for (const char* name :
       {"stale_output_rejected", "unsolicited_output_rejected", "digest_mismatch"}) {
    EXPECT_EQ(network.event_counts[name], 0) << name;
  }
}

TEST_F(MediaResponderTest, KeepsSegmentsOfShedRenditionUnderTheirOwnName) {
  network.save_segments(2);
  network.live_edge.set_paused(true);
  network.commit_live_edge();
  EXPECT_EQ(network.get_playlist(kEdge).status, 503);
  EXPECT_THAT(*network.join_channel(kEdge).body, Not(HasSubstr("720p")));

  network.live_edge.set_paused(false);
  network.live_edge.set_generation(1);
  network.live_edge.set_first_sequence(50);
  network.live_edge.set_next_sequence(50);
  network.live_edge.clear_window();
  network.save_segments();
  EXPECT_EQ(network.get_playlist(kEdge, {}, "720p.2").next_sequence, 51U);
  EXPECT_THAT(*network.join_channel(kEdge).body, HasSubstr("/720p.2/"));
  EXPECT_EQ(network.get_playlist(kEdge).status, 503);
  EXPECT_EQ(*network.get_segment(kEdge, 1).body, "body 1");
  EXPECT_EQ(*network.get_segment(kEdge, 50, "720p.2").body, "body 50");
  EXPECT_EQ(network.get_segment(kEdge, 1, "720p.2").status, 404);
  EXPECT_EQ(network.get_segment(kEdge, 50).status, 404);
}

TEST_F(MediaResponderTest, AnswersNotFoundForNumberThatAnEarlierGenerationSkipped) {
  network.save_segments(3);
  pb::SequenceRange& range = *network.live_edge.add_skipped_ranges();
  range.set_begin(3);
  range.set_end(20);
  network.live_edge.set_generation(2);
  network.live_edge.set_first_sequence(50);
  network.live_edge.set_next_sequence(50);
  network.live_edge.clear_window();
  network.save_segments();
  EXPECT_EQ(network.get_segment(kEdge, 2).status, 200);
  for (const char* name : {"720p", "720p.2"}) {
    EXPECT_EQ(network.get_segment(kEdge, 3, name).status, 404);
    EXPECT_EQ(network.get_segment(kEdge, 19, name).status, 404);
  }
}

// P4. Each number is fetched by itself, so a later one may be served first, but none is denied.
TEST_F(MediaResponderTest, DeniesNoUnlistedSegmentOfAPausedRendition) {
  for (const bool is_renamed : {false, true}) {
    TestNetwork lossy_network(4, 3);
    lossy_network.measure_delivery({kEdge});
    // The nodes hear nothing of segments 1 and 2, of the pause, or of the new name.
    lossy_network.filter = [](const NodeId& /*source*/, const SendMessage& send) {
      return !send.message.delivery().has_notice() && !send.message.delivery().has_push();
    };
    lossy_network.lagging_replicas = {"c0-n0"};
    lossy_network.save_segments(2);
    pb::LiveEdge& live_edge = lossy_network.live_edge;
    live_edge.set_paused(!is_renamed);
    if (is_renamed) {
      pb::SequenceRange& range = *live_edge.add_skipped_ranges();
      range.set_begin(3);
      range.set_end(20);
      live_edge.set_generation(1);
      live_edge.set_first_sequence(20);
      live_edge.set_next_sequence(20);
      live_edge.clear_window();
    }
    lossy_network.commit_live_edge();
    lossy_network.filter = [](const NodeId& /*source*/, const SendMessage& send) {
      const pb::DeliveryMessage& body = send.message.delivery();
      return body.fetch_reply().sequence() != 1 && body.push().segment().info().sequence() != 1;
    };
    for (const char* node_id : {kEdge, "c0-n2"}) {
      EXPECT_EQ(lossy_network.get_segment(node_id, 1).status, 503);
      EXPECT_EQ(lossy_network.get_segment(node_id, 2).status, 200);
      EXPECT_EQ(lossy_network.get_segment(node_id, 3).status, 404);
    }
    lossy_network.filter = nullptr;
    lossy_network.run_for(2s);
    for (const char* node_id : {kEdge, "c0-n2"}) {
      EXPECT_EQ(*lossy_network.get_segment(node_id, 1).body, "body 1");
    }
  }
}

TEST_F(MediaResponderTest, ListsResumedRenditionWhenResumeNoticeIsLost) {
  network.live_edge.set_paused(true);
  network.save_segments();
  ASSERT_EQ(network.get_playlist(kEdge).status, 503);
  network.filter = [](const NodeId& /*source*/, const SendMessage& send) {
    return !send.message.delivery().has_notice();
  };
  network.live_edge.set_paused(false);
  network.commit_live_edge();
  EXPECT_EQ(network.get_playlist(kEdge).status, 200);
}

TEST_F(MediaResponderTest, DropsTheLiveEdgeOfAChannelThatBecomesTheArchiveOfARecovery) {
  ASSERT_EQ(network.get_playlist(kEdge).next_sequence, 0U);
  network.filter = [](const NodeId& /*source*/, const SendMessage& /*send*/) { return false; };
  network.save_segments(2);
  pb::Membership& membership = *network.config.mutable_membership();
  membership.mutable_retiring_replicas()->Swap(membership.mutable_replicas());
  network.update_config();
  network.filter = nullptr;
  EXPECT_EQ(*network.get_segment(kEdge, 1).body, "body 1");
}

TEST_F(MediaResponderTest, StartsAgainWhenChannelHasNewGeneration) {
  network.measure_delivery({kEdge});
  network.config.set_generation(1);
  network.live_edge.Clear();
  network.live_edge.set_next_sequence(get_first_sequence(network.config));
  network.update_config();
  network.save_segments();
  EXPECT_EQ(network.get_segment(kEdge, 0).status, 410);
  EXPECT_EQ(network.get_playlist(kEdge).next_sequence, get_first_sequence(network.config) + 1);
}

TEST_F(MediaResponderTest, AnswersHeldRequestWhenChannelIsDeleted) {
  const RequestId request_id = network.start_request(kEdge, ViewerRequest::Kind::kPlaylist, 0);
  network.run_for(100ms);
  network.config.set_deleted(true);
  network.update_config();
  EXPECT_EQ(network.wait_for_response(request_id).latency, 100ms);
  EXPECT_EQ(network.get_playlist(kEdge).status, 404);
}

TEST_F(MediaResponderTest, PlaylistBringsItsLastSegmentOnceTheNodeHasIt) {
  network.save_segments();
  EXPECT_FALSE(network.get_playlist(kEdge).last_segment);
  network.measure_delivery({kEdge});
  const TimedResponse playlist = network.get_playlist(kEdge);
  const TimedResponse segment = network.get_segment(kEdge, playlist.next_sequence - 1);
  const ListedSegment listed = playlist.last_segment.value_or(ListedSegment());
  EXPECT_EQ(listed.body, segment.body);
  EXPECT_EQ(listed.etag, segment.etag);
}

}  // namespace
}  // namespace vmesh::delivery
