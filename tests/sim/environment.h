#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <iterator>
#include <random>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/error.h"
#include "core/time.h"

namespace vmesh::sim {

using Task = std::function<void()>;

// Throws Error(promise) unless `condition` holds. `promise` is a name such as "P5".
template <typename... Arguments>
void require(bool condition, const char* promise, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
  if (!condition) throw Error(promise, format, std::forward<Arguments>(arguments)...);
}

// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : generator_(seed) {}

  [[nodiscard]] std::uint64_t draw_bits() { return generator_(); }
  // Requires count > 0.
  [[nodiscard]] std::size_t draw_index(std::size_t count) { return generator_() % count; }
  [[nodiscard]] double draw_real(double minimum, double maximum) {
    return minimum + (maximum - minimum) * static_cast<double>(generator_() >> 11) * 0x1p-53;
  }
  [[nodiscard]] bool draw_bool(double probability) { return draw_real(0, 1) < probability; }
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_index((maximum - minimum).count() + 1));
  }
  template <typename Range>
  [[nodiscard]] auto draw_element(const Range& values) {
    return *std::next(std::begin(values), draw_index(std::size(values)));
  }
  template <typename Value>
  [[nodiscard]] Value draw_element(std::initializer_list<Value> values) {
    return *(values.begin() + draw_index(values.size()));
  }

 private:
  std::mt19937_64 generator_;
};

enum class TraceLevel : std::uint8_t { kOff, kEvents, kClients, kMessages };

// Virtual time, the task queue, the random generator and the trace of one run. Not thread-safe.
class Environment {
 public:
  Environment(std::uint64_t seed, TraceLevel trace_level)
      : plan_random_(seed), random_(plan_random_.draw_bits()), trace_level_(trace_level) {}

  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  [[nodiscard]] Random& get_random() { return random_; }
  // Draws the scenario and the faults. It is separate so that a seed keeps its faults when a change
  // of the product sends one more message.
  [[nodiscard]] Random& get_plan_random() { return plan_random_; }

  // Tasks with equal due times run in the order of these calls.
  void schedule(Duration delay, Task task);
  // Runs `task` every `interval` until the run ends.
  void schedule_periodically(Duration interval, Task task);
  void run_for(Duration duration);
  // Returns false if `predicate` is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout);

  [[nodiscard]] bool is_tracing(TraceLevel level) const { return level <= trace_level_; }
  template <typename... Arguments>
  void trace(TraceLevel level, std::string_view actor, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) const {
    if (!is_tracing(level)) return;
    fmt::print("{:10.6f} {:<13} {}\n", to_seconds(now_.time_since_epoch()), actor,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Two runs have equal fingerprints if they added the same values at the same times.
  void add_to_fingerprint(std::uint64_t value);
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }

 private:
  struct Entry {
    MonotonicTime due_time;
    std::uint64_t number = 0;
    Task task;
  };

  Random plan_random_;
  Random random_;
  TraceLevel trace_level_;
  MonotonicTime now_;
  std::vector<Entry> queue_;  // A heap.
  std::uint64_t task_count_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace vmesh::sim
