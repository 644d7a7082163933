#include "encoding/media_launcher.h"

#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "core/error.h"
#include "encoding/media_process.h"
#include "encoding/transcode_worker.h"
#include "system/spawn.h"

namespace vmesh::codec {
namespace {

std::optional<http::FileDescriptor>& get_launcher_socket() {
  static std::optional<http::FileDescriptor> socket;
  return socket;
}

void supervise_process(const std::vector<std::string>& arguments, int connection) {
  pid_t pid = 0;
  {
    const std::optional<http::FileDescriptor> input = accept_connection(connection);
    const std::optional<http::FileDescriptor> output = accept_connection(connection);
    if (!input || !output) return;
    pid = spawn_media_process(arguments, input->get_value(), output->get_value());
  }
  pollfd request{.fd = connection};  // Reports only POLLHUP.
  TEMP_FAILURE_RETRY(::poll(&request, 1, -1));
  ::kill(pid, SIGKILL);
  reap_child(pid);
}

// Returns in the launcher and in each supervisor, once its work is done.
void run_launcher(const std::vector<std::string>& arguments, int control) {
  // The parent's standard streams must close when it exits.
  ::dup2(STDERR_FILENO, STDIN_FILENO);
  ::dup2(STDERR_FILENO, STDOUT_FILENO);
  std::signal(SIGCHLD, SIG_IGN);
  while (const std::optional<http::FileDescriptor> connection = accept_connection(control)) {
    if (::fork() != 0) continue;
    std::signal(SIGCHLD, SIG_DFL);
    return supervise_process(arguments, connection->get_value());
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
