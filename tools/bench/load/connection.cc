#include "connection.h"

#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <system_error>
#include <unordered_map>
#include <utility>

namespace vmesh::bench {
namespace {

constexpr std::size_t kReadSize = 256 << 10;
// A rate-limited connection reads this much of its allowance at once.
constexpr Seconds kThrottleInterval = 0.05;

// Blocks on the first use of a host name.
std::uint32_t resolve_host(const std::string& host) {
  static std::unordered_map<std::string, std::uint32_t> addresses;
  if (const auto entry = addresses.find(host); entry != addresses.end()) return entry->second;
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* result = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &result) != 0) {
    throw std::runtime_error("cannot resolve host=" + host);
  }
  const std::uint32_t address = reinterpret_cast<sockaddr_in*>(result->ai_addr)->sin_addr.s_addr;
  freeaddrinfo(result);
  return addresses[host] = address;
}

sockaddr_in create_address(std::uint32_t address, int port) {
  return {.sin_family = AF_INET,
          .sin_port = htons(static_cast<std::uint16_t>(port)),
          .sin_addr = {address}};
}

template <typename Value>
void set_option(int descriptor, int level, int name, const Value& value) {
  if (setsockopt(descriptor, level, name, &value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::system_category(), "setsockopt " + std::to_string(name));
  }
}

// Like recv. Sets `age` to the time since the last byte arrived, if the kernel recorded it.
ssize_t receive_with_age(int descriptor, iovec buffer, Seconds& age) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(descriptor, &message, 0);
  if (size > 0 && message.msg_controllen > 0) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(time));
    age = std::chrono::duration<Seconds>(std::chrono::system_clock::now().time_since_epoch() -
                                         std::chrono::seconds(time.tv_sec) -
                                         std::chrono::nanoseconds(time.tv_nsec))
              .count();
  }
  return size;
}

}  // namespace

Connection::Connection(EventLoop& loop, Listener& listener, const std::string& source_address,
                       double receive_bytes_per_second)
    : loop_(loop),
      listener_(listener),
      source_address_(source_address.empty() ? INADDR_ANY : resolve_host(source_address)),
      receive_bytes_per_second_(receive_bytes_per_second),
      throttle_timer_(loop, [this] { update_events(); }) {}

void Connection::open(const Endpoint& endpoint) {
  close();
  descriptor_ = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor_ < 0) throw std::system_error(errno, std::system_category(), "socket");
  set_option(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // A small receive buffer makes the server see the slow downlink.
  if (receive_bytes_per_second_ > 0) set_option(descriptor_, SOL_SOCKET, SO_RCVBUF, 128 << 10);
  if (source_address_ != INADDR_ANY) {
    set_option(descriptor_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const sockaddr_in source = create_address(source_address_, 0);
    if (bind(descriptor_, reinterpret_cast<const sockaddr*>(&source), sizeof(source)) != 0) {
      throw std::system_error(errno, std::system_category(), "bind");
    }
  }
  const sockaddr_in target = create_address(resolve_host(endpoint.host), endpoint.port);
  // Any other failure makes the socket ready, and receive() reports it.
  if (connect(descriptor_, reinterpret_cast<const sockaddr*>(&target), sizeof(target)) != 0 &&
      errno == EADDRNOTAVAIL) {
    throw std::system_error(errno, std::system_category(), "connect to " + endpoint.host);
  }
  has_received_ = false;
  if (endpoint.uses_tls) tls_.emplace();
  established_time_ = kNever;
  unanswered_host_ = endpoint.host;
  loop_.get_host_health().record_attempt(endpoint.host, loop_.get_time());
  update_events();
}

void Connection::send(std::string_view data) {
  const bool was_idle = unsent_.empty();
  if (tls_) {
    tls_->encrypt_bytes(data, unsent_);
  } else {
    unsent_.append(data);
  }
  if (was_idle) flush();
}

void Connection::close() {
  if (descriptor_ >= 0) ::close(descriptor_);
  descriptor_ = -1;
  events_ = 0;
  tls_.reset();
  unsent_.clear();
  throttle_timer_.cancel();
}

void Connection::reset() {
  if (is_open()) set_option(descriptor_, SOL_SOCKET, SO_LINGER, linger{1, 0});
  close();
}

void Connection::abandon() {
  if (!is_open()) return;
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  set_option(descriptor_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
  loop_.update_events(descriptor_, events_, 0, *this);
  // Keeps the newest abandoned socket, and closes the previous one.
  std::swap(descriptor_, abandoned_descriptor_);
  close();
}

void Connection::handle_ready() {
  if (!is_open()) return;
  if (!unsent_.empty()) flush();
  if (!throttle_timer_.is_linked()) receive();
}

void Connection::flush() {
  const ssize_t size = ::send(descriptor_, unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
  if (size > 0) {
    unsent_.erase(0, static_cast<std::size_t>(size));
    established_time_ = std::min(established_time_, loop_.get_time());
  }
  update_events();
}

void Connection::receive() {
  static std::array<char, kReadSize> buffer;
  std::size_t capacity = buffer.size();
  if (receive_bytes_per_second_ > 0) {
    const auto allowance = static_cast<std::size_t>(receive_bytes_per_second_ * kThrottleInterval);
    capacity = std::clamp<std::size_t>(allowance, 1, capacity);
  }
  Seconds age = 0;
  const ssize_t size = receive_with_age(descriptor_, {buffer.data(), capacity}, age);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) {
    close();
    listener_.handle_close();
    return;
  }
  arrival_time_ = loop_.get_time() - age;
  if (!unanswered_host_.empty()) {
    loop_.get_host_health().record_answer(std::exchange(unanswered_host_, {}));
  }
  if (receive_bytes_per_second_ > 0) {
    throttle_timer_.schedule_after(static_cast<double>(size) / receive_bytes_per_second_);
    update_events();
  }
  const std::string_view data(buffer.data(), static_cast<std::size_t>(size));
  has_received_ = true;
  tls_ ? decrypt_data(data) : listener_.handle_data(data);
}

void Connection::decrypt_data(std::string_view ciphertext) {
  const std::optional<std::string_view> plaintext = tls_->decrypt_bytes(ciphertext, unsent_);
  if (!plaintext) {
    close();
    return listener_.handle_close();
  }
  if (!unsent_.empty()) flush();
  if (!plaintext->empty()) listener_.handle_data(*plaintext);
}

void Connection::update_events() {
  std::uint32_t events = 0;
  if (!throttle_timer_.is_linked()) events |= EPOLLIN;
  if (!unsent_.empty()) events |= EPOLLOUT;
  loop_.update_events(descriptor_, events_, events, *this);
  events_ = events;
}

}  // namespace vmesh::bench
