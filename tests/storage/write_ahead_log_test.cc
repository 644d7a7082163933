#include "storage/write_ahead_log.h"

#include <optional>
#include <random>

#include "storage/storage_fixture.h"

namespace vmesh::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class WriteAheadLogTest : public StorageFixture {
 public:
  WriteAheadLogTest() { restart_log(); }

  std::vector<std::string> restart_log() {
    log.reset();
    log = std::make_unique<WriteAheadLog>(disk, create_handlers());
    return log->take_recovered_entries();
  }
  void submit_entry(std::string entry) {
    log->submit_commands({AppendWal{++entry_number, std::move(entry)}});
  }
  void sync_entry(std::string entry) {
    submit_entry(std::move(entry));
    EXPECT_EQ(pop_input<WalSynced>().entry_number, entry_number);
  }
  std::vector<std::filesystem::path> list_files() const { return list_directory(root / "wal"); }

  std::unique_ptr<WriteAheadLog> log;
  std::uint64_t entry_number = 0;
};

TEST_F(WriteAheadLogTest, RecoversEntriesInOrderAcrossRotationsAndRestarts) {
  sync_entry("a");
  log->submit_commands({RotateWal{}});
  sync_entry("");
  EXPECT_THAT(restart_log(), ElementsAre("a", ""));
  sync_entry("c");
  EXPECT_THAT(restart_log(), ElementsAre("a", "", "c"));
  EXPECT_EQ(list_files().size(), 3);
}

TEST_F(WriteAheadLogTest, SyncsOneSubmissionAsOneBatch) {
  log->submit_commands({AppendWal{1, "a"}, AppendWal{2, "b"}, AppendWal{3, "c"}});
  EXPECT_EQ(pop_input<WalSynced>().entry_number, 3);
}

TEST_F(WriteAheadLogTest, TrimDeletesOnlyEarlierFiles) {
  sync_entry("old");
  log->submit_commands({RotateWal{}, AppendWal{2, "snapshot"}, TrimWal{}});
  EXPECT_THAT(restart_log(), ElementsAre("snapshot"));
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(WriteAheadLogTest, WritesRepeatedBytesOncePerFile) {
  const std::string first = generate_bytes(1, 10'000), second = generate_bytes(2, 10'000);
  const std::string chunk = "prefix" + first + "infix" + second + "suffix";
  sync_entry("frame" + first);
  sync_entry("frame" + second);
  const std::uint64_t used_bytes = disk.get_used_bytes();
  sync_entry(chunk);
  EXPECT_LT(disk.get_used_bytes(), used_bytes + 200);
  EXPECT_THAT(restart_log(), ElementsAre("frame" + first, "frame" + second, chunk));

  sync_entry(first);
  log->submit_commands({RotateWal{}});
  sync_entry(chunk);
  log->submit_commands({TrimWal{}});
  EXPECT_THAT(restart_log(), ElementsAre(chunk));
}

TEST_F(WriteAheadLogTest, NeverRefersToBytesWhoseSyncFailed) {
  const std::string frame = generate_bytes(1, 10'000);
  sync_entry("a");
  disk.set_faults({.disk_fails_sync = true});
  submit_entry(frame);
  pop_input<WalFailed>();
  disk.set_faults({});
  log->submit_commands({RotateWal{}});
  sync_entry(frame);
  EXPECT_THAT(restart_log(), ElementsAre("a", frame));
}

TEST_F(WriteAheadLogTest, DropsTornLastBatchAndContinuesAfterIt) {
  sync_entry("complete");
  sync_entry("torn");
  std::filesystem::resize_file(list_files()[0], std::filesystem::file_size(list_files()[0]) - 1);
  EXPECT_THAT(restart_log(), ElementsAre("complete"));
  EXPECT_EQ(events.pop().name, "wal_torn_write");
  sync_entry("next");
  EXPECT_THAT(restart_log(), ElementsAre("complete", "next"));
}

TEST_F(WriteAheadLogTest, IgnoresNewestFileTornWithinItsHeader) {
  sync_entry("a");
  test::write_file(root / "wal" / format_wal_file_name(2), "VMESH");
  EXPECT_THAT(restart_log(), ElementsAre("a"));
  sync_entry("b");
  EXPECT_THAT(restart_log(), ElementsAre("a", "b"));
}

TEST_F(WriteAheadLogTest, RecoversNothingAfterCorruptionAndThenKeepsNewEntries) {
  sync_entry("a");
  sync_entry("b");
  flip_bit(list_files()[0], kWalHeaderSize + 30);
  EXPECT_THAT(restart_log(), IsEmpty());
  EXPECT_EQ(events.pop().name, "wal_corrupt");
  sync_entry("c");
  EXPECT_THAT(restart_log(), ElementsAre("c"));
}

TEST_F(WriteAheadLogTest, KeepsCorruptFilesPastTheNextTrim) {
  sync_entry("a");
  sync_entry("b");
  flip_bit(list_files()[0], kWalHeaderSize + 30);
  const std::string content = read_file(list_files()[0]);
  restart_log();
  log->submit_commands({AppendWal{1, "snapshot"}, TrimWal{}});
  EXPECT_THAT(restart_log(), ElementsAre("snapshot"));
  EXPECT_EQ(read_file(list_directory(root / "damaged").at(0) / format_wal_file_name(1)), content);
}

TEST_F(WriteAheadLogTest, RecoversEntriesAndAsksForRewriteIfSyncFailsAtStartup) {
  sync_entry("a");
  disk.set_faults({.disk_fails_sync = true});
  EXPECT_THAT(restart_log(), ElementsAre("a"));
  EXPECT_THAT(pop_input<WalFailed>().reason, HasSubstr("io_error"));
  disk.set_faults({});
  log->submit_commands({TrimWal{}});
  EXPECT_THAT(restart_log(), ElementsAre("a"));
}

TEST_F(WriteAheadLogTest, RefusesToStartWhileReadsFailAndKeepsTheEntries) {
  sync_entry("a");
  disk.set_faults({.disk_fails_read = true});
  EXPECT_THAT(test::get_error_text([&] { return restart_log(); }), testing::StartsWith("io_error"));
  disk.set_faults({});
  EXPECT_THAT(restart_log(), ElementsAre("a"));
}

TEST(RetryFileOperationTest, ReturnsResultAfterTransientErrors) {
  int attempt_count = 0;
  const int result = retry_file_operation([&] {
    if (++attempt_count < 3) throw_file_error("read", "path", EIO);
    return attempt_count;
  });
  EXPECT_EQ(result, 3);
}

TEST_F(WriteAheadLogTest, TreatsDamagedEndOfEarlierFileAsCorruption) {
  sync_entry("a");
  sync_entry("b");
  log->submit_commands({RotateWal{}});
  sync_entry("c");
  flip_bit(list_files()[0], std::filesystem::file_size(list_files()[0]) - 1);
  EXPECT_THAT(restart_log(), IsEmpty());
  EXPECT_EQ(events.pop().name, "wal_corrupt");
}

TEST_F(WriteAheadLogTest, RefusesToStartOnUnknownVersionAndKeepsTheFile) {
  sync_entry("a");
  test::write_file(list_files()[0], encode_file_header(kWalMagic, "future", kWalFormatVersion + 1));
  EXPECT_THAT(test::get_error_text([&] { return restart_log(); }),
              testing::StartsWith("unsupported_format"));
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(WriteAheadLogTest, DiscardsAppendsAndTrimsAfterFailedSyncUntilRotation) {
  sync_entry("durable");
  disk.set_faults({.disk_fails_sync = true});
  submit_entry("failed");
  EXPECT_THAT(pop_input<WalFailed>().reason, HasSubstr("io_error"));
  disk.set_faults({});
  submit_entry("discarded");
  log->submit_commands({TrimWal{}, RotateWal{}});
  sync_entry("resumed");
  EXPECT_THAT(restart_log(), ElementsAre("durable", "resumed"));
}

TEST_F(WriteAheadLogTest, KeepsEarlierFilesWhenSnapshotExceedsStorageLimit) {
  const std::string entry(kLimitBytes * 2 / 3, 'x');
  sync_entry(entry);
  const std::uint64_t free_bytes = disk.get_free_bytes();
  log->submit_commands({RotateWal{}, AppendWal{2, entry}, TrimWal{}});
  EXPECT_THAT(pop_input<WalFailed>().reason, HasSubstr("disk_full"));
  EXPECT_EQ(disk.get_free_bytes(), free_bytes);
  EXPECT_THAT(restart_log(), ElementsAre(entry));
}

TEST_F(WriteAheadLogTest, TrimsOnFullDisk) {
  sync_entry("old");
  log->submit_commands({RotateWal{}});
  sync_entry("snapshot");
  disk.set_faults({.disk_full = true});
  log->submit_commands({TrimWal{}});
  EXPECT_THAT(restart_log(), ElementsAre("snapshot"));
}

TEST_F(WriteAheadLogTest, FailsWhenDataDirectoryIsDeletedAndRecreatesItOnRotation) {
  sync_entry("a");
  std::filesystem::remove_all(root);
  submit_entry("b");
  EXPECT_THAT(pop_input<WalFailed>().reason, HasSubstr("file_not_found"));
  log->submit_commands({RotateWal{}});
  sync_entry("c");
  EXPECT_THAT(restart_log(), ElementsAre("c"));
}

TEST_F(WriteAheadLogTest, FailsInsteadOfQueueingWithoutLimitOnSlowDisk) {
  log = std::make_unique<WriteAheadLog>(disk, create_handlers(), /*max_queued_bytes=*/100);
  disk.set_faults({.disk_iops = 20});
  for (int index = 0; index < 50; ++index) submit_entry(std::string(200, 'x'));
  Input input = inputs.pop();
  while (std::holds_alternative<WalSynced>(input)) input = inputs.pop();
  EXPECT_THAT(std::get<WalFailed>(input).reason, HasSubstr("disk_slow"));
}

TEST_F(WriteAheadLogTest, RecoversExactlyTheSyncedEntriesUnderRandomOperations) {
  std::mt19937 random(1);
  std::vector<std::string> expected;
  for (int step = 0; step < 200; ++step) {
    const std::string entry = std::to_string(step) + std::string(random() % 100, 'x');
    switch (random() % 8) {
      case 0:
        ASSERT_EQ(restart_log(), expected) << "step=" << step;
        break;
      case 1:
        log->submit_commands({RotateWal{}});
        sync_entry(entry);
        log->submit_commands({TrimWal{}});
        expected = {entry};
        break;
      case 2:
        disk.set_faults(random() % 2 == 0 ? net::EmulatedFaults{.disk_full = true}
                                          : net::EmulatedFaults{.disk_fails_sync = true});
        submit_entry(entry);
        pop_input<WalFailed>();
        disk.set_faults({});
        log->submit_commands({RotateWal{}});
        break;
      default:
        sync_entry(expected.emplace_back(entry));
    }
  }
  EXPECT_EQ(restart_log(), expected);
  EXPECT_EQ(disk.get_used_bytes(), Disk(root, 0).get_used_bytes());
}

}  // namespace
}  // namespace vmesh::storage
