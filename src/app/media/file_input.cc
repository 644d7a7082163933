#include "media/file_input.h"

extern "C" {
#include <libavutil/error.h>
#include <libavutil/mem.h>
}

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <new>

namespace vmesh::media {
namespace {

constexpr int kBufferSize = 32 << 10;

int read_file(void* descriptor, std::uint8_t* data, int size) {
  const ssize_t count = ::read(*static_cast<int*>(descriptor), data, size);
  if (count < 0) return AVERROR(errno);
  return count == 0 ? AVERROR_EOF : static_cast<int>(count);
}

// After AVSEEK_SIZE fails, libavformat finds the size with SEEK_END.
std::int64_t seek_file(void* descriptor, std::int64_t offset, int whence) {
  const off_t position = ::lseek(*static_cast<int*>(descriptor), offset, whence & ~AVSEEK_FORCE);
  return position < 0 ? AVERROR(errno) : position;
}

}  // namespace

FileInput::FileInput(int descriptor) : descriptor_(descriptor) {
  ::lseek(descriptor, 0, SEEK_SET);
  auto* buffer = static_cast<unsigned char*>(av_malloc(kBufferSize));
  context_ =
      avio_alloc_context(buffer, kBufferSize, 0, &descriptor_, read_file, nullptr, seek_file);
  if (buffer == nullptr || context_ == nullptr) throw std::bad_alloc();
}

FileInput::~FileInput() {
  av_free(context_->buffer);
  avio_context_free(&context_);
}

}  // namespace vmesh::media
