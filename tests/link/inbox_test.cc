#include "link/inbox.h"

#include <gtest/gtest.h>

#include "link/test_path.h"

namespace vmesh::link {
namespace {

class InboxTest : public testing::Test {
 protected:
  // Each character is one message.
  void push_messages(MessageClass message_class, std::string_view names, std::size_t size = 0) {
    for (const char name : names) {
      inbox_.push_message(message_class, {name, std::string(size, 'x'), now_});
    }
  }
  std::string pop_messages() {
    std::string names;
    while (const auto message = inbox_.pop_message(now_)) names += message->source;
    return names;
  }

  MonotonicTime now_{1h};
  LinkGroup group_;
  Inbox<char> inbox_{group_};
};

TEST_F(InboxTest, ServesClassesByPriorityAndEachInOrder) {
  push_messages(MessageClass::kAdmission, "xy");
  push_messages(MessageClass::kPush, "pqrs");
  push_messages(MessageClass::kRecord, "abcd");
  EXPECT_EQ(pop_messages(), "abcdpqrsxy");
}

TEST_F(InboxTest, BacklogStarvesNoClassAndServesTheNewestRequestFirst) {
  push_messages(MessageClass::kBarrier, "123");
  push_messages(MessageClass::kPush, "abcdef");
  now_ += 100ms;
  EXPECT_EQ(inbox_.get_wait(now_), 100ms);
  EXPECT_EQ(pop_messages(), "ab3cd2ef1");
}

TEST_F(InboxTest, DropsRequestsSoonerThanPushes) {
  push_messages(MessageClass::kAdmission, "x");
  push_messages(MessageClass::kPush, "p");
  now_ += 1500ms;
  EXPECT_EQ(pop_messages(), "p");
  EXPECT_EQ(group_.statistics.dropped_message_count, 1);
}

TEST_F(InboxTest, FullClassDropsItsOldestRequestOrItsNewestPush) {
  push_messages(MessageClass::kPush, "abc", 32 << 20);
  push_messages(MessageClass::kAdmission, "xyz", 2 << 20);
  EXPECT_EQ(pop_messages(), "abyz");
  EXPECT_EQ(group_.statistics.dropped_message_count, 2);
}

TEST(BulkPauseTest, KeepsTheBacklogOfASlowReceiverAtItsSenderAndKeepsTheReceiverBusy) {
  constexpr std::size_t kSize = 50'000;
  TestPath path;
  Inbox<char> inbox(path.ends[1].group);
  Duration max_wait{};
  int handled_count = 0;
  for (int step = 0; step < 1000; ++step) {
    // Three times what the receiver handles.
    for (int count = 0; count < 3; ++count) path.send_message(Lane::kBulk, std::string(kSize, 'x'));
    path.run_for(10ms);
    for (auto& [bytes, time] : std::exchange(path.ends[1].deliveries, {})) {
      inbox.push_message(MessageClass::kPush, {'a', std::move(bytes), time});
    }
    if (inbox.pop_message(path.now)) ++handled_count;
    max_wait = std::max(max_wait, inbox.get_wait(path.now));
  }
  EXPECT_GT(handled_count, 900);
  EXPECT_LT(max_wait, 500ms);
  EXPECT_EQ(path.ends[1].group.statistics.dropped_message_count, 0);
}

}  // namespace
}  // namespace vmesh::link
