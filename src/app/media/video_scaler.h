#pragma once

#include <array>

#include "media/libav.h"
#include "proto/media.pb.h"

struct SwsContext;

namespace vmesh::media {

// Fits pictures of any size, pixel format and orientation into an upright, progressive YUV 4:2:0
// canvas with square pixels and limited range. It keeps their aspect ratio, and pads with black.
class VideoScaler {
 public:
  // `width` and `height` are even. The canvas starts black.
  VideoScaler(int width, int height);
  ~VideoScaler();
  VideoScaler(const VideoScaler&) = delete;
  VideoScaler& operator=(const VideoScaler&) = delete;

  // Of an interlaced picture, only the first field is drawn. Throws Error if swscale does not
  // support `picture`.
  void draw_picture(const AVFrame& picture, const pb::Display& display);
  [[nodiscard]] const AVFrame& get_canvas() const { return *canvas_; }

 private:
  void scale_picture(const AVFrame& picture, const AVFrame& target);

  Picture canvas_;
  // The scaled picture before its rotation. Null if that is the canvas. swscale may write past the
  // end of a row.
  Picture content_;
  bool is_sideways_ = false;  // Of content_.
  SwsContext* context_ = nullptr;
  std::array<int, 6> context_options_{};
};

}  // namespace vmesh::media
