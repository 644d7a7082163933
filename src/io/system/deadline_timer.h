#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstdint>
#include <functional>
#include <memory>

#include "core/time.h"

namespace vmesh {

// A timer that wakes its thread only at its current deadline. Asio's timers share a descriptor that
// stays armed when one is cancelled or postponed, so each deadline that is met in time would still
// cost a wakeup. No handler runs after destruction. Not thread-safe.
class DeadlineTimer {
 public:
  // Throws Error("internal").
  DeadlineTimer(boost::asio::io_context& io_context, std::function<void()> on_expiry);
  DeadlineTimer(const DeadlineTimer&) = delete;
  DeadlineTimer& operator=(const DeadlineTimer&) = delete;

  // Replaces the deadline, with one system call if it differs. MonotonicTime::max() disarms the
  // timer, as its expiry does.
  void set_deadline(MonotonicTime deadline);

 private:
  void wait_for_expiry();

  std::shared_ptr<boost::asio::posix::stream_descriptor> descriptor_;
  std::function<void()> on_expiry_;
  MonotonicTime deadline_ = MonotonicTime::max();
  std::uint64_t expiry_count_ = 0;  // The target of reads.
};

}  // namespace vmesh
