#pragma once

#include "codec/encoder.h"
#include "core/time.h"

namespace vmesh {

inline constexpr Duration kMaxEncoderResultDelay = 300ms;
// The CPU governor measures an encoder that is behind by its results, which must then be frequent.
inline constexpr Duration kMaxBacklogResultDelay = 100ms;

// What follows a job in its encoder's queue.
enum class NextJob : std::uint8_t { kSameBatch, kNextBatch, kNone };

// True if a host sends EncoderFinished after `job`. Its first unanswered job began `elapsed` ago.
[[nodiscard]] inline bool is_result_due(const codec::EncoderJob& job, NextJob next_job,
                                        Duration elapsed) {
  if (next_job == NextJob::kNone || job.ends_segment || job.part_index) return true;
  if (job.has_backlog) return elapsed >= kMaxBacklogResultDelay;
  return next_job == NextJob::kNextBatch || elapsed >= kMaxEncoderResultDelay;
}

}  // namespace vmesh
