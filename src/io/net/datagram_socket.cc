#include "net/datagram_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

constexpr std::size_t kSocketCount = 8;
constexpr int kBufferSize = 4 << 20;  // The kernel lowers it to net.core.rmem_max or wmem_max.
constexpr std::size_t kMaxBatchSize = 65'000;
constexpr std::size_t kEthernetMtu = 1500;
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kMaxBatchCount = 16;  // Per system call.
constexpr std::size_t kInputSlotSize = 1 << 16;
constexpr int kMaxReadsPerWakeup = 4;

template <int kLevel, int kName>
using Option = asio::detail::socket_option::integer<kLevel, kName>;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> bytes;
};

template <typename Value>
Value read_control_value(msghdr& message, int level, int type, Value default_value) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      std::memcpy(&default_value, CMSG_DATA(control), sizeof default_value);
    }
  }
  return default_value;
}

void set_segment_size(msghdr& message, ControlBuffer& buffer, std::uint16_t segment_size) {
  message.msg_control = &buffer;
  message.msg_controllen = CMSG_SPACE(sizeof segment_size);
  cmsghdr* control = CMSG_FIRSTHDR(&message);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  control->cmsg_len = CMSG_LEN(sizeof segment_size);
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
}

}  // namespace

DatagramSocket::DatagramSocket(asio::io_context& io_context, Endpoint local_endpoint,
                               DatagramHandler on_datagram, std::function<void()> on_input_end,
                               TrafficClass traffic_class)
    : on_datagram_(std::move(on_datagram)),
      on_input_end_(std::move(on_input_end)),
      input_(std::make_unique_for_overwrite<char[]>(kMaxBatchCount * kInputSlotSize)),
      output_(std::make_unique_for_overwrite<char[]>(2 * kInputSlotSize)) {
  try {
    // This socket does not share, so it detects another process on the port.
    local_endpoint = udp::socket(io_context, local_endpoint).local_endpoint();
    while (sockets_.size() < kSocketCount) {
      udp::socket& socket =
          *sockets_.emplace_back(std::make_shared<Socket>(io_context, local_endpoint.protocol()));
      socket.set_option(Option<SOL_SOCKET, SO_REUSEPORT>(1));
      socket.set_option(Option<SOL_SOCKET, SO_TIMESTAMPNS>(1));
      socket.set_option(Option<SOL_UDP, UDP_GRO>(1));
      socket.set_option(udp::socket::receive_buffer_size(kBufferSize));
      socket.set_option(udp::socket::send_buffer_size(kBufferSize));
      // Nothing is fragmented, so that a probe of the path's MTU is conclusive.
      socket.set_option(Option<IPPROTO_IP, IP_MTU_DISCOVER>(IP_PMTUDISC_PROBE));
      if (local_endpoint.address().is_v6()) {
        socket.set_option(Option<IPPROTO_IPV6, IPV6_MTU_DISCOVER>(IPV6_PMTUDISC_PROBE));
      }
      set_traffic_class(socket.native_handle(), traffic_class);
      socket.bind(local_endpoint);
    }
  } catch (const boost::system::system_error& error) {
    throw Error("listen_failed", "cannot bind UDP host={}, port={}: {}",
                local_endpoint.address().to_string(), local_endpoint.port(),
                error.code().message());
  }
  port_ = local_endpoint.port();
  for (const SocketPointer& socket : sockets_) wait_for_input(socket);
}

std::span<char> DatagramSocket::add_datagram(std::size_t size, const Endpoint& destination) {
  Batch* batch = batches_.empty() ? nullptr : &batches_.back();
  if (batch == nullptr || !uses_segmentation_ || batch->destination != destination ||
      size > batch->segment_size || batch->size % batch->segment_size != 0 ||
      // A probe that exceeds the MTU must not take the next datagram with it.
      (batch->segment_size > kEthernetMtu && size <= kEthernetMtu) ||
      batch->size + size > std::min(kMaxBatchSize, kMaxSegmentCount * batch->segment_size)) {
    const std::size_t socket_index =
        compute_hash({reinterpret_cast<const char*>(destination.data()), destination.size()}) %
        kSocketCount;
    if (socket_index != output_socket_index_ || batches_.size() == kMaxBatchCount ||
        output_size_ >= kMaxBatchSize / 2) {
      flush_datagrams();
    }
    output_socket_index_ = socket_index;
    batch = &batches_.emplace_back(Batch{destination, output_size_, 0, size});
  }
  batch->size += size;
  return {output_.get() + std::exchange(output_size_, output_size_ + size), size};
}

void DatagramSocket::flush_datagrams() {
  if (batches_.empty()) return;
  std::array<mmsghdr, kMaxBatchCount> messages{};
  std::array<iovec, kMaxBatchCount> buffers{};
  std::array<ControlBuffer, kMaxBatchCount> controls{};
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    Batch& batch = batches_[index];
    buffers[index] = {output_.get() + batch.offset, batch.size};
    msghdr& message = messages[index].msg_hdr;
    message.msg_name = batch.destination.data();
    message.msg_namelen = static_cast<socklen_t>(batch.destination.size());
    message.msg_iov = &buffers[index];
    message.msg_iovlen = 1;
    if (batch.size > batch.segment_size) {
      set_segment_size(message, controls[index], static_cast<std::uint16_t>(batch.segment_size));
    }
  }
  for (std::size_t index = 0; index < batches_.size();) {
    const int count = ::sendmmsg(sockets_[output_socket_index_]->native_handle(), &messages[index],
                                 static_cast<unsigned>(batches_.size() - index), MSG_DONTWAIT);
    // Linux refuses segmentation for IPsec, and before 6.11 for a device without checksum offload.
    if (count < 0 && errno == EIO) uses_segmentation_ = false;
    index += static_cast<std::size_t>(std::max(count, 1));
  }
  batches_.clear();
  output_size_ = 0;
}

void DatagramSocket::wait_for_input(const SocketPointer& socket) {
  socket->async_wait(udp::socket::wait_read,
                     [this, weak_socket = std::weak_ptr(socket)](boost::system::error_code) {
                       // Only this object owns the socket.
                       const SocketPointer live_socket = weak_socket.lock();
                       if (!live_socket) return;
                       for (int count = 0; count < kMaxReadsPerWakeup; ++count) {
                         if (!read_datagrams(*live_socket)) break;
                       }
                       wait_for_input(live_socket);
                       if (on_input_end_) on_input_end_();
                     });
}

bool DatagramSocket::read_datagrams(Socket& socket) {
  std::array<mmsghdr, kMaxBatchCount> messages{};
  std::array<iovec, kMaxBatchCount> buffers{};
  std::array<ControlBuffer, kMaxBatchCount> controls{};
  std::array<Endpoint, kMaxBatchCount> sources;
  for (std::size_t index = 0; index < kMaxBatchCount; ++index) {
    buffers[index] = {input_.get() + index * kInputSlotSize, kInputSlotSize};
    msghdr& message = messages[index].msg_hdr;
    message.msg_name = sources[index].data();
    message.msg_namelen = static_cast<socklen_t>(sources[index].capacity());
    message.msg_iov = &buffers[index];
    message.msg_iovlen = 1;
    message.msg_control = &controls[index];
    message.msg_controllen = sizeof(ControlBuffer);
  }
  const int count =
      ::recvmmsg(socket.native_handle(), messages.data(), kMaxBatchCount, MSG_DONTWAIT, nullptr);
  const MonotonicTime now = MonotonicClock::now();
  const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
  for (std::size_t index = 0; std::cmp_less(index, count); ++index) {
    msghdr& message = messages[index].msg_hdr;
    const timespec stamp = read_control_value(message, SOL_SOCKET, SCM_TIMESTAMPNS, timespec{});
    const Duration age =
        unix_time - std::chrono::seconds(stamp.tv_sec) - std::chrono::nanoseconds(stamp.tv_nsec);
    // Any other age results from a step of the wall clock.
    const bool is_plausible = age >= Duration::zero() && age <= now - socket.drain_time;
    const MonotonicTime arrival_time = is_plausible ? now - age : now;
    const std::string_view bytes(input_.get() + index * kInputSlotSize, messages[index].msg_len);
    const auto segment_size = static_cast<std::size_t>(
        read_control_value(message, SOL_UDP, UDP_GRO, static_cast<int>(bytes.size())));
    for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      on_datagram_(bytes.substr(offset, segment_size), sources[index], arrival_time);
    }
  }
  if (std::cmp_equal(count, kMaxBatchCount)) return true;
  socket.drain_time = now;
  return false;
}

}  // namespace vmesh::net
