#include <gtest/gtest.h>

#include <array>

#include "net/tls_translator.h"
#include "security/mutual_tls_session.h"
#include "support/error_text.h"
#include "support/key_update_counter.h"
#include "support/test_authority.h"

namespace vmesh::net {
namespace {

using security::MutualTlsSession;

constexpr std::uint64_t kUsageLimit = 50'000;
constexpr int kMessageCount = 28;

// Echoes its input.
class EchoTranslator final : public IngestTranslator {
 public:
  std::optional<FramedMessage> parse_message(std::string_view& input,
                                             std::string& output) override {
    output += std::exchange(input, {});
    return std::nullopt;
  }
  void encode_message(std::uint8_t, std::string_view, std::string&) override {}
  std::vector<FramedMessage> finish_input() override { return {}; }
  [[nodiscard]] std::string_view get_opening_name() const override { return "echo"; }
};

std::string parse_records(TlsTranslator& server, std::string_view input) {
  std::string records;
  server.parse_message(input, records);
  return records;
}

class KeyUpdateTest : public testing::Test {
 protected:
  // Takes records, and returns the records of their echo.
  using Server = std::function<std::string(std::string_view)>;

  static void exchange_messages(SSL* client, const Server& run_server) {
    SSL_set_bio(client, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    std::array<char, 8192> buffer{};
    std::size_t size = 0;
    const auto exchange_records = [&] {
      BIO_read_ex(SSL_get_wbio(client), buffer.data(), buffer.size(), &size);
      const std::string records = run_server({buffer.data(), size});
      BIO_write_ex(SSL_get_rbio(client), records.data(), records.size(), &size);
    };
    for (int flight = 0; flight < 2; ++flight) {
      SSL_connect(client);
      exchange_records();
    }
    for (int index = 0; index < kMessageCount; ++index) {
      const std::string message(kUsageLimit / 10, static_cast<char>(index));
      ASSERT_EQ(SSL_write_ex(client, message.data(), message.size(), &size), 1);
      exchange_records();
      ASSERT_EQ(SSL_read_ex(client, buffer.data(), buffer.size(), &size), 1);
      ASSERT_EQ(std::string_view(buffer.data(), size), message);
    }
  }

  void expect_echo_across_key_updates(const Server& run_server) {
    const security::OpenSslPointer<SSL> client = credentials_->create_session();
    const test::KeyUpdateCounter counter(client.get());
    exchange_messages(client.get(), run_server);
    EXPECT_EQ(counter.get_received_count(), 5);  // Five echoes reach the limit.
  }

  security::MutualTlsPointer credentials_ =
      test::get_test_authority().issue_credentials(security::Role::kNode, "a");
};

TEST_F(KeyUpdateTest, MutualTlsSessionUpdatesKeysAtUsageLimit) {
  MutualTlsSession server(*credentials_, MutualTlsSession::Side::kServer, kUsageLimit);
  expect_echo_across_key_updates([&](std::string_view input) {
    if (!server.is_established()) return server.continue_handshake(input);
    std::string buffer(input.size() + MutualTlsSession::kMaxHeldSize, '\0');
    std::string records;
    server.encrypt_bytes(server.decrypt_bytes(input, buffer), records);
    return records;
  });
}

TEST_F(KeyUpdateTest, IngestSessionUpdatesKeysAtUsageLimit) {
  TlsTranslator server(credentials_->create_session(), std::make_unique<EchoTranslator>(),
                       kUsageLimit);
  expect_echo_across_key_updates(std::bind_front(parse_records, std::ref(server)));
}

TEST_F(KeyUpdateTest, Tls12IngestSessionEndsAtUsageLimitUnlessItUsesChaCha20) {
  for (const std::string cipher : {"AESGCM", "CHACHA20"}) {
    const auto create_session = [&] {
      security::OpenSslPointer<SSL> session = credentials_->create_session();
      SSL_set_min_proto_version(session.get(), TLS1_2_VERSION);
      SSL_set_max_proto_version(session.get(), TLS1_2_VERSION);
      SSL_set_cipher_list(session.get(), cipher.c_str());
      return session;
    };
    TlsTranslator server(create_session(), std::make_unique<EchoTranslator>(), kUsageLimit);
    const auto run_client = [&] {
      exchange_messages(create_session().get(), std::bind_front(parse_records, std::ref(server)));
    };
    EXPECT_EQ(
        test::get_error_text(run_client).starts_with("tls_failed: the connection has reached"),
        cipher == "AESGCM");
  }
}

}  // namespace
}  // namespace vmesh::net
