#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

namespace vmesh {
namespace {

constexpr MonotonicTime kStartTime{10s};

TEST(TimerQueueTest, RunsDueTimersByTimeAndThenByScheduleOrder) {
  TimerQueue queue;
  std::string calls;
  Timer first(queue, [&] { calls += 'a'; });
  Timer second(queue, [&] { calls += 'b'; });
  Timer third(queue, [&] { calls += 'c'; });
  Timer later(queue, [&] { calls += 'd'; });
  third.schedule(kStartTime + 2ms);
  second.schedule(kStartTime + 2ms);
  first.schedule(kStartTime + 1ms);
  later.schedule(kStartTime + 3ms);
  queue.run_due_timers(kStartTime + 2ms);
  EXPECT_EQ(calls, "acb");
  EXPECT_FALSE(first.is_scheduled());
  EXPECT_EQ(queue.get_wakeup_time(), kStartTime + 3ms);
}

TEST(TimerQueueTest, TimerWithSlackSharesAnotherTimersWakeup) {
  TimerQueue queue;
  int call_count = 0;
  Timer flexible(queue, [&] { ++call_count; });
  Timer exact(queue, [&] { ++call_count; });
  flexible.schedule(kStartTime, 100ms);
  EXPECT_EQ(queue.get_wakeup_time(), kStartTime + 100ms);
  exact.schedule(kStartTime + 40ms);
  queue.run_due_timers(queue.get_wakeup_time());
  EXPECT_EQ(call_count, 2);
  EXPECT_EQ(queue.get_wakeup_time(), MonotonicTime::max());
}

TEST(TimerQueueTest, ScheduleByKeepsTheEarlierTimeAndTheEarlierDeadline) {
  TimerQueue queue;
  int call_count = 0;
  Timer timer(queue, [&] { ++call_count; });
  timer.schedule(kStartTime, 100ms);
  timer.schedule_by(kStartTime + 500ms);
  EXPECT_EQ(queue.get_wakeup_time(), kStartTime + 100ms);
  timer.schedule_by(kStartTime + 30ms);
  EXPECT_EQ(queue.get_wakeup_time(), kStartTime + 30ms);
  queue.run_due_timers(kStartTime);
  EXPECT_EQ(call_count, 1);
}

TEST(TimerQueueTest, TimerScheduledByACallbackWaitsForTheNextCall) {
  TimerQueue queue;
  int call_count = 0;
  Timer timer(queue, [&] {
    ++call_count;
    timer.schedule(kStartTime);
  });
  timer.schedule(kStartTime);
  queue.run_due_timers(kStartTime);
  EXPECT_EQ(call_count, 1);
  queue.run_due_timers(kStartTime);
  EXPECT_EQ(call_count, 2);
}

TEST(TimerQueueTest, CallbackMayDestroyItsOwnAndAnotherDueTimer) {
  TimerQueue queue;
  std::string calls;
  std::unique_ptr<Timer> first;
  auto second = std::make_unique<Timer>(queue, [&] { calls += 'b'; });
  first = std::make_unique<Timer>(queue, [&] {
    first.reset();
    second.reset();
    calls += 'a';
  });
  first->schedule(kStartTime);
  second->schedule(kStartTime);
  queue.run_due_timers(kStartTime);
  EXPECT_EQ(calls, "a");
  EXPECT_EQ(queue.get_wakeup_time(), MonotonicTime::max());
}

}  // namespace
}  // namespace vmesh
