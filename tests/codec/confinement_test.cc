#include "encoding/confinement.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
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

// Runs `call` on a thread that is confined as a gateway for `tcp_port`, and expects it to fail with
// `expected_errno`, or to succeed if that is 0. Needs Landlock ABI `required_version`.
void expect_gateway_errno(int required_version, std::uint16_t tcp_port,
                          const std::function<long()>& call, int expected_errno) {
  int version = 0;
  int actual_errno = 0;
  std::thread([&] {
    version = confine_gateway(tcp_port);
    actual_errno = call() == -1 ? errno : 0;
  }).join();
  if (version < required_version) GTEST_SKIP() << "the Landlock ABI version is " << version;
  EXPECT_EQ(actual_errno, expected_errno);
}

TEST(GatewayConfinementTest, ReadsItsProgramButCannotReadOrDeleteAnotherFile) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path() / "node.key";
  test::write_file(path, "secret");
  expect_gateway_errno(
      1, 1, [] { return ::close(::open("/proc/self/exe", O_RDONLY)); }, 0);
  expect_gateway_errno(
      1, 1, [&] { return ::open(path.c_str(), O_RDONLY); }, EACCES);
  expect_gateway_errno(
      1, 1, [&] { return ::unlink(path.c_str()); }, EACCES);
}

TEST(GatewayConfinementTest, ConnectsOnlyToItsPort) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io_context;
  const tcp::acceptor acceptor(io_context, {boost::asio::ip::address_v4::loopback(), 0});
  const tcp::endpoint endpoint = acceptor.local_endpoint();
  tcp::socket socket(io_context, tcp::v4());
  const auto connect_socket = [&] {
    return ::connect(socket.native_handle(), endpoint.data(), endpoint.size());
  };
  expect_gateway_errno(4, endpoint.port() - 1, connect_socket, EACCES);
  expect_gateway_errno(4, endpoint.port(), connect_socket, 0);
}

}  // namespace
}  // namespace vmesh::codec
