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

std::pair<http::FileDescriptor, http::FileDescriptor> create_socket_pair() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw Error("worker_failed", "cannot create a socket pair: {}",
                std::generic_category().message(errno));
  }
  return {http::FileDescriptor(sockets[0]), http::FileDescriptor(sockets[1])};
}

// One byte, with room for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

std::string describe_exit(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status={}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGPROF) return "exceeded its CPU time limit for one packet";
  const char* name = sigabbrev_np(WTERMSIG(status));
  return fmt::format("was terminated by SIG{}", name == nullptr ? "RT" : name);
}

}  // namespace

// Its standard input is the control socket, and it exits when that closes. Thread-safe.
class TranscodeProcess {
 public:
  explicit TranscodeProcess(std::pair<http::FileDescriptor, http::FileDescriptor> sockets)
      : control_(std::move(sockets.first)),
        pid_(spawn_media_process({"transcode"}, sockets.second.get_value(), STDOUT_FILENO)) {}
  ~TranscodeProcess() {
    if (!exit_cause_.empty()) return;
    ::kill(pid_, SIGKILL);
    // This may be the thread that renews leases, and a process of low priority can be slow to exit.
    std::thread(reap_child, pid_).detach();
  }
  TranscodeProcess(const TranscodeProcess&) = delete;
  TranscodeProcess& operator=(const TranscodeProcess&) = delete;

  // Returns false if the process has ended.
  [[nodiscard]] bool pass_connection(int socket) const {
    DescriptorMessage message;
    cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
    *rights = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &socket, sizeof(int));
    return ::sendmsg(control_.get_value(), &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
  }

  // Returns why the process ended. Every connection gets the cause that the first one saw.
  [[nodiscard]] std::string terminate(bool has_timed_out) {
    const std::lock_guard lock(mutex_);
    if (!exit_cause_.empty()) return exit_cause_;
    ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
    exit_cause_ = describe_exit(reap_child(pid_));
    if (has_timed_out) exit_cause_ = fmt::format("did not answer within {} s", kTimeout.tv_sec);
    return exit_cause_;
  }

 private:
  const http::FileDescriptor control_;
  const pid_t pid_;
  std::mutex mutex_;
  std::string exit_cause_;  // Empty until the process is reaped.
};

std::unique_ptr<TranscodeConnection> TranscodeWorker::open_connection() {
  auto [socket, worker_socket] = create_socket_pair();
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket.get_value(), SOL_SOCKET, option, &kTimeout, sizeof(kTimeout));
  }
  const std::lock_guard lock(mutex_);
  std::shared_ptr<TranscodeProcess> process = process_.lock();
  if (!process || !process->pass_connection(worker_socket.get_value())) {
    process_ = process = std::make_shared<TranscodeProcess>(create_socket_pair());
    // After a failure, the first request reports why the process ended.
    std::ignore = process->pass_connection(worker_socket.get_value());
  }
  return std::make_unique<TranscodeConnection>(std::move(process), std::move(socket));
}

pb::TranscodeResponse TranscodeConnection::execute_request(const pb::TranscodeRequest& request) {
  pb::TranscodeResponse response;
  if (!write_message(socket_.get_value(), request) ||
      !read_message(socket_.get_value(), response)) {
    throw Error("worker_failed", "vmesh-media {}", process_->terminate(errno == EAGAIN));
  }
  if (!response.failure().empty()) throw Error("worker_failed", "{}", response.failure());
  return response;
}

std::optional<http::FileDescriptor> accept_connection(int control) {
  DescriptorMessage message;
  if (TEMP_FAILURE_RETRY(::recvmsg(control, &message.header, 0)) != 1) return std::nullopt;
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  if (rights == nullptr) throw Error("worker_failed", "received no descriptor for a connection");
  int socket = -1;
  std::memcpy(&socket, CMSG_DATA(rights), sizeof(socket));
  return http::FileDescriptor(socket);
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
