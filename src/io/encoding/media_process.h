#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "system/file_descriptor.h"

namespace vmesh::codec {

// Starts the vmesh-media program that is beside this one, with `input` and `output` as its standard
// input and output. It inherits no other descriptor but standard error, and almost no environment.
// Throws Error("worker_failed").
[[nodiscard]] pid_t spawn_media_process(std::vector<std::string> arguments, int input, int output);

// A vmesh-media process whose standard output is a stream socket. The destructor kills it and
// waits.
class MediaProcess {
 public:
  MediaProcess(std::vector<std::string> arguments, int input);
  ~MediaProcess();
  MediaProcess(const MediaProcess&) = delete;
  MediaProcess& operator=(const MediaProcess&) = delete;

  // The non-blocking peer of that socket.
  [[nodiscard]] int get_output() const { return output_; }

 private:
  pid_t pid_ = 0;
  std::optional<http::FileDescriptor> supervisor_;  // Replaces pid_. See media_launcher.h.
  int output_ = -1;
};

}  // namespace vmesh::codec
