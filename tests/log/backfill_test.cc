#include "log/backfill.h"

#include <gtest/gtest.h>

namespace vmesh::log {
namespace {

constexpr Sequence kNextSequence = 3;
constexpr LogIndex kBaseIndex = 30;

// Returns whether node d, which has replaced node c and holds `stored_sequences`, has backfilled.
// The `reporting_peers` hold no segment.
bool is_backfilled(const std::vector<Sequence>& stored_sequences,
                   const std::vector<NodeId>& reporting_peers,
                   LogIndex peer_commit_index = kBaseIndex,
                   std::optional<Sequence> skipped_sequence = {}) {
  Settings settings;
  settings.self.set_id("d");
  Context context(settings, 1, MonotonicTime());
  WalQueue wal(context);
  const SavedSegments::Listener listener;
  ReplicaEnvironment environment{context, wal, listener};
  pb::ChannelConfig config;
  for (const char* node_id : {"a", "b", "d"}) config.mutable_membership()->add_replicas(node_id);
  config.mutable_membership()->add_retiring_replicas("c");

  StoredLog source_log;
  source_log.header.emplace().mutable_base()->mutable_live_edge()->set_next_sequence(kNextSequence);
  source_log.header->mutable_base()->mutable_summary()->set_index(kBaseIndex);
  if (skipped_sequence) {
    pb::SequenceRange& range =
        *source_log.header->mutable_base()->mutable_live_edge()->add_skipped_ranges();
    range.set_begin(*skipped_sequence);
    range.set_end(*skipped_sequence + 1);
  }
  for (const Sequence sequence : stored_sequences) source_log.segment_sizes[sequence] = 1;
  ReplicaLogs logs;
  logs.push_back(std::make_unique<ReplicaLog>(environment, config, kFrameLog, StoredLog{}));
  logs.push_back(std::make_unique<ReplicaLog>(environment, config, kSourceLog, source_log));

  RepairBudget budget(context);
  Backfill backfill(environment, logs, budget);
  pb::ReplicaStatus status;
  status.add_logs();
  status.add_logs()->set_commit_index(peer_commit_index);
  for (const NodeId& peer : reporting_peers) backfill.handle_peer_status(peer, status);
  return backfill.is_complete(config.membership());
}

TEST(BackfillTest, IsIncompleteWhileSilentRetiringReplicaMayHoldMissingSegment) {
  EXPECT_FALSE(is_backfilled({0, 2}, {"a", "b"}));
}

TEST(BackfillTest, IsCompleteWithoutRetiringReplicaIfNoSegmentIsMissing) {
  EXPECT_TRUE(is_backfilled({0, 1, 2}, {"a", "b"}));
}

TEST(BackfillTest, SkippedSequenceIsNotMissing) {
  EXPECT_TRUE(is_backfilled({0, 2}, {"a", "b"}, kBaseIndex, 1));
  EXPECT_FALSE(is_backfilled({2}, {"a", "b"}, kBaseIndex, 1));
}

TEST(BackfillTest, IsIncompleteWhileInventoriesPredateMissingSegment) {
  EXPECT_FALSE(is_backfilled({0, 1}, {"a", "b", "c"}, kBaseIndex - 1));
  EXPECT_TRUE(is_backfilled({0, 1, 2}, {"a", "b", "c"}, kBaseIndex - 1));
}

TEST(BackfillTest, IsCompleteIfRetiringReplicaAlsoLacksMissingSegment) {
  EXPECT_TRUE(is_backfilled({0, 2}, {"a", "b", "c"}));
}

}  // namespace
}  // namespace vmesh::log
