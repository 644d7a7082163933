// Runs random operations with failing syncs and process restarts. Before every sync and after every
// operation, it opens what a power loss could leave, and compares that with what was acknowledged.

#include <algorithm>
#include <set>

#include "storage/segment_files.h"
#include "storage/storage_fixture.h"
#include "storage/volatile_disk.h"
#include "storage/wal_files.h"

namespace vmesh::storage {
namespace {

constexpr int kOperationCount = 80;
constexpr std::uint64_t kKeyCount = 5;
const std::string kAbsent = "absent";

class PowerLossTest : public testing::TestWithParam<std::uint64_t> {
 public:
  PowerLossTest() {
    for (std::uint64_t index = 0; index < kKeyCount; ++index)
      allowed_bodies[{{index, 1}, 0}] = {kAbsent};
    restart_process();
  }

  void restart_process() {
    const bool may_fail_later = std::exchange(may_fail, false);
    wal.emplace(disk);
    std::ignore = wal->recover_entries([](const Event&) {});
    wal->sync_recovered_entries();
    std::ignore = files.emplace(disk).recover_sizes();
    may_fail = may_fail_later;
  }

  // Returns new bytes around some of the recent payloads.
  std::string repeat_payloads() {
    std::string bytes = std::to_string(random());
    for (std::size_t count = std::min<std::size_t>(payloads.size(), 1 + random() % 3); count > 0;
         --count) {
      bytes += payloads[payloads.size() - count] + "separator";
    }
    return bytes;
  }

  void append_entry(const std::string& entry) {
    wal->append_batch(std::array{entry});
    synced_entries.push_back(entry);
  }

  void append_payload() {
    append_entry(payloads.emplace_back(generate_bytes(random(), 4000 + random() % 12'000)));
  }

  void trim_wal() {
    wal->close_file();
    const std::string snapshot = repeat_payloads();
    append_entry(snapshot);
    synced_entries = {snapshot};
    wal->delete_closed_files();
  }

  void store_segments(const std::set<SegmentKey>& keys) {
    std::vector<StoreSegment> effects;
    for (const SegmentKey& key : keys) {
      effects.push_back({key, create_segment(repeat_payloads())});
      allowed_bodies[key].insert(effects.back().segment->body());
    }
    const std::vector<std::string> errors =
        files->store_segments(effects, wal->get_indexed_files());
    for (std::size_t index = 0; index < effects.size(); ++index) {
      const auto& [key, segment] = effects[index];
      if (!errors[index].empty()) {
        EXPECT_THAT(errors[index], testing::HasSubstr("injected_failure"));
        continue;
      }
      // A deletion is not durable, so the bodies that were replaced may return after one.
      earlier_bodies[key].merge(std::exchange(allowed_bodies[key], {segment->body()}));
    }
  }

  void delete_segment(const SegmentKey& key) {
    allowed_bodies[key].merge(earlier_bodies[key]);
    files->delete_segment(key);
  }

  void reclaim_space() {
    for (int pass = 0; pass < ExtentStore::kPunchDelayPassCount; ++pass) files->reclaim_space();
  }

  void run_operation() {
    const SegmentKey key{{random() % kKeyCount, 1}, 0};
    const std::uint64_t choice = random() % 20;
    if (choice < 6) return append_payload();
    if (choice < 7) return append_entry(repeat_payloads());
    if (choice < 11) return store_segments({key, {{random() % kKeyCount, 1}, 0}});
    if (choice < 14) return delete_segment(key);
    if (choice < 16) return trim_wal();
    if (choice < 18) return reclaim_space();
    if (choice < 19) return wal->close_file();
    restart_process();
  }

  void check_power_loss() {
    const test::TemporaryDirectory image;
    disk.write_image(image.get_path(), random);
    VolatileDisk image_disk(image.get_path(), [] {});
    SegmentFiles image_files(image_disk);
    const std::map<SegmentKey, std::uint64_t> sizes = image_files.recover_sizes();
    for (int pass = 0; pass < ExtentStore::kPunchDelayPassCount; ++pass)
      image_files.reclaim_space();

    const std::vector<std::string> entries =
        WalFiles(image_disk).recover_entries([](const Event& event) {
          EXPECT_NE(event.name, "wal_corrupt") << event.detail;
        });
    auto position = entries.begin();
    for (const std::string& entry : synced_entries) {
      position = std::find(position, entries.end(), entry);
      ASSERT_TRUE(position != entries.end()) << "a synced entry is missing";
    }
    for (const auto& [key, bodies] : allowed_bodies) {
      std::string body = kAbsent;
      if (sizes.contains(key)) {
        ASSERT_NO_THROW(body = image_files.load_segment(key).body());
      }
      ASSERT_TRUE(bodies.contains(body))
          << "channel_id=" << key.log_id.channel_id << ", size=" << body.size();
    }
  }

  void handle_sync() {
    check_power_loss();
    if (may_fail && random() % 15 == 0) throw FileError(Error("injected_failure", "sync"));
  }

  std::mt19937_64 random{GetParam()};
  bool may_fail = true;
  test::TemporaryDirectory directory;
  VolatileDisk disk{directory.get_path(), [this] { handle_sync(); }};
  std::optional<WalFiles> wal;
  std::optional<SegmentFiles> files;
  std::vector<std::string> payloads;
  std::vector<std::string> synced_entries;  // Since the last trim.
  std::map<SegmentKey, std::set<std::string>> allowed_bodies;
  std::map<SegmentKey, std::set<std::string>> earlier_bodies;
};

TEST_P(PowerLossTest, KeepsEveryAcknowledgedByteAndLeaksNoSpace) {
  for (int step = 0; step < kOperationCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    try {
      run_operation();
    } catch (const FileError& error) {
      ASSERT_EQ(error.get_code(), "injected_failure") << error.what();
    }
    check_power_loss();
  }
  may_fail = false;
  for (const auto& [key, bodies] : allowed_bodies) delete_segment(key);
  synced_entries.clear();
  wal->close_file();
  wal->delete_closed_files();
  files->reclaim_space();
  EXPECT_EQ(disk.get_used_bytes(), 0);
  EXPECT_EQ(Disk(directory.get_path(), 0).get_used_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLossTest, testing::Range<std::uint64_t>(0, 10));

}  // namespace
}  // namespace vmesh::storage
