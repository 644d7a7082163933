#pragma once

// Starts, finds and signals the processes of a local cluster.

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "cluster/manifest.h"
#include "core/time.h"

namespace vmesh::cluster {

// Runs process.argv in a new session. It inherits no descriptor, and its stdout and stderr go to
// output.log in its directory. Throws Error "spawn_failed".
[[nodiscard]] pid_t spawn_process(const Process& process);

// Maps the id of each running process to its pid. Compares command lines, which contain the
// process's directory, so it finds a process restarted by hand and ignores a reused pid.
[[nodiscard]] std::multimap<std::string, pid_t> find_running(const std::vector<Process>& processes);

// True once every thread has exited, and thus the sockets and locks are released.
[[nodiscard]] bool has_exited(pid_t pid);

// True if a signal has stopped the process.
[[nodiscard]] bool is_paused(pid_t pid);

// Ignores the processes that are not running.
void send_signal(const std::vector<Process>& processes, int signal_number);

// Sends SIGINT, on which a node exits without a drain, and SIGCONT, and SIGKILL after
// `grace_period`. With a `grace_period` of zero, sends only SIGKILL. Returns the number of
// processes after they have exited. Throws Error "stop_failed".
std::size_t stop_processes(const std::vector<Process>& processes, Duration grace_period);

}  // namespace vmesh::cluster
