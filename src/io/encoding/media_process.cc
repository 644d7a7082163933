#include "encoding/media_process.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "core/error.h"
#include "encoding/media_launcher.h"
#include "system/file_descriptor.h"
#include "system/spawn.h"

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

std::string find_media_program() {
  constexpr const char* kOwnProgram = "/proc/self/exe";
  std::filesystem::path path = std::filesystem::read_symlink(kOwnProgram);
  // An upgrade has replaced the file, and confine_gateway permits only the original.
  if (path.filename() == "vmesh-media (deleted)") return kOwnProgram;
  return path.replace_filename("vmesh-media");
}

}  // namespace

pid_t spawn_media_process(std::vector<std::string> arguments, int input, int output) {
  const std::string path = find_media_program();
  arguments.insert(arguments.begin(), path);
  Spawner spawner;
  spawner.duplicate_descriptor(input, STDIN_FILENO);
  spawner.duplicate_descriptor(output, STDOUT_FILENO);
  try {
    return spawner.start_program(std::move(arguments), create_environment().data());
  } catch (const std::system_error& error) {
    throw Error("worker_failed", "cannot start {}: {}", path, error.code().message());
  }
}

MediaProcess::MediaProcess(std::vector<std::string> arguments, int input) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw Error("worker_failed", "cannot create a socket pair: {}",
                std::generic_category().message(errno));
  }
  const http::FileDescriptor child_end(ends[1]);
  output_ = ends[0];
  ::fcntl(output_, F_SETFL, O_NONBLOCK);
  try {
    if (auto supervisor = request_media_process(input, child_end.get_value())) {
      supervisor_.emplace(*std::move(supervisor));
      return;
    }
    pid_ = spawn_media_process(std::move(arguments), input, child_end.get_value());
  } catch (const Error&) {
    ::close(output_);
    throw;
  }
}

MediaProcess::~MediaProcess() {
  ::close(output_);
  if (supervisor_) return;
  ::kill(pid_, SIGKILL);
  reap_child(pid_);
}

}  // namespace vmesh::codec
