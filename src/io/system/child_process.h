#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace vmesh::control {

// A process that inherits only the standard streams. It is killed when this object is destroyed,
// or when the thread that created it ends, even by SIGKILL.
class ChildProcess {
 public:
  // argv[0] is a path. If it cannot be executed, the process exits with status 127.
  // Throws Error("spawn_failed") if no process can be created.
  explicit ChildProcess(std::vector<std::string> argv);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  [[nodiscard]] bool has_exited();
  [[nodiscard]] pid_t get_pid() const { return pid_; }

 private:
  pid_t pid_ = 0;
  bool has_exited_ = false;
};

}  // namespace vmesh::control
