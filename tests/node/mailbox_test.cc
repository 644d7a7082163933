#include "host/mailbox.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

namespace vmesh::node {
namespace {

TEST(MailboxTest, WakesReceiverOnlyForUrgentBatch) {
  boost::asio::io_context io_context;
  int wakeup_count = 0;
  Mailbox<int> mailbox(io_context, [&] { ++wakeup_count; });
  mailbox.post_batch({{1, 2}, false});
  io_context.poll();
  EXPECT_EQ(wakeup_count, 0);
  mailbox.post_batch({{3}, true});
  mailbox.post_batch({{4}, true});
  io_context.poll();
  EXPECT_EQ(wakeup_count, 1);
  EXPECT_EQ(mailbox.take_messages(), (std::vector{1, 2, 3, 4}));
  EXPECT_TRUE(mailbox.take_messages().empty());
}

TEST(MailboxTest, LosesNoMessageOrWakeupBetweenThreads) {
  std::vector<int> expected(50'000);
  std::iota(expected.begin(), expected.end(), 0);
  boost::asio::io_context io_context;
  std::vector<int> received;
  Mailbox<int> mailbox(io_context, [&] {
    std::ranges::copy(mailbox.take_messages(), std::back_inserter(received));
    if (received.size() == expected.size()) io_context.stop();
  });
  const std::jthread sender([&] {
    for (const int number : expected) mailbox.post_batch({{number}, number % 2 == 1});
  });
  io_context.run_for(60s);
  EXPECT_EQ(received, expected);
}

}  // namespace
}  // namespace vmesh::node
