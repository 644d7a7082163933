#pragma once

// Lets a command clean up after Ctrl-C.

#include "core/time.h"

namespace vmesh::cluster {

// After this call, SIGINT, SIGTERM and SIGHUP set a flag instead of ending the program.
void catch_interrupts();

[[nodiscard]] bool is_interrupted();

// Throws Error "interrupted" if is_interrupted().
void throw_if_interrupted();

// Returns early if is_interrupted().
void sleep_unless_interrupted(Duration duration);

}  // namespace vmesh::cluster
