#include "storage/directory_store.h"

#include "core/error.h"
#include "storage/file_format.h"

namespace vmesh::storage {

DirectoryStore::DirectoryStore(Disk& disk, Handlers handlers, Duration retry_interval)
    : disk_(disk),
      handlers_(std::move(handlers)),
      retry_interval_(retry_interval),
      path_(disk.get_root() / "directory"),
      thread_([this] { run_writer(); }) {}

DirectoryStore::~DirectoryStore() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
}

std::string DirectoryStore::load_snapshot() const {
  const std::optional<std::string> file = read_optional_file(path_);
  if (!file) return {};
  try {
    return std::string(decode_file_header(kDirectoryMagic, *file).payload);
  } catch (const Error& error) {
    const std::string cause = fmt::format("{}: {}", path_.string(), error.get_message());
    if (error.get_code() != "corrupt_file") throw Error(error.get_code(), "{}", cause);
    handlers_.on_event(
        {.severity = Severity::kWarning, .name = "directory_file_corrupt", .detail = cause});
    disk_.quarantine_path(path_);
    return {};
  }
}

void DirectoryStore::execute(SaveDirectory effect) {
  {
    const std::lock_guard lock(mutex_);
    pending_snapshot_ = std::move(effect);
  }
  state_changed_.notify_one();
}

void DirectoryStore::run_writer() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return stopping_ || pending_snapshot_.has_value(); });
    std::optional<SaveDirectory> snapshot = std::exchange(pending_snapshot_, std::nullopt);
    if (!snapshot) return;
    const bool is_last_attempt = stopping_;
    lock.unlock();
    const bool is_written = try_write_snapshot(snapshot->snapshot);
    if (is_written) handlers_.on_input(DirectorySaved{snapshot->save_number});
    lock.lock();
    if (is_written || is_last_attempt) continue;
    if (!pending_snapshot_) pending_snapshot_ = std::move(snapshot);
    state_changed_.wait_for(lock, retry_interval_, [this] { return stopping_; });
  }
}

bool DirectoryStore::try_write_snapshot(const std::string& snapshot) {
  try {
    disk_.replace_file(path_, {encode_file_header(kDirectoryMagic, snapshot)});
    return true;
  } catch (const Error& error) {
    handlers_.on_event(
        {.severity = Severity::kWarning, .name = "directory_save_failed", .detail = error.what()});
    return false;
  }
}

}  // namespace vmesh::storage
