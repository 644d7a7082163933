#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk.h"
#include "storage/file_format.h"
#include "storage/indexed_file.h"

namespace vmesh::storage {

// The chain of files that holds a write-ahead log. Each file's header names its predecessor and
// that file's synced size. Every method blocks on the disk. Not thread-safe.
class WalFiles {
 public:
  explicit WalFiles(Disk& disk) : disk_(disk), directory_(disk.get_root() / kWalDirectory) {}

  // Call first. Returns the entries in order, or none if the log is corrupt, and then quarantines
  // its files. Throws Error("unsupported_format"), or FileError, after which it may be repeated.
  [[nodiscard]] std::vector<std::string> recover_entries(
      const std::function<void(Event)>& on_event);
  // After a process crash, the last batch may be only in the page cache. Throws FileError, after
  // which only writing the entries again makes them durable.
  void sync_recovered_entries();

  // Writes and syncs one batch. Bytes that the file already holds become references, as the frames
  // in a source rendition's chunk do. If it throws Error, the next batch starts a new file.
  void append_batch(std::span<const std::string> entries);
  // The next batch starts a new file.
  void close_file();
  // Deletes every file but the open one. Throws Error.
  void delete_closed_files();

  // Returns the open file and its predecessor, newest first, as far as this object has written them
  // without an error and not deleted them. Thread-safe.
  [[nodiscard]] std::vector<IndexedFilePointer> get_indexed_files() const;

 private:
  [[nodiscard]] std::vector<std::uint64_t> list_file_numbers() const;
  [[nodiscard]] std::filesystem::path get_path(std::uint64_t file_number) const;
  [[nodiscard]] std::optional<WalContent> read_content(std::uint64_t file_number,
                                                       std::size_t max_size);
  [[nodiscard]] std::vector<std::string> read_chain(const std::vector<std::uint64_t>& file_numbers,
                                                    const std::function<void(Event)>& on_event);
  void create_file(std::span<const std::string> first_entries);
  void keep_indexed_files(std::size_t max_count);
  void write_batch(const File& file, std::uint64_t offset, std::span<const std::string> entries);

  Disk& disk_;
  std::filesystem::path directory_;
  std::uint64_t last_file_number_ = 0;
  WalPosition end_;                     // Of the last synced batch.
  std::optional<File> file_;            // If set, it is the file of end_.
  std::shared_ptr<IndexedFile> index_;  // Of file_, if that is set.
  mutable std::mutex mutex_;
  std::vector<IndexedFilePointer> indexed_files_;  // Guarded by mutex_.
};

}  // namespace vmesh::storage
