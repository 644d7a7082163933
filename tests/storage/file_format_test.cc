#include "storage/file_format.h"

#include <gmock/gmock.h>

#include "core/digest.h"
#include "support/error_text.h"

namespace vmesh::storage {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr std::uint64_t kSalt = 42;
constexpr SegmentKey kKey{{0xabc, 2}, 1841};

void append_batch(std::string& file, std::string_view entry, std::uint64_t salt = kSalt) {
  std::string body;
  append_wal_entry(body, entry);
  file += encode_wal_batch_header(salt, file.size(), body) + body;
}

std::string flip_bit(std::string bytes, std::size_t bit_index) {
  bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ (1 << (bit_index % 8)));
  return bytes;
}

std::vector<std::string> decode_entries(std::string_view file) {
  return decode_wal_file(file).value_or(WalContent{}).entries;
}

TEST(WalFormatTest, EveryTruncationYieldsTheCompleteBatches) {
  std::string file = encode_wal_header({kSalt});
  std::vector<std::string> expected;
  std::size_t size = 0;
  for (const char* entry : {"first", "", "third"}) {
    append_batch(file, entry);
    for (; size < file.size(); ++size) ASSERT_EQ(decode_entries(file.substr(0, size)), expected);
    expected.emplace_back(entry);
  }
  EXPECT_EQ(decode_entries(file), expected);
}

TEST(WalFormatTest, EveryBitFlipIsCorruptionExceptInTheLastBatch) {
  std::string file = encode_wal_header({kSalt});
  append_batch(file, "first");
  const std::size_t last_batch_offset = file.size();
  append_batch(file, "last");
  for (std::size_t bit_index = 0; bit_index < file.size() * 8; ++bit_index) {
    const std::string damaged = flip_bit(file, bit_index);
    if (bit_index / 8 >= last_batch_offset) {
      ASSERT_THAT(decode_entries(damaged), ElementsAre("first")) << bit_index;
    } else {
      ASSERT_THAT(test::get_error_text([&] { return decode_entries(damaged); }),
                  StartsWith("corrupt_file"))
          << bit_index;
    }
  }
}

TEST(WalFormatTest, BatchInsideTornEntryIsNotMistakenForCorruption) {
  std::string file = encode_wal_header({kSalt});
  append_batch(file, "first");
  const std::string embedded_batch = file.substr(kWalHeaderSize);
  append_batch(file, embedded_batch + "padding");
  file.pop_back();
  EXPECT_THAT(decode_entries(file), ElementsAre("first"));
}

TEST(WalFormatTest, IgnoresBatchWithAnotherSalt) {
  std::string file = encode_wal_header({kSalt});
  append_batch(file, "foreign", kSalt + 1);
  EXPECT_THAT(decode_entries(file), testing::IsEmpty());
}

TEST(WalFormatTest, RejectsReferenceBeyondTheEarlierBatches) {
  for (const std::uint64_t offset : {kWalHeaderSize - 3, kWalHeaderSize + 1, ~std::size_t{0}}) {
    std::string body;
    append_wal_entry(body, "data", std::array{Reference{0, 4, kSalt, offset}});
    const std::string file =
        encode_wal_header({kSalt}) + encode_wal_batch_header(kSalt, kWalHeaderSize, body) + body;
    EXPECT_THAT(test::get_error_text([&] { return decode_entries(file); }),
                StartsWith("corrupt_file"));
  }
}

TEST(WalFormatTest, ReaderOfVersion1RefusesTheFile) {
  EXPECT_THAT(
      test::get_error_text([] { return decode_file_header(kWalMagic, encode_wal_header({}), 1); }),
      StartsWith("unsupported_format"));
}

TEST(SegmentFormatTest, RejectsEveryBitFlipEveryTruncationAndAnotherKey) {
  pb::SegmentInfo info;
  info.set_size(4);
  info.set_digest(compute_digest("body"));
  const std::string file = encode_segment_header(kKey, info) + "body";
  EXPECT_EQ(decode_segment_file(kKey, file).body(), "body");
  const auto decode = [](const SegmentKey& key, const std::string& bytes) {
    return test::get_error_text([&] { return decode_segment_file(key, bytes); });
  };
  for (std::size_t bit_index = 0; bit_index < file.size() * 8; ++bit_index) {
    ASSERT_THAT(decode(kKey, flip_bit(file, bit_index)), StartsWith("corrupt_file"));
    ASSERT_THAT(decode(kKey, file.substr(0, bit_index / 8)), StartsWith("corrupt_file"));
  }
  EXPECT_THAT(decode({kKey.log_id, 1842}, file), StartsWith("corrupt_file"));
}

TEST(FileNameTest, ParsesOnlyCanonicalNames) {
  EXPECT_EQ(parse_segment_file_name("0000000000000abc-2-1841.seg"), kKey);
  EXPECT_EQ(parse_wal_file_name("00000000000000000007.wal"), 7);
  EXPECT_EQ(parse_extent_file_name("00000000000000ff.ext"), 255);
  const std::string reference_name =
      "0000000000000abc-2-1841.5000.0000000000000001.00000000000000ff.ref";
  const ReferenceFileName parsed =
      parse_reference_file_name(reference_name).value_or(ReferenceFileName{});
  EXPECT_EQ(parsed.key, kKey);
  EXPECT_EQ(parsed.size, 5000);
  EXPECT_THAT(parsed.extent_ids, ElementsAre(1, 255));
  EXPECT_FALSE(parse_reference_file_name(reference_name + ".tmp"));
  for (const char* name : {"", "abc-2-1841.seg", "0000000000000abc-2-1841.seg.tmp", "7.wal",
                           "ff.ext", "0000000000000abc-2-1841.5000..ref"}) {
    EXPECT_FALSE(parse_reference_file_name(name)) << name;
    EXPECT_FALSE(parse_extent_file_name(name)) << name;
    EXPECT_FALSE(parse_segment_file_name(name)) << name;
    EXPECT_FALSE(parse_wal_file_name(name)) << name;
  }
}

}  // namespace
}  // namespace vmesh::storage
