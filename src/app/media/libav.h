// Ownership of the FFmpeg libraries' objects, and the text of their errors.
#pragma once

#include <array>
#include <memory>
#include <new>
#include <string>
#include <string_view>

extern "C" {
#include <libavcodec/avcodec.h>
}

namespace vmesh::media {

struct LibavDeleter {
  void operator()(AVCodecContext* context) const { avcodec_free_context(&context); }
  void operator()(AVCodecParserContext* parser) const { av_parser_close(parser); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
};

using CodecContext = std::unique_ptr<AVCodecContext, LibavDeleter>;
using Packet = std::unique_ptr<AVPacket, LibavDeleter>;
using Picture = std::unique_ptr<AVFrame, LibavDeleter>;

// `object` is the result of an allocating function. Throws std::bad_alloc if it is null.
template <typename Object>
[[nodiscard]] std::unique_ptr<Object, LibavDeleter> take_ownership(Object* object) {
  if (object == nullptr) throw std::bad_alloc();
  return std::unique_ptr<Object, LibavDeleter>(object);
}

[[nodiscard]] inline std::string_view to_view(const std::uint8_t* data, std::size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// `status` is a negative AVERROR value.
[[nodiscard]] inline std::string describe_status(int status) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  return av_make_error_string(text.data(), text.size(), status);
}

}  // namespace vmesh::media
