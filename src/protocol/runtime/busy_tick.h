#pragma once

#include "runtime/context.h"

namespace vmesh {

// A node whose logs are all healthy ticks once per heartbeat interval, and within this time of any
// input for a log other than a heartbeat. Wakeups are most of its CPU time.
inline constexpr Duration kBusyTickInterval = 10ms;

// Call at each tick while a timer shorter than the heartbeat interval runs.
inline void request_busy_tick(Context& context) {
  context.request_tick(context.get_time() + kBusyTickInterval);
}

}  // namespace vmesh
