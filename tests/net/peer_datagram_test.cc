#include "net/peer_datagram.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "net/test_peer.h"
#include "support/error_text.h"

namespace vmesh::net {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

class PeerDatagramTest : public testing::Test {
 public:
  PeerDatagramTest() { opener.set_key(sealer.get_key()); }

  std::string seal_number(std::uint64_t number) {
    return sealer.seal_datagram(cipher, create_numbered_message(number).SerializeAsString());
  }
  std::string get_open_error(const std::string& bytes) {
    return test::get_error_text(
        [&] { return opener.open_datagram(cipher, parse_datagram(bytes)); });
  }

  security::DatagramCipher cipher;
  DatagramSealer sealer{"a", "b"};
  DatagramOpener opener;
};

TEST_F(PeerDatagramTest, CarriesMessageWithoutRevealingIt) {
  const std::string payload = create_numbered_message(7, 32).SerializeAsString();
  const std::string bytes = sealer.seal_datagram(cipher, payload);
  EXPECT_THAT(bytes, Not(HasSubstr("xxxxxxxx")));
  EXPECT_EQ(opener.open_datagram(cipher, parse_datagram(bytes)).SerializeAsString(), payload);
}

TEST_F(PeerDatagramTest, RejectsEveryBitFlipAndTruncationWithoutAdvancingTheWindow) {
  const std::string bytes = seal_number(7);
  for (std::size_t index = 0; index < bytes.size() * 8; ++index) {
    std::string damaged = bytes;
    damaged[index / 8] = static_cast<char>(damaged[index / 8] ^ (1 << (index % 8)));
    ASSERT_NE(get_open_error(damaged), "no error") << "bit_index=" << index;
    ASSERT_NE(get_open_error(bytes.substr(0, index / 8)), "no error") << "size=" << index / 8;
  }
  EXPECT_EQ(get_open_error(bytes), "no error");
}

TEST_F(PeerDatagramTest, RejectsDatagramUnderAnotherKey) {
  EXPECT_THAT(get_open_error(DatagramSealer("a", "b").seal_datagram(cipher, "")),
              StartsWith("forged_datagram"));
}

TEST_F(PeerDatagramTest, AcceptsReorderedDatagramsExactlyOnce) {
  std::vector<std::string> datagrams(security::ReplayWindow::kSize);
  for (std::string& bytes : datagrams) bytes = seal_number(1);
  std::shuffle(datagrams.begin(), datagrams.end(), std::mt19937(1));
  for (const std::string& bytes : datagrams) ASSERT_EQ(get_open_error(bytes), "no error");
  for (const std::string& bytes : datagrams) {
    ASSERT_THAT(get_open_error(bytes), StartsWith("replayed_datagram"));
  }
}

TEST_F(PeerDatagramTest, RejectsDatagramBelowTheWindow) {
  const std::string oldest = seal_number(1);
  for (std::size_t index = 1; index < security::ReplayWindow::kSize; ++index) seal_number(1);
  ASSERT_EQ(get_open_error(seal_number(1)), "no error");
  EXPECT_THAT(get_open_error(oldest), StartsWith("replayed_datagram"));
}

TEST_F(PeerDatagramTest, KeepsWindowWhenRedialAnnouncesTheSameKey) {
  const pb::DatagramKey earlier_key = sealer.get_key();
  const std::string received = seal_number(1);
  const std::string in_flight = seal_number(2);
  ASSERT_EQ(get_open_error(received), "no error");
  opener.set_key(earlier_key);
  opener.set_key(sealer.get_key());
  EXPECT_THAT(get_open_error(received), StartsWith("replayed_datagram"));
  EXPECT_EQ(get_open_error(in_flight), "no error");
}

TEST_F(PeerDatagramTest, RejectsReplayAfterReceiverRestarts) {
  const std::string bytes = seal_number(1);
  opener = {};
  opener.set_key(sealer.get_key());
  EXPECT_THAT(get_open_error(bytes), StartsWith("replayed_datagram"));
  EXPECT_EQ(get_open_error(seal_number(2)), "no error");
}

}  // namespace
}  // namespace vmesh::net
