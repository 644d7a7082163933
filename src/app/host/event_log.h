#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "core/time.h"
#include "runtime/effects.h"

namespace spdlog {
class logger;
namespace details {
class thread_pool;
}
}  // namespace spdlog

namespace vmesh::node {

// Returns one JSON object without a line break. Invalid UTF-8 is replaced.
[[nodiscard]] std::string format_event(const Event& event, const NodeId& process_id,
                                       std::chrono::system_clock::time_point wall_time,
                                       MonotonicTime monotonic_time);

// Writes events as JSON lines on its own thread. When the output stalls it discards the oldest
// queued lines, and never blocks the caller. The destructor writes what is queued. Thread-safe.
class EventLog {
 public:
  // An empty `path` selects standard error. Throws Error if the file cannot be opened.
  EventLog(NodeId process_id, const std::filesystem::path& path, Severity minimum_severity);

  void write_event(const Event& event);
  [[nodiscard]] std::uint64_t get_dropped_line_count() const;

 private:
  NodeId process_id_;
  Severity minimum_severity_;
  std::shared_ptr<spdlog::logger> logger_;
  // Declared last, so that its thread has ended before the logger is destroyed.
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_;
};

}  // namespace vmesh::node
