#include "cluster/process_control.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <fstream>
#include <optional>
#include <system_error>
#include <thread>

#include "core/error.h"
#include "system/spawn.h"

namespace vmesh::cluster {
namespace {

constexpr Duration kKillTimeout = 30s;

// argv[1] to argv[3] identify a process. They include a path inside its directory.
using Identity = std::vector<std::string>;
constexpr std::ptrdiff_t kIdentityEnd = 4;

std::optional<Identity> get_identity(const std::vector<std::string>& argv) {
  if (std::ssize(argv) < kIdentityEnd) return std::nullopt;
  return Identity(argv.begin() + 1, argv.begin() + kIdentityEnd);
}

std::vector<std::string> read_command_line(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> argv;
  for (std::string argument; std::getline(file, argument, '\0');) argv.push_back(argument);
  return argv;
}

// Returns "" if the process does not exist.
std::string read_status_field(pid_t pid, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  const std::string prefix = fmt::format("{}:\t", name);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return "";
}

// Removes each process from `running` when it exits.
void wait_for_exit(std::multimap<std::string, pid_t>& running, Duration timeout) {
  const MonotonicTime deadline = MonotonicClock::now() + timeout;
  while (true) {
    std::erase_if(running, [](const auto& entry) { return has_exited(entry.second); });
    if (running.empty() || MonotonicClock::now() >= deadline) return;
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

pid_t spawn_process(const Process& process) {
  Spawner spawner;
  spawner.use_new_session();
  spawner.change_directory(process.get_directory());
  spawner.open_file(STDIN_FILENO, "/dev/null", O_RDONLY);
  spawner.open_file(STDOUT_FILENO, "output.log", O_WRONLY | O_CREAT | O_APPEND);
  spawner.duplicate_descriptor(STDOUT_FILENO, STDERR_FILENO);
  try {
    return spawner.start_program(process.argv, environ);
  } catch (const std::system_error& error) {
    throw Error("spawn_failed", "cannot start {} (program={}, directory={}): {}", process.id,
                process.argv[0], process.get_directory().string(), error.code().message());
  }
}

std::multimap<std::string, pid_t> find_running(const std::vector<Process>& processes) {
  std::map<Identity, std::string> process_ids;
  for (const Process& process : processes) {
    if (const auto identity = get_identity(process.argv)) process_ids[*identity] = process.id;
  }
  std::multimap<std::string, pid_t> running;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    pid_t pid = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), pid).ec != std::errc{}) continue;
    const auto identity = get_identity(read_command_line(pid));
    if (identity && process_ids.contains(*identity)) running.emplace(process_ids[*identity], pid);
  }
  return running;
}

bool has_exited(pid_t pid) {
  const std::string state = read_status_field(pid, "State");
  return state.empty() || (state[0] == 'Z' && read_status_field(pid, "Threads") == "1");
}

bool is_paused(pid_t pid) { return read_status_field(pid, "State").starts_with('T'); }

void send_signal(const std::vector<Process>& processes, int signal_number) {
  for (const auto& [process_id, pid] : find_running(processes)) ::kill(pid, signal_number);
}

std::size_t stop_processes(const std::vector<Process>& processes, Duration grace_period) {
  auto running = find_running(processes);
  const std::size_t process_count = running.size();
  if (grace_period > 0s) {
    for (const auto& [process_id, pid] : running) {
      ::kill(pid, SIGINT);
      ::kill(pid, SIGCONT);
    }
    wait_for_exit(running, grace_period);
  }
  for (const auto& [process_id, pid] : running) ::kill(pid, SIGKILL);
  wait_for_exit(running, kKillTimeout);
  if (!running.empty()) {
    throw Error("stop_failed", "{} (pid={}) is still running {} s after SIGKILL",
                running.begin()->first, running.begin()->second, to_seconds(kKillTimeout));
  }
  return process_count;
}

}  // namespace vmesh::cluster
