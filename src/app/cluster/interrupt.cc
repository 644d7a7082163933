#include "cluster/interrupt.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "core/error.h"

namespace vmesh::cluster {
namespace {

std::atomic<bool> interrupted = false;

}  // namespace

void catch_interrupts() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, [](int /*signal_number*/) { interrupted = true; });
  }
}

bool is_interrupted() { return interrupted; }

void throw_if_interrupted() {
  if (interrupted) throw Error("interrupted", "a signal ended the command");
}

void sleep_unless_interrupted(Duration duration) {
  const MonotonicTime deadline = MonotonicClock::now() + duration;
  while (!interrupted && MonotonicClock::now() < deadline) {
    std::this_thread::sleep_until(std::min(deadline, MonotonicClock::now() + 20ms));
  }
}

}  // namespace vmesh::cluster
