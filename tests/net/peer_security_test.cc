#include <gmock/gmock.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/write.hpp>

#include "net/peer_datagram.h"
#include "net/peer_framing.h"
#include "net/test_peer.h"
#include "net/tls_handshake.h"
#include "security/certificates.h"
#include "storage/file.h"
#include "support/tcp_client.h"

namespace vmesh::net {
namespace {

namespace asio = boost::asio;
using security::MutualTlsSession;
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

  // Connects as node "a", and announces the key of `sealer`.
  void announce_key(const DatagramSealer& sealer) {
    pb::PeerHandshake handshake;
    handshake.set_version(kPeerProtocolVersion);
    handshake.set_source_id("a");
    handshake.set_source_host(test::kLoopbackHost);
    handshake.set_source_port(udp_socket.local_endpoint().port());
    handshake.set_destination_id("b");
    *handshake.mutable_datagram_key() = sealer.get_key();
    tcp_socket->connect({asio::ip::address_v4::loopback(), receiver->transport.get_port()});
    start_tls_handshake(
        tcp_socket, test::get_test_authority().issue_credentials(Role::kNode, "a"),
        MutualTlsSession::Side::kClient,
        [this, handshake](std::unique_ptr<MutualTlsSession> session, const std::string&) {
          std::string records;
          session->encrypt_bytes(encode_frame(handshake) + encode_frame(create_numbered_message(0)),
                                 records);
          asio::write(*tcp_socket, asio::buffer(records));
        });
    ASSERT_TRUE(wait_for_messages(1));
    receiver->numbers.clear();
  }
  std::string seal_number(DatagramSealer& sealer, std::uint64_t number) {
    return sealer.seal_datagram(cipher, create_numbered_message(number).SerializeAsString());
  }
  void send_datagram(const std::string& bytes) {
    udp_socket.send_to(asio::buffer(bytes),
                       {asio::ip::address_v4::loopback(), receiver->transport.get_port()});
  }

  asio::io_context io_context;
  security::RevocationList revocations;
  std::unique_ptr<TestPeer> receiver = create_receiver();
  std::shared_ptr<asio::ip::tcp::socket> tcp_socket =
      std::make_shared<asio::ip::tcp::socket>(io_context);
  asio::ip::udp::socket udp_socket{io_context, {asio::ip::address_v4::loopback(), 0}};
  security::DatagramCipher cipher;
};

TEST_F(PeerSecurityTest, RejectsClientWithoutCertificate) {
  const security::OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  const security::OpenSslPointer<SSL> session(SSL_new(context.get()));
  tcp_socket->connect({asio::ip::address_v4::loopback(), receiver->transport.get_port()});
  tcp_socket->native_non_blocking(true);
  SSL_set_fd(session.get(), tcp_socket->native_handle());
  ASSERT_TRUE(run_until(io_context, [&] { return SSL_connect(session.get()) == 1; }));
  EXPECT_TRUE(wait_for_event(*receiver, "peer did not return a certificate"));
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

TEST_F(PeerSecurityTest, RejectsNodeThatClaimsAnotherId) {
  PeerTransportOptions options = create_peer_options("a", test::kLoopbackHost);
  options.self.set_id("c");
  const auto sender = create_sender(options);
  sender->transport.send("b", Lane::kStream, create_numbered_message(1));
  EXPECT_TRUE(wait_for_event(*receiver, "wrong_identity: source_id=c"));
  EXPECT_THAT(receiver->numbers, IsEmpty());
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

TEST_F(PeerSecurityTest, DropsReplayedAndForgedDatagrams) {
  DatagramSealer sealer("a", "b");
  DatagramSealer unannounced_sealer("a", "b");
  announce_key(sealer);
  const std::string first = seal_number(sealer, 1);
  std::string forged = seal_number(sealer, 2);
  forged.back() ^= 1;
  for (const std::string& bytes :
       {first, first, forged, seal_number(unannounced_sealer, 3), seal_number(sealer, 4)}) {
    send_datagram(bytes);
  }
  ASSERT_TRUE(wait_for_messages(2));
  EXPECT_THAT(receiver->numbers, ElementsAre(1, 4));
  EXPECT_EQ(receiver->transport.get_statistics().rejected_input_count, 3);
}

TEST_F(PeerSecurityTest, AcceptsDatagramsAfterTheirConnectionEnds) {
  DatagramSealer sealer("a", "b");
  announce_key(sealer);
  tcp_socket->close();
  ASSERT_TRUE(run_until(
      io_context, [&] { return receiver->transport.get_statistics().connection_count == 0; }));
  send_datagram(seal_number(sealer, 1));
  EXPECT_TRUE(wait_for_messages(1));
}

TEST_F(PeerSecurityTest, AnswersUnknownKeyWithShorterNotice) {
  DatagramSealer sealer("a", "b");
  const std::string bytes = seal_number(sealer, 1);
  send_datagram(bytes);
  ASSERT_TRUE(run_until(io_context, [&] { return udp_socket.available() > 0; }));
  std::string notice(bytes.size(), '\0');
  notice.resize(udp_socket.receive(asio::buffer(notice)));
  EXPECT_LT(notice.size(), bytes.size());
  EXPECT_TRUE(parse_datagram(notice).is_unknown_key_notice);
  EXPECT_EQ(parse_datagram(notice).key_id, sealer.get_key().id());
}

TEST_F(PeerSecurityTest, ResumesDatagramsAfterReceiverRestarts) {
  const auto sender = create_sender("a");
  const auto exchange_datagrams = [&] {
    sender->transport.send("b", Lane::kDatagram, create_numbered_message(1));
    return receiver->numbers.size() > 100 &&
           receiver->transport.get_statistics().connection_count == 2;
  };
  ASSERT_TRUE(run_until(io_context, exchange_datagrams));
  const std::uint32_t port = receiver->info.peer_port();
  receiver.reset();
  receiver = create_receiver(port);
  EXPECT_TRUE(run_until(io_context, exchange_datagrams));
}

TEST_F(PeerSecurityTest, RevocationClosesOpenConnectionsAndRefusesNewOnes) {
  const auto sender = create_sender("a");
  ASSERT_TRUE(run_until(io_context, [&] {  // Only a datagram opens the reverse connection.
    sender->transport.send("b", Lane::kDatagram, create_numbered_message(1));
    return receiver->transport.get_statistics().connection_count == 2;
  }));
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
  probe.mutable_control()->set_probe(true);
  receiver->transport.send("c", Lane::kStream, probe);
  ASSERT_TRUE(run_until(io_context, [&] { return revocations.contains("stolen"); }));
  receiver->transport.send("c", Lane::kStream, probe);
  ASSERT_TRUE(run_until(io_context, [&] { return controller->numbers.size() == 2; }));
  EXPECT_EQ(controller->last_input.message.revocation_digest(),
            controller_revocations.get_digest());
}

}  // namespace
}  // namespace vmesh::net
