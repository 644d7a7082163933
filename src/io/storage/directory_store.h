#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "storage/disk.h"
#include "storage/handlers.h"

namespace vmesh::storage {

// Persists the directory snapshot on its own thread. Only the newest waiting snapshot is written,
// and a failed write is retried. The destructor makes one last attempt.
//
// An operator's change waits for this write, also the deletion that frees a full disk. A snapshot
// therefore overwrites a preallocated spare file, which then exchanges names with the current one.
// Increments go into the padding of that file.
class DirectoryStore {
 public:
  DirectoryStore(Disk& disk, Handlers handlers, Duration retry_interval = 5s);
  ~DirectoryStore();
  DirectoryStore(const DirectoryStore&) = delete;
  DirectoryStore& operator=(const DirectoryStore&) = delete;

  // Returns an empty string if the file is missing, or corrupt and now quarantined. Throws Error if
  // it has an unsupported version or cannot be read. Reserves space for the next save.
  [[nodiscard]] std::string load_snapshot();

  // Does not wait for the disk. Reports DirectorySaved once the snapshot is durable.
  void execute(SaveDirectory effect);

 private:
  void run_writer();
  [[nodiscard]] bool try_write_snapshot(const SaveDirectory& save);
  void write_snapshot(const std::string& snapshot);
  void write_increment(const std::string& increment);
  // Pads `path` beyond `size` if the disk has space. Throws Error if it stays below `min_size`.
  void reserve_space(const std::filesystem::path& path, std::size_t size, std::size_t min_size);

  Disk& disk_;
  const Handlers handlers_;
  const Duration retry_interval_;
  const std::filesystem::path path_;
  const std::filesystem::path spare_path_;
  // These three are used only by thread_.
  bool are_names_synced_ = false;
  std::size_t end_offset_ = 0;  // Of the last record in path_.
  std::string chain_;           // Starts the next increment.
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::optional<SaveDirectory> pending_snapshot_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace vmesh::storage
