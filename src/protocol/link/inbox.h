#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "link/link.h"

namespace vmesh::link {

// The messages of the reliable lanes that wait for the protocol thread, which handles datagrams
// first. Each class has a queue. During a backlog, a class leaves every third turn to lower ones,
// and the classes of requests serve their newest message first, because its sender still waits.
// Counts each message that it drops, for its age or for lack of memory.
template <typename Source>
class Inbox {
 public:
  struct Message {
    Source source;
    std::string bytes;
    MonotonicTime arrival_time;
  };

  // Maintains group.ordered_backlog_time.
  explicit Inbox(LinkGroup& group) : group_(group) {}

  void push_message(MessageClass message_class, Message message) {
    const auto index = static_cast<std::size_t>(message_class);
    Queue& queue = queues_.at(index);
    for (; queue.byte_count >= kPolicies[index].max_byte_count; take_message(queue, false)) {
      ++group_.statistics.dropped_message_count;
      if (kPolicies[index].is_ordered) return;
    }
    queue.byte_count += get_size(message);
    queue.messages.push_back(std::move(message));
    update_backlog_time();
  }

  [[nodiscard]] std::optional<Message> pop_message(MonotonicTime now) {
    drop_expired_messages(now);
    std::optional<std::size_t> selected;
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      if (queues_[index].messages.empty()) continue;
      selected = index;
      if (++queues_[index].turn_count % kTurnsPerYield != 0 || !is_backlogged(now)) break;
    }
    std::optional<Message> message;
    if (selected) {
      Queue& queue = queues_[*selected];
      message = take_message(
          queue, !kPolicies[*selected].is_ordered && now - get_oldest_time(queue) > kBacklogWait);
    }
    update_backlog_time();
    return message;
  }

  [[nodiscard]] bool is_empty() const {
    return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.messages.empty(); });
  }
  // The time for which the oldest message has waited so far.
  [[nodiscard]] Duration get_wait(MonotonicTime now) const {
    MonotonicTime time = now;
    for (const Queue& queue : queues_) time = std::min(time, get_oldest_time(queue));
    return now - time;
  }

 private:
  struct Policy {
    bool is_ordered = false;
    Duration max_wait{};
    std::size_t max_byte_count = 0;
  };
  struct Queue {
    std::deque<Message> messages;
    std::size_t byte_count = 0;
    std::size_t turn_count = 0;
  };

  static constexpr std::array<Policy, kMessageClassCount> kPolicies{{
      {true, ProcessingDelay::kMaxDelay, 64 << 20},  // kRecord
      {true, ProcessingDelay::kMaxDelay, 64 << 20},  // kPush
      {false, 1s, 4 << 20},                          // kBarrier
      {false, 2s, 32 << 20},                         // kFetch
      {false, 1s, 4 << 20},                          // kAdmission
  }};
  static constexpr Duration kBacklogWait = 50ms;
  static constexpr std::size_t kTurnsPerYield = 3;

  static std::size_t get_size(const Message& message) {
    return sizeof(Message) + message.bytes.size();
  }

  static MonotonicTime get_oldest_time(const Queue& queue) {
    return queue.messages.empty() ? MonotonicTime::max() : queue.messages.front().arrival_time;
  }

  static Message take_message(Queue& queue, bool takes_newest) {
    Message message = std::move(takes_newest ? queue.messages.back() : queue.messages.front());
    takes_newest ? queue.messages.pop_back() : queue.messages.pop_front();
    queue.byte_count -= get_size(message);
    return message;
  }

  [[nodiscard]] bool is_backlogged(MonotonicTime now) const { return get_wait(now) > kBacklogWait; }

  void drop_expired_messages(MonotonicTime now) {
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      while (get_oldest_time(queues_[index]) < now - kPolicies[index].max_wait) {
        take_message(queues_[index], false);
        ++group_.statistics.dropped_message_count;
      }
    }
  }

  void update_backlog_time() {
    group_.ordered_backlog_time = MonotonicTime::max();
    for (std::size_t index = 0; kPolicies[index].is_ordered; ++index) {
      group_.ordered_backlog_time =
          std::min(group_.ordered_backlog_time, get_oldest_time(queues_[index]));
    }
  }

  LinkGroup& group_;
  std::array<Queue, kMessageClassCount> queues_;
};

}  // namespace vmesh::link
