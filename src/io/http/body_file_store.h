#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "core/time.h"
#include "system/file_descriptor.h"

namespace vmesh::http {

// A position in a memory file. The bytes there never change, also after the file is closed, because
// sockets keep references to its pages.
struct FilePosition {
  std::shared_ptr<const FileDescriptor> file;  // Null if there is no file.
  std::size_t offset = 0;
};

struct BodyFileOptions {
  std::size_t min_body_size = std::size_t{64} << 10;
  int min_request_count = 3;  // A copy costs about as much as sendfile saves on two responses.
  std::size_t file_size = std::size_t{4} << 20;  // A multiple of 2 MiB. Also the largest body.
  std::size_t max_file_count = 64;
  std::size_t max_body_count = 16384;
  Duration idle_timeout = 4s;
};

// Copies popular bodies into memory files, from which sendfile sends them without a further copy.
// Bodies are packed into huge pages where the kernel permits. Thread-safe.
class BodyFileStore {
 public:
  explicit BodyFileStore(const BodyFileOptions& options = {}) : options_(options) {}

  // Counts a request for `body`, which is identified by its address and must be immutable. Returns
  // no file if the body is small or unpopular, at a limit, or after a failed system call.
  [[nodiscard]] FilePosition locate_body(const std::shared_ptr<const std::string>& body,
                                         MonotonicTime now);

  // Forgets idle bodies. Returns true if any remain, and so a later call is necessary.
  bool remove_idle_bodies(MonotonicTime now);

 private:
  struct Entry {
    std::weak_ptr<const std::string> body;  // Detects a reused address.
    FilePosition position;
    MonotonicTime request_time;
    int request_count = 0;
  };

  [[nodiscard]] FilePosition append_body(const std::string& body);

  const BodyFileOptions options_;

  std::mutex entries_mutex_;
  std::unordered_map<const std::string*, Entry> entries_;

  std::mutex files_mutex_;  // Never waited for. Guards the two members below.
  std::vector<std::weak_ptr<const FileDescriptor>> files_;
  std::size_t last_file_used_size_ = 0;
};

}  // namespace vmesh::http
