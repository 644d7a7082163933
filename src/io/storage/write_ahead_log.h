#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <thread>
#include <variant>
#include <vector>

#include "storage/handlers.h"
#include "storage/wal_files.h"

namespace vmesh::storage {

using WalCommand = std::variant<AppendWal, RotateWal, TrimWal>;

// Executes the write-ahead log effects on its own thread. All entries that arrive during one sync
// share the next one. Reports WalSynced and WalFailed. The destructor completes the queued
// commands.
class WriteAheadLog {
 public:
  static constexpr std::size_t kDefaultMaxQueuedBytes = std::size_t{256} << 20;

  // Recovers the log, and throws as WalFiles::recover_entries does. The log fails if the recovered
  // entries cannot be synced, and when the disk is more than `max_queued_bytes` behind.
  WriteAheadLog(Disk& disk, Handlers handlers,
                std::size_t max_queued_bytes = kDefaultMaxQueuedBytes);
  ~WriteAheadLog();
  WriteAheadLog(const WriteAheadLog&) = delete;
  WriteAheadLog& operator=(const WriteAheadLog&) = delete;

  [[nodiscard]] std::vector<std::string> take_recovered_entries() {
    return std::move(recovered_entries_);
  }

  // See WalFiles.
  [[nodiscard]] std::vector<IndexedFilePointer> get_indexed_files() const {
    return files_.get_indexed_files();
  }

  // Consecutive appends in `commands` are written in one batch. Does not wait for the disk.
  void submit_commands(std::vector<WalCommand> commands);

 private:
  struct QueueOverflow {};
  using QueueItem = std::variant<WalCommand, QueueOverflow>;

  void run_writer();
  void execute_command(WalCommand& command);
  void flush_batch();
  void fail_log(std::string reason);

  const Handlers handlers_;
  const std::size_t max_queued_bytes_;
  WalFiles files_;
  std::vector<std::string> recovered_entries_;

  // Used only by the writer thread.
  std::vector<std::string> batch_;
  std::uint64_t last_entry_number_ = 0;
  bool failed_ = false;

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::vector<QueueItem> queue_;
  std::size_t queued_bytes_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace vmesh::storage
