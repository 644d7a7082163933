#pragma once

#include <spawn.h>
#include <sys/types.h>

#include <string>
#include <vector>

namespace vmesh {

// Returns the null-terminated array that exec takes. It points into `strings`.
[[nodiscard]] std::vector<char*> create_string_array(std::vector<std::string>& strings);

// Starts a program that inherits no descriptor but the three standard streams. Unlike fork,
// posix_spawn does not stall the caller's other threads to copy page tables.
class Spawner {
 public:
  Spawner();
  ~Spawner();
  Spawner(const Spawner&) = delete;
  Spawner& operator=(const Spawner&) = delete;

  // The child performs these in the order of the calls.
  void change_directory(const std::string& path);
  void open_file(int target_descriptor, const char* path, int flags);
  void duplicate_descriptor(int descriptor, int target_descriptor);

  void use_new_session();

  // argv[0] is a path. Call it once. Throws std::system_error.
  [[nodiscard]] pid_t start_program(std::vector<std::string> argv, char* const* environment);

 private:
  posix_spawn_file_actions_t actions_{};
  posix_spawnattr_t attributes_{};
};

// Blocks until the child process has exited, and returns its wait status.
int reap_child(pid_t pid);

}  // namespace vmesh
