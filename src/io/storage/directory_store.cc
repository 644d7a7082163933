#include "storage/directory_store.h"

#include <fcntl.h>

#include <cstdio>

#include "core/error.h"
#include "storage/file_format.h"

namespace vmesh::storage {
namespace {

constexpr std::size_t kMinPaddingSize = 16 << 10;

}  // namespace

DirectoryStore::DirectoryStore(Disk& disk, Handlers handlers, Duration retry_interval)
    : disk_(disk),
      handlers_(std::move(handlers)),
      retry_interval_(retry_interval),
      path_(disk.get_root() / "directory"),
      spare_path_(disk.get_root() / "directory.spare"),
      thread_([this] { run_writer(); }) {}

DirectoryStore::~DirectoryStore() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
}

std::string DirectoryStore::load_snapshot() {
  const std::optional<std::string> file = read_optional_file(path_);
  if (!file) return {};
  try {
    std::string snapshot(decode_file_header(kDirectoryMagic, *file).payload);
    reserve_space(spare_path_, snapshot.size(), /*min_size=*/0);
    return snapshot;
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
    write_snapshot(snapshot);
    return true;
  } catch (const Error& error) {
    handlers_.on_event(
        {.severity = Severity::kWarning, .name = "directory_save_failed", .detail = error.what()});
    return false;
  }
}

void DirectoryStore::write_snapshot(const std::string& snapshot) {
  const std::string bytes = encode_file_header(kDirectoryMagic, snapshot);
  ensure_directory(disk_.get_root());
  // After an exchange that is not durable, a power loss could make the spare the current file.
  if (!std::exchange(are_names_synced_, false)) disk_.sync_directory(disk_.get_root());
  reserve_space(spare_path_, bytes.size(), /*min_size=*/bytes.size());
  const File spare(spare_path_, O_WRONLY);
  spare.write_bytes({bytes});
  disk_.sync_file(spare);
  // The exchange fails for the first snapshot, and on a file system that does not support it.
  if (::renameat2(AT_FDCWD, spare_path_.c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE) != 0) {
    disk_.replace_file(path_, {bytes});
  } else {
    disk_.sync_directory(disk_.get_root());
  }
  are_names_synced_ = true;
  reserve_space(spare_path_, bytes.size(), /*min_size=*/0);
}

void DirectoryStore::reserve_space(const std::filesystem::path& path, std::size_t size,
                                   std::size_t min_size) {
  const std::size_t padded_size = size + size / 8 + kMinPaddingSize;
  try {
    const File file(path, O_WRONLY | O_CREAT | O_APPEND);
    const std::uint64_t file_size = file.get_size();
    if (file_size >= padded_size) return;
    disk_.append_bytes(file, {std::string(padded_size - file_size, '\0')});
  } catch (const Error&) {
    if (get_file_size(path) < min_size) throw;
  }
}

}  // namespace vmesh::storage
