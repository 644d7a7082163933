#pragma once

// What the processes of one host share.

#include <cstdint>
#include <map>
#include <optional>

#include "sim/environment.h"

namespace vmesh::sim {

// One queue for the packets that enter and leave a host, as a tunnel's. It knows no priorities.
class PacketQueue {
 public:
  void set_limit(double packets_per_second, Duration max_delay);
  // Returns the wait of the last of `count` packets, or nothing if the queue is full.
  [[nodiscard]] std::optional<Duration> try_add_packets(std::size_t count, MonotonicTime now);
  [[nodiscard]] Duration get_delay(MonotonicTime now) const;
  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_; }  // As offered.

 private:
  Duration packet_cost_{};
  Duration max_delay_{};
  MonotonicTime drain_time_;
  std::uint64_t packet_count_ = 0;
};

// Divides a host's CPU time equally among the threads that have work.
class CpuPool {
 public:
  explicit CpuPool(Environment& environment) : environment_(environment) {}

  void set_limit(double operations_per_second);
  [[nodiscard]] bool has_limit() const { return operations_per_second_ > 0; }
  void count_operations(std::size_t count) { operation_count_ += count; }
  [[nodiscard]] std::uint64_t get_operation_count() const { return operation_count_; }
  // Calls `on_finish` once one thread has had the time for `count` operations. Requires a limit.
  void run_operations(std::size_t count, Task on_finish);

 private:
  void advance_progress();
  void schedule_finish();

  Environment& environment_;
  double operations_per_second_ = 0;
  std::uint64_t operation_count_ = 0;
  double progress_ = 0;  // The operations of a thread that always had work.
  MonotonicTime progress_time_;
  std::multimap<double, Task> jobs_;  // By the progress at which each finishes.
  std::uint64_t schedule_number_ = 0;
};

}  // namespace vmesh::sim
