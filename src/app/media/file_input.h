#pragma once

extern "C" {
#include <libavformat/avio.h>
}

namespace vmesh::media {

// An open regular file as a seekable input of libavformat, from its start. A confined process
// cannot use libavformat's own, which opens a path.
class FileInput {
 public:
  explicit FileInput(int descriptor);
  ~FileInput();
  FileInput(const FileInput&) = delete;
  FileInput& operator=(const FileInput&) = delete;

  [[nodiscard]] AVIOContext* get_context() const { return context_; }

 private:
  int descriptor_;
  AVIOContext* context_ = nullptr;
};

}  // namespace vmesh::media
