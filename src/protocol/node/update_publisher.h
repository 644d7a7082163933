#pragma once

#include <utility>

#include "node/core_messages.h"
#include "runtime/context.h"

namespace vmesh::node {

// Collects the log core's next batch for the delivery core, starting with every update of the
// directory. Construct it before anything updates the directory.
class UpdatePublisher {
 public:
  explicit UpdatePublisher(Context& context) : context_(context), status_time_(context.get_time()) {
    context.get_directory().set_listener(
        [this](DirectoryUpdate update) { publish_urgently(std::move(update)); });
  }
  UpdatePublisher(const UpdatePublisher&) = delete;
  UpdatePublisher& operator=(const UpdatePublisher&) = delete;

  void publish_urgently(LogUpdate update) { updates_.add_urgent(std::move(update)); }
  void publish_lazily(LogUpdate update) { updates_.messages.push_back(std::move(update)); }
  [[nodiscard]] LogUpdates take_updates() {
    const std::uint32_t level = context_.get_directory().get_protocol_level();
    if (std::exchange(protocol_level_, level) != level) publish_lazily(ProtocolLevelRaised{level});
    const Duration delay =
        std::chrono::floor<std::chrono::milliseconds>(context_.get_queue_delay());
    if (!is_receiver_stalled() && std::exchange(queue_delay_, delay) != delay) {
      publish_lazily(LogDelayChanged{delay});
    }
    return std::exchange(updates_, {});
  }

  void record_status() { status_time_ = context_.get_time(); }
  // While true, callers publish no media and no heartbeats, which bounds the queue.
  [[nodiscard]] bool is_receiver_stalled() const {
    return context_.get_time() - status_time_ >= kStallTimeout;
  }

 private:
  static constexpr Duration kStallTimeout = 10s;

  Context& context_;
  LogUpdates updates_;
  MonotonicTime status_time_;
  std::uint32_t protocol_level_ = 0;  // As published.
  Duration queue_delay_{};            // Likewise.
};

}  // namespace vmesh::node
