#pragma once

#include <memory>
#include <new>

extern "C" {
#include <libavutil/frame.h>
}

namespace vmesh::media {

struct PictureDeleter {
  void operator()(AVFrame* picture) const { av_frame_free(&picture); }
};
using Picture = std::unique_ptr<AVFrame, PictureDeleter>;

// The picture has no planes yet.
[[nodiscard]] inline Picture create_empty_picture() {
  Picture picture(av_frame_alloc());
  if (!picture) throw std::bad_alloc();
  return picture;
}

}  // namespace vmesh::media
