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
  StreamDecoder decoder("b");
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
    StreamDecoder decoder("b");
    std::vector<std::uint64_t> actual;
    for (std::size_t offset = 0; offset < stream.size();) {
      const std::string part = stream.substr(offset, random() % (2 + seed * 10));
      for (const auto number : decode_numbers(decoder, part)) actual.push_back(number);
      offset += part.size();
    }
    ASSERT_EQ(actual, expected) << "seed=" << seed;
  }
}

TEST(PeerFramingTest, RejectsEveryBitFlipInStream) {
  const std::string stream =
      encode_frame(create_handshake()) + encode_frame(create_numbered_message(1, 10));
  ASSERT_EQ(get_stream_error(stream), "no error");
  for (std::size_t index = 0; index < stream.size() * 8; ++index) {
    std::string damaged = stream;
    damaged[index / 8] = static_cast<char>(damaged[index / 8] ^ (1 << (index % 8)));
    ASSERT_THAT(get_stream_error(damaged), StartsWith("bad_")) << "bit_index=" << index;
  }
}

TEST(PeerFramingTest, RejectsLargeFirstFrameFromItsHeaderAlone) {
  const std::string frame = encode_frame(create_numbered_message(1, kMaxHandshakeSize));
  EXPECT_THAT(get_stream_error(frame.substr(0, kFrameHeaderSize)), StartsWith("frame_too_large"));
}

TEST(PeerFramingTest, RejectsHandshakeWithOtherVersionOrInvalidAddress) {
  pb::PeerHandshake handshake = create_handshake();
  handshake.set_source_host("not an address");
  EXPECT_THAT(get_stream_error(encode_frame(handshake)), StartsWith("bad_handshake"));
  handshake.set_version(2);
  EXPECT_EQ(get_stream_error(encode_frame(handshake)),
            "unsupported_version: version=2, expected 1");
}

TEST(PeerFramingTest, RejectsEveryBitFlipAndTruncationOfDatagram) {
  const std::string datagram = encode_datagram("a", "b", create_numbered_message(7));
  EXPECT_EQ(parse_datagram(datagram, "b").source, "a");
  EXPECT_EQ(parse_datagram(datagram, "b").message.channel_id(), 7);
  for (std::size_t index = 0; index < datagram.size() * 8; ++index) {
    std::string damaged = datagram;
    damaged[index / 8] = static_cast<char>(damaged[index / 8] ^ (1 << (index % 8)));
    ASSERT_THROW(static_cast<void>(parse_datagram(damaged, "b")), Error);
    ASSERT_THROW(static_cast<void>(parse_datagram(datagram.substr(0, index / 8), "b")), Error);
  }
}

}  // namespace
}  // namespace vmesh::net
