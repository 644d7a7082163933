#include "system/deadline_timer.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "core/error.h"

namespace vmesh {
namespace {

int create_timer() {
  const int descriptor = ::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC);
  if (descriptor < 0) {
    throw Error("internal", "timerfd_create failed: {}", std::generic_category().message(errno));
  }
  return descriptor;
}

}  // namespace

DeadlineTimer::DeadlineTimer(boost::asio::io_context& io_context, std::function<void()> on_expiry)
    : descriptor_(
          std::make_shared<boost::asio::posix::stream_descriptor>(io_context, create_timer())),
      on_expiry_(std::move(on_expiry)) {
  wait_for_expiry();
}

void DeadlineTimer::set_deadline(MonotonicTime deadline) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  itimerspec setting{};
  if (deadline != MonotonicTime::max()) {
    // Zero would disarm the timer.
    const Duration delay = std::max<Duration>(deadline - MonotonicClock::now(), 1ns);
    setting.it_value = {.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns};
  }
  ::timerfd_settime(descriptor_->native_handle(), 0, &setting, nullptr);
}

void DeadlineTimer::wait_for_expiry() {
  descriptor_->async_read_some(
      boost::asio::buffer(&expiry_count_, sizeof expiry_count_),
      [this, weak_descriptor = std::weak_ptr(descriptor_)](boost::system::error_code, std::size_t) {
        if (weak_descriptor.expired()) return;
        wait_for_expiry();
        if (MonotonicClock::now() < deadline_) return;  // It has changed since the read.
        deadline_ = MonotonicTime::max();
        on_expiry_();
      });
}

}  // namespace vmesh
