#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>

#include "media/libav.h"
#include "proto/media.pb.h"

struct SwsContext;

namespace vmesh::media {

struct Size {
  int width = 0;
  int height = 0;
  bool operator==(const Size&) const = default;
};

// Scales to YUV 4:2:0 with limited range. It keeps swscale's filters from one picture to the next.
class Resampler {
 public:
  Resampler() = default;
  ~Resampler();
  Resampler(const Resampler&) = delete;
  Resampler& operator=(const Resampler&) = delete;

  // Throws Error if swscale does not support `picture`.
  void scale_picture(const AVFrame& picture, const AVFrame& target);

 private:
  SwsContext* context_ = nullptr;
  std::array<int, 6> context_options_{};
};

// A decoded picture that several renditions draw. Thread-safe.
class SharedPicture {
 public:
  explicit SharedPicture(Picture frame) : frame_(std::move(frame)) {}

  [[nodiscard]] const AVFrame& get_frame() const { return *frame_; }
  // Returns the picture scaled to `size`. Only the first caller with a size scales it.
  [[nodiscard]] std::shared_ptr<const AVFrame> get_reduction(Size size, Resampler& resampler);

 private:
  const Picture frame_;
  std::mutex mutex_;  // Guards reduction_.
  std::shared_ptr<const AVFrame> reduction_;
};

// Fits pictures of any size, pixel format and orientation into an upright, progressive YUV 4:2:0
// canvas with square pixels and limited range. It keeps their aspect ratio, and pads with black.
class VideoScaler {
 public:
  // The width and the height are even. The canvas starts black.
  explicit VideoScaler(Size size);

  // Of an interlaced picture, only the first field is drawn. With `shared_size`, which is the
  // canvas size of the largest rendition, it scales from that rendition's reduction. Throws Error
  // if swscale does not support `picture`.
  void draw_picture(SharedPicture& picture, const pb::Display& display,
                    std::optional<Size> shared_size);
  // Fits the picture on the canvas into one of `size`.
  void resize_canvas(Size size);
  [[nodiscard]] Size get_size() const { return {canvas_->width, canvas_->height}; }
  [[nodiscard]] const AVFrame& get_canvas() const { return *canvas_; }

 private:
  Picture canvas_;
  // The scaled picture before its rotation. Null if that is the canvas. swscale may write past the
  // end of a row.
  Picture content_;
  bool is_sideways_ = false;  // Of content_.
  Resampler shared_resampler_;
  Resampler resampler_;
};

}  // namespace vmesh::media
