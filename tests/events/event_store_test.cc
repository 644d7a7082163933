#include <gmock/gmock.h>

#include "events/event_format.h"
#include "events/test_log.h"

namespace vmesh::events {
namespace {

using Event = pb::ChannelEvent;
using testing::ElementsAre;

constexpr Event::Type kStart = Event::TYPE_SESSION_STARTED;
constexpr Event::Type kEnd = Event::TYPE_SESSION_ENDED;
constexpr Event::Type kRefusal = Event::TYPE_PUBLISHER_REFUSED;
constexpr Event::Type kDegradation = Event::TYPE_CHANNEL_DEGRADED;
constexpr Event::Type kRecovery = Event::TYPE_CHANNEL_RECOVERED;
constexpr std::size_t kPageCount = 3;

class EventStoreTest : public testing::Test {
 protected:
  int append_events(const std::vector<Event>& events, ChannelId channel_id = 1) {
    return log_.append_report(create_report(channel_id, events));
  }

  [[nodiscard]] std::vector<Event::Type> list_types() const {
    std::vector<Event::Type> types;
    types.reserve(log_.store.get_end_offset());
    for (Offset offset = 0; offset < log_.store.get_end_offset(); ++offset)
      types.push_back(log_.store.get_event(offset).type());
    return types;
  }

  TestLog log_{kPageCount};
};

TEST_F(EventStoreTest, StoresOneProblemOnceFromThreeReplicas) {
  for (const std::int64_t skew_ms : {100, 0, 200}) {
    append_events({create_event(kStart, 1), create_event(kRefusal, 0, 500),
                   create_event(kDegradation, 1, 1000 + skew_ms),
                   create_event(kRecovery, 1, 5000 + skew_ms)});
  }
  EXPECT_THAT(list_types(), ElementsAre(kStart, kRefusal, kDegradation, kRecovery));
}

TEST_F(EventStoreTest, DelayedReportOfAResolvedProblemAddsNothing) {
  append_events({create_event(kStart, 1), create_event(kDegradation, 1, 1000),
                 create_event(kRecovery, 1, 5000)});
  EXPECT_EQ(append_events({create_event(kDegradation, 1, 1100)}), 0);
}

TEST_F(EventStoreTest, EndOfASessionEndsItsDegradation) {
  append_events({create_event(kStart, 1), create_event(kDegradation, 1, 1), create_event(kEnd, 1)});
  EXPECT_EQ(append_events({create_event(kDegradation, 1, 9)}), 0);
  EXPECT_THAT(list_types(), ElementsAre(kStart, kDegradation, kRecovery, kEnd));
}

TEST_F(EventStoreTest, SessionHasOneEndAlthoughAMergeRepeatsOrLosesIt) {
  append_events({create_event(kStart, 1), create_event(kEnd, 1)});
  Event repeated_end = create_event(kEnd, 1);
  repeated_end.set_number(4000);
  EXPECT_EQ(append_events({repeated_end}), 0);
  append_events({create_event(kStart, 2000)});
  append_events({create_event(kStart, 3000)});
  EXPECT_THAT(list_types(), ElementsAre(kStart, kEnd, kStart, kEnd, kStart));
}

TEST_F(EventStoreTest, MarksTheEventAfterThoseThatReplicasHaveDropped) {
  append_events({create_event(kStart, 1), create_event(kEnd, 1)});
  pb::ChannelEventReport report =
      create_report(1, {create_event(kStart, 9), create_event(kEnd, 9)});
  report.set_dropped_number(create_event(kEnd, 8).number());
  log_.append_report(report);
  EXPECT_EQ(describe_event(log_.store.get_event(2))["data"]["follows_gap"], true);
  EXPECT_FALSE(log_.store.get_event(3).follows_gap());
}

TEST_F(EventStoreTest, OverwrittenEventsStillCountForEveryReader) {
  const std::vector<Event> old_events = {create_event(kStart, 1), create_event(kDegradation, 1, 1)};
  append_events(old_events, /*channel_id=*/2);
  EventStore lagging_store = log_.store;
  for (std::uint64_t epoch = 1; epoch <= 4 * kPageEventCount; ++epoch)
    append_events({create_event(kStart, epoch), create_event(kEnd, epoch)});
  EXPECT_EQ(log_.entries.size(), kPageCount);
  EXPECT_EQ(log_.store.get_begin_offset(), 6 * kPageEventCount);
  EventStore new_store(kPageCount);
  for (EventStore* store : {&log_.store, &lagging_store, &new_store}) {
    for (const auto& [key, value] : log_.entries) store->add_entry({key, value});
    store->apply_pages();
    EXPECT_EQ(store->get_begin_offset(), log_.store.get_begin_offset());
    EXPECT_EQ(store->get_end_offset(), 8 * kPageEventCount + 2);
    EXPECT_THAT(store->get_open_ids(), ElementsAre(2));
    EXPECT_FALSE(EventBatch(*store).add_report(create_report(2, old_events)));
    EXPECT_TRUE(EventBatch(*store).add_report(create_report(2, {create_event(kRecovery, 1, 2)})));
  }
}

TEST_F(EventStoreTest, LimitsTheRefusalsOfAllChannels) {
  EventBatch batch(log_.store);
  for (ChannelId id = 1; id <= 5000; ++id)
    batch.add_report(create_report(id, {create_event(kRefusal, 0, 1000)}));
  EXPECT_EQ(batch.get_events().size(), 4096);
  EXPECT_TRUE(batch.add_report(create_report(1, {create_event(kStart, 1, 1000)})));
  EXPECT_TRUE(batch.add_report(create_report(1, {create_event(kRefusal, 0, 2000)})));
}

}  // namespace
}  // namespace vmesh::events
