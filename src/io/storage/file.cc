#include "storage/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <system_error>
#include <vector>

namespace vmesh::storage {
namespace {

// `read_part` has the last two parameters of read(2), and then the count of bytes so far.
template <typename Reader>
std::string read_fully(const std::filesystem::path& path, std::size_t size,
                       const Reader& read_part) {
  std::string bytes(size, '\0');
  std::size_t read_size = 0;
  while (read_size < size) {
    const ssize_t count = read_part(bytes.data() + read_size, size - read_size, read_size);
    if (count == 0) break;
    if (count < 0 && errno != EINTR) throw_file_error("read", path, errno);
    if (count > 0) read_size += static_cast<std::size_t>(count);
  }
  bytes.resize(read_size);
  return bytes;
}

}  // namespace

void throw_file_error(std::string_view operation, const std::filesystem::path& path,
                      int error_number) {
  const char* code = "io_error";
  if (error_number == ENOSPC || error_number == EDQUOT) code = "disk_full";
  if (error_number == ENOENT) code = "file_not_found";
  throw FileError(Error(code, "cannot {} {}: {}", operation, path.string(),
                        std::generic_category().message(error_number)));
}

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0644)) {
  if (descriptor_ < 0) throw_file_error("open", path_, errno);
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

struct stat File::get_status() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) throw_file_error("stat", path_, errno);
  return status;
}

std::uint64_t File::get_size() const { return get_status().st_size; }

bool File::is_deleted() const { return ::access(path_.c_str(), F_OK) != 0 && errno == ENOENT; }

std::string File::read_bytes(std::size_t size) const {
  return read_fully(path_, size, [this](char* buffer, std::size_t count, std::size_t) {
    return ::read(descriptor_, buffer, count);
  });
}

std::string File::read_range(std::uint64_t offset, std::size_t size) const {
  return read_fully(path_, size, [&](char* buffer, std::size_t count, std::size_t read_size) {
    return ::pread(descriptor_, buffer, count, static_cast<off_t>(offset + read_size));
  });
}

void File::prefetch_range(std::uint64_t offset, std::size_t size) const {
  ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size),
                  POSIX_FADV_WILLNEED);
}

void File::write_bytes(std::initializer_list<std::string_view> parts) const {
  std::vector<std::string_view> remaining_parts(parts);
  while (true) {
    std::vector<iovec> vectors;
    for (const std::string_view part : remaining_parts) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): writev only reads the buffers.
      if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
    }
    if (vectors.empty()) return;
    const ssize_t count = ::writev(descriptor_, vectors.data(), static_cast<int>(vectors.size()));
    if (count < 0 && errno != EINTR) throw_file_error("write", path_, errno);
    auto written_size = static_cast<std::size_t>(std::max<ssize_t>(count, 0));
    for (std::string_view& part : remaining_parts) {
      const std::size_t size = std::min(part.size(), written_size);
      part.remove_prefix(size);
      written_size -= size;
    }
  }
}

void File::truncate(std::uint64_t size) const {
  if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) {
    throw_file_error("truncate", path_, errno);
  }
}

void File::punch_hole(std::uint64_t offset, std::uint64_t size) const {
  if (::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(offset), static_cast<off_t>(size)) != 0) {
    throw_file_error("punch a hole into", path_, errno);
  }
}

void File::start_writeback() const {
  // A later sync reports any error.
  (void)::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
}

void File::sync() const {
  if (::fdatasync(descriptor_) != 0) throw_file_error("sync", path_, errno);
}

bool File::try_lock() const {
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw_file_error("lock", path_, errno);
  return false;
}

std::string read_file(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  return file.read_bytes(file.get_size());
}

std::optional<std::string> read_optional_file(const std::filesystem::path& path) {
  return retry_file_operation([&]() -> std::optional<std::string> {
    try {
      return read_file(path);
    } catch (const FileError& error) {
      if (error.get_code() != "file_not_found") throw;
      return std::nullopt;
    }
  });
}

std::optional<struct stat> find_file_status(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return status;
}

std::uint64_t get_file_size(const std::filesystem::path& path) {
  const std::optional<struct stat> status = find_file_status(path);
  return status ? status->st_size : 0;
}

void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (std::rename(source.c_str(), target.c_str()) != 0) throw_file_error("rename", source, errno);
}

std::vector<std::filesystem::path> list_directory(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error && error.value() != ENOENT) throw_file_error("list", path, error.value());
  std::sort(paths.begin(), paths.end());
  return paths;
}

void ensure_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return;
  std::filesystem::path prefix = path.is_absolute() ? "/" : ".";
  for (const std::filesystem::path& component : path.relative_path()) {
    const std::filesystem::path parent = prefix;
    prefix /= component;
    if (::mkdir(prefix.c_str(), 0755) == 0) {
      File(parent, O_RDONLY | O_DIRECTORY).sync();
    } else if (errno != EEXIST) {
      throw_file_error("create directory", prefix, errno);
    }
  }
}

}  // namespace vmesh::storage
