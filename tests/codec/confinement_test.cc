#include "codec/confinement.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <functional>
#include <thread>

#include "support/temporary_directory.h"

namespace vmesh::codec {
namespace {

// Runs `call` in a confined child process, which exits with errno if `call` returns -1, or with 0.
void expect_errno(const std::function<long()>& call, int expected_errno) {
  const auto run_confined = [&] {
    confine_process();
    std::_Exit(call() == -1 ? errno : 0);
  };
  EXPECT_EXIT(run_confined(), testing::ExitedWithCode(expected_errno), "");
}

TEST(ConfinementDeathTest, CannotOpenOrDeleteAFile) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path() / "node.key";
  std::ofstream(path) << "secret";
  expect_errno([&] { return ::open(path.c_str(), O_RDONLY); }, EPERM);
  expect_errno([&] { return ::unlink(path.c_str()); }, EPERM);
}

TEST(ConfinementDeathTest, CannotCreateASocket) {
  for (const int domain : {AF_INET, AF_INET6, AF_UNIX}) {
    expect_errno([&] { return ::socket(domain, SOCK_STREAM, 0); }, EPERM);
  }
}

TEST(ConfinementDeathTest, CannotStartOrSignalAProcess) {
  const pid_t test_pid = ::getpid();
  expect_errno([] { return ::fork(); }, EPERM);
  expect_errno([] { return ::execl("/bin/true", "true", nullptr); }, EPERM);
  expect_errno([&] { return ::kill(test_pid, 0); }, EPERM);
  expect_errno([&] { return ::tgkill(test_pid, test_pid, 0); }, EPERM);
}

TEST(ConfinementDeathTest, RunsThreadsAndWritesToAnOpenDescriptor) {
  const auto write_from_thread = [] {
    long size = 0;
    std::thread([&] { size = ::write(STDERR_FILENO, "\n", 1); }).join();
    return size;
  };
  expect_errno(write_from_thread, 0);
}

}  // namespace
}  // namespace vmesh::codec
