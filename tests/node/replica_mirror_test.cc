#include "node/replica_mirror.h"

#include <gtest/gtest.h>

namespace vmesh::node {
namespace {

constexpr LogId kLogId{7, kSourceLog};

class ReplicaMirrorTest : public testing::Test {
 public:
  ReplicaMirrorTest() { start_mirror(); }

  void start_mirror() {
    mirror.start_mirror(kLogId.channel_id, [this] { ++action_count; });
  }

  void apply_state(LogIndex edge_index, log::PendingChanges changes, bool is_first = false) {
    auto live_edge = std::make_shared<pb::LiveEdge>();
    live_edge->set_log_index(edge_index);
    ReplicaState state{kLogId.channel_id, is_first};
    state.renditions[kLogId.number] = {.live_edge = live_edge, .pending_changes = changes};
    mirror.apply_update(std::move(state));
    mirror.finish_batch();
  }

  void request_vote() {
    mirror.confirm_live_edge(
        kLogId, [this](const pb::LiveEdge& edge) { votes.emplace_back(edge.log_index()); });
  }

  void advance_time(Duration duration) {
    context.set_time(context.get_time() + duration);
    mirror.remove_expired();
  }

  Context context{{}, 1, {}};
  RequestQueue requests{context};
  ReplicaMirror mirror{context, requests};
  int action_count = 0;
  std::vector<LogIndex> votes;
};

TEST_F(ReplicaMirrorTest, VoteWaitsOnlyForChangesAcceptedBeforeRequest) {
  apply_state(10, {}, true);
  request_vote();
  apply_state(10, {12, 14});
  request_vote();
  apply_state(12, {14, 16});
  request_vote();
  EXPECT_EQ(votes, (std::vector<LogIndex>{10}));
  apply_state(14, {16, 16});
  EXPECT_EQ(votes, (std::vector<LogIndex>{10, 14}));
  apply_state(14, {});  // Truncated.
  EXPECT_EQ(votes, (std::vector<LogIndex>{10, 14, 14}));
}

TEST_F(ReplicaMirrorTest, IgnoresStateOfEarlierMirror) {
  apply_state(10, {}, true);
  advance_time(20s);
  EXPECT_FALSE(mirror.use_channel(kLogId.channel_id));
  start_mirror();
  apply_state(11, {});
  request_vote();
  EXPECT_EQ(action_count, 1);
  EXPECT_TRUE(votes.empty());
  apply_state(20, {}, true);
  request_vote();
  EXPECT_EQ(action_count, 2);
  EXPECT_EQ(votes, (std::vector<LogIndex>{20}));
}

TEST_F(ReplicaMirrorTest, ExpiredMirrorDoesNotVoteAndRestarts) {
  apply_state(10, {}, true);
  std::ignore = requests.take_batch();
  mirror.apply_update(MirrorExpired{kLogId.channel_id});
  request_vote();
  EXPECT_TRUE(votes.empty());
  EXPECT_TRUE(std::holds_alternative<StartMirror>(requests.take_batch().messages.at(0)));
}

}  // namespace
}  // namespace vmesh::node
