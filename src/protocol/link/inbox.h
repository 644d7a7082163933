#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "link/link.h"

namespace vmesh::link {

// The messages of the reliable lanes that wait for the protocol thread, which handles datagrams
// first. Counts each message that it drops, for its age or for lack of memory.
template <typename Source>
class Inbox {
 public:
  struct Message {
    Source source;
    std::string bytes;
    MonotonicTime arrival_time;
  };

  explicit Inbox(LinkStatistics& statistics) : statistics_(statistics) {}

  void push_message(Message message) {
    if (byte_count_ >= kMaxByteCount) {
      ++statistics_.dropped_message_count;
      return;
    }
    byte_count_ += get_size(message);
    messages_.push_back(std::move(message));
  }

  [[nodiscard]] std::optional<Message> pop_message(MonotonicTime now) {
    for (; !messages_.empty(); ++statistics_.dropped_message_count) {
      Message message = std::move(messages_.front());
      messages_.pop_front();
      byte_count_ -= get_size(message);
      if (now - message.arrival_time <= ProcessingDelay::kMaxDelay) return message;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  // The time for which the oldest message has waited so far.
  [[nodiscard]] Duration get_wait(MonotonicTime now) const {
    return is_empty() ? Duration::zero() : now - messages_.front().arrival_time;
  }

 private:
  static constexpr std::size_t kMaxByteCount = std::size_t{64} << 20;

  static std::size_t get_size(const Message& message) {
    return sizeof(Message) + message.bytes.size();
  }

  LinkStatistics& statistics_;
  std::deque<Message> messages_;
  std::size_t byte_count_ = 0;
};

}  // namespace vmesh::link
