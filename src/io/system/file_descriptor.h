#pragma once

#include <unistd.h>

#include <utility>

namespace vmesh::http {

// Owns a file descriptor, or none if the value is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value) : value_(value) {}
  ~FileDescriptor() {
    if (value_ >= 0) close(value_);
  }
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&&) = delete;

  [[nodiscard]] int get_value() const { return value_; }

 private:
  int value_;
};

}  // namespace vmesh::http
