#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "recording/recorder_context.h"
#include "recording/recording_files.h"

namespace vmesh::recording {

// Writes a recording's files, and never replaces one of a later revision. One call runs at a time.
class FilePublisher {
 public:
  using Callback = std::function<void(bool has_succeeded)>;

  // `directory` is that of the recording, and ends with "/".
  FilePublisher(RecorderContext& context, std::string directory)
      : context_(context), directory_(std::move(directory)) {}

  // Writes `files` in their order. After success, each has its revision or a later one.
  void publish_files(std::vector<RecordingFile> files, Callback callback);

 private:
  void write_next_file();
  void handle_conflict();
  void finish_file(const StorageResponse& response);

  RecorderContext& context_;
  std::string directory_;
  // By path. A file of that version has no later revision than any that follows here.
  std::map<std::string, std::string> versions_;
  std::deque<RecordingFile> files_;
  Callback callback_;
};

}  // namespace vmesh::recording
