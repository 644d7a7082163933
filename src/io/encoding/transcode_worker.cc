#include "encoding/transcode_worker.h"

#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <thread>

#include "core/error.h"
#include "encoding/media_process.h"
#include "system/spawn.h"
#include "system/system.h"

namespace vmesh::codec {
namespace {

constexpr timeval kProgressCheckInterval{.tv_sec = 1};
constexpr Duration kMaxRequestCpuTime = 3s;  // Per rendition, since they share the CPU clock.
constexpr std::uint32_t kMaxMessageSize = 64 << 20;
constexpr std::array kCrashSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};

// Repeats `transfer`, which is send or recv, until it has moved `size` bytes.
template <typename Transfer>
bool transfer_all(Transfer transfer, int socket, char* data, std::size_t size,
                  const std::function<void()>& on_timeout) {
  while (size > 0) {
    const ssize_t count = transfer(socket, data, size, MSG_NOSIGNAL);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && errno == EAGAIN && on_timeout) {
      on_timeout();
      continue;
    }
    if (count <= 0) return false;
    data += count;
    size -= count;
  }
  return true;
}

// One byte, with capacity for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

Error create_exit_error(int status) {
  if (WIFEXITED(status)) {
    return Error("worker_failed", "vmesh-media exited with status={}", WEXITSTATUS(status));
  }
  if (WTERMSIG(status) == SIGPROF) {
    return Error("worker_failed", "vmesh-media exceeded its CPU time limit for one packet");
  }
  const char* name = sigabbrev_np(WTERMSIG(status));
  const bool is_crash = std::ranges::count(kCrashSignals, WTERMSIG(status)) > 0;
  return Error(is_crash ? kWorkerCrashed : kWorkerLost, "vmesh-media was terminated by SIG{}",
               name == nullptr ? "RT" : name);
}

// True if a thread of `pid` runs, or waits for a core or the disk.
bool has_active_thread(pid_t pid) {
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
       !error && task != end; task.increment(error)) {
    std::string line;
    std::getline(std::ifstream(task->path() / "stat"), line);
    const std::string fields = line.substr(line.rfind(')') + 1);
    if (fields.starts_with(" R") || fields.starts_with(" D")) return true;
  }
  return false;
}

}  // namespace

// Its standard input is the control socket, and it exits when that closes. Thread-safe.
class TranscodeProcess {
 public:
  explicit TranscodeProcess(std::pair<http::FileDescriptor, http::FileDescriptor> sockets)
      : control_(std::move(sockets.first)),
        pid_(spawn_media_process({"transcode"}, sockets.second.get_value(), STDOUT_FILENO)) {}
  ~TranscodeProcess() {
    if (exit_cause_) return;
    ::kill(pid_, SIGKILL);
    // This may be the thread that renews leases, and a process of low priority can be slow to exit.
    std::thread(reap_child, pid_).detach();
  }
  TranscodeProcess(const TranscodeProcess&) = delete;
  TranscodeProcess& operator=(const TranscodeProcess&) = delete;

  // Returns false if the process has ended.
  [[nodiscard]] bool pass_connection(int socket) const {
    return pass_descriptor(control_.get_value(), socket);
  }

  [[nodiscard]] pid_t get_pid() const { return pid_; }

  // Returns why the process ended: `cause`, or else its exit status. Every connection gets the
  // cause that the first one saw.
  [[nodiscard]] Error terminate(const std::optional<Error>& cause = {}) {
    const std::lock_guard lock(mutex_);
    if (!exit_cause_) {
      ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
      exit_cause_.emplace(cause.value_or(create_exit_error(reap_child(pid_))));
    }
    // A copy would share its message between the connections' threads.
    return {exit_cause_->get_code(), "{}", exit_cause_->get_message()};
  }

 private:
  const http::FileDescriptor control_;
  const pid_t pid_;
  std::mutex mutex_;
  std::optional<Error> exit_cause_;  // Empty until the process is reaped.
};

namespace {

// Tells a hung process from a starved one during one request. Elapsed time cannot.
class ProgressMonitor {
 public:
  // Kills a hung `process`, and throws the cause.
  void check_progress(TranscodeProcess& process, std::int64_t rendition_count) {
    const bool is_active = has_active_thread(process.get_pid());
    clockid_t clock{};
    if (::clock_getcpuclockid(process.get_pid(), &clock) != 0) return;  // The socket has closed.
    const Duration cpu_time = read_cpu_time(clock);
    if (!first_cpu_time_) first_cpu_time_ = cpu_time;
    const bool is_blocked = std::exchange(last_cpu_time_, cpu_time) == cpu_time && !is_active;
    if (is_blocked) {
      throw process.terminate(Error(kWorkerLost, "vmesh-media was blocked during a request"));
    }
    if (cpu_time - *first_cpu_time_ > kMaxRequestCpuTime * rendition_count) {
      throw process.terminate(
          Error("worker_failed", "vmesh-media exceeded its CPU time limit for one request"));
    }
  }

 private:
  std::optional<Duration> first_cpu_time_;
  std::optional<Duration> last_cpu_time_;
};

}  // namespace

std::unique_ptr<TranscodeConnection> TranscodeWorker::open_connection() {
  auto [socket, worker_socket] = create_socket_pair();
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket.get_value(), SOL_SOCKET, option, &kProgressCheckInterval, sizeof(timeval));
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
  ProgressMonitor monitor;
  const auto on_timeout = [&] { monitor.check_progress(*process_, process_.use_count()); };
  if (!write_message(socket_.get_value(), request, on_timeout) ||
      !read_message(socket_.get_value(), response, on_timeout)) {
    throw process_->terminate();
  }
  if (!response.failure().empty()) throw Error("worker_failed", "{}", response.failure());
  return response;
}

std::pair<http::FileDescriptor, http::FileDescriptor> create_socket_pair() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw Error("worker_failed", "cannot create a socket pair: {}",
                std::generic_category().message(errno));
  }
  return {http::FileDescriptor(sockets[0]), http::FileDescriptor(sockets[1])};
}

bool pass_descriptor(int control, int descriptor) {
  DescriptorMessage message;
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof(int));
  return ::sendmsg(control, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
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

bool write_message(int socket, const google::protobuf::MessageLite& message,
                   const std::function<void()>& on_timeout) {
  const auto size = static_cast<std::uint32_t>(message.ByteSizeLong());
  std::string bytes(reinterpret_cast<const char*>(&size), sizeof(size));
  return message.AppendToString(&bytes) &&
         transfer_all(::send, socket, bytes.data(), bytes.size(), on_timeout);
}

bool read_message(int socket, google::protobuf::MessageLite& message,
                  const std::function<void()>& on_timeout) {
  std::uint32_t size = 0;
  if (!transfer_all(::recv, socket, reinterpret_cast<char*>(&size), sizeof(size), on_timeout) ||
      size > kMaxMessageSize) {
    return false;
  }
  std::string bytes(size, '\0');
  return transfer_all(::recv, socket, bytes.data(), size, on_timeout) &&
         message.ParseFromString(bytes);
}

}  // namespace vmesh::codec
