#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <optional>

#include "core/time.h"
#include "system/deadline_timer.h"

namespace vmesh::node {

// The event loop of one core's thread, with the timer for its ticks. Construct it before, and
// destroy it after, everything that uses its io_context. Not thread-safe, except where stated.
class EventLoop {
 public:
  // While input keeps arriving within `batch_interval` after the loop has become idle, the loop
  // sleeps for that long instead of waking for each. Zero disables that.
  explicit EventLoop(Duration batch_interval = {}) : batch_interval_(batch_interval) {}

  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }

  // Replaces the time of the next call of `on_tick`. Each call of `on_tick` must set it again.
  void schedule_tick(MonotonicTime time);

  // Runs until stop(). When a tick is late, as after SIGSTOP, the handlers of readable sockets run
  // first, so that no peer is judged silent while its messages wait in the kernel. `on_stall` gets
  // the delay of a tick that is over 250 ms late.
  void run(const std::function<void()>& on_tick, const std::function<void(Duration)>& on_stall);
  void stop() { io_context_.stop(); }  // Thread-safe.

 private:
  // Returns false after stop().
  bool run_handler();
  void run_ready_handlers();

  const Duration batch_interval_;
  double short_idle_ratio_ = 0;  // Of the idle periods that input ends within batch_interval_.
  boost::asio::io_context io_context_{1};
  DeadlineTimer tick_timer_{io_context_, [this] { tick_due_ = true; }};
  MonotonicTime deadline_;  // tick_time_, or the time of its scheduling if that is later.
  std::optional<MonotonicTime> tick_time_;
  bool tick_due_ = false;
};

}  // namespace vmesh::node
