#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "runtime/inputs.h"

namespace vmesh::codec {

enum class CostMode : std::uint8_t {
  kCpu,    // Each frame burns cpu_us_per_frame of thread CPU time.
  kTimer,  // Each frame occupies one modelled core for that long, asleep.
};

struct EncoderPoolOptions {
  double cores = 4.0;  // The CPU budget, above 0. May be fractional.
  CostMode cost_mode = CostMode::kCpu;
};

// Runs encoders on lazily started threads of lower priority. At most ceil(cores) jobs of encoders
// with a cost run at a time, in round-robin order of encoders, weighted by priority. Encoders whose
// cpu_us_per_frame is 0 have a thread of their own. The caller bounds the number of unanswered
// jobs. Thread-safe.
class EncoderPool {
 public:
  // Called on a pool thread, in job order for each encoder. It may be called once more for an
  // encoder after StopEncoder, and is not called after the destructor returns.
  using ResultHandler = std::function<void(EncoderFinished)>;

  // Throws Error("bad_config") if options.cores is not positive.
  EncoderPool(const EncoderPoolOptions& options, ResultHandler result_handler);
  ~EncoderPool();
  EncoderPool(const EncoderPool&) = delete;
  EncoderPool& operator=(const EncoderPool&) = delete;

  // Malformed parameters become the error of the encoder's first job.
  void execute(StartEncoder effect);
  // Ignores an unknown, stopped or failed encoder.
  void execute(RunEncoder effect);
  // Also interrupts the cost of a running job.
  void execute(const StopEncoder& effect);

  // Fault injection: while hung, no job starts.
  void set_hung(bool hung);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace vmesh::codec
