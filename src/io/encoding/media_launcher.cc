#include "encoding/media_launcher.h"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "core/error.h"
#include "encoding/media_process.h"
#include "encoding/transcode_worker.h"
#include "system/spawn.h"

namespace vmesh::codec {
namespace {

constexpr int kRestartDelayMs = 100;

// Only the launcher keeps `launcher_end` open, so `supervisor_end` hangs up when it exits.
struct LivenessSockets {
  void reopen_sockets() {
    auto [first, second] = create_socket_pair();
    launcher_end.emplace(std::move(first));
    supervisor_end.emplace(std::move(second));
  }

  std::optional<http::FileDescriptor> launcher_end;
  std::optional<http::FileDescriptor> supervisor_end;
};

std::optional<http::FileDescriptor>& get_launcher_socket() {
  static std::optional<http::FileDescriptor> socket;
  return socket;
}

// Runs a process until `connection` closes, and forks another launcher whenever the present one
// exits. Returns true only in such a launcher.
bool supervise_process(const std::vector<std::string>& arguments, int connection,
                       LivenessSockets& liveness) {
  pid_t pid = 0;
  {
    const std::optional<http::FileDescriptor> input = accept_connection(connection);
    const std::optional<http::FileDescriptor> output = accept_connection(connection);
    if (!input || !output) return false;
    pid = spawn_media_process(arguments, input->get_value(), output->get_value());
  }
  while (true) {
    liveness.launcher_end.reset();
    // These report only POLLHUP.
    std::array requests{pollfd{.fd = connection},
                        pollfd{.fd = liveness.supervisor_end.value().get_value()}};
    TEMP_FAILURE_RETRY(::poll(requests.data(), requests.size(), -1));
    if (::poll(requests.data(), 1, kRestartDelayMs) != 0) break;
    liveness.reopen_sockets();
    if (::fork() == 0) return true;
  }
  ::kill(pid, SIGKILL);
  reap_child(pid);
  return false;
}

// Returns in the launcher and in each supervisor, once its work is done.
void run_launcher(const std::vector<std::string>& arguments, int control) {
  // The parent's standard streams must close when it exits.
  ::dup2(STDERR_FILENO, STDIN_FILENO);
  ::dup2(STDERR_FILENO, STDOUT_FILENO);
  LivenessSockets liveness;
  liveness.reopen_sockets();
  while (const std::optional<http::FileDescriptor> connection = accept_connection(control)) {
    std::signal(SIGCHLD, SIG_IGN);
    if (::fork() != 0) continue;
    std::signal(SIGCHLD, SIG_DFL);
    if (!supervise_process(arguments, connection->get_value(), liveness)) return;
  }
}

}  // namespace

void start_media_launcher(const std::vector<std::string>& arguments) {
  auto [parent_end, child_end] = create_socket_pair();
  get_launcher_socket().emplace(std::move(parent_end));
  const pid_t pid = ::fork();
  if (pid < 0) throw Error("worker_failed", "cannot fork the launcher of vmesh-media");
  if (pid > 0) return;
  get_launcher_socket().reset();
  try {
    run_launcher(arguments, child_end.get_value());
  } catch (const std::exception& error) {
    fmt::print(stderr, "vmesh-media: {}\n", error.what());
  }
  std::_Exit(0);
}

int get_launcher_descriptor() {
  return get_launcher_socket() ? get_launcher_socket().value().get_value() : -1;
}

std::optional<http::FileDescriptor> request_media_process(int input, int output) {
  const std::optional<http::FileDescriptor>& launcher = get_launcher_socket();
  if (!launcher) return std::nullopt;
  auto [connection, supervisor_end] = create_socket_pair();
  if (!pass_descriptor(connection.get_value(), input) ||
      !pass_descriptor(connection.get_value(), output) ||
      !pass_descriptor(launcher->get_value(), supervisor_end.get_value())) {
    throw Error("worker_failed", "the launcher of vmesh-media accepts no request");
  }
  return std::move(connection);
}

}  // namespace vmesh::codec
