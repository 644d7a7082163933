#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "net/datagram_socket.h"
#include "net/test_peer.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

// Two peers, and a relay between them that delays each datagram by half of `round_trip`.
class DelayedPair {
 public:
  DelayedPair(boost::asio::io_context& io_context, Duration round_trip)
      : round_trip_(round_trip),
        dialer_(io_context, create_peer_options("a", test::kLoopbackHost)),
        listener_(io_context, create_peer_options("b", test::kLoopbackHost)),
        server_(boost::asio::ip::make_address(listener_.info.host()),
                listener_.transport.get_port()),
        socket_(io_context, {server_.address(), 0},
                [this](std::string_view bytes, const auto& source, MonotonicTime arrival_time) {
                  if (source != server_) client_ = source;
                  queue_.push_back({std::string(bytes), source == server_ ? client_ : server_,
                                    arrival_time + round_trip_ / 2});
                }) {
    pb::NodeInfo info = listener_.info;
    info.set_peer_port(socket_.get_port());
    dialer_.transport.update_peer(info);
  }

  // Sends a message each second, as a reconciling replica does, and forwards the due datagrams.
  void exchange_datagrams() {
    const MonotonicTime now = MonotonicClock::now();
    if (message_throttle_.try_acquire(now, 1s)) {
      dialer_.transport.send("b", Lane::kStream, create_numbered_message(1));
    }
    for (; !queue_.empty() && queue_.front().due_time <= now; queue_.pop_front()) {
      socket_.queue_datagram(queue_.front().bytes, queue_.front().destination);
    }
    socket_.flush_datagrams();
  }

  [[nodiscard]] bool is_connected() const {
    return dialer_.transport.get_statistics().handshake_count > 0 && !listener_.numbers.empty();
  }
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  struct DelayedDatagram {
    std::string bytes;
    DatagramSocket::Endpoint destination;
    MonotonicTime due_time;
  };

  Duration round_trip_;
  TestPeer dialer_;
  TestPeer listener_;
  DatagramSocket::Endpoint server_;
  DatagramSocket::Endpoint client_;
  std::deque<DelayedDatagram> queue_;
  Throttle message_throttle_;
  DatagramSocket socket_;
};

// OpenSSL ends a handshake after 12 retransmissions, which take under 5 s at the usual intervals.
// At 4.7 s the server reaches that limit first, and at 6 s the client.
TEST(SlowHandshakeTest, ConnectsAtRoundTripsAboveTheRetransmissionLimit) {
  boost::asio::io_context io_context;
  std::list<DelayedPair> pairs;
  for (const Duration round_trip : {4700ms, 6000ms}) pairs.emplace_back(io_context, round_trip);
  run_until(
      io_context,
      [&] {
        for (DelayedPair& pair : pairs) pair.exchange_datagrams();
        return std::ranges::all_of(pairs, &DelayedPair::is_connected);
      },
      180s);
  for (const DelayedPair& pair : pairs) {
    EXPECT_TRUE(pair.is_connected()) << "round_trip_ms=" << pair.get_round_trip() / 1ms;
  }
}

}  // namespace
}  // namespace vmesh::net
