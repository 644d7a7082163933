#include "storage/write_ahead_log.h"

#include <pthread.h>

#include "core/error.h"

namespace vmesh::storage {

WriteAheadLog::WriteAheadLog(Disk& disk, Handlers handlers, std::size_t max_queued_bytes)
    : handlers_(std::move(handlers)),
      max_queued_bytes_(max_queued_bytes),
      files_(disk),
      recovered_entries_(
          retry_file_operation([this] { return files_.recover_entries(handlers_.on_event); })) {
  try {
    files_.sync_recovered_entries();
  } catch (const FileError& error) {
    fail_log(error.what());
  }
  thread_ = std::thread([this] { run_writer(); });
}

WriteAheadLog::~WriteAheadLog() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  queue_changed_.notify_one();
  thread_.join();
}

void WriteAheadLog::submit_commands(std::vector<WalCommand> commands) {
  if (commands.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    // Decided once per call, so that an idle log accepts a snapshot of any size.
    const bool is_full = queued_bytes_ > max_queued_bytes_;
    for (WalCommand& command : commands) {
      const auto* append = std::get_if<AppendWal>(&command);
      if (append == nullptr || !is_full) {
        queued_bytes_ += append == nullptr ? 0 : append->entry.size() + sizeof(QueueItem);
        queue_.emplace_back(std::move(command));
      } else if (!std::holds_alternative<QueueOverflow>(queue_.back())) {
        queue_.emplace_back(QueueOverflow{});
      }
    }
  }
  queue_changed_.notify_one();
}

void WriteAheadLog::run_writer() {
  pthread_setname_np(pthread_self(), "vmesh-wal");
  while (true) {
    std::vector<QueueItem> items;
    {
      std::unique_lock lock(mutex_);
      queue_changed_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
      if (queue_.empty()) return;
      items.swap(queue_);
      queued_bytes_ = 0;
    }
    for (QueueItem& item : items) {
      if (auto* command = std::get_if<WalCommand>(&item)) {
        execute_command(*command);
      } else {
        flush_batch();
        fail_log(fmt::format("disk_slow: more than {} bytes wait for the disk", max_queued_bytes_));
      }
    }
    flush_batch();
  }
}

void WriteAheadLog::execute_command(WalCommand& command) {
  if (auto* append = std::get_if<AppendWal>(&command)) {
    if (failed_) return;
    batch_.push_back(std::move(append->entry));
    last_entry_number_ = append->entry_number;
    return;
  }
  flush_batch();
  if (std::holds_alternative<RotateWal>(command)) {
    files_.close_file();
    failed_ = false;
  } else if (!failed_) {
    try {
      files_.delete_closed_files();
    } catch (const Error& error) {
      // No entry is lost, and the next TrimWal deletes the remaining files.
      handlers_.on_event(
          {.severity = Severity::kWarning, .name = "wal_trim_failed", .detail = error.what()});
    }
  }
}

void WriteAheadLog::flush_batch() {
  if (batch_.empty()) return;
  try {
    files_.append_batch(std::exchange(batch_, {}));
    handlers_.on_input(WalSynced{last_entry_number_});
  } catch (const Error& error) {
    fail_log(error.what());
  }
}

void WriteAheadLog::fail_log(std::string reason) {
  if (!std::exchange(failed_, true)) handlers_.on_input(WalFailed{std::move(reason)});
}

}  // namespace vmesh::storage
