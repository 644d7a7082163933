#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "core/error.h"
#include "core/time.h"

namespace vmesh::storage {

// The failure of a system call on a file. It says nothing about the file's content.
class FileError : public Error {
 public:
  explicit FileError(const Error& error) : Error(error) {}
};

// For startup: returns the result of `operation`, which is repeated for about a second while it
// throws FileError. Then the error propagates, and the process must exit with its files unchanged.
template <typename Operation>
auto retry_file_operation(const Operation& operation) {
  for (Duration delay = 10ms; delay < 1s; delay *= 2) {
    try {
      return operation();
    } catch (const FileError&) {
      std::this_thread::sleep_for(delay);
    }
  }
  return operation();
}

// Throws FileError with `error_number`'s text. The code is disk_full for ENOSPC and EDQUOT,
// file_not_found for ENOENT, and io_error otherwise.
[[noreturn]] void throw_file_error(std::string_view operation, const std::filesystem::path& path,
                                   int error_number);

// An open file or directory. Every method throws as throw_file_error does.
class File {
 public:
  // `flags` are those of open(2). O_CLOEXEC is added.
  File(std::filesystem::path path, int flags);
  ~File();
  File(File&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
  File& operator=(File&&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] struct stat get_status() const;
  [[nodiscard]] std::uint64_t get_size() const;
  [[nodiscard]] bool is_deleted() const;  // At its path. It may have another name.

  // Reads `size` bytes at the current offset, or fewer at the end of the file.
  [[nodiscard]] std::string read_bytes(std::size_t size) const;
  // The same at `offset`. Leaves the current offset unchanged.
  [[nodiscard]] std::string read_range(std::uint64_t offset, std::size_t size) const;
  // Starts to read the range into the page cache, and does not wait. Does not throw.
  void prefetch_range(std::uint64_t offset, std::size_t size) const;
  // Writes `parts` at the current offset, in one system call unless the kernel accepts fewer.
  void write_bytes(std::initializer_list<std::string_view> parts) const;
  void truncate(std::uint64_t size) const;
  // Frees the range, which then reads as zeros. The size stays.
  void punch_hole(std::uint64_t offset, std::uint64_t size) const;
  void start_writeback() const;  // Waits for nothing, and makes nothing durable.
  void sync() const;             // fdatasync, which on a directory makes its entries durable.

  // Takes an exclusive flock until the file is closed. Returns false if another holder has it.
  [[nodiscard]] bool try_lock() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

[[nodiscard]] std::string read_file(const std::filesystem::path& path);
// For startup, with retry_file_operation. Returns nothing if `path` does not exist.
[[nodiscard]] std::optional<std::string> read_optional_file(const std::filesystem::path& path);
// For accounting: returns nothing after any error, or if `path` is not a regular file.
[[nodiscard]] std::optional<struct stat> find_file_status(const std::filesystem::path& path);
// For accounting: returns 0 after any error.
[[nodiscard]] std::uint64_t get_file_size(const std::filesystem::path& path);
// Replaces `target` atomically. Syncs nothing.
void rename_file(const std::filesystem::path& source, const std::filesystem::path& target);

// Returns the sorted entries of `path`, or none if it does not exist.
[[nodiscard]] std::vector<std::filesystem::path> list_directory(const std::filesystem::path& path);

// Creates `path` and its missing parents, and syncs the parent of each new directory.
void ensure_directory(const std::filesystem::path& path);

}  // namespace vmesh::storage
