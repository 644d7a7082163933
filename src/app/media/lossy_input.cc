#include "media/lossy_input.h"

extern "C" {
#include <libavutil/error.h>
#include <libavutil/mem.h>
}

#include <algorithm>
#include <cstdio>
#include <new>

namespace vmesh::media {
namespace {

constexpr int kBufferSize = 32 << 10;

}  // namespace

LossyInput::LossyInput() {
  const auto read = [](void* self, std::uint8_t* data, int size) {
    return static_cast<LossyInput*>(self)->read_payload({data, static_cast<std::size_t>(size)});
  };
  auto* buffer = static_cast<unsigned char*>(av_malloc(kBufferSize));
  context_ = avio_alloc_context(buffer, kBufferSize, 0, this, read, nullptr, nullptr);
  if (buffer == nullptr || context_ == nullptr) throw std::bad_alloc();
}

LossyInput::~LossyInput() {
  av_free(context_->buffer);
  avio_context_free(&context_);
}

int LossyInput::read_payload(std::span<std::uint8_t> buffer) {
  if (remaining_size_ == 0) {
    PayloadSize size = 0;
    if (has_reached_loss_ || std::fread(&size, sizeof(size), 1, stdin) != 1) return AVERROR_EOF;
    has_reached_loss_ = size == 0;
    remaining_size_ = size;
  }
  const std::size_t size =
      std::fread(buffer.data(), 1, std::min(buffer.size(), remaining_size_), stdin);
  remaining_size_ -= size;
  return size == 0 ? AVERROR_EOF : static_cast<int>(size);
}

}  // namespace vmesh::media
