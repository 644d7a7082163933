#include "storage/segment_store.h"

#include "storage/file_format.h"
#include "storage/storage_fixture.h"
#include "storage/write_ahead_log.h"

namespace vmesh::storage {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr SegmentKey kKey{{7, 2}, 1841};
constexpr SegmentKey kOtherKey{{7, 2}, 1842};

std::vector<IndexedFilePointer> get_no_files() { return {}; }

class SegmentStoreTest : public StorageFixture {
 public:
  std::string store_segment(const SegmentKey& key, const std::string& body) {
    store.execute(StoreSegment{key, create_segment(body)});
    return pop_input<SegmentStored>().error;
  }
  std::string pop_loaded_body() {
    const SegmentPointer segment = pop_input<SegmentLoaded>().segment;
    return segment ? segment->body() : "null";
  }
  std::string load_body(const SegmentKey& key) {
    store.execute(LoadSegment{key});
    return pop_loaded_body();
  }

  SegmentStore store{disk, create_handlers(), get_no_files};
};

TEST_F(SegmentStoreTest, ExecutesEffectsOnOneSegmentInOrder) {
  for (int index = 0; index < 20; ++index) {
    store.execute(StoreSegment{kKey, create_segment(std::to_string(index))});
    store.execute(LoadSegment{kKey});
    store.execute(DeleteSegment{kKey});
    store.execute(LoadSegment{kKey});
  }
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(pop_input<SegmentStored>().error, IsEmpty());
    EXPECT_EQ(pop_loaded_body(), std::to_string(index));
    EXPECT_EQ(pop_loaded_body(), "null");
  }
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(SegmentStoreTest, FailedStoreFailsNoOtherOneOfItsBatch) {
  store.execute(StoreSegment{kKey, create_segment(std::string(kLimitBytes, 'x'))});
  store.execute(StoreSegment{kOtherKey, create_segment("body")});
  std::map<SegmentKey, std::string> errors;
  for (int count = 0; count < 2; ++count) {
    const SegmentStored stored = pop_input<SegmentStored>();
    errors[stored.key] = stored.error;
  }
  EXPECT_THAT(errors.at(kKey), HasSubstr("disk_full"));
  EXPECT_THAT(errors.at(kOtherKey), IsEmpty());
  EXPECT_EQ(load_body(kKey), "null");
  EXPECT_EQ(load_body(kOtherKey), "body");
}

TEST_F(SegmentStoreTest, RepeatsAFailedDeletionUnlessTheSegmentIsStoredAgain) {
  std::ignore = store.recover_sizes();
  for (const SegmentKey& key : {kKey, kOtherKey}) ASSERT_THAT(store_segment(key, "old"), IsEmpty());
  std::filesystem::rename(root / "segments", root / "moved");
  test::write_file(root / "segments", "");  // Makes unlink fail with ENOTDIR.
  for (const SegmentKey& key : {kKey, kOtherKey}) {
    store.execute(DeleteSegment{key});
    ASSERT_EQ(events.pop().name, "segment_delete_failed");
  }
  std::filesystem::remove(root / "segments");
  std::filesystem::rename(root / "moved", root / "segments");
  ASSERT_THAT(store_segment(kKey, "new"), IsEmpty());
  EXPECT_TRUE(test::wait_until([&] {
    return !std::filesystem::exists(root / "segments" / format_segment_file_name(kOtherKey));
  }));
  EXPECT_EQ(load_body(kKey), "new");
}

TEST_F(SegmentStoreTest, RecoversKeysAndDeletesIncompleteFiles) {
  ASSERT_THAT(store_segment(kKey, "body"), IsEmpty());
  test::write_file(root / "segments" / (format_segment_file_name(kOtherKey) + ".tmp"), "partial");
  EXPECT_THAT(SegmentStore(disk, create_handlers(), get_no_files).recover_sizes(),
              testing::ElementsAre(testing::Pair(kKey, testing::Gt(4))));
  EXPECT_EQ(list_directory(root / "segments").size(), 1);
}

TEST_F(SegmentStoreTest, LoadsNullAndLogsCauseWhenBodyIsDamaged) {
  ASSERT_THAT(store_segment(kKey, "body"), IsEmpty());
  const auto path = list_directory(root / "segments").at(0);
  flip_bit(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(load_body(kKey), "null");
  EXPECT_THAT(events.pop().detail, HasSubstr("fails its digest"));
}

TEST_F(SegmentStoreTest, ReportsDataLossOnlyForDamagedOrMissingFile) {
  const auto may_be_intact = [&] {
    store.execute(LoadSegment{kKey});
    return pop_input<SegmentLoaded>().may_be_intact;
  };
  ASSERT_THAT(store_segment(kKey, "body"), IsEmpty());
  const auto path = list_directory(root / "segments").at(0);
  disk.set_faults({.disk_fails_read = true});
  EXPECT_TRUE(may_be_intact());
  disk.set_faults({});
  flip_bit(path, std::filesystem::file_size(path) - 1);
  EXPECT_FALSE(may_be_intact());
  std::filesystem::remove(path);
  EXPECT_FALSE(may_be_intact());
  std::filesystem::create_symlink(path, path);  // open fails with ELOOP, also for root.
  EXPECT_TRUE(may_be_intact());
}

TEST_F(SegmentStoreTest, KeepsDamagedFilesWithinAnEighthOfTheStorageLimit) {
  for (Sequence sequence = 0; sequence < 3; ++sequence) {
    ASSERT_THAT(store_segment({kKey.log_id, sequence}, std::string(kLimitBytes / 20, 'x')),
                IsEmpty());
    flip_bit(list_directory(root / "segments").at(0), 1000);
    ASSERT_EQ(load_body({kKey.log_id, sequence}), "null");
  }
  const auto paths = list_directory(root / "damaged");
  ASSERT_EQ(paths.size(), 2);
  EXPECT_THAT(paths[1].string(), testing::EndsWith("-2-2.seg"));
  EXPECT_EQ(disk.get_used_bytes(), Disk(root, 0).get_used_bytes());
}

TEST_F(SegmentStoreTest, RefusesStoreAtStorageLimitUntilDeleteFreesSpace) {
  const std::string body(kLimitBytes * 2 / 3, 'x');
  ASSERT_THAT(store_segment(kKey, body), IsEmpty());
  EXPECT_LT(disk.get_free_bytes(), kLimitBytes - body.size());
  EXPECT_THAT(store_segment(kOtherKey, body), HasSubstr("disk_full"));
  store.execute(DeleteSegment{kKey});
  EXPECT_EQ(load_body(kKey), "null");
  EXPECT_THAT(store_segment(kOtherKey, body), IsEmpty());
}

TEST_F(SegmentStoreTest, StoresBesideARotatingLogAndReclaimsEverythingAfterDeletion) {
  constexpr std::uint64_t kSegmentCount = 20;
  Disk large_disk(root, 0);
  WriteAheadLog log(large_disk, {.on_input = [](const Input&) {}});
  SegmentStore shared_store(large_disk, create_handlers(), [&] { return log.get_indexed_files(); });
  ASSERT_THAT(shared_store.recover_sizes(), IsEmpty());
  for (std::uint64_t sequence = 0; sequence < kSegmentCount; ++sequence) {
    const std::string body = generate_bytes(sequence, 20'000);
    log.submit_commands({AppendWal{sequence + 1, body}, RotateWal{}});
    if (sequence % 2 == 0) log.submit_commands({TrimWal{}});
    std::this_thread::sleep_for(1ms * sequence);  // Varies the order of the two threads' steps.
    shared_store.execute(StoreSegment{{kKey.log_id, sequence}, create_segment(body)});
    ASSERT_THAT(pop_input<SegmentStored>().error, IsEmpty());
  }
  log.submit_commands({TrimWal{}});
  for (std::uint64_t sequence = 0; sequence < kSegmentCount; ++sequence) {
    shared_store.execute(LoadSegment{{kKey.log_id, sequence}});
    EXPECT_EQ(pop_loaded_body(), generate_bytes(sequence, 20'000));
    shared_store.execute(DeleteSegment{{kKey.log_id, sequence}});
  }
  const MonotonicTime deadline = MonotonicClock::now() + 60s;
  while (large_disk.get_used_bytes() > 0 && MonotonicClock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(large_disk.get_used_bytes(), 0);
}

TEST_F(SegmentStoreTest, KeepsPreviousContentWhenSyncFails) {
  ASSERT_THAT(store_segment(kKey, "first"), IsEmpty());
  disk.set_faults({.disk_fails_sync = true});
  EXPECT_THAT(store_segment(kKey, "second"), HasSubstr("io_error"));
  EXPECT_EQ(load_body(kKey), "first");
  EXPECT_EQ(list_directory(root / "segments").size(), 1);
}

}  // namespace
}  // namespace vmesh::storage
