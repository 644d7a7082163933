#include "net/handshake_thread.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <map>
#include <mutex>

#include "system/system.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;

// Below the core thread, which renews leases, and above the encoders of costly renditions.
constexpr int kNiceIncrement = 5;

struct Step {
  std::function<void()> compute;
  std::function<void()> finish;
};

class HandshakeThread : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit HandshakeThread(asio::execution_context& context) : service(context) {
    asio::post(*pool_, [] {
      pthread_setname_np(pthread_self(), "vmesh-handshake");
      lower_thread_priority(kNiceIncrement);
    });
  }

  void queue_step(const asio::any_io_executor& executor, HandshakePriority priority, Step step) {
    const std::lock_guard lock(mutex_);
    steps_.emplace(priority, std::move(step));
    asio::post(*pool_, [this, work = asio::make_work_guard(executor)] {
      Step next = pop_step();
      next.compute();
      // The executor's thread also destroys what the step has captured.
      asio::post(work.get_executor(), [done = std::move(next)] { done.finish(); });
    });
  }

 private:
  Step pop_step() {
    const std::lock_guard lock(mutex_);
    return std::move(steps_.extract(steps_.begin()).mapped());
  }

  void shutdown() override {
    pool_.reset();
    steps_.clear();
  }

  std::mutex mutex_;
  std::multimap<HandshakePriority, Step> steps_;
  std::unique_ptr<asio::thread_pool> pool_ = std::make_unique<asio::thread_pool>(1);
};

}  // namespace

void queue_handshake_step(const asio::any_io_executor& executor, HandshakePriority priority,
                          std::function<void()> compute, std::function<void()> finish) {
  asio::use_service<HandshakeThread>(asio::query(executor, asio::execution::context))
      .queue_step(executor, priority, {std::move(compute), std::move(finish)});
}

}  // namespace vmesh::net
