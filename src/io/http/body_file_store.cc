#include "http/body_file_store.h"

#include <sys/mman.h>
#include <unistd.h>

namespace vmesh::http {
namespace {

constexpr std::size_t kPageSize = 4096;
constexpr std::size_t kHugePageSize = std::size_t{2} << 20;
constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.

// Best effort. With small pages, sendfile takes one reference per 4 KiB.
void request_huge_pages(int descriptor, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kHugePageSize) {
    // The kernel does not collapse a range without any page.
    if (pwrite(descriptor, "", 1, static_cast<off_t>(offset)) != 1) return;
  }
  const std::size_t reserved_size = size + kHugePageSize;
  void* reserved = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return;
  void* aligned = reserved;
  std::size_t space = reserved_size;
  std::align(kHugePageSize, size, aligned, space);
  if (mmap(aligned, size, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, 0) != MAP_FAILED) {
    madvise(aligned, size, kAdviseCollapse);
  }
  munmap(reserved, reserved_size);
}

std::shared_ptr<const FileDescriptor> create_memory_file(std::size_t size) {
  auto file = std::make_shared<const FileDescriptor>(memfd_create("vmesh-bodies", MFD_CLOEXEC));
  if (file->get_value() < 0 || ftruncate(file->get_value(), static_cast<off_t>(size)) != 0) {
    return nullptr;
  }
  request_huge_pages(file->get_value(), size);
  return file;
}

}  // namespace

FilePosition BodyFileStore::locate_body(const std::shared_ptr<const std::string>& body,
                                        MonotonicTime now) {
  if (body->size() < options_.min_body_size || body->size() > options_.file_size) return {};
  std::unique_lock entries_lock(entries_mutex_);
  if (entries_.size() >= options_.max_body_count && !entries_.contains(body.get())) return {};
  Entry& entry = entries_[body.get()];
  if (entry.body.expired()) entry = {.body = body};
  entry.request_time = now;
  if (entry.request_count < options_.min_request_count) ++entry.request_count;
  if (entry.position.file || entry.request_count < options_.min_request_count) {
    return entry.position;
  }
  // While one thread copies, the others send without a file.
  const std::unique_lock files_lock(files_mutex_, std::try_to_lock);
  if (!files_lock) return {};
  entries_lock.unlock();
  FilePosition position = append_body(*body);
  entries_lock.lock();
  entries_[body.get()] = {body, position, now, options_.min_request_count};
  return position;
}

bool BodyFileStore::remove_idle_bodies(MonotonicTime now) {
  std::vector<FilePosition> removed;  // Closes the files after the lock is released.
  const std::lock_guard lock(entries_mutex_);
  std::erase_if(entries_, [&](const auto& item) {
    const bool is_idle = now - item.second.request_time >= options_.idle_timeout;
    if (is_idle) removed.push_back(item.second.position);
    return is_idle;
  });
  return !entries_.empty();
}

FilePosition BodyFileStore::append_body(const std::string& body) {
  FilePosition position{files_.empty() ? nullptr : files_.back().lock(), last_file_used_size_};
  if (!position.file || position.offset + body.size() > options_.file_size) {
    last_file_used_size_ = options_.file_size;  // No earlier file may be appended to.
    std::erase_if(files_, [](const auto& file) { return file.expired(); });
    if (files_.size() >= options_.max_file_count) return {};
    position = {create_memory_file(options_.file_size), 0};
    if (!position.file) return {};
    files_.push_back(position.file);
  }
  last_file_used_size_ = position.offset + (body.size() + kPageSize - 1) / kPageSize * kPageSize;
  const ssize_t size = pwrite(position.file->get_value(), body.data(), body.size(),
                              static_cast<off_t>(position.offset));
  return size == std::ssize(body) ? position : FilePosition{};
}

}  // namespace vmesh::http
