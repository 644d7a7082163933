#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>

#include "control/tombstone_cache.h"
#include "core/time.h"
#include "runtime/effects.h"

namespace vmesh::control {

// Keeps a controller's TombstoneCache in the file `tombstones` of its data directory. It writes on
// a separate thread. Not thread-safe.
class TombstoneFile {
 public:
  // Adds the saved tombstones to `cache`. A damaged file is reported and ignored, because etcd and
  // the nodes have its content too.
  TombstoneFile(const std::filesystem::path& data_directory, TombstoneCache& cache,
                std::function<void(const Event&)> report_event);

  // Starts a write if the file lacks a change and no write is running. Retries after a failure.
  void save_changes();
  // Blocks until the last change is written, or its write has failed.
  void flush_changes();

 private:
  void finish_write();

  const std::filesystem::path path_;
  const TombstoneCache& cache_;
  const std::function<void(const Event&)> report_event_;
  std::uint64_t saved_change_count_ = 0;
  MonotonicTime retry_time_ = kDistantPast;
  std::future<std::uint64_t> write_;  // Yields the change count that it has saved.
};

}  // namespace vmesh::control
