#include "net/peer_transport.h"

#include <gmock/gmock.h>

#include <boost/asio/post.hpp>
#include <deque>
#include <future>
#include <numeric>
#include <thread>

#include "link/lane_sender.h"
#include "net/handshake_thread.h"
#include "net/test_peer.h"
#include "net/udp_relay.h"
#include "support/error_text.h"
#include "support/tcp_client.h"
#include "system/system.h"

namespace vmesh::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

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
  // Without an association, messages expire during a slow loop.
  void connect_peers() {
    send_number(Lane::kStream, 0);
    ASSERT_TRUE(wait_for_messages(*receiver, 1));
    ASSERT_TRUE(wait_for_acks());
    receiver->numbers.clear();
  }
  bool wait_for_acks() {
    return run_until(io_context,
                     [&] { return sender.transport.get_statistics().queued_bytes == 0; });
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

TEST_F(PeerTransportTest, DropsTrafficWhileIsolatedExceptForListedHosts) {
  connect_peers();
  sender.transport.set_faults({.drops_outbound = true});
  send_number(Lane::kDatagram, 1);
  io_context.poll();
  sender.transport.set_faults({.drops_outbound = true, .except_hosts = {test::kLoopbackHost}});
  receiver->transport.set_faults({.drops_inbound = true});
  const std::uint64_t received_bytes = receiver->transport.get_statistics().received_bytes;
  send_number(Lane::kDatagram, 2, 500);
  ASSERT_TRUE(run_until(io_context, [&] {
    return receiver->transport.get_statistics().received_bytes > received_bytes + 500;
  }));
  receiver->transport.set_faults({.drops_inbound = true, .except_hosts = {"127.0.0.2"}});
  send_number(Lane::kDatagram, 3);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_THAT(receiver->numbers, ElementsAre(3));
}

TEST_F(PeerTransportTest, PreservesStreamOrderForMixedSizes) {
  connect_peers();
  std::vector<std::uint64_t> expected(2000);
  std::iota(expected.begin(), expected.end(), 1);
  for (const auto number : expected) {
    send_number(Lane::kStream, number, number % 500 == 0 ? 1 << 20 : number % 700);
  }
  ASSERT_TRUE(wait_for_messages(*receiver, expected.size()));
  EXPECT_EQ(receiver->numbers, expected);
  EXPECT_TRUE(wait_for_acks());
}

TEST_F(PeerTransportTest, CarriesMessageAboveStreamLimitOnlyOnBulkLane) {
  connect_peers();
  send_number(Lane::kStream, 1, link::get_max_message_size(Lane::kStream));
  send_number(Lane::kBulk, 2, link::get_max_message_size(Lane::kStream));
  ASSERT_TRUE(run_until(
      io_context, [&] { return !receiver->numbers.empty(); }, 120s));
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

TEST_F(PeerTransportTest, SendsFromItsOwnAddressWithinTheMinimumIpv6Mtu) {
  UdpRelay relay(io_context, sender, *receiver);
  send_number(Lane::kStream, 1, 10'000);
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_EQ(relay.client.address().to_string(), "127.0.0.2");
  EXPECT_EQ(relay.client.port(), sender.info.peer_port());
  for (const std::string& datagram : relay.datagrams) EXPECT_LE(datagram.size() + 48, 1280);
}

TEST_F(PeerTransportTest, DropsMessagesBeyondQueueLimit) {
  connect_peers();
  constexpr std::size_t kSize = 1 << 20;
  for (std::uint64_t number = 1; number <= 40; ++number) send_number(Lane::kStream, number, kSize);
  EXPECT_EQ(sender.transport.get_statistics().dropped_message_count, 8);
  EXPECT_TRUE(wait_for_event(sender, "peer_queue_full"));
  EXPECT_LE(sender.transport.get_statistics().queued_bytes,
            link::LaneSender::kMaxQueuedBytes + kSize);
}

TEST_F(PeerTransportTest, DeliversMessageThatWasSentToThePreviousProcessOfThePeer) {
  connect_peers();
  restart_receiver([&] {
    send_number(Lane::kStream, 1, 100'000);
    run_for(20ms);
  });
  send_number(Lane::kStream, 2);
  ASSERT_TRUE(wait_for_messages(*receiver, 2));
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 2));
}

TEST_F(PeerTransportTest, DropsStaleMessagesAndKeepsDialingAnAbsentPeer) {
  restart_receiver([&] {
    send_number(Lane::kStream, 1);
    ASSERT_TRUE(wait_for_event(sender, "peer_unreachable"));
    EXPECT_EQ(sender.transport.get_statistics().dropped_message_count, 1);
    send_number(Lane::kStream, 2);
    run_for(20ms);
  });
  ASSERT_TRUE(wait_for_messages(*receiver, 1));
  EXPECT_THAT(receiver->numbers, ElementsAre(2));
}

class PeerHandshakeTest : public PeerTransportTest,
                          public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(EachDatagram, PeerHandshakeTest, testing::Range<std::size_t>(0, 6));

TEST_P(PeerHandshakeTest, CompletesDespiteOneLostDatagram) {
  UdpRelay relay(io_context, sender, *receiver);
  relay.is_dropped = [&] { return relay.datagrams.size() == GetParam() + 1; };
  connect_peers();
  EXPECT_EQ(sender.transport.get_statistics().handshake_count, 1);
  EXPECT_THAT(sender.event_text, IsEmpty());
}

TEST_F(PeerTransportTest, BusyReceiverHandlesDatagramsFirstAndExpectsLateReplies) {
  constexpr std::size_t kCount = 100;
  std::vector<std::uint64_t> numbers;
  Duration processing_delay{};
  PeerTransportOptions options = create_peer_options("c", test::kLoopbackHost);
  PeerTransport busy_peer(
      io_context, options,
      [&](const NodeId&, const pb::Message& message) {
        if (numbers.empty())
          sender.transport.send("c", Lane::kDatagram, create_numbered_message(0));
        numbers.push_back(message.config_version());
        const LinkEstimate link = busy_peer.get_link("a");
        processing_delay = std::max(processing_delay, link.processing_delay);
        EXPECT_GE(link.get_reply_timeout(), link.processing_delay);
        std::this_thread::sleep_for(2ms);
      },
      [](const Event&) {});
  options.self.set_peer_port(busy_peer.get_port());
  sender.transport.update_peer(options.self);
  for (std::uint64_t number = 1; number <= kCount; ++number) {
    sender.transport.send("c", Lane::kStream, create_numbered_message(number));
  }
  ASSERT_TRUE(run_until(io_context, [&] { return numbers.size() == kCount + 1; }));
  EXPECT_LT(std::ranges::find(numbers, 0) - numbers.begin(), 10);
  EXPECT_GT(processing_delay, 100ms);
}

TEST_F(PeerTransportTest, DeliversBothWaysAfterSimultaneousOpen) {
  receiver->transport.update_peer(sender.info);
  for (std::uint64_t number = 1; number <= 3; ++number) {
    send_number(Lane::kStream, number);
    receiver->transport.send("a", Lane::kStream, create_numbered_message(number));
    ASSERT_TRUE(wait_for_messages(*receiver, number) && wait_for_messages(sender, number));
  }
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 2, 3));
  EXPECT_THAT(sender.numbers, ElementsAre(1, 2, 3));
}

TEST_F(PeerTransportTest, ReplacesKeysWithoutLosingOrRepeatingMessages) {
  PeerTransportOptions options = create_peer_options("c", test::kLoopbackHost);
  options.max_packets_per_key = 50;
  TestPeer peer(io_context, options);
  peer.transport.update_peer(receiver->info);
  std::vector<std::uint64_t> expected(200);
  std::iota(expected.begin(), expected.end(), 1);
  for (const std::uint64_t number : expected) {
    peer.transport.send("b", Lane::kStream, create_numbered_message(number, 30'000));
    ASSERT_TRUE(wait_for_messages(*receiver, number));
  }
  EXPECT_EQ(receiver->numbers, expected);
  EXPECT_GE(peer.transport.get_statistics().handshake_count, 4);
  EXPECT_LE(receiver->transport.get_statistics().connection_count, 4);
}

// Their handshakes accumulate, so most of them need a cookie.
TEST_F(PeerTransportTest, ServesOneHundredSixtyPeersThatDialAtOnce) {
  std::deque<TestPeer> peers;
  raise_descriptor_limit();
  for (int index = 1; index <= 160; ++index) {
    const std::string name = std::to_string(index);
    peers.emplace_back(io_context, create_peer_options("p" + name, "127.0.1." + name))
        .transport.update_peer(receiver->info);
  }
  std::set<std::uint64_t> numbers;
  for (int round = 0; round < 30 && numbers.size() < peers.size(); ++round) {
    for (std::uint64_t index = 0; index < peers.size(); ++index) {
      if (numbers.contains(index)) continue;
      peers[index].transport.send("b", Lane::kStream, create_numbered_message(index, 23'000));
    }
    run_until(
        io_context,
        [&] {
          numbers.insert(receiver->numbers.begin(), receiver->numbers.end());
          return numbers.size() == peers.size();
        },
        3s);
  }
  EXPECT_EQ(numbers.size(), peers.size());
}

TEST(HandshakeThreadTest, RunsUrgentThenStartedThenNewStepsInArrivalOrder) {
  boost::asio::io_context io_context;
  std::promise<void> release;
  const std::future<void> released = release.get_future();
  std::vector<int> order;
  const auto queue_step = [&](HandshakePriority priority, int number) {
    queue_handshake_step(
        io_context.get_executor(), priority,
        [&, number] {
          if (number == 0) released.wait();
        },
        [&, number] { order.push_back(number); });
  };
  queue_step(HandshakePriority::kUrgent, 0);
  queue_step(HandshakePriority::kNew, 3);
  queue_step(HandshakePriority::kStarted, 2);
  queue_step(HandshakePriority::kNew, 4);
  queue_step(HandshakePriority::kUrgent, 1);
  release.set_value();
  io_context.run();
  EXPECT_THAT(order, ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(PeerTransportTest, EstimatesLinkOnlyOfPeerThatHasAnswered) {
  EXPECT_EQ(sender.transport.get_link("b").last_ack_time, kDistantPast);
  const MonotonicTime start_time = MonotonicClock::now();
  connect_peers();
  EXPECT_GE(sender.transport.get_link("b").last_ack_time, start_time);
  EXPECT_GT(sender.transport.get_link("b").delivery_bytes_per_second, 0);
}

TEST_F(PeerTransportTest, ClosesIdleConnectionAndReconnectsOnDemand) {
  PeerTransportOptions options = create_peer_options("c", test::kLoopbackHost);
  options.idle_timeout = 20ms;
  TestPeer peer(io_context, options);
  peer.transport.update_peer(receiver->info);
  for (std::size_t count = 1; count <= 2; ++count) {
    peer.transport.send("b", Lane::kStream, create_numbered_message(count));
    ASSERT_TRUE(wait_for_messages(*receiver, count));
    ASSERT_TRUE(run_until(io_context,
                          [&] { return peer.transport.get_statistics().connection_count == 0; }));
  }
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
