#include "log/record_log.h"

#include <gtest/gtest.h>

#include <random>

#include "log/rendition_store.h"

namespace vmesh::log {
namespace {

using Result = RecordLog::AppendResult;

pb::Record create_record(Position predecessor, Epoch epoch) {
  pb::Record record;
  record.set_previous_epoch(predecessor.epoch);
  record.set_index(predecessor.index + 1);
  record.set_epoch(epoch);
  return record;
}

RecordLog create_log(std::initializer_list<Epoch> epochs) {
  RecordLog log({});
  for (const Epoch epoch : epochs) log.append(create_record(log.get_tail(), epoch));
  return log;
}

TEST(RecordLogTest, RefusesRecordWithoutPredecessor) {
  EXPECT_EQ(create_log({1}).append(create_record({1, 2}, 1)), Result::kMissingPredecessor);
  EXPECT_EQ(create_log({1}).append(create_record({2, 1}, 2)), Result::kMissingPredecessor);
}

TEST(RecordLogTest, RefusesRecordWithLowerEpochThanPredecessor) {
  EXPECT_EQ(create_log({2}).append(create_record({2, 1}, 1)), Result::kMissingPredecessor);
}

TEST(RecordLogTest, TruncatesConflictingSuffix) {
  RecordLog log = create_log({1, 1, 1});
  EXPECT_EQ(log.append(create_record({1, 1}, 2)), Result::kAppended);
  EXPECT_EQ(log.get_tail(), (Position{2, 2}));
}

TEST(RecordLogTest, NeverTruncatesCommittedRecords) {
  RecordLog log = create_log({1, 1});
  log.advance_commit({1, 2});
  EXPECT_EQ(log.append(create_record({1, 1}, 2)), Result::kConflictsWithCommitted);
}

TEST(RecordLogTest, CommitNoticeOfUnknownEpochCommitsNothing) {
  RecordLog log = create_log({1, 1});
  log.advance_commit({2, 2});
  EXPECT_EQ(log.get_commit_index(), 0);
}

TEST(RecordLogTest, CopyConvergesForRandomDivergentLogs) {
  std::mt19937_64 random(1);
  const auto extend_log = [&](RecordLog& log, Epoch epoch) {
    for (auto count = random() % 5; count > 0; --count) {
      log.append(create_record(log.get_tail(), epoch));
    }
  };
  for (int iteration = 0; iteration < 500; ++iteration) {
    RecordLog source = create_log({1});
    extend_log(source, 1);
    RecordLog target = source;
    for (Epoch epoch = 2; epoch < 8; ++epoch) extend_log(random() % 2 ? source : target, epoch);
    if (source.get_tail() < target.get_tail()) std::swap(source, target);
    source.advance_commit(source.get_tail());
    source.trim(random() % source.get_tail().index, {});
    for (int round = 0; round < 40 && target.get_tail() != source.get_tail(); ++round) {
      const pb::CopyReply reply = source.create_copy_reply(target.create_copy_request(), 1000);
      if (reply.has_base()) target.reset(reply.base());
      for (const pb::Record& record : reply.records()) target.append(record);
    }
    for (const pb::Record& record : source.get_records()) {
      ASSERT_TRUE(target.contains(get_position(record))) << "iteration=" << iteration;
    }
  }
}

void add_channel(Context& context) {
  pb::ChannelConfig config;
  config.set_id(1);
  config.add_renditions()->set_name("source");
  context.get_directory().update_channel(config);
}

TEST(ReadBarrierTest, WaitsUntilAcceptedSegmentEndIsCommitted) {
  Context context({}, 1, {});
  add_channel(context);
  RecordLog log({});
  RenditionStore store(context, {1, kSourceLog}, log, {}, 0);
  pb::Record record = create_record({}, 1);
  record.mutable_chunk()->set_ends_segment(true);
  record.mutable_state()->mutable_checkpoint()->set_next_sequence(1);
  log.append(record);
  EXPECT_EQ(store.find_pending_changes(), (PendingChanges{1, 1}));
  log.advance_commit({1, 1});
  store.apply_committed({});
  EXPECT_EQ(store.find_pending_changes(), PendingChanges{});
  EXPECT_EQ(store.get_live_edge().next_sequence(), 1);
}

TEST(RenditionStoreTest, OffersOnlyCommittedChunksOfSegmentInProgress) {
  Context context({}, 1, {});
  add_channel(context);
  RecordLog log({});
  RenditionStore store(context, {1, kSourceLog}, log, {}, 0);
  for (const char* payload : {"a", "b", "c", "d"}) {
    pb::Record record = create_record(log.get_tail(), 1);
    const bool is_last = record.index() == 4;
    record.mutable_chunk()->set_payload(payload);
    record.mutable_chunk()->set_trailing_payload(".");
    record.mutable_chunk()->set_ends_segment(is_last);
    record.mutable_chunk()->set_segment_prefix(is_last ? "<<" : "");
    record.mutable_state()->mutable_checkpoint()->set_segment_frame_count(is_last ? 0 : 1);
    record.mutable_state()->mutable_checkpoint()->set_next_sequence(is_last ? 1 : 0);
    log.append(record);
  }
  std::vector<std::string> offers;
  const SavedSegments::Listener listener{
      .on_live_edge =
          [&](LogId, const pb::LiveEdge&, const SegmentPointer& segment) {
            offers.push_back(segment->body().substr(segment->payload_offset()));
          },
      .on_chunks = [&](LogId,
                       const PartialSegment& partial) { offers.push_back(partial.copy_from(0)); }};
  for (const LogIndex index : {2, 2, 3, 4}) {
    log.advance_commit({1, index});
    store.apply_committed(listener);
  }
  EXPECT_EQ(offers, (std::vector<std::string>{"ab", "abc", "abcd...."}));
}

}  // namespace
}  // namespace vmesh::log
