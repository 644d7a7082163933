#include "host/tombstone_file.h"

#include <utility>

#include "core/error.h"
#include "security/certificates.h"
#include "storage/file.h"
#include "storage/file_format.h"

namespace vmesh::control {
namespace {

constexpr std::string_view kMagic = "VMESHDEL";
constexpr Duration kRetryInterval = 5s;
constexpr Duration kIntervalPerTombstone = 100us;

}  // namespace

TombstoneFile::TombstoneFile(const std::filesystem::path& data_directory, TombstoneCache& cache,
                             std::function<void(const Event&)> report_event)
    : path_(data_directory / "tombstones"), cache_(cache), report_event_(std::move(report_event)) {
  const std::optional<std::string> bytes = storage::read_optional_file(path_);
  if (!bytes) return;
  cache.record_channel();  // The first channel creates the file.
  try {
    pb::DirectoryEntries entries;
    if (!entries.ParseFromString(
            std::string(storage::decode_file_header(kMagic, *bytes).payload))) {
      throw Error("corrupt_file", "the payload is not a DirectoryEntries");
    }
    for (const pb::ChannelConfig& config : entries.channels()) cache.add_tombstone(config);
    saved_change_count_ = cache.get_change_count();
  } catch (const Error& error) {
    report_event_(
        {.severity = Severity::kWarning, .name = "tombstones_discarded", .detail = error.what()});
  }
}

void TombstoneFile::save_changes() {
  if (write_.valid()) {
    if (write_.wait_for(0s) != std::future_status::ready) return;
    finish_write();
  }
  const std::uint64_t change_count = cache_.get_change_count();
  if (change_count == saved_change_count_ || MonotonicClock::now() < retry_time_) return;
  // Each save copies every tombstone, so many of them are saved less often.
  retry_time_ = MonotonicClock::now() + kIntervalPerTombstone * cache_.get_size();
  write_ = std::async(
      std::launch::async, [path = path_, entries = cache_.create_entries(), change_count] {
        security::replace_file(
            path, storage::encode_file_header(kMagic, entries.SerializeAsString()), {});
        return change_count;
      });
}

void TombstoneFile::flush_changes() {
  retry_time_ = kDistantPast;
  if (write_.valid()) finish_write();
  save_changes();
  if (write_.valid()) finish_write();
}

void TombstoneFile::finish_write() {
  try {
    saved_change_count_ = write_.get();
  } catch (const std::exception& error) {
    retry_time_ = MonotonicClock::now() + kRetryInterval;
    report_event_(
        {.severity = Severity::kWarning, .name = "tombstones_not_saved", .detail = error.what()});
  }
}

}  // namespace vmesh::control
