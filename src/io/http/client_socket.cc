#include "http/client_socket.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace vmesh::http {
namespace {

// A client must read this many bytes per write_timeout, of which it may have several in advance.
constexpr double kMinReadSize = 32 << 10;
constexpr double kMaxWriteTimeoutCount = 4;

}  // namespace

std::size_t query_unacknowledged_size(int descriptor) {
  unsigned size = 0;
  ioctl(descriptor, SIOCOUTQ, &size);
  return size;
}

void delay_acknowledgements(int descriptor) {
  const int is_quick = 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof is_quick);
}

void ClientSocket::handle_events(std::uint32_t epoll_events) {
  if ((epoll_events & EPOLLIN) != 0) readable_ = true;
  if ((epoll_events & EPOLLOUT) != 0) writable_ = true;
  if ((epoll_events & EPOLLRDHUP) != 0) input_ended_ = true;
  if ((epoll_events & EPOLLERR) != 0) closed_ = true;
}

std::size_t ClientSocket::read_bytes(std::span<char> buffer) {
  if (!is_readable()) return 0;
  const ssize_t size = recv(descriptor_.get_value(), buffer.data(), buffer.size(), 0);
  readable_ = size == std::ssize(buffer);
  if (size > 0) return static_cast<std::size_t>(size);
  closed_ = size == 0 || errno != EAGAIN;
  return 0;
}

std::size_t ClientSocket::write_bytes(std::string_view header, std::string_view body) {
  if (!is_writable()) return 0;
  if (header.empty() || body.empty()) {  // The kernel need not copy and check a msghdr.
    const std::string_view data = header.empty() ? body : header;
    return handle_write_result(
        send(descriptor_.get_value(), data.data(), data.size(), MSG_NOSIGNAL), data.size());
  }
  std::array<iovec, 2> parts{{{const_cast<char*>(header.data()), header.size()},
                              {const_cast<char*>(body.data()), body.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return handle_write_result(sendmsg(descriptor_.get_value(), &message, MSG_NOSIGNAL),
                             header.size() + body.size());
}

std::size_t ClientSocket::write_file(std::string_view header, int file_descriptor,
                                     std::size_t file_offset, std::size_t body_size) {
  if (!is_writable()) return 0;
  const int descriptor = descriptor_.get_value();
  std::size_t size = 0;
  if (!header.empty()) {
    size = handle_write_result(
        send(descriptor, header.data(), header.size(), MSG_NOSIGNAL | MSG_MORE), header.size());
    if (!writable_) return size;
  }
  auto offset = static_cast<off_t>(file_offset);
  const ssize_t result = sendfile(descriptor, file_descriptor, &offset, body_size);
  size += handle_write_result(result, body_size);
  // A pending signal also shortens a sendfile, and no event follows that. Only EAGAIN is certain.
  if (result > 0) writable_ = true;
  return size;
}

std::size_t ClientSocket::finish_batched_write(const SendBatch::Entry& entry) {
  if (entry.result < 0) errno = static_cast<int>(-entry.result);
  return handle_write_result(entry.result, entry.data.size());
}

std::size_t ClientSocket::query_send_capacity(std::size_t max_unsent_size) {
  if (!is_writable()) return 0;
  // Like a write that fails with EAGAIN, a negative result makes the kernel send an event later.
  pollfd request{.fd = descriptor_.get_value(), .events = POLLOUT};
  writable_ = poll(&request, 1, 0) != 0;
  if (!writable_) return 0;
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(descriptor_.get_value(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  const std::size_t capacity = memory[SK_MEMINFO_SNDBUF];
  std::size_t available_size =
      capacity - std::min<std::size_t>(memory[SK_MEMINFO_WMEM_QUEUED], capacity);
  available_size -= available_size / 8;  // The kernel also charges its own structures.
  unsigned unsent_size = 0;
  if (memory[SK_MEMINFO_WMEM_QUEUED] > 0) ioctl(descriptor_.get_value(), SIOCOUTQNSD, &unsent_size);
  available_size = std::min(available_size,
                            max_unsent_size - std::min<std::size_t>(unsent_size, max_unsent_size));
  return std::max<std::size_t>(available_size, 1);
}

std::size_t ClientSocket::handle_write_result(ssize_t result, std::size_t requested_size) {
  writable_ = std::cmp_equal(result, requested_size);
  if (result >= 0) return static_cast<std::size_t>(result);
  closed_ = errno != EAGAIN;
  return 0;
}

// A socket becomes writable only after much of its buffer is sent, and a client reopens its receive
// window only after reading much of it. Until then, a slow client looks like one that has stopped.
Duration ClientSocket::take_write_extension(Duration write_timeout) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor_.get_value(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::uint64_t total = info.tcpi_bytes_acked;
  const auto new_size = static_cast<double>(total - std::exchange(acknowledged_total_, total));
  return from_seconds(to_seconds(write_timeout) *
                      std::min(new_size / kMinReadSize, kMaxWriteTimeoutCount));
}

void ClientSocket::shut_down_output() const { shutdown(descriptor_.get_value(), SHUT_WR); }

}  // namespace vmesh::http
