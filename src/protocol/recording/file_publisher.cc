#include "recording/file_publisher.h"

namespace vmesh::recording {

void FilePublisher::publish_files(std::vector<RecordingFile> files, Callback callback) {
  files_.assign(std::move_iterator(files.begin()), std::move_iterator(files.end()));
  callback_ = std::move(callback);
  write_next_file();
}

void FilePublisher::write_next_file() {
  if (files_.empty()) return std::exchange(callback_, nullptr)(true);
  const RecordingFile& file = files_.front();
  context_.write_object(directory_ + file.path, file.text, versions_[file.path],
                        [this](const StorageResponse& response) {
                          if (response.status == StorageResponse::Status::kConflict) {
                            return handle_conflict();
                          }
                          if (!response.has_failed()) versions_[files_[0].path] = response.version;
                          finish_file(response);
                        });
}

void FilePublisher::handle_conflict() {
  context_.read_object(directory_ + files_.front().path, [this](const StorageResponse& response) {
    const RecordingFile& file = files_.front();
    // The version of a later revision is not kept, since the next file here may still be older.
    if (response.has_failed() || parse_revision(response.body) >= parse_revision(file.text)) {
      return finish_file(response);
    }
    if (std::exchange(versions_[file.path], response.version) == response.version) {
      return std::exchange(callback_, nullptr)(false);  // Another write is in progress.
    }
    write_next_file();
  });
}

void FilePublisher::finish_file(const StorageResponse& response) {
  if (response.has_failed()) return std::exchange(callback_, nullptr)(false);
  files_.pop_front();
  write_next_file();
}

}  // namespace vmesh::recording
