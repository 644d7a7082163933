#include "system/spawn.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace vmesh {

std::vector<char*> create_string_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

Spawner::Spawner() {
  ::posix_spawn_file_actions_init(&actions_);
  ::posix_spawnattr_init(&attributes_);
}

Spawner::~Spawner() {
  ::posix_spawnattr_destroy(&attributes_);
  ::posix_spawn_file_actions_destroy(&actions_);
}

void Spawner::change_directory(const std::string& path) {
  ::posix_spawn_file_actions_addchdir_np(&actions_, path.c_str());
}

void Spawner::open_file(int target_descriptor, const char* path, int flags) {
  ::posix_spawn_file_actions_addopen(&actions_, target_descriptor, path, flags, 0644);
}

void Spawner::duplicate_descriptor(int descriptor, int target_descriptor) {
  ::posix_spawn_file_actions_adddup2(&actions_, descriptor, target_descriptor);
}

void Spawner::use_new_session() { ::posix_spawnattr_setflags(&attributes_, POSIX_SPAWN_SETSID); }

pid_t Spawner::start_program(std::vector<std::string> argv, char* const* environment) {
  ::posix_spawn_file_actions_addclosefrom_np(&actions_, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = ::posix_spawn(&pid, argv.at(0).c_str(), &actions_, &attributes_,
                                  create_string_array(argv).data(), environment);
  if (error != 0) throw std::system_error(error, std::generic_category());
  return pid;
}

int reap_child(pid_t pid) {
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  return status;
}

}  // namespace vmesh
