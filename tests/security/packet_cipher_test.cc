#include "security/packet_cipher.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>
#include <string>
#include <thread>

#include "security/dtls_session.h"
#include "support/test_authority.h"

namespace vmesh::security {
namespace {

constexpr std::string_view kHeader = "header";
constexpr std::array kBackends = {AesGcmBackend::kOpenSsl, AesGcmBackend::kLibgcrypt,
                                  AesGcmBackend::kIpsecMb};
constexpr PacketCipher::Secret kFirstSecret{{1, 2, 3}, {4, 5, 6}};
constexpr PacketCipher::Secret kSecondSecret{{7, 8, 9}, {10, 11, 12}};

std::string seal_packet(PacketCipher& cipher, std::string_view plaintext) {
  std::string packet(kHeader);
  packet.resize(kHeader.size() + plaintext.size() + PacketCipher::kOverhead);
  cipher.seal_packet(plaintext, packet);
  return packet;
}

std::optional<std::string> open_packet(PacketCipher& cipher, std::string_view packet) {
  std::array<char, 2000> buffer{};
  return std::optional<std::string>(cipher.open_packet(packet, kHeader.size(), buffer));
}

TEST(PacketCipherTest, EachBackendOpensThePacketsOfEachOther) {
  for (const AesGcmBackend sender_backend : kBackends) {
    for (const AesGcmBackend receiver_backend : kBackends) {
      PacketCipher sender(kFirstSecret, kSecondSecret, sender_backend);
      PacketCipher receiver(kSecondSecret, kFirstSecret, receiver_backend);
      for (const std::size_t size : {0, 1, 15, 16, 17, 1202, 2000}) {
        const std::string plaintext(size, 'x');
        EXPECT_EQ(open_packet(receiver, seal_packet(sender, plaintext)), plaintext);
      }
      EXPECT_FALSE(open_packet(receiver, seal_packet(sender, std::string(2001, 'x'))));
    }
  }
}

TEST(PacketCipherTest, RejectsChangedTruncatedReflectedAndReplayedPackets) {
  for (const AesGcmBackend backend : kBackends) {
    PacketCipher sender(kFirstSecret, kSecondSecret, backend);
    PacketCipher receiver(kSecondSecret, kFirstSecret, backend);
    const std::string packet = seal_packet(sender, "plaintext");
    for (std::size_t index = 0; index < packet.size(); ++index) {
      std::string changed = packet;
      changed[index] ^= 0x40;
      EXPECT_FALSE(open_packet(receiver, changed)) << "index=" << index;
      EXPECT_FALSE(open_packet(receiver, packet.substr(0, index))) << "size=" << index;
    }
    EXPECT_FALSE(open_packet(sender, packet));
    EXPECT_EQ(open_packet(receiver, packet), "plaintext");
    EXPECT_FALSE(open_packet(receiver, packet));
  }
}

TEST(PacketCipherTest, NeverRepeatsAKeyStream) {
  PacketCipher sender(kFirstSecret, kSecondSecret);
  std::set<std::string> ciphertexts;
  for (std::size_t count = 1; count <= 1000; ++count) {
    const std::string packet = seal_packet(sender, std::string(16, '\0'));
    ciphertexts.insert(packet.substr(kHeader.size() + PacketCipher::kCounterSize, 16));
    ASSERT_EQ(ciphertexts.size(), count);
  }
}

// Returns the ciphers of the client and the server.
auto run_handshake(const MutualTlsContext& credentials) {
  DtlsSession client(credentials, DtlsSession::Side::kClient, 1200);
  DtlsSession server(credentials, DtlsSession::Side::kServer, 1200);
  client.continue_handshake({});
  for (int flight = 0; flight < 2; ++flight) {
    for (const std::string& records : client.take_datagrams()) server.continue_handshake(records);
    for (const std::string& records : server.take_datagrams()) client.continue_handshake(records);
  }
  return std::pair(client.take_cipher(), server.take_cipher());
}

// The handshake threads of a node's two cores share its credentials. For ThreadSanitizer.
TEST(PacketCipherTest, TwoThreadsRunTheFirstHandshakesOfSharedCredentials) {
  for (int trial = 0; trial < 30; ++trial) {
    const auto credentials = test::get_test_authority().issue_credentials(Role::kNode, "a");
    const auto expect_handshake = [&] {
      const auto [client, server] = run_handshake(*credentials);
      EXPECT_TRUE(client && server);
    };
    const std::jthread other_thread(expect_handshake);
    expect_handshake();
  }
}

TEST(PacketCipherTest, EachHandshakeYieldsItsOwnKeysForEachDirection) {
  const auto credentials = test::get_test_authority().issue_credentials(Role::kNode, "a");
  const auto [client, server] = run_handshake(*credentials);
  const auto [other_client, other_server] = run_handshake(*credentials);
  ASSERT_TRUE(client && server && other_server);
  const std::string packet = seal_packet(*client, "request");
  EXPECT_FALSE(open_packet(*client, packet));
  EXPECT_FALSE(open_packet(*other_server, packet));
  EXPECT_EQ(open_packet(*server, packet), "request");
  EXPECT_EQ(open_packet(*client, seal_packet(*server, "reply")), "reply");
}

TEST(ReplayWindowTest, AcceptsEachCounterWithinItsSizeExactlyOnce) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> seen;
  std::uint64_t highest = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    const std::uint64_t distance = random() % (trial % 2 == 0 ? 20 : ReplayWindow::kSize + 100);
    const std::uint64_t counter = trial % 1000 == 999 ? highest + random() % 20'000
                                  : trial % 10 == 0   ? highest + distance
                                                      : highest - std::min(highest, distance);
    const bool is_new = !seen.contains(counter) && counter + ReplayWindow::kSize > highest;
    ASSERT_EQ(window.is_new(counter), is_new) << "trial=" << trial;
    if (!is_new) continue;
    window.record_counter(counter);
    seen.insert(counter);
    highest = std::max(highest, counter);
  }
}

}  // namespace
}  // namespace vmesh::security
