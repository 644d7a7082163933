#include "storage/disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <vector>

#include "core/error.h"
#include "system/system.h"

namespace vmesh::storage {
namespace {

// Returns the regular files at and below `path`. Omits an unreadable part.
std::vector<struct stat> list_tree(const std::filesystem::path& path) {
  std::vector<struct stat> files;
  if (const auto file = find_file_status(path)) files.push_back(*file);
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator
           entry(path, std::filesystem::directory_options::skip_permission_denied, error),
       end;
       !error && entry != end; entry.increment(error)) {
    if (const auto file = find_file_status(entry->path())) files.push_back(*file);
  }
  return files;
}

}  // namespace

Disk::Disk(std::filesystem::path root, std::uint64_t limit_bytes)
    : root_(std::move(root)), limit_bytes_(limit_bytes) {
  retry_file_operation([this] { ensure_directory(root_); });
  ledger_.add_files(list_tree(root_));
}

std::uint64_t Disk::get_free_bytes() const {
  std::error_code error;
  const std::uint64_t available_bytes = std::filesystem::space(root_, error).available;
  const std::lock_guard lock(mutex_);
  // A deleted root says nothing about the disk; the next write creates it again.
  if (faults_.disk_full || (error && error.value() != ENOENT)) return 0;
  if (limit_bytes_ == 0) return available_bytes;
  return std::min(available_bytes, limit_bytes_ - std::min(limit_bytes_, get_used_bytes()));
}

void Disk::set_faults(const net::EmulatedFaults& faults) {
  const std::lock_guard lock(mutex_);
  faults_ = faults;
}

std::string Disk::read_file(const std::filesystem::path& path) {
  wait_for_operation_slot();
  {
    const std::lock_guard lock(mutex_);
    if (faults_.disk_fails_read) throw_file_error("read (emulated fault)", path, EIO);
  }
  return storage::read_file(path);
}

File Disk::create_file(const std::filesystem::path& path) {
  ensure_directory(path.parent_path());
  remove_file(path);
  return {path, O_WRONLY | O_CREAT | O_EXCL | O_APPEND};
}

void Disk::append_bytes(const File& file, std::initializer_list<std::string_view> parts) {
  std::uint64_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  const std::uint64_t expected_file_size = file.get_size() + size;
  {
    const std::lock_guard lock(mutex_);
    if (faults_.disk_full) throw_file_error("write (emulated fault)", file.get_path(), ENOSPC);
  }
  if (!ledger_.try_add_bytes(size, limit_bytes_)) {
    throw Error("disk_full", "cannot write {} bytes to {}: {} bytes are used, the limit is {}",
                size, file.get_path().string(), get_used_bytes(), limit_bytes_);
  }
  try {
    file.write_bytes(parts);
  } catch (const Error&) {
    ledger_.release_bytes(expected_file_size - file.get_size());
    throw;
  }
}

void Disk::truncate_file(const File& file, std::uint64_t size) {
  const std::uint64_t previous_size = file.get_size();
  if (previous_size <= size) return;
  file.truncate(size);
  ledger_.release_bytes(previous_size - size);
}

void Disk::punch_hole(const File& file, std::uint64_t offset, std::uint64_t size) {
  file.punch_hole(offset, size);
  ledger_.update_holes(file.get_status());
}

void Disk::sync_file(const File& file) {
  wait_for_operation_slot();
  {
    const std::lock_guard lock(mutex_);
    if (faults_.disk_fails_sync) throw_file_error("sync (emulated fault)", file.get_path(), EIO);
  }
  file.sync();
}

void Disk::sync_directory(const std::filesystem::path& path) {
  sync_file(File(path, O_RDONLY | O_DIRECTORY));
}

bool Disk::link_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  ensure_directory(target.parent_path());
  // Counted first, since another thread may remove `source`. The open file keeps its inode number.
  const File file(source, O_RDONLY);
  const struct stat status = file.get_status();
  ledger_.add_name(status);
  if (::link(source.c_str(), target.c_str()) == 0) return true;
  const int error_number = errno;
  ledger_.remove_name(status);
  if (error_number != EEXIST) throw_file_error("link", target, error_number);
  return false;
}

void Disk::remove_file(const std::filesystem::path& path) {
  const std::optional<struct stat> file = find_file_status(path);
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) throw_file_error("delete", path, errno);
  if (file) ledger_.remove_name(*file);
}

void Disk::replace_file(const std::filesystem::path& path,
                        std::initializer_list<std::string_view> parts) {
  install_file(stage_file(path, parts));
  sync_directory(path.parent_path());
}

File Disk::stage_file(const std::filesystem::path& path,
                      std::initializer_list<std::string_view> parts) {
  const std::filesystem::path temporary_path = path.string() + std::string(kTemporarySuffix);
  try {
    File file = create_file(temporary_path);
    append_bytes(file, parts);
    file.start_writeback();
    return file;
  } catch (const Error&) {
    remove_file(temporary_path);
    throw;
  }
}

void Disk::install_file(const File& staged_file) {
  const std::filesystem::path path =
      std::filesystem::path(staged_file.get_path()).replace_extension();
  try {
    sync_file(staged_file);
    const std::optional<struct stat> previous_file = find_file_status(path);
    rename_file(staged_file.get_path(), path);
    if (previous_file) ledger_.remove_name(*previous_file);
  } catch (const Error&) {
    remove_file(staged_file.get_path());
    throw;
  }
}

void Disk::quarantine_path(const std::filesystem::path& path) {
  const std::lock_guard lock(quarantine_mutex_);
  const std::filesystem::path directory = root_ / "damaged";
  ensure_directory(directory);
  rename_file(path,
              directory / fmt::format("{}-{}", read_unix_time_ms(), path.filename().string()));
  sync_directory(path.parent_path());

  const std::uint64_t max_size =
      limit_bytes_ == 0 ? kMaxDamagedBytes : std::min(kMaxDamagedBytes, limit_bytes_ / 8);
  std::error_code error;
  std::vector<std::filesystem::path> entries = list_directory(directory);
  const auto first_directory = std::stable_partition(
      entries.begin(), entries.end(),
      [&](const auto& entry) { return !std::filesystem::is_directory(entry, error); });
  if (first_directory != entries.end()) entries.pop_back();
  std::uint64_t total_size = 0;
  for (const struct stat& file : list_tree(directory)) total_size += file.st_size;
  for (const std::filesystem::path& entry : entries) {
    if (total_size <= max_size) break;
    const std::vector<struct stat> files = list_tree(entry);
    std::filesystem::remove_all(entry, error);
    if (error) continue;
    for (const struct stat& file : files) {
      ledger_.remove_name(file);
      total_size -= std::min<std::uint64_t>(file.st_size, total_size);
    }
  }
}

void Disk::wait_for_operation_slot() {
  std::unique_lock lock(mutex_);
  if (faults_.disk_iops == 0) return;
  next_operation_time_ =
      std::max(next_operation_time_, MonotonicClock::now()) + Duration(1s) / faults_.disk_iops;
  const MonotonicTime completion_time = next_operation_time_;
  lock.unlock();
  std::this_thread::sleep_until(completion_time);
}

}  // namespace vmesh::storage
