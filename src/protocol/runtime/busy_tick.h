#pragma once

#include "runtime/context.h"

namespace vmesh {

// A node whose logs are all healthy ticks once per heartbeat interval, and within this time of an
// input that a steady broadcast does not have. Wakeups are most of its CPU time.
inline constexpr Duration kBusyTickInterval = 10ms;

// Call at each tick while a timer shorter than the heartbeat interval runs.
inline void request_busy_tick(Context& context) {
  context.request_tick(context.get_time() + kBusyTickInterval);
}

}  // namespace vmesh
