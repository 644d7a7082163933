#include "encoding/transcode_worker.h"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <system_error>
#include <thread>

#include "core/error.h"
#include "encoding/media_process.h"
#include "system/file_descriptor.h"
#include "system/spawn.h"

namespace vmesh::codec {
namespace {

constexpr timeval kTimeout{.tv_sec = 3};
constexpr std::uint32_t kMaxMessageSize = 64 << 20;

// Repeats `transfer`, which is send or recv, until it has moved `size` bytes.
template <typename Transfer>
bool transfer_all(Transfer transfer, int socket, char* data, std::size_t size) {
  while (size > 0) {
    errno = 0;
    const ssize_t count = transfer(socket, data, size, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    data += count;
    size -= count;
  }
  return true;
}

}  // namespace

TranscodeWorker::TranscodeWorker() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw Error("worker_failed", "cannot create a socket pair: {}",
                std::generic_category().message(errno));
  }
  const http::FileDescriptor worker_socket(sockets[1]);
  socket_ = sockets[0];
  try {
    pid_ = spawn_media_process({"transcode"}, worker_socket.get_value(), STDOUT_FILENO);
  } catch (const Error&) {
    ::close(socket_);
    throw;
  }
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket_, SOL_SOCKET, option, &kTimeout, sizeof(kTimeout));
  }
}

TranscodeWorker::~TranscodeWorker() {
  ::close(socket_);
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  // This may be the thread that renews leases, and a process of low priority can be slow to exit.
  std::thread(reap_child, pid_).detach();
}

pb::TranscodeResponse TranscodeWorker::execute_request(const pb::TranscodeRequest& request) {
  pb::TranscodeResponse response;
  if (write_message(socket_, request) && read_message(socket_, response)) return response;
  if (errno == EAGAIN) {
    throw Error("worker_failed", "vmesh-media did not answer within {} s", kTimeout.tv_sec);
  }
  throw Error("worker_failed", "vmesh-media {}", reap_process());
}

std::string TranscodeWorker::reap_process() {
  ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
  const int status = reap_child(std::exchange(pid_, 0));
  if (WIFEXITED(status)) return fmt::format("exited with status={}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGPROF) return "exceeded its CPU time limit for one packet";
  const char* name = sigabbrev_np(WTERMSIG(status));
  return fmt::format("was terminated by SIG{}", name == nullptr ? "RT" : name);
}

bool write_message(int socket, const google::protobuf::MessageLite& message) {
  const auto size = static_cast<std::uint32_t>(message.ByteSizeLong());
  std::string bytes(reinterpret_cast<const char*>(&size), sizeof(size));
  return message.AppendToString(&bytes) && transfer_all(::send, socket, bytes.data(), bytes.size());
}

bool read_message(int socket, google::protobuf::MessageLite& message) {
  std::uint32_t size = 0;
  if (!transfer_all(::recv, socket, reinterpret_cast<char*>(&size), sizeof(size)) ||
      size > kMaxMessageSize) {
    return false;
  }
  std::string bytes(size, '\0');
  return transfer_all(::recv, socket, bytes.data(), size) && message.ParseFromString(bytes);
}

}  // namespace vmesh::codec
