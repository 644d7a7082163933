#include "storage/wal_files.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/range/adaptor/reversed.hpp>
#include <cerrno>
#include <iterator>

#include "core/error.h"
#include "system/system.h"

namespace vmesh::storage {

std::vector<std::string> WalFiles::recover_entries(const std::function<void(Event)>& on_event) {
  end_ = {};
  const std::vector<std::uint64_t> file_numbers = list_file_numbers();
  if (file_numbers.empty()) return {};
  last_file_number_ = file_numbers.back();
  try {
    return read_chain(file_numbers, on_event);
  } catch (const Error& error) {
    if (error.get_code() != "corrupt_file") throw;
    on_event({.severity = Severity::kWarning, .name = "wal_corrupt", .detail = error.what()});
    end_ = {};
    disk_.quarantine_path(directory_);  // As a whole: a part of the chain could pass for a log.
    return {};
  }
}

void WalFiles::sync_recovered_entries() {
  // Each earlier file was synced before its successor was created.
  if (end_.file_number != 0) disk_.sync_file(File(get_path(end_.file_number), O_RDONLY));
}

std::vector<std::string> WalFiles::read_chain(const std::vector<std::uint64_t>& file_numbers,
                                              const std::function<void(Event)>& on_event) {
  std::vector<WalContent> chain;  // Newest first.
  for (const auto number : boost::adaptors::reverse(file_numbers)) {
    if (chain.empty()) {
      auto content = read_content(number, std::string::npos);
      if (!content) continue;
      end_ = {number, content->valid_size};
      if (const auto size = File(get_path(number), O_RDONLY).get_size(); size > end_.size) {
        on_event({.name = "wal_torn_write",
                  .detail = fmt::format("dropped {} bytes at offset {} of {}", size - end_.size,
                                        end_.size, get_path(number).string())});
      }
      chain.push_back(std::move(*content));
    } else if (const WalPosition expected = chain.back().header.previous;
               number == expected.file_number) {
      auto content = read_content(number, expected.size);
      if (!content || content->valid_size != expected.size) {
        throw Error("corrupt_file", "{}: valid_size={}, expected {}", get_path(number).string(),
                    content ? content->valid_size : 0, expected.size);
      }
      chain.push_back(std::move(*content));
    }
  }
  std::vector<std::string> entries;
  for (WalContent& content : boost::adaptors::reverse(chain)) {
    std::move(content.entries.begin(), content.entries.end(), std::back_inserter(entries));
  }
  return entries;
}

std::optional<WalContent> WalFiles::read_content(std::uint64_t file_number, std::size_t max_size) {
  const std::string bytes = disk_.read_file(get_path(file_number));
  try {
    return decode_wal_file(std::string_view(bytes).substr(0, max_size));
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: {}", get_path(file_number).string(), error.get_message());
  }
}

void WalFiles::append_batch(std::span<const std::string> entries) {
  if (!file_) {
    create_file(entries);
    return;
  }
  try {
    write_batch(*file_, end_.size, entries);
    end_.size = file_->get_size();
  } catch (const Error&) {
    // After a failed sync the kernel may have discarded the dirty pages, so the file is not reused.
    const File file = std::move(*file_);
    close_file();
    keep_indexed_files(0);
    disk_.truncate_file(file, end_.size);
    throw;
  }
}

void WalFiles::create_file(std::span<const std::string> first_entries) {
  File file = disk_.create_file(get_path(++last_file_number_));
  try {
    index_ = std::make_shared<IndexedFile>(file.get_path(), generate_seed());
    disk_.append_bytes(file, {encode_wal_header({index_->get_id(), end_})});
    disk_.sync_file(file);
    disk_.sync_directory(directory_);
    write_batch(file, kWalHeaderSize, first_entries);
    end_ = {last_file_number_, file.get_size()};
  } catch (const Error&) {
    close_file();
    disk_.remove_file(file.get_path());
    throw;
  }
  file_.emplace(std::move(file));
  keep_indexed_files(1);
  const std::lock_guard lock(mutex_);
  indexed_files_.insert(indexed_files_.begin(), index_);
}

void WalFiles::close_file() {
  file_.reset();
  index_.reset();
}

std::vector<IndexedFilePointer> WalFiles::get_indexed_files() const {
  const std::lock_guard lock(mutex_);
  return indexed_files_;
}

void WalFiles::keep_indexed_files(std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  indexed_files_.resize(std::min(max_count, indexed_files_.size()));
}

void WalFiles::write_batch(const File& file, std::uint64_t offset,
                           std::span<const std::string> entries) {
  const std::array<IndexedFilePointer, 1> files{index_};
  std::string body;
  for (const std::string& entry : entries) {
    append_wal_entry(body, entry, find_references(entry, files));
  }
  const std::string header = encode_wal_batch_header(index_->get_id(), offset, body);
  disk_.append_bytes(file, {header, body});
  disk_.sync_file(file);
  if (file.is_deleted()) throw_file_error("write", file.get_path(), ENOENT);
  index_->add_synced_bytes(offset + header.size(), body);
}

void WalFiles::delete_closed_files() {
  keep_indexed_files(file_ ? 1 : 0);
  bool deleted_file = false;
  for (const std::uint64_t file_number : list_file_numbers()) {  // Oldest first.
    if (file_ && file_number == end_.file_number) continue;
    disk_.remove_file(get_path(file_number));
    deleted_file = true;
  }
  if (!file_) end_ = {};
  if (deleted_file) disk_.sync_directory(directory_);
}

std::vector<std::uint64_t> WalFiles::list_file_numbers() const {
  std::vector<std::uint64_t> file_numbers;
  for (const std::filesystem::path& path : list_directory(directory_)) {
    if (const auto number = parse_wal_file_name(path.filename().string())) {
      file_numbers.push_back(*number);
    }
  }
  return file_numbers;
}

std::filesystem::path WalFiles::get_path(std::uint64_t file_number) const {
  return directory_ / format_wal_file_name(file_number);
}

}  // namespace vmesh::storage
