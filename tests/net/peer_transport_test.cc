#include "net/peer_transport.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <filesystem>
#include <numeric>

#include "net/handshake_queue.h"
#include "net/outbound_stream.h"
#include "net/peer_framing.h"
#include "net/test_peer.h"
#include "support/error_text.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Makes this process's sockets on `port` silently drop what arrives. Needs no privileges.
void set_port_blocked(std::uint16_t port, bool blocked) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, blocked ? 0 : UINT32_MAX);
  const sock_fprog program{1, &instruction};
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof address;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        address.sin_family == AF_INET && ntohs(address.sin_port) == port) {
      ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
    }
  }
}

class PeerTransportTest : public testing::Test {
 public:
  PeerTransportTest() { sender.transport.update_peer(receiver->info); }

  void send_number(Lane lane, std::uint64_t number, std::size_t padding_size = 0) {
    sender.transport.send("b", lane, create_numbered_message(number, padding_size));
  }
  bool wait_for_messages(const TestPeer& peer, std::size_t count) {
    return run_until(io_context, [&] { return peer.numbers.size() >= count; });
  }
  bool wait_for_event(const TestPeer& peer, std::string_view text) {
    return run_until(io_context, [&] { return peer.event_text.find(text) != std::string::npos; });
  }
  void run_for(Duration duration) {
    run_until(
        io_context, [] { return false; }, duration);
  }
  void restart_receiver(const std::function<void()>& during_outage) {
    PeerTransportOptions options = create_peer_options("b", test::kLoopbackHost);
    options.self = receiver->info;
    receiver.reset();
    during_outage();
    receiver = std::make_unique<TestPeer>(io_context, options);
  }

  boost::asio::io_context io_context;
  TestPeer sender{io_context, create_peer_options("a", "127.0.0.2")};
  std::unique_ptr<TestPeer> receiver =
      std::make_unique<TestPeer>(io_context, create_peer_options("b", test::kLoopbackHost));
};

class PeerLaneTest : public PeerTransportTest, public testing::WithParamInterface<Lane> {};
INSTANTIATE_TEST_SUITE_P(AllLanes, PeerLaneTest,
                         testing::Values(Lane::kDatagram, Lane::kStream, Lane::kBulk));

TEST_P(PeerLaneTest, RepliesToPeerMissingFromDirectory) {
  send_number(GetParam(), 1);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_EQ(receiver->last_input.source, "a");
  receiver->transport.send("a", Lane::kStream, create_numbered_message(2));
  ASSERT_TRUE(wait_for_messages(sender, 1));
  EXPECT_THAT(sender.numbers, ElementsAre(2));
}

TEST_P(PeerLaneTest, DropsTrafficWhileIsolatedExceptForListedHosts) {
  sender.transport.set_faults({.drops_outbound = true});
  send_number(GetParam(), 1);
  sender.transport.set_faults({.drops_outbound = true, .except_hosts = {test::kLoopbackHost}});
  receiver->transport.set_faults({.drops_inbound = true});
  send_number(GetParam(), 2);
  ASSERT_TRUE(run_until(io_context,
                        [&] { return receiver->transport.get_statistics().received_bytes > 0; }));
  receiver->transport.set_faults({.drops_inbound = true, .except_hosts = {"127.0.0.2"}});
  send_number(GetParam(), 3);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_THAT(receiver->numbers, ElementsAre(3));
}

TEST_P(PeerLaneTest, HoldsMessageForEmulatedDelay) {
  sender.transport.set_faults({.delay = 30ms});
  const MonotonicTime start_time = MonotonicClock::now();
  send_number(GetParam(), 1);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_GE(MonotonicClock::now() - start_time, 30ms);
}

TEST_F(PeerTransportTest, PreservesStreamOrderForMixedSizes) {
  send_number(Lane::kStream, 0);  // Without a connection, frames expire during a slow loop.
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  receiver->numbers.clear();
  std::vector<std::uint64_t> expected(2000);
  std::iota(expected.begin(), expected.end(), 1);
  for (const auto number : expected) {
    send_number(Lane::kStream, number, number % 500 == 0 ? 4 << 20 : number % 700);
  }
  ASSERT_TRUE(wait_for_messages(*receiver, expected.size()));
  EXPECT_EQ(receiver->numbers, expected);
  EXPECT_EQ(sender.transport.get_statistics().queued_bytes, 0);
}

TEST_F(PeerTransportTest, CarriesMessageAboveStreamLimitOnlyOnBulkLane) {
  send_number(Lane::kStream, 1, kMaxStreamMessageSize);
  send_number(Lane::kBulk, 2, kMaxStreamMessageSize);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_THAT(receiver->numbers, ElementsAre(2));
  EXPECT_THAT(sender.event_text, HasSubstr("peer_message_too_large"));
}

TEST_F(PeerTransportTest, SendsOversizedDatagramOnStreamLane) {
  send_number(Lane::kDatagram, 1, 100'000);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_EQ(receiver->last_input.message.config().stream_key_hash().size(), 100'000);
}

TEST_F(PeerTransportTest, DeliversMessageToItselfAfterTheCall) {
  sender.transport.send("a", Lane::kStream, create_numbered_message(1));
  EXPECT_THAT(sender.numbers, IsEmpty());
  EXPECT_TRUE(wait_for_messages(sender, 1));
}

TEST_F(PeerTransportTest, ConnectsFromItsOwnHost) {
  boost::asio::ip::tcp::acceptor acceptor(io_context,
                                          {boost::asio::ip::make_address(test::kLoopbackHost), 0});
  pb::NodeInfo moved_receiver = receiver->info;
  moved_receiver.set_peer_port(acceptor.local_endpoint().port());
  sender.transport.update_peer(moved_receiver);
  send_number(Lane::kStream, 1);
  EXPECT_EQ(acceptor.accept().remote_endpoint().address().to_string(), "127.0.0.2");
}

TEST_F(PeerTransportTest, DropsMessagesBeyondQueueLimit) {
  send_number(Lane::kStream, 0);  // Without a connection, frames expire during a slow loop.
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  constexpr std::size_t kSize = 1 << 20;
  for (std::uint64_t number = 1; number <= 40; ++number) send_number(Lane::kStream, number, kSize);
  EXPECT_LE(sender.transport.get_statistics().queued_bytes,
            OutboundStream::kMaxQueuedBytes + kSize);
  EXPECT_EQ(sender.transport.get_statistics().dropped_message_count, 8);
  EXPECT_TRUE(wait_for_event(sender, "peer_queue_full"));
}

TEST_F(PeerTransportTest, RetriesConnectUntilPeerRestartsAndDropsStaleMessages) {
  send_number(Lane::kStream, 1);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  restart_receiver([&] {
    ASSERT_TRUE(wait_for_event(sender, "peer_disconnected"));
    send_number(Lane::kStream, 2);
    ASSERT_TRUE(wait_for_event(sender, "Connection refused"));
    send_number(Lane::kStream, 3);
    run_for(20ms);
  });
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_THAT(receiver->numbers, ElementsAre(3));
}

TEST_F(PeerTransportTest, RedialsStreamInBackoffWhenPeerIsHeardAgain) {
  send_number(Lane::kStream, 1);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  receiver->transport.send("a", Lane::kStream, create_numbered_message(0));
  ASSERT_TRUE(wait_for_messages(sender, 1));
  set_port_blocked(receiver->transport.get_port(), true);
  send_number(Lane::kStream, 2);
  ASSERT_TRUE(run_until(io_context, [&] {
    receiver->transport.send("a", Lane::kDatagram, create_numbered_message(0));
    run_for(20ms);
    return sender.transport.get_statistics().redial_count == 1;
  }));
  set_port_blocked(receiver->transport.get_port(), false);
  send_number(Lane::kStream, 3);
  ASSERT_TRUE(wait_for_messages(*receiver, 2));
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 3));
  EXPECT_EQ(receiver->transport.get_statistics().connection_count, 2);
}

TEST_F(PeerTransportTest, KeepsHandshakeWithBusyPeerThatIsHeard) {
  // The receiver supplies the traffic of "b", while the sender dials a paused transport of that id.
  boost::asio::io_context paused_context;
  TestPeer busy_peer(paused_context, create_peer_options("b", test::kLoopbackHost));
  sender.transport.update_peer(busy_peer.info);
  receiver->transport.update_peer(sender.info);
  const MonotonicTime start_time = MonotonicClock::now();
  send_number(Lane::kStream, 1);
  run_for(700ms);
  receiver->transport.send("a", Lane::kStream, create_numbered_message(0));
  ASSERT_TRUE(wait_for_messages(sender, 1));
  if (MonotonicClock::now() - start_time >= 2s) GTEST_SKIP() << "the handshake timeout has passed";
  EXPECT_EQ(sender.transport.get_statistics().redial_count, 0);
}

TEST(HandshakeQueueTest, ReturnsUrgentThenStartedThenNewStepsInArrivalOrder) {
  HandshakeQueue<int> queue;
  queue.push_step(HandshakePriority::kNew, 3);
  queue.push_step(HandshakePriority::kStarted, 2);
  queue.push_step(HandshakePriority::kNew, 4);
  queue.push_step(HandshakePriority::kUrgent, 1);
  for (int expected = 1; expected <= 4; ++expected) EXPECT_EQ(queue.pop_step(), expected);
}

TEST_F(PeerTransportTest, KeepsStreamToPeerThatIsMerelySlowToRead) {
  boost::asio::io_context paused_context;
  TestPeer slow_peer(paused_context, create_peer_options("c", test::kLoopbackHost));
  sender.transport.update_peer(slow_peer.info);
  slow_peer.transport.update_peer(sender.info);
  sender.transport.send("c", Lane::kStream, create_numbered_message(0));
  slow_peer.transport.send("a", Lane::kStream, create_numbered_message(0));
  ASSERT_TRUE(run_until(io_context, [&] {
    paused_context.poll();
    return !slow_peer.numbers.empty() && !sender.numbers.empty();
  }));
  ASSERT_TRUE(run_until(paused_context, [&] {  // Until the sender has acknowledged the key.
    const auto sent_bytes = slow_peer.transport.get_statistics().sent_bytes;
    slow_peer.transport.send("a", Lane::kDatagram, create_numbered_message(0));
    return slow_peer.transport.get_statistics().sent_bytes > sent_bytes;
  }));
  slow_peer.numbers.clear();
  sender.transport.send("c", Lane::kStream, create_numbered_message(1, 16 << 20));
  for (int index = 0; index < 40; ++index) {
    slow_peer.transport.send("a", Lane::kDatagram, create_numbered_message(0));
    run_for(25ms);
  }
  EXPECT_EQ(sender.transport.get_statistics().redial_count, 0);
  EXPECT_TRUE(run_until(io_context, [&] {
    paused_context.poll();
    return !slow_peer.numbers.empty();
  }));
}

TEST_F(PeerTransportTest, ClosesIdleConnectionAndReconnectsOnDemand) {
  PeerTransportOptions options = create_peer_options("c", test::kLoopbackHost);
  options.idle_timeout = 20ms;
  TestPeer peer(io_context, options);
  peer.transport.update_peer(receiver->info);
  for (std::size_t count = 1; count <= 2; ++count) {
    peer.transport.send("b", Lane::kStream, create_numbered_message(count));
    ASSERT_TRUE(wait_for_messages(*receiver, count));
    ASSERT_TRUE(run_until(
        io_context, [&] { return receiver->transport.get_statistics().connection_count == 0; }));
  }
}

TEST_F(PeerTransportTest, MalformedInputClosesOnlyItsConnection) {
  send_number(Lane::kStream, 1);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  test::TcpClient client(receiver->transport.get_port());
  client.send_bytes("GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_for_event(*receiver, "tls_failed"));
  EXPECT_EQ(client.read_until_closed(), "");
  send_number(Lane::kStream, 2);
  EXPECT_TRUE(wait_for_messages(*receiver, 2));
  EXPECT_THAT(sender.event_text, IsEmpty());
}

TEST_F(PeerTransportTest, SendsNothingToProcessWithAnotherId) {
  pb::NodeInfo misconfigured_peer = receiver->info;
  misconfigured_peer.set_id("c");
  sender.transport.update_peer(misconfigured_peer);
  sender.transport.send("c", Lane::kStream, create_numbered_message(1));
  sender.transport.send("c", Lane::kDatagram, create_numbered_message(2));
  EXPECT_TRUE(wait_for_event(sender, "wrong_identity: the certificate has role=node, id=b"));
  EXPECT_THAT(receiver->numbers, IsEmpty());
}

TEST_F(PeerTransportTest, ReportsPortInUse) {
  PeerTransportOptions options = create_peer_options("b", test::kLoopbackHost);
  options.self = receiver->info;
  EXPECT_THAT(test::get_error_text([&] { TestPeer(io_context, options); }),
              testing::StartsWith("listen_failed"));
}

}  // namespace
}  // namespace vmesh::net
