#include "storage/indexed_file.h"

#include <array>

#include "storage/storage_fixture.h"

namespace vmesh::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FileId kFileId = 42;

class IndexedFileTest : public StorageFixture {
 public:
  void create_file(const std::string& content, std::size_t synced_size = std::string::npos) {
    test::write_file(path, content);
    auto file = std::make_shared<IndexedFile>(path, kFileId);
    file->add_synced_bytes(0, content.substr(0, synced_size));
    files = {file};
  }

  std::filesystem::path path = root / "file";
  std::array<IndexedFilePointer, 1> files;
};

TEST_F(IndexedFileTest, FindsWholeRepeatsOfAtLeastTheMinimumSize) {
  const std::string small = generate_bytes(1, kMinReferenceSize - 1),
                    large = generate_bytes(2, 200'000);
  create_file("(" + small + ")(" + large + ")");
  EXPECT_THAT(find_references("[" + large + "][" + small + "]", files),
              ElementsAre(Reference{1, large.size(), kFileId, small.size() + 3}));
}

TEST_F(IndexedFileTest, RefersOnlyToSyncedBytes) {
  const std::string content = generate_bytes(1, 20'000);
  create_file(content, 10'000);
  EXPECT_THAT(find_references(content, files), ElementsAre(Reference{0, 10'000, kFileId, 0}));
}

TEST_F(IndexedFileTest, RefersToNoByteThatHasChangedOnDisk) {
  const std::string content = generate_bytes(1, 20'000);
  create_file(content);
  flip_bit(path, 10'000);
  EXPECT_THAT(
      find_references(content, files),
      ElementsAre(Reference{0, 10'000, kFileId, 0}, Reference{10'001, 9'999, kFileId, 10'001}));
  std::filesystem::resize_file(path, 0);
  EXPECT_THAT(find_references(content, files), IsEmpty());
}

TEST_F(IndexedFileTest, AnyMixOfRepeatsRunsAndNewBytesDecodesToItself) {
  std::size_t reference_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const auto generate_mix = [&](const std::string& source) {
      std::string bytes;
      for (std::size_t count = random() % 10; count > 0; --count) {
        const std::size_t size = random() % 12'000;
        const std::array pieces{generate_bytes(random(), size), std::string(size, '\xa7'),
                                source.substr(random() % (source.size() + 1), size)};
        bytes += pieces.at(random() % pieces.size());
      }
      return bytes;
    };
    const std::string content = generate_mix({}), data = generate_mix(content);
    create_file(content);
    const std::vector<Reference> references = find_references(data, files);
    reference_count += references.size();
    const std::string encoded = encode_with_references(data, references);
    ASSERT_EQ(parse_references(encoded), references) << "seed=" << seed;
    const auto read_reference = [&](const Reference& reference) {
      return content.substr(reference.offset, reference.size);
    };
    ASSERT_EQ(decode_with_references(encoded, data.size(), read_reference), data)
        << "seed=" << seed;
  }
  EXPECT_GT(reference_count, 50);
}

TEST(ReferencesTest, RejectsTruncationMisplacedReferenceAndExcessSize) {
  const auto decode = [](const std::string& encoded) {
    return test::get_error_text(
        [&] { return decode_with_references(encoded, 4, [](const Reference&) { return "x"; }); });
  };
  const std::string encoded =
      encode_with_references("axbx", std::array{Reference{1, 1}, Reference{3, 1}});
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THAT(decode(encoded.substr(0, size)), testing::StartsWith("corrupt_file")) << size;
  }
  EXPECT_THAT(decode(encoded + "c"), testing::StartsWith("corrupt_file"));
  EXPECT_THAT(decode(encode_with_references("xx", std::array{Reference{1, 1}, Reference{0, 1}})),
              testing::StartsWith("corrupt_file"));
}

}  // namespace
}  // namespace vmesh::storage
