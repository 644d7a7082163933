#include <gmock/gmock.h>

#include <thread>

#include "net/association_table.h"
#include "net/test_peer.h"
#include "net/udp_relay.h"
#include "security/certificates.h"
#include "security/dtls_session.h"
#include "storage/file.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using security::DtlsSession;
using security::Role;
using testing::ElementsAre;
using testing::IsEmpty;

// The receiver is "b".
class PeerSecurityTest : public testing::Test {
 public:
  std::unique_ptr<TestPeer> create_sender(const PeerTransportOptions& options) {
    auto sender = std::make_unique<TestPeer>(io_context, options);
    sender->transport.update_peer(receiver->info);
    return sender;
  }
  std::unique_ptr<TestPeer> create_sender(const NodeId& id, Role role = Role::kNode) {
    return create_sender(create_peer_options(id, test::kLoopbackHost, role));
  }
  std::unique_ptr<TestPeer> create_receiver(std::uint32_t port = 0) {
    PeerTransportOptions options = create_peer_options("b", test::kLoopbackHost);
    options.self.set_peer_port(port);
    options.revocations = &revocations;
    return std::make_unique<TestPeer>(io_context, options);
  }
  bool wait_for_event(const TestPeer& peer, std::string_view text) {
    return run_until(io_context, [&] { return peer.event_text.find(text) != std::string::npos; });
  }
  bool wait_for_messages(std::size_t count) {
    return run_until(io_context, [&] { return receiver->numbers.size() >= count; });
  }

  std::string receive_datagram() {
    EXPECT_TRUE(run_until(io_context, [&] { return udp_socket.available() > 0; }));
    std::string bytes(udp_socket.available(), '\0');
    if (!bytes.empty()) udp_socket.receive(asio::buffer(bytes));
    return bytes;
  }
  void send_records(AssociationId id, std::string_view records) {
    const bool is_hello = DtlsSession::find_hello_sequence(records).has_value();
    std::string bytes;
    encode_datagram({is_hello ? DatagramType::kHello : DatagramType::kRecords, id, records}, bytes);
    send_datagram(bytes);
  }
  // Returns the client of a handshake that has sent its ClientHello.
  std::unique_ptr<DtlsSession> start_handshake(AssociationId id) {
    auto session =
        std::make_unique<DtlsSession>(*credentials, DtlsSession::Side::kClient, kMaxHelloSize);
    session->continue_handshake({});
    send_records(id, session->take_datagrams().at(0));
    return session;
  }
  void send_datagram(const std::string& bytes) {
    udp_socket.send_to(asio::buffer(bytes),
                       {asio::ip::address_v4::loopback(), receiver->transport.get_port()});
  }

  asio::io_context io_context;
  security::RevocationList revocations;
  std::unique_ptr<TestPeer> receiver = create_receiver();
  security::MutualTlsPointer credentials =
      test::get_test_authority().issue_credentials(Role::kNode, "a");
  asio::ip::udp::socket udp_socket{io_context, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(PeerSecurityTest, RejectsClientWithoutCertificate) {
  const security::OpenSslPointer<SSL_CTX> context(SSL_CTX_new(DTLS_client_method()));
  const security::OpenSslPointer<SSL> session(SSL_new(context.get()));
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  SSL_set_bio(session.get(), input, output);
  SSL_set_options(session.get(), SSL_OP_NO_QUERY_MTU);
  SSL_set_mtu(session.get(), kMaxHelloSize);
  EXPECT_TRUE(run_until(io_context, [&] {
    if (udp_socket.available() > 0) {
      const std::string records = receive_datagram().substr(kDatagramPrefixSize);
      BIO_write(input, records.data(), static_cast<int>(records.size()));
    }
    SSL_connect(session.get());
    std::string records(kMaxHelloSize, '\0');
    const int size = BIO_read(output, records.data(), static_cast<int>(records.size()));
    if (size > 0) send_records(1, records.substr(0, size));
    return receiver->event_text.find("peer did not return a certificate") != std::string::npos;
  }));
}

TEST_F(PeerSecurityTest, RejectsServerOfForeignAuthority) {
  PeerTransportOptions options = create_peer_options("a", test::kLoopbackHost);
  options.credentials = test::TestAuthority().issue_credentials(Role::kNode, "a");
  const auto sender = create_sender(options);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  EXPECT_TRUE(wait_for_event(*sender, "certificate verify failed"));
  EXPECT_THAT(receiver->numbers, IsEmpty());
}

TEST_F(PeerSecurityTest, RejectsClientOfForeignAuthority) {
  test::TestAuthority foreign_authority;
  const auto directory = foreign_authority.issue_files(Role::kNode, "a");
  security::replace_file(
      directory / "ca.pem",
      storage::read_file(directory / "ca.pem") +
          storage::read_file(test::get_test_authority().get_directory() / "ca.pem"),
      {});
  PeerTransportOptions options = create_peer_options("a", test::kLoopbackHost);
  options.credentials = std::make_shared<security::MutualTlsContext>(directory);
  const auto sender = create_sender(options);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  EXPECT_TRUE(wait_for_event(*receiver, "certificate verify failed"));
  EXPECT_THAT(receiver->numbers, IsEmpty());
}

TEST_F(PeerSecurityTest, AttributesMessagesToTheCertificateOfNodeThatClaimsAnotherId) {
  PeerTransportOptions options = create_peer_options("a", test::kLoopbackHost);
  options.self.set_id("c");
  const auto sender = create_sender(options);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  ASSERT_TRUE(wait_for_messages(1));
  EXPECT_EQ(receiver->last_input.source, "a");
}

TEST_F(PeerSecurityTest, RejectsAdministratorAsPeer) {
  const auto sender = create_sender("a", Role::kAdmin);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  EXPECT_TRUE(wait_for_event(*receiver, "wrong_role"));
  EXPECT_THAT(receiver->numbers, IsEmpty());
}

TEST_F(PeerSecurityTest, AcceptsControllerMessagesOnlyFromControllers) {
  std::vector<pb::Message> messages(4, create_numbered_message(1));
  messages[0].mutable_control()->mutable_push();
  messages[1].mutable_control()->mutable_report_response();
  messages[2].mutable_control()->mutable_fleet_summary();
  messages[3].mutable_revocations()->add_ids("other");
  messages.push_back(create_numbered_message(2));

  const auto node = create_sender("a");
  for (const pb::Message& message : messages) node->transport.send("b", Lane::kStream, message);
  ASSERT_TRUE(wait_for_messages(1));
  EXPECT_THAT(std::exchange(receiver->numbers, {}), ElementsAre(2));
  EXPECT_THAT(revocations.get_ids(), IsEmpty());

  const auto controller = create_sender("c", Role::kController);
  for (const pb::Message& message : messages) {
    controller->transport.send("b", Lane::kStream, message);
  }
  ASSERT_TRUE(wait_for_messages(4));
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 1, 1, 2));
  EXPECT_THAT(revocations.get_ids(), ElementsAre("other"));
}

TEST_F(PeerSecurityTest, CarriesMessageWithoutRevealingIt) {
  const auto sender = create_sender("a");
  UdpRelay relay(io_context, *sender, *receiver);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1, 5000));
  ASSERT_TRUE(wait_for_messages(1));
  EXPECT_THAT(relay.datagrams,
              testing::Each(testing::Not(testing::HasSubstr(std::string(16, 'x')))));
}

TEST_F(PeerSecurityTest, DropsReplayedForgedAndMalformedDatagrams) {
  const auto sender = create_sender("a");
  UdpRelay relay(io_context, *sender, *receiver);
  sender->transport.send("b", Lane::kDatagram, create_numbered_message(1, 1000));
  ASSERT_TRUE(wait_for_messages(1));
  relay.is_dropped = [] { return true; };
  const std::string replayed = relay.datagrams.back();
  sender->transport.send("b", Lane::kDatagram, create_numbered_message(2, 500));
  ASSERT_TRUE(run_until(io_context,
                        [&] { return relay.datagrams.back().size() + 500 == replayed.size(); }));
  const std::string authentic = relay.datagrams.back();
  std::string forged = authentic;
  forged.back() ^= 1;
  const std::uint64_t rejected_count = receiver->transport.get_statistics().rejected_input_count;
  for (const std::string& bytes :
       {replayed, forged, std::string("GET /"), std::string(), authentic}) {
    send_datagram(bytes);
  }
  ASSERT_TRUE(wait_for_messages(2));
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 2));
  EXPECT_GE(receiver->transport.get_statistics().rejected_input_count, rejected_count + 3);
  EXPECT_TRUE(wait_for_event(*receiver, "unsupported_version: version=71, expected 5"));
  EXPECT_EQ(receiver->transport.get_statistics().handshake_count, 1);
}

TEST_F(PeerSecurityTest, AnswersUnknownAssociationWithShorterReset) {
  send_records(7, "records");
  const std::string reply = receive_datagram();
  EXPECT_EQ(reply.size(), kDatagramPrefixSize);
  EXPECT_EQ(parse_datagram(reply).type, DatagramType::kReset);
  EXPECT_EQ(parse_datagram(reply).association_id, 7);
}

TEST_F(PeerSecurityTest, KeepsNoStateWithoutCookieWhileHandshakesAccumulate) {
  constexpr std::size_t kLimit = AssociationTable::kMaxPendingCountWithoutCookie;
  for (AssociationId id = 0; id < kLimit; ++id) start_handshake(id);
  const auto session = start_handshake(kLimit);
  const auto receive_records = [&] {
    while (!HasFailure()) {
      const std::string bytes = receive_datagram();
      if (parse_datagram(bytes).association_id == kLimit) return bytes.substr(kDatagramPrefixSize);
    }
    return std::string();
  };
  const std::string request = receive_records();
  EXPECT_LT(request.size(), 100);
  EXPECT_EQ(receiver->transport.get_statistics().connection_count, kLimit);
  const PeerStatistics statistics = receiver->transport.get_statistics();
  EXPECT_LE(statistics.sent_bytes, statistics.received_bytes);

  session->continue_handshake(request);
  while (!session->is_established() && !HasFailure()) {
    for (const std::string& records : session->take_datagrams()) send_records(kLimit, records);
    session->continue_handshake(receive_records());
  }
  EXPECT_EQ(session->get_peer_identity().id, "b");
}

TEST_F(PeerSecurityTest, AnswersALateCookieRequestOnlyWithTheNewHello) {
  DtlsSession client(*credentials, DtlsSession::Side::kClient, kMaxHelloSize);
  DtlsSession server(*credentials, DtlsSession::Side::kServer, kMaxHelloSize);
  client.continue_handshake({});
  ASSERT_FALSE(server.verify_cookie(client.take_datagrams().at(0), "cookie"));
  std::this_thread::sleep_for(client.get_retransmission_timeout());
  client.continue_handshake(server.take_datagrams().at(0));
  const auto datagrams = client.take_datagrams();
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_TRUE(server.verify_cookie(datagrams[0], "cookie"));
}

TEST_F(PeerSecurityTest, AnswersALateServerFlightWithoutRepeatingTheHello) {
  DtlsSession client(*credentials, DtlsSession::Side::kClient, kMaxHelloSize);
  DtlsSession server(*credentials, DtlsSession::Side::kServer, kMaxHelloSize);
  client.continue_handshake({});
  server.continue_handshake(client.take_datagrams().at(0));
  std::this_thread::sleep_for(client.get_retransmission_timeout());
  for (const std::string& records : server.take_datagrams()) client.continue_handshake(records);
  for (const std::string& records : client.take_datagrams()) {
    EXPECT_FALSE(DtlsSession::find_hello_sequence(records).has_value());
    server.continue_handshake(records);
  }
  EXPECT_TRUE(server.is_established());
}

TEST_F(PeerSecurityTest, ResumesDatagramsAfterReceiverRestarts) {
  const auto sender = create_sender("a");
  const auto exchange_datagrams = [&] {
    sender->transport.send("b", Lane::kDatagram, create_numbered_message(1));
    return receiver->numbers.size() > 100;
  };
  ASSERT_TRUE(run_until(io_context, exchange_datagrams));
  const std::uint32_t port = receiver->info.peer_port();
  receiver.reset();
  receiver = create_receiver(port);
  EXPECT_TRUE(run_until(io_context, exchange_datagrams));
}

TEST_F(PeerSecurityTest, RevocationClosesOpenConnectionsAndRefusesNewOnes) {
  const auto sender = create_sender("a");
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  ASSERT_TRUE(wait_for_messages(1));
  revocations.add_id("a");
  receiver->numbers.clear();
  EXPECT_TRUE(run_until(io_context, [&] {
    for (const Lane lane : {Lane::kDatagram, Lane::kStream}) {
      sender->transport.send("b", lane, create_numbered_message(2));
      receiver->transport.send("a", lane, create_numbered_message(3));
    }
    return receiver->event_text.find("revoked: role=node, id=a") != std::string::npos &&
           receiver->transport.get_statistics().connection_count == 0;
  }));
  EXPECT_THAT(receiver->numbers, IsEmpty());
  EXPECT_THAT(sender->numbers, IsEmpty());
}

TEST_F(PeerSecurityTest, ControllerSendsRevocationsToNodeThatLacksThem) {
  security::RevocationList controller_revocations;
  controller_revocations.add_id("stolen");
  PeerTransportOptions options = create_peer_options("c", test::kLoopbackHost, Role::kController);
  options.revocations = &controller_revocations;
  const auto controller = create_sender(options);
  receiver->transport.update_peer(controller->info);
  pb::Message probe;
  probe.mutable_control()->mutable_probe();
  receiver->transport.send("c", Lane::kStream, probe);
  ASSERT_TRUE(run_until(io_context, [&] { return revocations.contains("stolen"); }));
  receiver->transport.send("c", Lane::kStream, probe);
  ASSERT_TRUE(run_until(io_context, [&] { return controller->numbers.size() == 2; }));
  EXPECT_EQ(controller->last_input.message.revocation_digest(),
            controller_revocations.get_digest());
}

// The receiver has just started, and reaches no controller. Only "stolen" lacks its own revocation.
class RevocationBootstrapTest : public PeerSecurityTest {
 public:
  void start_nodes(RevocationState state) {
    PeerTransportOptions options = create_peer_options("b", test::kLoopbackHost);
    options.revocations = &revocations;
    options.revocation_state = state;
    receiver = std::make_unique<TestPeer>(io_context, options);
    fleet_revocations.add_id("stolen");
    nodes["stolen"] = create_sender("stolen");
    for (const char* id : {"first", "second"}) {
      options = create_peer_options(id, test::kLoopbackHost);
      options.revocations = &fleet_revocations;
      nodes[id] = create_sender(options);
    }
  }
  // Sends in both directions until a message passes in either, or until `timeout`.
  bool exchange_messages(const NodeId& id, Duration timeout) {
    TestPeer& node = *nodes.at(id);
    return run_until(
        io_context,
        [&] {
          node.transport.send("b", Lane::kDatagram, create_numbered_message(1));
          receiver->transport.send(id, Lane::kDatagram, create_numbered_message(2));
          io_context.run_for(10ms);
          return receiver->last_input.source == id || !node.numbers.empty();
        },
        timeout);
  }
  bool learn_revocation() {
    return run_until(io_context, [&] {
      exchange_messages("first", 10ms);
      return revocations.contains("stolen");
    });
  }

  security::RevocationList fleet_revocations;
  std::map<NodeId, std::unique_ptr<TestPeer>> nodes;
};

TEST_F(RevocationBootstrapTest, NodeWithNewDiskAcceptsOnlyNodesThatAnotherHasNotRevoked) {
  start_nodes(RevocationState::kUnknown);
  EXPECT_FALSE(exchange_messages("stolen", 300ms));
  ASSERT_TRUE(learn_revocation());
  EXPECT_TRUE(exchange_messages("second", 10s));
  EXPECT_FALSE(exchange_messages("stolen", 300ms));
}

TEST_F(RevocationBootstrapTest, ListOfAnotherNodeAppliesOnlyUntilControllerAnswers) {
  start_nodes(RevocationState::kSaved);
  EXPECT_TRUE(exchange_messages("first", 10s));
  ASSERT_TRUE(learn_revocation());
  EXPECT_THAT(revocations.get_ids(), IsEmpty());
  const auto controller = create_sender("c", Role::kController);
  pb::Message response;
  response.mutable_control()->mutable_report_response()->set_degraded(true);
  controller->transport.send("b", Lane::kStream, response);
  EXPECT_FALSE(exchange_messages("stolen", 300ms));
  response.mutable_control()->mutable_report_response()->set_degraded(false);
  controller->transport.send("b", Lane::kStream, response);
  EXPECT_TRUE(exchange_messages("stolen", 10s));
}

}  // namespace
}  // namespace vmesh::net
