#include "http/socket_backlog.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cstdint>
#include <limits>
#include <string>

namespace vmesh::http {
namespace {

using boost::asio::ip::tcp;

std::uint64_t query_pacing_rate(int descriptor) {
  std::uint64_t rate = 0;
  socklen_t size = sizeof rate;
  getsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, &size);
  return rate;
}

TEST(SocketBacklogTest, PacesABacklogDuringAnUplinkQueueUntilItsViewerStalls) {
  constexpr std::uint64_t kUnlimitedRate = std::numeric_limits<std::uint64_t>::max();
  boost::asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket viewer(io_context);
  viewer.connect(acceptor.local_endpoint());
  tcp::socket socket = acceptor.accept();
  socket.non_blocking(true);
  const int descriptor = socket.native_handle();
  const std::string body(8 << 20, 'x');
  const MonotonicTime now;
  SocketBacklog backlog;
  backlog.record_write(descriptor, socket.write_some(boost::asio::buffer(body)), now);

  ASSERT_GT(backlog.measure_sockets(now).total_size, 10'000U);
  backlog.pace_sockets(10'000, /*has_uplink_queue=*/false);
  EXPECT_EQ(query_pacing_rate(descriptor), kUnlimitedRate);
  backlog.pace_sockets(10'000, /*has_uplink_queue=*/true);
  EXPECT_EQ(query_pacing_rate(descriptor), 10'000U);

  // A delayed acknowledgement may let the socket send once more.
  for (int index = 1; index < 10 && backlog.is_paced(descriptor); ++index) {
    static_cast<void>(backlog.measure_sockets(now + index * 3s));
  }
  backlog.pace_sockets(10'000, /*has_uplink_queue=*/true);
  EXPECT_EQ(query_pacing_rate(descriptor), kUnlimitedRate);
}

}  // namespace
}  // namespace vmesh::http
