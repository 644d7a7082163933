#include "destination/file_destination.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <cstdio>

#include "core/digest.h"
#include "security/secret.h"
#include "storage/file.h"

namespace vmesh::destination {
namespace {

namespace fs = std::filesystem;
using recording::StorageRequest;
using recording::StorageResponse;
using Status = StorageResponse::Status;

constexpr std::size_t kThreadCount = 16;  // They mostly wait for syncs.

std::string compute_version(std::string_view bytes) { return encode_hex(compute_digest(bytes)); }

StorageResponse read_object(const fs::path& path) {
  try {
    std::string body = storage::read_file(path);
    std::string version = compute_version(body);
    return {.body = std::move(body), .version = std::move(version)};
  } catch (const storage::FileError& error) {
    if (error.get_code() != "file_not_found") throw;
    return {.status = Status::kNotFound};
  }
}

// Never creates `root`, which may be a mount point that is missing for a while.
void create_directories(fs::path root, const fs::path& relative_path) {
  for (const fs::path& component : relative_path) {
    if (::mkdir((root / component).c_str(), 0755) == 0) {
      storage::File(root, O_RDONLY | O_DIRECTORY).sync();
    } else if (errno != EEXIST) {
      storage::throw_file_error("create directory", root / component, errno);
    }
    root /= component;
  }
}

// Deletes the name at the end of its scope.
struct TemporaryName {
  explicit TemporaryName(fs::path name) : path(std::move(name)) {}
  ~TemporaryName() { ::unlink(path.c_str()); }
  TemporaryName(const TemporaryName&) = delete;
  TemporaryName& operator=(const TemporaryName&) = delete;

  fs::path path;
};

}  // namespace

FileDestination::FileDestination(boost::asio::io_context& io_context, fs::path directory)
    : io_context_(io_context),
      directory_(std::move(directory)),
      temporary_directory_(directory_ / ".temporary"),
      threads_(kThreadCount) {
  storage::ensure_directory(temporary_directory_);
  if (::access(temporary_directory_.c_str(), W_OK) != 0) {
    storage::throw_file_error("write to", temporary_directory_, errno);
  }
}

void FileDestination::execute_request(StorageRequest request, Callback callback) {
  boost::asio::post(threads_, [this, request = std::move(request), callback = std::move(callback)] {
    StorageResponse response;
    try {
      response = run_request(request);
    } catch (const storage::FileError& error) {
      response = {.status = Status::kFailed, .body = error.what()};
    }
    boost::asio::post(io_context_, [callback, response = std::move(response)]() mutable {
      callback(std::move(response));
    });
  });
}

StorageResponse FileDestination::run_request(const StorageRequest& request) const {
  if (request.kind == StorageRequest::Kind::kWrite) return write_object(request);
  StorageResponse response;
  if (request.kind == StorageRequest::Kind::kRead) {
    response = read_object(directory_ / request.key);
  } else {
    for (const fs::path& path : storage::list_directory(directory_)) {
      std::error_code error;
      if (fs::is_directory(path, error)) response.names.push_back(path.filename());
    }
  }
  // An unmounted or moved destination must not look empty.
  if (response.status == Status::kNotFound) storage::File(temporary_directory_, O_PATH);
  return response;
}

// A replacement creates its temporary file, fences the others, compares the version, and renames.
// Of two that compare the same version, the later one to fence has deleted the other's file, unless
// that was renamed before its own comparison.
StorageResponse FileDestination::write_object(const StorageRequest& request) const {
  const fs::path path = directory_ / request.key;
  const TemporaryName temporary(temporary_directory_ / fmt::format("{}.{}",
                                                                   compute_version(request.key),
                                                                   security::generate_secret()));
  bool has_written = false;
  if (!request.version.empty() || !storage::find_file_status(path)) {
    const storage::File file(temporary.path, O_WRONLY | O_CREAT | O_EXCL);
    file.write_bytes({*request.body});
    file.sync();
    create_directories(directory_, fs::path(request.key).parent_path());
    if (request.version.empty()) {
      has_written = ::link(temporary.path.c_str(), path.c_str()) == 0;
      if (const int error = errno; !has_written && !storage::find_file_status(path)) {
        storage::throw_file_error("link", path, error);
      }
      if (has_written) fence_writers(temporary.path);  // For the file of a killed recorder.
    } else {
      fence_writers(temporary.path);
      has_written = read_object(path).version == request.version;
      if (has_written && ::rename(temporary.path.c_str(), path.c_str()) != 0) {
        if (errno != ENOENT) storage::throw_file_error("rename", temporary.path, errno);
        has_written = false;  // Another writer has fenced this one.
      }
    }
  }
  // After a conflict, the caller relies on the other writer's file.
  storage::File(path.parent_path(), O_RDONLY | O_DIRECTORY).sync();
  if (!has_written) return {.status = Status::kConflict};
  return {.version = compute_version(*request.body)};
}

void FileDestination::fence_writers(const fs::path& temporary_path) const {
  for (const fs::path& path : storage::list_directory(temporary_directory_)) {
    if (path.stem() == temporary_path.stem() && path != temporary_path &&
        ::unlink(path.c_str()) != 0 && errno != ENOENT) {
      storage::throw_file_error("delete", path, errno);
    }
  }
}

}  // namespace vmesh::destination
