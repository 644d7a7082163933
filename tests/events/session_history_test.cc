#include "events/session_history.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "events/event_format.h"
#include "log/sessions.h"

namespace vmesh::events {
namespace {

using testing::ElementsAre;

// A frame log that only has its last record.
class SessionHistoryTest : public testing::Test {
 protected:
  void start_epoch(const std::function<void(pb::Record&)>& change = [](pb::Record&) {}) {
    carry_history(tail_, stored_number_);
    pb::Record record;
    *record.mutable_state() = tail_.state();
    *record.mutable_epoch_start() = tail_.epoch_start();
    change(record);
    tail_.set_epoch(tail_.epoch() + 1);
    *tail_.mutable_state() = record.state();
    *tail_.mutable_epoch_start() = record.epoch_start();
  }
  void begin_session(std::uint64_t id) {
    start_epoch([&](pb::Record& record) { log::begin_session(record, id, 30); });
    log::begin_broadcast(get_state());
    get_state().set_next_frame_index(10);
  }
  void continue_session(std::uint64_t id) {
    start_epoch([&](pb::Record& record) { log::continue_session(record, id); });
  }
  void end_broadcast() { log::end_broadcast({}, get_state(), 0); }
  pb::FrameState& get_state() { return *tail_.mutable_state()->mutable_frames(); }

  [[nodiscard]] std::vector<std::string> list_events() const {
    const pb::SessionHistory history = derive_history(tail_);
    std::vector<std::string> events;
    for (const pb::ChannelEvent& event : history.events()) {
      events.push_back(fmt::format("{} {} {}", describe_event(event)["type"].get<std::string>(),
                                   event.session_id(), event.cause()));
    }
    return events;
  }

  pb::LogSummary tail_;
  std::uint64_t stored_number_ = 0;
};

TEST_F(SessionHistoryTest, FailoverAndContinuingBackupChangeNoEvent) {
  begin_session(7);
  const std::string start = derive_history(tail_).events(0).SerializeAsString();
  start_epoch();
  continue_session(8);
  get_state().mutable_takeover()->set_first_frame_index(10);
  start_epoch();
  ASSERT_THAT(list_events(), ElementsAre("session.started 7 "));
  EXPECT_EQ(derive_history(tail_).events(0).SerializeAsString(), start);
  log::end_session(get_state(), pb::SessionEnd::CAUSE_ENDED, 0);
  EXPECT_THAT(list_events(), ElementsAre(testing::_, "session.ended 7 broadcaster_ended"));
}

TEST_F(SessionHistoryTest, NewSessionEndsTheOpenOneWithItsCause) {
  begin_session(1);
  begin_session(2);
  get_state().set_disconnect_cause(pb::SessionEnd::CAUSE_DISCONNECTED);
  begin_session(3);
  EXPECT_THAT(list_events(),
              ElementsAre("session.started 1 ", "session.ended 1 replaced", "session.started 2 ",
                          "session.ended 2 broadcaster_gone", "session.started 3 "));
}

TEST_F(SessionHistoryTest, ContinuationAfterATimeoutIsANewSession) {
  begin_session(1);
  log::time_out_session(get_state(), pb::SessionEnd::CAUSE_SILENT, 0, tail_.epoch());
  continue_session(2);
  EXPECT_THAT(list_events(), ElementsAre("session.started 1 ", "session.ended 1 broadcaster_silent",
                                         "session.started 2 "));
}

TEST_F(SessionHistoryTest, BroadcastEndsOnceAndKeepsTheSessionsCause) {
  start_epoch();
  end_broadcast();
  EXPECT_THAT(list_events(), ElementsAre());
  begin_session(1);
  log::end_session(get_state(), pb::SessionEnd::CAUSE_ENDED, 0);
  for (int count = 0; count < 2; ++count) {
    start_epoch();
    end_broadcast();
  }
  begin_session(2);
  end_broadcast();
  EXPECT_THAT(list_events(), ElementsAre("session.started 1 ", "session.ended 1 broadcaster_ended",
                                         "broadcast.ended 1 ", "session.started 2 ",
                                         "session.ended 2 operator_ended", "broadcast.ended 2 "));
}

TEST_F(SessionHistoryTest, SessionThatEndedUnderAnEarlierReleaseHasNoEvents) {
  get_state().set_fps(30);
  get_state().set_session_id(5);
  start_epoch();
  EXPECT_THAT(list_events(), ElementsAre());
}

TEST_F(SessionHistoryTest, KeepsUnconfirmedEventsUpToALimitAndFewConfirmedOnes) {
  for (std::uint64_t id = 1; id <= kMaxHistoryEventCount / 2; ++id) begin_session(id);
  start_epoch();
  EXPECT_EQ(derive_history(tail_).dropped_number(), 0);
  begin_session(1000);
  start_epoch();
  EXPECT_EQ(list_events().size(), kMaxHistoryEventCount);
  EXPECT_NE(derive_history(tail_).dropped_number(), 0);
  stored_number_ = derive_history(tail_).events().rbegin()->number();
  start_epoch();
  EXPECT_EQ(list_events().size(), kMinHistoryEventCount);
}

}  // namespace
}  // namespace vmesh::events
