#include "net/peer_framing.h"

#include <gmock/gmock.h>

#include <random>

#include "net/test_peer.h"
#include "support/error_text.h"

namespace vmesh::net {
namespace {

using testing::StartsWith;

pb::PeerHandshake create_handshake() {
  pb::PeerHandshake handshake;
  handshake.set_version(kPeerProtocolVersion);
  handshake.set_source_id("a");
  handshake.set_source_host("127.0.0.2");
  handshake.set_source_port(7100);
  handshake.set_destination_id("b");
  return handshake;
}

std::vector<std::uint64_t> decode_numbers(StreamDecoder& decoder, std::string_view bytes) {
  std::vector<std::uint64_t> numbers;
  decoder.decode_bytes(
      bytes, {[](const pb::PeerHandshake&) {},
              [&](const pb::Message& message) { numbers.push_back(message.channel_id()); }});
  return numbers;
}

std::string get_stream_error(std::string_view bytes) {
  StreamDecoder decoder("a", "b");
  return test::get_error_text([&] { return decode_numbers(decoder, bytes); });
}

TEST(PeerFramingTest, DecodesSameMessagesForAnySplitOfTheStream) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::string stream = encode_frame(create_handshake());
    std::vector<std::uint64_t> expected;
    for (std::uint64_t number = 0; number < 20; ++number) {
      stream += encode_frame(create_numbered_message(number, random() % 3 * (random() % 1000)));
      expected.push_back(number);
    }
    StreamDecoder decoder("a", "b");
    std::vector<std::uint64_t> actual;
    for (std::size_t offset = 0; offset < stream.size();) {
      const std::string part = stream.substr(offset, random() % (2 + seed * 10));
      for (const auto number : decode_numbers(decoder, part)) actual.push_back(number);
      offset += part.size();
    }
    ASSERT_EQ(actual, expected) << "seed=" << seed;
  }
}

TEST(PeerFramingTest, RejectsHandshakeWhoseIdsDifferFromTheCertificates) {
  pb::PeerHandshake handshake = create_handshake();
  handshake.set_destination_id("c");
  EXPECT_THAT(get_stream_error(encode_frame(handshake)), StartsWith("wrong_destination"));
  handshake.set_source_id("c");
  EXPECT_EQ(get_stream_error(encode_frame(handshake)),
            "wrong_identity: source_id=c, but the certificate has id=a");
}

TEST(PeerFramingTest, RejectsLargeFirstFrameFromItsHeaderAlone) {
  const std::string frame = encode_frame(create_numbered_message(1, kMaxHandshakeSize));
  EXPECT_THAT(get_stream_error(frame.substr(0, kFrameHeaderSize)), StartsWith("frame_too_large"));
}

TEST(PeerFramingTest, RejectsHandshakeWithOtherVersionOrInvalidAddress) {
  pb::PeerHandshake handshake = create_handshake();
  handshake.set_source_host("not an address");
  EXPECT_THAT(get_stream_error(encode_frame(handshake)), StartsWith("bad_handshake"));
  handshake.set_version(1);
  EXPECT_EQ(get_stream_error(encode_frame(handshake)),
            "unsupported_version: version=1, expected 2");
}

}  // namespace
}  // namespace vmesh::net
