#pragma once

#include <boost/intrusive/set.hpp>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <random>

#include "host_health.h"

namespace vmesh::bench {

// Durations, and instants counted from the start of load.
using Seconds = double;
inline constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();

// Counts durations in buckets that are 2% wide, keyed by their upper bound in microseconds.
class Histogram {
 public:
  void add_sample(Seconds value, std::uint64_t weight = 1);
  [[nodiscard]] const std::map<std::int64_t, std::uint64_t>& get_buckets() const {
    return buckets_;
  }

 private:
  std::map<std::int64_t, std::uint64_t> buckets_;
};

class EventLoop;

// A one-shot timer. Destruction cancels it.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Timer(EventLoop& loop, std::function<void()> handler)
      : loop_(loop), handler_(std::move(handler)) {}

  // Replaces any pending deadline. A deadline in the past counts as the present.
  void schedule_at(Seconds deadline);
  void schedule_after(Seconds delay);
  void cancel() { unlink(); }
  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class EventLoop;
  EventLoop& loop_;
  std::function<void()> handler_;
  Seconds deadline_ = 0;
};

// Receives readiness events, which may be spurious. Must outlive EventLoop::run_until.
class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void handle_ready() = 0;
};

// A single-threaded epoll loop that measures how late its timers fire.
class EventLoop {
 public:
  EventLoop(double start_monotonic_s, std::uint64_t seed);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  [[nodiscard]] Seconds get_time() const;
  void run_until(Seconds end_time);
  // Shared by all connections of this loop.
  [[nodiscard]] HostHealth& get_host_health() { return host_health_; }

  // Changes the epoll events of `descriptor` from `old_events` to `new_events`; 0 is unregistered.
  void update_events(int descriptor, std::uint32_t old_events, std::uint32_t new_events,
                     EventHandler& handler) const;

  [[nodiscard]] const Histogram& get_lateness() const { return lateness_; }
  // Timers that are due at `time` or later do not count in the lateness.
  void end_lateness_at(Seconds time) { lateness_end_time_ = time; }
  [[nodiscard]] std::mt19937_64& get_random() { return random_; }
  [[nodiscard]] double draw_uniform(double low, double high);
  [[nodiscard]] std::size_t draw_index(std::size_t count) { return random_() % count; }

 private:
  friend class Timer;
  void fire_timers();

  int epoll_descriptor_;
  std::chrono::steady_clock::time_point start_time_;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
  Histogram lateness_;
  Seconds lateness_end_time_ = kNever;
  std::mt19937_64 random_;
  HostHealth host_health_;
};

}  // namespace vmesh::bench
