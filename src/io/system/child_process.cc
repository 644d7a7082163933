#include "system/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>

#include "core/error.h"
#include "system/spawn.h"

namespace vmesh::control {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr int kFallbackDescriptorLimit = 65536;

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> argv) {
  const std::vector<char*> pointers = create_string_array(argv);
  const pid_t parent_pid = ::getpid();
  pid_ = ::fork();
  if (pid_ < 0) {
    throw Error("spawn_failed", "cannot start {}: {}", argv.at(0),
                std::generic_category().message(errno));
  }
  if (pid_ != 0) return;
  // Only async-signal-safe calls from here. The parent may have died before prctl.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_pid) {
    if (::close_range(STDERR_FILENO + 1, ~0U, 0) != 0) {  // Linux before 5.9.
      for (int descriptor = STDERR_FILENO + 1; descriptor < kFallbackDescriptorLimit;
           ++descriptor) {
        ::close(descriptor);
      }
    }
    ::execv(pointers[0], pointers.data());
  }
  ::_exit(kExecFailureStatus);
}

ChildProcess::~ChildProcess() {
  if (has_exited()) return;
  ::kill(pid_, SIGKILL);
  reap_child(pid_);
}

bool ChildProcess::has_exited() {
  if (!has_exited_) has_exited_ = ::waitpid(pid_, nullptr, WNOHANG) != 0;
  return has_exited_;
}

}  // namespace vmesh::control
