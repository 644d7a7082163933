#include "storage/segment_files.h"

#include "storage/storage_fixture.h"
#include "storage/wal_files.h"

namespace vmesh::storage {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

constexpr std::size_t kPayloadSize = 100'000;
constexpr SegmentKey kKey{{1, 1}, 0};
constexpr SegmentKey kOtherKey{{2, 1}, 0};

// Two channels' segments, whose payloads alternate in one log file.
class SegmentFilesTest : public StorageFixture {
 public:
  SegmentFilesTest() {
    std::ignore = restart();
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
      const std::string payload = generate_bytes(seed, kPayloadSize);
      wal->append_batch(std::array{"record" + payload});
      bodies[seed % 2 == 0 ? kKey : kOtherKey] += "header" + payload;
    }
    for (const auto& [key, body] : bodies) store_segment(key);
  }

  std::map<SegmentKey, std::uint64_t> restart() {
    wal.emplace(large_disk);
    wal_entries = wal->recover_entries([](const Event&) {});
    return files.emplace(large_disk).recover_sizes();
  }
  void store_segment(const SegmentKey& key) { store_segment(key, wal->get_indexed_files()); }
  void store_segment(const SegmentKey& key, const std::vector<IndexedFilePointer>& wal_files) {
    const std::array effects{StoreSegment{key, create_segment(bodies.at(key))}};
    EXPECT_THAT(files->store_segments(effects, wal_files), testing::ElementsAre(""));
  }
  void trim_wal() {
    wal->close_file();
    wal->delete_closed_files();
  }
  void reclaim_space() {
    for (int pass = 0; pass < ExtentStore::kPunchDelayPassCount; ++pass) files->reclaim_space();
  }
  bool is_intact(const SegmentKey& key) {
    return files->load_segment(key).body() == bodies.at(key);
  }
  std::string get_load_error(const SegmentKey& key) {
    return test::get_error_text([&] { return files->load_segment(key); });
  }
  // Also checks the running count against the files.
  double count_stored_payloads() const {
    EXPECT_EQ(large_disk.get_used_bytes(), Disk(root, 0).get_used_bytes());
    return static_cast<double>(large_disk.get_used_bytes()) / kPayloadSize;
  }

  Disk large_disk{root, 0};
  std::optional<WalFiles> wal;
  std::optional<SegmentFiles> files;
  std::vector<std::string> wal_entries;
  std::map<SegmentKey, std::string> bodies;
};

TEST_F(SegmentFilesTest, WritesNoByteAgainAndOutlivesTheLogAndARestart) {
  EXPECT_NEAR(count_stored_payloads(), 6, 0.02);
  trim_wal();
  EXPECT_THAT(restart(), testing::ElementsAre(testing::Pair(kKey, bodies[kKey].size()),
                                              testing::Pair(kOtherKey, bodies[kOtherKey].size())));
  reclaim_space();
  EXPECT_TRUE(is_intact(kKey) && is_intact(kOtherKey));
  EXPECT_NEAR(count_stored_payloads(), 6, 0.02);
}

TEST_F(SegmentFilesTest, FreesOneChannelsSpaceWhileAnotherKeepsTheExtent) {
  trim_wal();
  files->delete_segment(kKey);
  reclaim_space();
  EXPECT_NEAR(count_stored_payloads(), 3, 0.3);
  EXPECT_TRUE(is_intact(kOtherKey));
  files->delete_segment(kOtherKey);
  files->reclaim_space();
  EXPECT_EQ(count_stored_payloads(), 0);
}

TEST_F(SegmentFilesTest, PunchesNoHoleIntoTheLogOfThisOrAnEarlierProcess) {
  files->delete_segment(kKey);
  reclaim_space();
  std::ignore = restart();
  reclaim_space();
  std::ignore = restart();
  EXPECT_EQ(wal_entries.size(), 6);
  trim_wal();
  reclaim_space();
  EXPECT_NEAR(count_stored_payloads(), 3, 0.3);
}

TEST_F(SegmentFilesTest, CorruptLogLosesOnlyTheSegmentWithTheDamagedBytes) {
  flip_bit(list_directory(root / "wal").at(0), kPayloadSize / 2);
  std::ignore = restart();
  ASSERT_THAT(wal_entries, IsEmpty());
  EXPECT_THAT(get_load_error(kKey), StartsWith("corrupt_file"));
  files->quarantine_segment(kKey);
  reclaim_space();
  store_segment(kKey);
  EXPECT_TRUE(is_intact(kKey) && is_intact(kOtherKey));
  EXPECT_NEAR(count_stored_payloads(), 9, 0.02);  // The damaged log stays whole.
}

TEST_F(SegmentFilesTest, EveryBitFlipOfAReferenceFileIsCorruption) {
  const std::filesystem::path path = files->get_path(kKey);
  for (std::size_t offset = 0; offset < get_file_size(path); ++offset) {
    flip_bit(path, offset);
    ASSERT_THAT(get_load_error(kKey), StartsWith("corrupt_file")) << offset;
    flip_bit(path, offset);
  }
}

TEST_F(SegmentFilesTest, MissingExtentIsCorruptionButAnUnreadableOneIsNot) {
  const std::filesystem::path path = list_directory(root / "extents").at(0);
  std::filesystem::remove(path);
  EXPECT_THAT(get_load_error(kKey), StartsWith("corrupt_file"));
  std::filesystem::create_symlink(path, path);  // open fails with ELOOP, also for root.
  EXPECT_THAT(get_load_error(kKey), StartsWith("io_error"));
}

// A replica backfills only the segments that it knows to be missing.
TEST_F(SegmentFilesTest, RecoveryOmitsSegmentsWhoseExtentIsMissing) {
  trim_wal();
  store_segment(kOtherKey);
  large_disk.remove_file(list_directory(root / "extents").at(0));
  EXPECT_THAT(restart(), testing::ElementsAre(testing::Key(kOtherKey)));
  EXPECT_EQ(list_directory(root / "segments").size(), 1);
}

TEST_F(SegmentFilesTest, ReclaimsNothingWhileReadsOrSyncsFail) {
  trim_wal();
  files->delete_segment(kKey);
  for (const net::EmulatedFaults& faults : {net::EmulatedFaults{.disk_fails_read = true},
                                            net::EmulatedFaults{.disk_fails_sync = true}}) {
    large_disk.set_faults(faults);
    EXPECT_THROW(reclaim_space(), FileError);
    EXPECT_GT(count_stored_payloads(), 6);
  }
  large_disk.set_faults({.disk_full = true});
  reclaim_space();
  EXPECT_NEAR(count_stored_payloads(), 3, 0.3);
  EXPECT_TRUE(is_intact(kOtherKey));
}

TEST_F(SegmentFilesTest, KeepsExtentWithoutReferrersWhileAStoreMayAddOne) {
  std::vector<IndexedFilePointer> wal_files = wal->get_indexed_files();
  trim_wal();
  for (const auto& [key, body] : bodies) files->delete_segment(key);
  reclaim_space();
  EXPECT_GT(count_stored_payloads(), 6);
  wal_files.clear();
  files->reclaim_space();
  EXPECT_EQ(count_stored_payloads(), 0);
}

TEST_F(SegmentFilesTest, WritesPlainFileIfTheLogIsTrimmedDuringTheStore) {
  const std::vector<IndexedFilePointer> wal_files = wal->get_indexed_files();
  files->delete_segment(kKey);
  trim_wal();
  store_segment(kKey, wal_files);
  EXPECT_EQ(files->get_path(kKey).extension(), ".seg");
  EXPECT_TRUE(is_intact(kKey));
}

}  // namespace
}  // namespace vmesh::storage
