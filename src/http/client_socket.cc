#include "http/client_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace vmesh::http {

void ClientSocket::handle_events(std::uint32_t epoll_events) {
  if ((epoll_events & EPOLLIN) != 0) readable_ = true;
  if ((epoll_events & EPOLLOUT) != 0) writable_ = true;
  if ((epoll_events & EPOLLRDHUP) != 0) input_ended_ = true;
  if ((epoll_events & EPOLLERR) != 0) closed_ = true;
}

std::size_t ClientSocket::read_bytes(std::span<char> buffer) {
  if (closed_ || (!readable_ && !input_ended_)) return 0;
  const ssize_t size = recv(descriptor_.get_value(), buffer.data(), buffer.size(), 0);
  readable_ = size == std::ssize(buffer);
  if (size > 0) return static_cast<std::size_t>(size);
  closed_ = size == 0 || errno != EAGAIN;
  return 0;
}

std::size_t ClientSocket::write_bytes(std::string_view header, std::string_view body) {
  if (closed_ || !writable_) return 0;
  std::array<iovec, 2> parts{{{const_cast<char*>(header.data()), header.size()},
                              {const_cast<char*>(body.data()), body.size()}}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t size = sendmsg(descriptor_.get_value(), &message, MSG_NOSIGNAL);
  writable_ = size == std::ssize(header) + std::ssize(body);
  if (size >= 0) return static_cast<std::size_t>(size);
  closed_ = errno != EAGAIN;
  return 0;
}

void ClientSocket::shut_down_output() const { shutdown(descriptor_.get_value(), SHUT_WR); }

}  // namespace vmesh::http
