#include "event_loop.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <system_error>
#include <vector>

namespace vmesh::bench {
namespace {

using Duration = std::chrono::duration<Seconds>;

}  // namespace

void Histogram::add_sample(Seconds value, std::uint64_t weight) {
  constexpr double kBucketRatio = 1.02;
  const double exponent =
      std::ceil(std::log(std::max(value * 1e6, 100.0)) / std::log(kBucketRatio));
  buckets_[std::llround(std::pow(kBucketRatio, exponent))] += weight;
}

void Timer::schedule_at(Seconds deadline) {
  unlink();
  if (deadline == kNever) return;
  deadline_ = std::max(deadline, loop_.get_time());
  loop_.timers_.insert(*this);
}

void Timer::schedule_after(Seconds delay) { schedule_at(loop_.get_time() + delay); }

EventLoop::EventLoop(double start_monotonic_s, std::uint64_t seed)
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      start_time_(std::chrono::round<std::chrono::nanoseconds>(Duration(start_monotonic_s))),
      random_(seed) {
  if (epoll_descriptor_ < 0) throw std::system_error(errno, std::system_category(), "epoll_create");
}

EventLoop::~EventLoop() { close(epoll_descriptor_); }

Seconds EventLoop::get_time() const {
  return Duration(std::chrono::steady_clock::now() - start_time_).count();
}

double EventLoop::draw_uniform(double low, double high) {
  return low + (high - low) * std::generate_canonical<double, 53>(random_);
}

void EventLoop::update_events(int descriptor, std::uint32_t old_events, std::uint32_t new_events,
                              EventHandler& handler) const {
  if (old_events == new_events) return;
  int operation = EPOLL_CTL_MOD;
  if (old_events == 0) operation = EPOLL_CTL_ADD;
  if (new_events == 0) operation = EPOLL_CTL_DEL;
  epoll_event event{.events = new_events, .data = {.ptr = &handler}};
  if (epoll_ctl(epoll_descriptor_, operation, descriptor, &event) != 0) {
    throw std::system_error(errno, std::system_category(), "epoll_ctl");
  }
}

void EventLoop::fire_timers() {
  const Seconds batch_time = get_time();
  while (!timers_.empty() && timers_.begin()->deadline_ <= batch_time) {
    Timer& timer = *timers_.begin();
    timer.unlink();
    if (timer.deadline_ >= 0 && timer.deadline_ < lateness_end_time_) {
      lateness_.add_sample(get_time() - timer.deadline_);
    }
    timer.handler_();
  }
}

void EventLoop::run_until(Seconds end_time) {
  // A batch holds every ready socket, so a socket waits no longer than a timer, and timer
  // lateness bounds both.
  std::vector<epoll_event> events(1 << 15);
  // NOLINTNEXTLINE(bugprone-float-loop-counter): `now` accumulates no rounding error.
  for (Seconds now = get_time(); now < end_time; now = get_time()) {
    const Seconds deadline = timers_.empty() ? end_time : timers_.begin()->deadline_;
    // A timeout in milliseconds would make each frame up to 1 ms late.
    const timespec timeout{0, std::lround(std::clamp(deadline - now, 0.0, 0.5) * 1e9)};
    const int count = epoll_pwait2(epoll_descriptor_, events.data(),
                                   static_cast<int>(events.size()), &timeout, nullptr);
    for (int index = 0; index < count; ++index) {
      static_cast<EventHandler*>(events[index].data.ptr)->handle_ready();
    }
    fire_timers();
  }
}

}  // namespace vmesh::bench
