#include "codec/media_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "core/error.h"
#include "http/file_descriptor.h"

namespace vmesh::codec {
namespace {

// Omits the variables that could hold a secret, such as VMESH_STREAM_KEY.
std::vector<char*> create_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const std::string_view name = text.substr(0, text.find('='));
    if (name == "LD_LIBRARY_PATH" || name.ends_with("SAN_OPTIONS")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

}  // namespace

// Unlike fork, posix_spawn does not stall the node's other threads to copy page tables.
pid_t spawn_media_process(std::vector<std::string> arguments, int input, int output) {
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("vmesh-media");
  std::vector<char*> argv = {path.data()};
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, path.c_str(), &actions, nullptr, argv.data(), create_environment().data());
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return pid;
  throw Error("worker_failed", "cannot start {}: {}", path, std::generic_category().message(error));
}

MediaProcess::MediaProcess(std::vector<std::string> arguments, int input) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw Error("worker_failed", "cannot create a pipe: {}",
                std::generic_category().message(errno));
  }
  const http::FileDescriptor write_end(ends[1]);
  output_ = ends[0];
  ::fcntl(output_, F_SETFL, O_NONBLOCK);
  try {
    pid_ = spawn_media_process(std::move(arguments), input, write_end.get_value());
  } catch (const Error&) {
    ::close(output_);
    throw;
  }
}

MediaProcess::~MediaProcess() {
  ::close(output_);
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

}  // namespace vmesh::codec
