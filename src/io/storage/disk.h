#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <mutex>
#include <string>
#include <string_view>

#include "storage/file.h"
#include "storage/space_ledger.h"
#include "system/faults.h"

namespace vmesh::storage {

// Every change to a data directory passes through this class, which enforces the storage limit and
// emulates disk faults. Methods throw as throw_file_error does. Thread-safe.
class Disk {
 public:
  // Creates `root` if it is missing. A `limit_bytes` of 0 leaves only the file system's limit.
  Disk(std::filesystem::path root, std::uint64_t limit_bytes);
  virtual ~Disk() = default;

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_; }
  [[nodiscard]] std::uint64_t get_free_bytes() const;  // Does not throw.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return ledger_.get_used_bytes(); }
  void set_faults(const net::EmulatedFaults& faults);

  [[nodiscard]] std::string read_file(const std::filesystem::path& path);
  // Creates an empty file for appending, and its directory if that is missing.
  [[nodiscard]] File create_file(const std::filesystem::path& path);
  void append_bytes(const File& file, std::initializer_list<std::string_view> parts);
  void truncate_file(const File& file, std::uint64_t size);
  void punch_hole(const File& file, std::uint64_t offset, std::uint64_t size);
  virtual void sync_file(const File& file);  // The power loss tests observe it.
  void sync_directory(const std::filesystem::path& path);
  // Gives `source` the second name `target`, or returns false if that exists. Syncs nothing.
  [[nodiscard]] bool link_file(const std::filesystem::path& source,
                               const std::filesystem::path& target);
  // Needs no free space. Ignores a missing file.
  void remove_file(const std::filesystem::path& path);
  // Replaces `path` atomically and durably, through `path` + kTemporarySuffix.
  void replace_file(const std::filesystem::path& path,
                    std::initializer_list<std::string_view> parts);
  // The same in steps, so that several files share the commits of the file system's journal: stage
  // each file, then install each, and then sync their directory. A failed step leaves no temporary
  // file.
  [[nodiscard]] File stage_file(const std::filesystem::path& path,
                                std::initializer_list<std::string_view> parts);
  void install_file(const File& staged_file);
  // Moves the damaged file or directory `path` into `damaged/`, atomically. Then deletes earlier
  // entries there, files before directories and oldest first, while they exceed kMaxDamagedBytes or
  // an eighth of the storage limit. The newest directory always stays.
  void quarantine_path(const std::filesystem::path& path);

  static constexpr std::uint64_t kMaxDamagedBytes = 256 << 20;
  static constexpr std::string_view kTemporarySuffix = ".tmp";

 private:
  void wait_for_operation_slot();

  const std::filesystem::path root_;
  const std::uint64_t limit_bytes_;
  SpaceLedger ledger_;
  mutable std::mutex mutex_;  // Never held during I/O.
  std::mutex quarantine_mutex_;
  net::EmulatedFaults faults_;
  MonotonicTime next_operation_time_ = kDistantPast;
};

}  // namespace vmesh::storage
