#include "link/message.h"

#include <gtest/gtest.h>

#include <random>

#include "core/error.h"

namespace vmesh::link {
namespace {

std::string flatten_message(const OutgoingMessage& message) {
  return message.payload.copy_bytes() + message.envelope;
}

TEST(MessageTest, ReadsAnyRangeAcrossPieces) {
  std::mt19937_64 random(1);
  const auto bytes = std::make_shared<const std::string>("abcdefghijklmnopqrstuvwxyz");
  for (int trial = 0; trial < 1000; ++trial) {
    OutgoingMessage message{.envelope = "ENVELOPE", .payload = Payload(bytes)};
    for (auto count = random() % 5; count > 0; --count) {
      message.payload.append_piece(std::string_view(*bytes).substr(random() % 20, random() % 6));
    }
    const std::size_t offset = random() % message.get_size();
    const std::size_t size = random() % (message.get_size() - offset + 1);
    std::string buffer;
    ASSERT_EQ(message.read_bytes(offset, size, buffer),
              flatten_message(message).substr(offset, size));
  }
}

TEST(MessageTest, MovesThePayloadIntoItsFieldWithoutACopy) {
  SendMessage send{.lane = Lane::kBulk, .payload = Payload(std::string(5000, 'x'))};
  send.message.mutable_delivery()->mutable_chunk_push()->set_sequence(7);
  const OutgoingMessage outgoing = encode_message(send);
  EXPECT_EQ(outgoing.payload.get_pieces()[0].data(), send.payload.get_pieces()[0].data());
  std::string bytes = flatten_message(outgoing);
  const void* address = bytes.data();
  const pb::Message message = decode_message(std::move(bytes));
  EXPECT_EQ(message.delivery().chunk_push().sequence(), 7);
  EXPECT_EQ(message.delivery().chunk_push().payload(), std::string(5000, 'x'));
  EXPECT_EQ(message.delivery().chunk_push().payload().data(), address);
}

TEST(MessageTest, RejectsBadTrailerBadEnvelopeAndUnexpectedPayload) {
  using std::string_literals::operator""s;
  for (const std::string& bytes : {""s, "\0\0\0"s, "\0\0\0\1"s, "\xff\0\0\0\1"s, "x\0\0\0\0"s}) {
    EXPECT_THROW((void)decode_message(bytes), Error);
  }
  EXPECT_EQ(decode_message("\0\0\0\0"s).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace vmesh::link
