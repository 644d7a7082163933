#include "storage/directory_store.h"

#include "storage/file_format.h"
#include "storage/storage_fixture.h"

namespace vmesh::storage {
namespace {

class DirectoryStoreTest : public StorageFixture {
 public:
  std::string load_snapshot() { return DirectoryStore(disk, create_handlers()).load_snapshot(); }
};

TEST_F(DirectoryStoreTest, PersistsNewestSnapshot) {
  EXPECT_EQ(load_snapshot(), "");
  {
    DirectoryStore store(disk, create_handlers());
    for (int index = 0; index <= 100; ++index) store.execute({std::to_string(index)});
  }
  EXPECT_EQ(load_snapshot(), "100");
}

TEST_F(DirectoryStoreTest, AppendsIncrementsOnFullDiskAndIgnoresThoseOfEarlierSnapshots) {
  DirectoryStore store(disk, create_handlers());
  std::uint64_t save_number = 0;
  const auto save = [&](const std::string& bytes, bool is_increment) {
    store.execute({bytes, ++save_number, is_increment});
    EXPECT_EQ(std::get<DirectorySaved>(inputs.pop()).save_number, save_number);
    return load_snapshot();
  };
  // The two files take turns, so later snapshots end where old increments start.
  for (const std::string snapshot : {"a", "b", "c", "d"}) {
    EXPECT_EQ(save(snapshot, false), snapshot);
    EXPECT_EQ(save("1", true), snapshot + "1");
    EXPECT_EQ(save("2", true), snapshot + "12");
  }
  disk.set_faults({.disk_full = true});
  EXPECT_EQ(save("3", true), "d123");
}

TEST_F(DirectoryStoreTest, RetriesAfterDiskWasFull) {
  disk.set_faults({.disk_full = true});
  DirectoryStore store(disk, create_handlers(), /*retry_interval=*/5ms);
  store.execute({"snapshot"});
  EXPECT_EQ(events.pop().name, "directory_save_failed");
  disk.set_faults({});
  EXPECT_TRUE(test::wait_until([&] { return store.load_snapshot() == "snapshot"; }));
}

TEST_F(DirectoryStoreTest, SavesGrowingSnapshotsWhileDiskIsFull) {
  for (const char* snapshot : {"first", "second"}) {
    DirectoryStore(disk, create_handlers()).execute({snapshot});
  }
  disk.set_faults({.disk_full = true});
  for (const std::size_t size : {3000, 6000, 10, 9000}) {
    DirectoryStore(disk, create_handlers()).execute({std::string(size, 'x')});
    EXPECT_EQ(load_snapshot().size(), size);
  }
  EXPECT_EQ(disk.get_used_bytes(), Disk(root, 0).get_used_bytes());
}

TEST_F(DirectoryStoreTest, ReservesSpaceOnLoadingASnapshotWithoutASpare) {
  ensure_directory(root);
  disk.replace_file(root / "directory", {encode_file_header(kDirectoryMagic, "of 0.3.0")});
  EXPECT_EQ(load_snapshot(), "of 0.3.0");
  disk.set_faults({.disk_full = true});
  DirectoryStore(disk, create_handlers()).execute({"after a deletion"});
  EXPECT_EQ(load_snapshot(), "after a deletion");
}

TEST_F(DirectoryStoreTest, KeepsPreviousSnapshotIfSaveFails) {
  DirectoryStore(disk, create_handlers()).execute({"first"});
  const std::string large_snapshot(20'000, 'x');
  disk.set_faults({.disk_full = true});
  DirectoryStore(disk, create_handlers()).execute({large_snapshot});
  disk.set_faults({.disk_fails_sync = true});
  DirectoryStore(disk, create_handlers()).execute({"second"});
  EXPECT_EQ(load_snapshot(), "first");
  disk.set_faults({});
  DirectoryStore(disk, create_handlers()).execute({large_snapshot});
  EXPECT_EQ(load_snapshot().size(), large_snapshot.size());
}

TEST_F(DirectoryStoreTest, IgnoresCorruptFile) {
  DirectoryStore(disk, create_handlers()).execute({"snapshot"});
  flip_bit(root / "directory", 18);
  EXPECT_EQ(load_snapshot(), "");
  EXPECT_EQ(events.pop().name, "directory_file_corrupt");
  EXPECT_EQ(list_directory(root / "damaged").size(), 1);
}

TEST_F(DirectoryStoreTest, RefusesUnreadableFile) {
  std::filesystem::create_symlink(root / "directory", root / "directory");
  EXPECT_THAT(test::get_error_text([&] { return load_snapshot(); }),
              testing::StartsWith("io_error"));
}

TEST_F(DirectoryStoreTest, RefusesUnknownVersion) {
  test::write_file(root / "directory",
                   encode_file_header(kDirectoryMagic, "future", kMaxDirectoryFormatVersion + 1));
  EXPECT_THAT(test::get_error_text([&] { return load_snapshot(); }),
              testing::StartsWith("unsupported_format"));
}

}  // namespace
}  // namespace vmesh::storage
