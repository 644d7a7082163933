#include "net/ingest_framing.h"

#include <gtest/gtest.h>

#include <random>

#include "core/error.h"

namespace vmesh::net {
namespace {

using namespace std::string_view_literals;

TEST(IngestParserTest, EncodesBigEndianLengthOfTypeAndBody) {
  EXPECT_EQ(encode_ingest_message(ingest::kFrame, "xy"), "\0\0\0\3\3xy"sv);
}

TEST(IngestParserTest, ReturnsSameMessagesForEverySplitOfStream) {
  std::mt19937 random(1);
  std::string stream;
  for (int index = 0; index < 100; ++index) {
    stream += encode_ingest_message(random() % 256, std::string(index % 7 * 5, 'a' + index % 26));
  }
  for (std::size_t max_read_size = 1; max_read_size < 100; ++max_read_size) {
    IngestParser parser;
    std::string parsed;
    for (std::string_view rest = stream; !rest.empty();) {
      std::string_view input = rest.substr(0, 1 + random() % max_read_size);
      rest.remove_prefix(input.size());
      while (const auto message = parser.parse_message(input)) {
        parsed += encode_ingest_message(message->type, message->body);
      }
    }
    ASSERT_EQ(parsed, stream) << "max_read_size=" << max_read_size;
  }
}

TEST(IngestParserTest, RejectsBadLengthBeforeTypeArrivesAndStaysFailed) {
  for (std::string_view input : {"\0\0\0\0"sv, "\0\x40\0\x0a"sv, "\xff\xff\xff\xff"sv}) {
    IngestParser parser;
    EXPECT_THROW((void)parser.parse_message(input), Error);
    input = "\0\0\0\1\5"sv;
    EXPECT_THROW((void)parser.parse_message(input), Error);
  }
}

TEST(IngestParserTest, AppliesSmallerLimitOnlyToFirstMessage) {
  const std::string large =
      encode_ingest_message(ingest::kFrame, std::string(kMaxIngestMessageSize - 1, 'x'));
  std::string_view input = large;
  EXPECT_THROW((void)IngestParser(ingest::kMaxHelloSize).parse_message(input), Error);

  const std::string stream = encode_ingest_message(ingest::kHello, "{}") + large;
  input = stream;
  IngestParser parser(ingest::kMaxHelloSize);
  EXPECT_TRUE(parser.parse_message(input));
  EXPECT_TRUE(parser.parse_message(input));
  EXPECT_TRUE(input.empty());
}

}  // namespace
}  // namespace vmesh::net
