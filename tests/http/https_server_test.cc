#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "http/viewer_server.h"
#include "http/worker.h"
#include "support/blocking_queue.h"
#include "support/key_update_counter.h"
#include "support/tcp_client.h"
#include "support/temporary_directory.h"
#include "support/tls_client.h"

namespace vmesh::http {
namespace {

using security::OpenSslPointer;
using test::TcpClient;
using test::TlsClient;
using testing::EndsWith;
using testing::HasSubstr;

std::string format_request(std::string_view fields, std::string_view path = "720p/5.seg") {
  return fmt::format("GET /live/a/{} HTTP/1.1\r\nHost: test\r\n{}\r\n", path, fields);
}

std::string create_client_hello() {
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  const OpenSslPointer<SSL> session(SSL_new(context.get()));
  SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(session.get());
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(SSL_get_wbio(session.get()), &data));
  return {data, size};
}

// Returns whether the server closes or resets the connection without sending a byte.
bool is_closed_without_reply(TcpClient& client) {
  try {
    client.read_bytes(1);
    return false;
  } catch (const Error& error) {
    return error.get_code() == "closed";
  } catch (const boost::system::system_error&) {
    return true;
  }
}

class HttpsServerTest : public testing::Test {
 protected:
  void start_server(ViewerServerOptions options = {}) {
    std::mt19937 random(1);
    for (char& byte : *segment_) byte = static_cast<char>(random());
    security::write_credentials({authority_file_, directory_.get_path() / "ca.key"}, authority_);
    security::write_credentials(paths_, security::issue_certificate(authority_, {"first"}));
    options.host = test::kLoopbackHost;
    options.tls.paths = paths_;
    options.tls.reload_interval = 10ms;
    options.tls.reload_handler = [this](const std::string& error) { reload_errors_.push(error); };
    server_ = std::make_unique<ViewerServer>(options, [this](const ViewerRequest& request) {
      if (request.kind != ViewerRequest::Kind::kJoin) {
        return server_->execute({request.request_id, 200, segment_, "tag"});
      }
      if (join_observer_) join_observer_();
      server_->execute({request.request_id, 200,
                        std::make_shared<std::string>(request.secure ? "secure" : "plain")});
    });
  }

  bool wait_for_connection_count(std::uint64_t expected) {
    return test::wait_until([&] { return server_->get_statistics().connection_count == expected; });
  }

  std::unique_ptr<TlsClient> connect_client(SSL_SESSION* session = nullptr,
                                            const std::function<void(SSL*)>& configure = {}) {
    return std::make_unique<TlsClient>(server_->get_https_port(), authority_file_, session,
                                       configure);
  }

  std::string get_certificate_subject() {
    std::array<char, 64> text{};
    return X509_NAME_oneline(
        X509_get_subject_name(SSL_get0_peer_certificate(connect_client()->get_tls())), text.data(),
        text.size());
  }

  std::chrono::days get_remaining_validity() {
    return std::chrono::round<std::chrono::days>(server_->find_tls_context()->get_expiry_time() -
                                                 std::chrono::system_clock::now());
  }

  void wait_for_reload_error(std::string_view expected) {
    while (reload_errors_.pop().find(expected) == std::string::npos) {
    }
  }

  const std::string join_request_ = format_request("Connection: close\r\n", "index.m3u8");
  test::TemporaryDirectory directory_;
  std::filesystem::path authority_file_ = directory_.get_path() / "ca.pem";
  security::CredentialPaths paths_{directory_.get_path() / "node.pem",
                                   directory_.get_path() / "node.key"};
  security::Credentials authority_ = security::create_authority("authority");
  std::shared_ptr<std::string> segment_ = std::make_shared<std::string>(750'001, '\0');
  test::BlockingQueue<std::string> reload_errors_;
  std::function<void()> join_observer_;  // Runs on the server's thread.
  std::unique_ptr<ViewerServer> server_;
};

TEST_F(HttpsServerTest, AnswersPipelinedRangesThroughPartialWrites) {
  start_server();
  constexpr std::size_t kRequestCount = 120;  // More input than one read takes.
  std::string requests;
  const auto get_size = [](std::size_t index) { return index % 20 == 0 ? 700'000 : index * 67; };
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    requests +=
        format_request(fmt::format("Range: bytes={}-{}\r\n", index, index + get_size(index) - 1));
  }
  const std::string responses = connect_client()->exchange_bytes(requests + join_request_);
  std::size_t offset = 0;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(responses.substr(offset, 12), "HTTP/1.1 206") << index;
    offset = responses.find("\r\n\r\n", offset) + 4;
    ASSERT_EQ(responses.compare(offset, get_size(index), *segment_, index, get_size(index)), 0);
    offset += get_size(index);
  }
  EXPECT_THAT(responses.substr(offset), EndsWith("\r\n\r\nsecure"));
}

TEST_F(HttpsServerTest, KeepsOrderOfSmallResponsesThatFillTheSocket) {
  start_server();
  constexpr std::size_t kRequestCount = 400;  // The responses exceed kTlsBatchSize.
  constexpr std::size_t kBodySize = 2000;
  std::string requests;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    requests += format_request(fmt::format("Range: bytes={}-{}\r\n", index, index + kBodySize - 1));
  }
  const std::string responses = connect_client()->exchange_bytes(requests + join_request_);
  std::size_t offset = 0;
  for (std::size_t index = 0; index < kRequestCount; ++index, offset += kBodySize) {
    ASSERT_EQ(responses.substr(offset, 12), "HTTP/1.1 206") << index;
    offset = responses.find("\r\n\r\n", offset) + 4;
    ASSERT_EQ(responses.compare(offset, kBodySize, *segment_, index, kBodySize), 0) << index;
  }
  EXPECT_THAT(responses.substr(offset), EndsWith("\r\n\r\nsecure"));
}

TEST_F(HttpsServerTest, SendsPacedSegmentIntactOverTlsAndFromFile) {
  start_server({.uplink_bps = 50'000'000});
  EXPECT_TRUE(connect_client()
                  ->exchange_bytes(format_request("Connection: close\r\n"))
                  .ends_with(*segment_));
  TcpClient client(server_->get_port());
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(client.fetch_target("/live/a/720p/5.seg").body == *segment_) << index;
  }
}

TEST_F(HttpsServerTest, ResumesSessionFromTicketAndAcceptsKeyUpdate) {
  start_server();
  const auto first = connect_client();
  EXPECT_THAT(first->exchange_bytes(join_request_), EndsWith("secure"));
  const auto second = connect_client(SSL_get0_session(first->get_tls()));
  EXPECT_EQ(SSL_session_reused(second->get_tls()), 1);
  ASSERT_EQ(SSL_key_update(second->get_tls(), SSL_KEY_UPDATE_REQUESTED), 1);
  EXPECT_THAT(second->exchange_bytes(join_request_), EndsWith("secure"));
}

TEST_F(HttpsServerTest, AcceptsButIssuesNoTicketsWhileShortOfCpu) {
  start_server();
  const auto first = connect_client();
  EXPECT_THAT(first->exchange_bytes(join_request_), EndsWith("secure"));
  server_->set_limits({.egress_bps = 1e12, .cores = 1, .is_short_of_cpu = true});
  const auto second = connect_client();
  EXPECT_THAT(second->exchange_bytes(join_request_), EndsWith("secure"));
  EXPECT_EQ(SSL_SESSION_has_ticket(SSL_get0_session(second->get_tls())), 0);
  EXPECT_EQ(SSL_session_reused(connect_client(SSL_get0_session(first->get_tls()))->get_tls()), 1);
}

TEST_F(HttpsServerTest, AcceptsOnlyCheapKeyExchangeGroups) {
  start_server();
  const auto connect_with_group = [&](const char* name) {
    return connect_client(nullptr, [name](SSL* tls) { SSL_set1_groups_list(tls, name); });
  };
  for (const char* name : {"X25519", "P-256"}) EXPECT_NO_THROW(connect_with_group(name)) << name;
  for (const char* name : {"ffdhe2048", "ffdhe8192", "P-384", "P-521", "X448"}) {
    EXPECT_THROW(connect_with_group(name), Error) << name;
  }
}

TEST_F(HttpsServerTest, ServesAndResumesTls12OnlyWithAeadCiphers) {
  start_server();
  const auto connect_with_cipher = [&](const char* name, SSL_SESSION* session = nullptr) {
    return connect_client(session, [name](SSL* tls) {
      SSL_set_max_proto_version(tls, TLS1_2_VERSION);
      SSL_set_cipher_list(tls, name);
    });
  };
  const std::string request = format_request("Connection: close\r\n");
  for (const char* name : {"ECDHE-ECDSA-AES128-GCM-SHA256", "ECDHE-ECDSA-AES256-GCM-SHA384",
                           "ECDHE-ECDSA-CHACHA20-POLY1305"}) {
    const auto first = connect_with_cipher(name);
    EXPECT_TRUE(first->exchange_bytes(request).ends_with(*segment_)) << name;
    const auto second = connect_with_cipher(name, SSL_get0_session(first->get_tls()));
    EXPECT_EQ(SSL_session_reused(second->get_tls()), 1) << name;
    EXPECT_TRUE(second->exchange_bytes(request).ends_with(*segment_)) << name;
  }
  EXPECT_THROW(connect_with_cipher("ECDHE-ECDSA-AES128-SHA256"), Error);
}

TEST_F(HttpsServerTest, UpdatesKeysWithinResponseAtUsageLimit) {
  start_server({.tls = {.key_usage_limit = 100'000}});
  const auto client = connect_client();
  const test::KeyUpdateCounter counter(client->get_tls());
  EXPECT_TRUE(client->exchange_bytes(format_request("Connection: close\r\n")).ends_with(*segment_));
  EXPECT_THAT(counter.get_received_count(), testing::AllOf(testing::Ge(2), testing::Le(7)));
}

TEST_F(HttpsServerTest, ClosesTls12ConnectionAfterResponseAtUsageLimit) {
  start_server({.tls = {.key_usage_limit = 100'000}});
  const auto client =
      connect_client(nullptr, [](SSL* tls) { SSL_set_max_proto_version(tls, TLS1_2_VERSION); });
  const std::string responses = client->exchange_bytes(format_request("") + format_request(""));
  EXPECT_GT(responses.find("Connection: close"), segment_->size());
  EXPECT_TRUE(responses.ends_with("Connection: close\r\n\r\n" + *segment_));
}

TEST_F(HttpsServerTest, SendsRangeIntactWithoutBudgetForHeldBodies) {
  start_server({.max_held_body_size = 0});
  EXPECT_TRUE(connect_client()
                  ->exchange_bytes(format_request("Range: bytes=7-700006\r\nConnection: close\r\n"))
                  .ends_with("\r\n\r\n" + segment_->substr(7, 700'000)));
}

TEST_F(HttpsServerTest, RefusesTicketAfterKeyLifetimeAndKeepsCertificateWithoutFiles) {
  start_server({.tls = {.ticket_key_lifetime = 50ms}});
  std::filesystem::remove(paths_.certificate_file);
  const auto first = connect_client();
  EXPECT_THAT(first->exchange_bytes(join_request_), EndsWith("secure"));
  EXPECT_TRUE(test::wait_until([&] {
    // OpenSSL offers a session object only once.
    const OpenSslPointer<SSL_SESSION> session(SSL_SESSION_dup(SSL_get0_session(first->get_tls())));
    return SSL_session_reused(connect_client(session.get())->get_tls()) == 0;
  }));
  EXPECT_EQ(get_certificate_subject(), "/CN=first");
}

TEST_F(HttpsServerTest, KeepsCertificateUntilValidReplacementArrives) {
  start_server();
  const auto old_client = connect_client();
  test::write_file(paths_.certificate_file,
                   security::issue_certificate(authority_, {"no-key"}).certificate_pem);
  wait_for_reload_error("key values mismatch");
  test::write_file(paths_.certificate_file, "not PEM");
  wait_for_reload_error("cannot load a PEM certificate chain");
  security::write_credentials(
      paths_, security::issue_certificate(
                  authority_, {.common_name = "expired", .validity = std::chrono::days(-1)}));
  wait_for_reload_error("has expired");
  EXPECT_EQ(get_certificate_subject(), "/CN=first");
  EXPECT_EQ(get_remaining_validity(), std::chrono::days(825));
  security::write_credentials(
      paths_, security::issue_certificate(
                  authority_, {.common_name = "second", .validity = std::chrono::days(7)}));
  while (!reload_errors_.pop().empty()) {
  }
  EXPECT_EQ(get_certificate_subject(), "/CN=second");
  EXPECT_EQ(get_remaining_validity(), std::chrono::days(7));
  EXPECT_THAT(old_client->exchange_bytes(join_request_), EndsWith("secure"));
}

TEST_F(HttpsServerTest, ExplainsPlainHttpAndClosesOnGarbage) {
  start_server();
  const auto response = TcpClient(server_->get_https_port()).fetch_target("/live/a/index.m3u8");
  EXPECT_EQ(response.status, 400);
  EXPECT_THAT(response.body, HasSubstr("https_required"));
  TcpClient client(server_->get_https_port());
  client.send_bytes(*segment_);
  EXPECT_THAT(client.read_until_closed(), testing::Not(HasSubstr("HTTP")));
  EXPECT_THAT(connect_client()->exchange_bytes(join_request_), EndsWith("secure"));
}

TEST_F(HttpsServerTest, ClosesIncompleteHandshakeAfterTimeout) {
  start_server({.handshake_timeout = 50ms});
  TcpClient client(server_->get_https_port());
  client.send_bytes("\x16\x03\x01");
  EXPECT_EQ(client.read_until_closed(), "");
}

TEST_F(HttpsServerTest, DoesNotExtendHandshakeTimeoutForTricklingClient) {
  start_server({.handshake_timeout = 100ms});
  TcpClient client(server_->get_https_port());
  // A record of 16 KiB, of which the loop sends a small part.
  client.send_bytes(std::string_view("\x16\x03\x01\x40\x00", 5));
  int sent_size = 0;
  for (; sent_size < 1000 && !client.wait_for_input(10ms); ++sent_size) client.send_bytes("x");
  EXPECT_LT(sent_size, 1000);
  EXPECT_TRUE(is_closed_without_reply(client));
}

TEST_F(HttpsServerTest, SkipsKeyExchangeForClientThatHasClosed) {
  start_server();
  server_->set_frozen(true);
  TcpClient client(server_->get_https_port());
  client.send_bytes(create_client_hello());
  client.shut_down_output();
  server_->set_frozen(false);
  EXPECT_TRUE(is_closed_without_reply(client));
}

TEST_F(HttpsServerTest, ServesAdmittedViewerAndNewestHandshakesAheadOfHandshakeBacklog) {
  constexpr std::size_t kBacklogCount = 350;
  std::deque<TcpClient> clients;
  test::BlockingQueue<std::vector<bool>> observations;
  join_observer_ = [&] {
    std::vector<bool> replies;
    replies.reserve(clients.size());
    for (TcpClient& client : clients) replies.push_back(client.wait_for_input(0ms));
    observations.push(std::move(replies));
  };
  start_server({.handshake_timeout = 60s, .max_handshake_wait = 60s});
  TcpClient admitted(server_->get_port());
  while (clients.size() < kBacklogCount) clients.emplace_back(server_->get_https_port());
  ASSERT_TRUE(wait_for_connection_count(kBacklogCount + 1));
  server_->set_frozen(true);
  const std::string hello = create_client_hello();
  for (TcpClient& client : clients) client.send_bytes(hello);
  admitted.send_request("GET", "/live/a/index.m3u8");
  server_->set_frozen(false);
  const std::vector<bool> replies = observations.pop();
  EXPECT_LT(std::ranges::count(replies, true), kBacklogCount / 2);
  EXPECT_GT(std::count(replies.begin() + kBacklogCount / 2, replies.end(), true), 0);
  EXPECT_EQ(admitted.read_response().body, "plain");
  for (TcpClient& client : clients) EXPECT_EQ(client.read_bytes(1), "\x16");
}

TEST_F(HttpsServerTest, ClosesAndCountsAHandshakeThatHasWaitedTooLong) {
  start_server({.max_handshake_wait = 0s});
  server_->set_frozen(true);
  TcpClient client(server_->get_https_port());
  client.send_bytes(create_client_hello());
  server_->set_frozen(false);
  EXPECT_TRUE(is_closed_without_reply(client));
  EXPECT_EQ(server_->get_statistics().closed_handshake_total, 1);
}

TEST_F(HttpsServerTest, SharesConnectionLimitBetweenPortsAndKeepsServingAdmittedViewers) {
  start_server({.thread_count = 2, .max_connection_count = 2, .handshake_timeout = 60s});
  TcpClient plain_viewer(server_->get_port());
  auto secure_viewer = connect_client();
  ASSERT_TRUE(wait_for_connection_count(2));
  EXPECT_THAT(connect_client()->exchange_bytes(join_request_), HasSubstr("limit of 2 viewer"));
  ASSERT_TRUE(wait_for_connection_count(2));

  std::deque<TcpClient> silent_clients;
  while (silent_clients.size() < kMaxRefusedCount) {
    silent_clients.emplace_back(server_->get_https_port());
  }
  ASSERT_TRUE(wait_for_connection_count(2 + kMaxRefusedCount));
  for (const std::uint16_t port : {server_->get_port(), server_->get_https_port()}) {
    EXPECT_EQ(TcpClient(port).read_until_closed(), "");
  }
  EXPECT_TRUE(plain_viewer.fetch_target("/live/a/720p/5.seg").body == *segment_);
  EXPECT_TRUE(
      secure_viewer->exchange_bytes(format_request("Connection: close\r\n")).ends_with(*segment_));

  silent_clients.clear();
  secure_viewer.reset();
  ASSERT_TRUE(wait_for_connection_count(1));
  EXPECT_THAT(connect_client()->exchange_bytes(join_request_), EndsWith("secure"));
}

TEST_F(HttpsServerTest, PlainPortSendsRangesOfPopularSegmentFromFile) {
  start_server();
  TcpClient client(server_->get_port());
  EXPECT_EQ(client.fetch_target("/live/a/index.m3u8").body, "plain");
  for (std::size_t offset = 0; offset < 60'000; offset += 9'999) {
    const auto response =
        client.fetch_target("/live/a/720p/5.seg", fmt::format("Range: bytes={}-\r\n", offset));
    EXPECT_TRUE(response.body == segment_->substr(offset)) << offset;
  }
}

}  // namespace
}  // namespace vmesh::http
