#pragma once

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <iterator>
#include <memory>
#include <tuple>
#include <vector>

#include "node/core_messages.h"

namespace vmesh::node {

// Carries batches from one core's thread to the other's. It takes no lock, because a thread of low
// priority may be preempted for a long time while it holds one.
template <typename Message>
class Mailbox {
 public:
  // `on_urgent` runs on `io_context` after an urgent batch, which may have been taken already.
  Mailbox(boost::asio::io_context& io_context, std::function<void()> on_urgent)
      : descriptor_(io_context, eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
        on_urgent_(std::move(on_urgent)) {
    wait_for_signal();
  }
  ~Mailbox() { std::ignore = take_messages(); }
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;

  // Thread-safe.
  void post_batch(CoreBatch<Message> batch) {
    if (batch.messages.empty()) return;
    Entry* entry = std::make_unique<Entry>(Entry{std::move(batch.messages), newest_}).release();
    while (!newest_.compare_exchange_weak(entry->previous, entry)) {
    }
    if (batch.is_urgent && !is_signaled_.exchange(true)) eventfd_write(event_descriptor_, 1);
  }

  // Returns the messages of every batch that was posted before the call, in order.
  [[nodiscard]] std::vector<Message> take_messages() {
    if (newest_ == nullptr) return {};
    std::vector<std::unique_ptr<Entry>> entries;
    for (Entry* entry = newest_.exchange(nullptr); entry != nullptr; entry = entry->previous) {
      entries.emplace_back(entry);
    }
    std::vector<Message> messages = std::move(entries.back()->messages);
    for (entries.pop_back(); !entries.empty(); entries.pop_back()) {
      std::ranges::move(entries.back()->messages, std::back_inserter(messages));
    }
    return messages;
  }

 private:
  struct Entry {
    std::vector<Message> messages;
    Entry* previous = nullptr;
  };

  void wait_for_signal() {
    descriptor_.async_read_some(boost::asio::buffer(&signal_count_, sizeof signal_count_),
                                [this](boost::system::error_code error, std::size_t) {
                                  if (error) return;
                                  is_signaled_ = false;
                                  on_urgent_();
                                  wait_for_signal();
                                });
  }

  boost::asio::posix::stream_descriptor descriptor_;
  const int event_descriptor_ = descriptor_.native_handle();
  const std::function<void()> on_urgent_;
  eventfd_t signal_count_ = 0;
  std::atomic<Entry*> newest_ = nullptr;  // Owns the list.
  std::atomic<bool> is_signaled_ = false;
};

}  // namespace vmesh::node
