#include "storage/directory_store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "core/digest.h"
#include "core/error.h"
#include "proto/control.pb.h"
#include "storage/file_format.h"

namespace vmesh::storage {
namespace {

constexpr std::string_view kIncrementMagic = "VMESHDIN";

// The padding may hold increments of an earlier snapshot, so each starts with this hash of all that
// precedes it.
std::string extend_chain(const std::string& chain, std::string_view bytes) {
  return fmt::format("{:016x}", compute_hash(bytes, compute_hash(chain)));
}

// DirectorySnapshot.format_version is the first field, and the rest may be 100 MB.
std::uint32_t get_format_version(std::string_view snapshot) {
  constexpr std::size_t kFieldSize = 2;
  pb::DirectorySnapshot header;
  header.ParseFromString(std::string(snapshot.substr(0, kFieldSize)));
  return std::max(header.format_version(), kFormatVersion);
}

// Returns the snapshot and its increments, up to the first that is missing or torn.
std::string decode_snapshot(std::string_view file) {
  FileHeader record = decode_file_header(kDirectoryMagic, file, kMaxDirectoryFormatVersion);
  std::string snapshot(record.payload);
  std::string chain = extend_chain("", snapshot);
  while (true) {
    file.remove_prefix(record.size);
    try {
      record = decode_file_header(kIncrementMagic, file);
    } catch (const Error& error) {
      if (error.get_code() != "corrupt_file") throw;
      return snapshot;
    }
    if (!record.payload.starts_with(chain)) return snapshot;
    const std::string_view increment = record.payload.substr(chain.size());
    snapshot += increment;
    chain = extend_chain(chain, increment);
  }
}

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
    std::string snapshot = decode_snapshot(*file);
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
    snapshot->append_channels();
    const bool is_written = try_write_snapshot(*snapshot);
    if (is_written) handlers_.on_input(DirectorySaved{snapshot->save_number});
    lock.lock();
    if (is_written || is_last_attempt) continue;
    if (!pending_snapshot_) pending_snapshot_ = std::move(snapshot);
    state_changed_.wait_for(lock, retry_interval_, [this] { return stopping_; });
  }
}

bool DirectoryStore::try_write_snapshot(const SaveDirectory& save) {
  try {
    save.is_increment ? write_increment(save.snapshot) : write_snapshot(save.snapshot);
    return true;
  } catch (const Error& error) {
    handlers_.on_event(
        {.severity = Severity::kWarning, .name = "directory_save_failed", .detail = error.what()});
    return false;
  }
}

void DirectoryStore::write_snapshot(const std::string& snapshot) {
  const std::string bytes =
      encode_file_header(kDirectoryMagic, snapshot, get_format_version(snapshot));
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
  end_offset_ = bytes.size();
  chain_ = extend_chain("", snapshot);
  reserve_space(spare_path_, bytes.size(), /*min_size=*/0);
}

void DirectoryStore::write_increment(const std::string& increment) {
  const std::string bytes = encode_file_header(kIncrementMagic, chain_ + increment);
  const File file(path_, O_WRONLY);
  if (::lseek(file.get_descriptor(), static_cast<off_t>(end_offset_), SEEK_SET) < 0) {
    throw_file_error("seek in", path_, errno);
  }
  file.write_bytes({bytes});
  disk_.sync_file(file);
  end_offset_ += bytes.size();
  chain_ = extend_chain(chain_, increment);
}

void DirectoryStore::reserve_space(const std::filesystem::path& path, std::size_t size,
                                   std::size_t min_size) {
  const std::size_t padded_size = size + SaveDirectory::get_increment_budget(size);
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
