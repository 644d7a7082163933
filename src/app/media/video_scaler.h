#pragma once

#include "media/libav.h"

struct SwsContext;

namespace vmesh::media {

// Fits pictures of any size and pixel format into a YUV 4:2:0 canvas with square pixels. It keeps
// their aspect ratio, and pads with black.
class VideoScaler {
 public:
  // `width` and `height` are even. The canvas starts black.
  VideoScaler(int width, int height);
  ~VideoScaler();
  VideoScaler(const VideoScaler&) = delete;
  VideoScaler& operator=(const VideoScaler&) = delete;

  // Throws Error if swscale does not support `picture`.
  void draw_picture(const AVFrame& picture);
  [[nodiscard]] const AVFrame& get_canvas() const { return *canvas_; }

 private:
  Picture canvas_;
  Picture content_;  // Null without padding. swscale may write past the end of a row.
  SwsContext* context_ = nullptr;
};

}  // namespace vmesh::media
