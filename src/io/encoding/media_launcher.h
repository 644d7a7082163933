#pragma once

// Starts vmesh-media processes for a process that seccomp forbids to start any itself.

#include <optional>
#include <string>
#include <vector>

#include "system/file_descriptor.h"

namespace vmesh::codec {

// Forks the launcher, which runs vmesh-media only with `arguments`, and exits with this process.
// Call it before any thread starts. Throws Error("worker_failed").
void start_media_launcher(const std::vector<std::string>& arguments);

// Returns a socket that reports POLLHUP once neither a launcher nor a process's supervisor, which
// would fork another launcher, is left. Returns -1 unless this process has started a launcher.
[[nodiscard]] int get_launcher_descriptor();

// Returns nothing unless this process has a launcher. Otherwise returns a socket whose closing
// kills the new process. Thread-safe. Throws Error("worker_failed").
[[nodiscard]] std::optional<http::FileDescriptor> request_media_process(int input, int output);

}  // namespace vmesh::codec
