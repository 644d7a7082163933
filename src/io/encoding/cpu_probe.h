#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "runtime/inputs.h"

namespace vmesh::codec {

// Measures the CPU time that one more encoder thread would get, by briefly being one. This covers
// other processes, affinities, quotas and steal alike. Not thread-safe.
class CpuProbe {
 public:
  // Called on the probe's thread, and not after the destructor returns.
  using ResultHandler = std::function<void(EncoderCpuMeasured)>;

  explicit CpuProbe(ResultHandler result_handler) : result_handler_(std::move(result_handler)) {}

  // Does nothing while a measurement runs.
  void start_measurement();

 private:
  const ResultHandler result_handler_;
  std::atomic<bool> is_running_ = false;
  std::jthread thread_;
};

}  // namespace vmesh::codec
