#include "media/video_scaler.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "core/error.h"

extern "C" {
#include <libavutil/imgutils.h>
#include <libswscale/swscale.h>
}

namespace vmesh::media {
namespace {

constexpr int kPlaneCount = 3;
constexpr int kBlackLuma = 16;
constexpr int kNeutralChroma = 128;

Picture create_black_picture(int width, int height) {
  Picture picture = take_ownership(av_frame_alloc());
  picture->format = AV_PIX_FMT_YUV420P;
  picture->width = width;
  picture->height = height;
  if (av_frame_get_buffer(picture.get(), 0) < 0) throw std::bad_alloc();
  for (int plane = 0; plane < kPlaneCount; ++plane) {
    const std::size_t row_count = plane == 0 ? height : height / 2;
    std::memset(picture->data[plane], plane == 0 ? kBlackLuma : kNeutralChroma,
                row_count * picture->linesize[plane]);
  }
  return picture;
}

// Returns an even size of at most `limit`. A bar of one pixel on each side is not worth drawing.
int fit_size(double size, int limit) {
  return size >= limit - 2 ? limit : std::max(2, 2 * static_cast<int>(std::lround(size / 2)));
}

void copy_to_center(const AVFrame& content, AVFrame& canvas) {
  const std::ptrdiff_t chroma_left = (canvas.width - content.width) / 4;
  const std::ptrdiff_t chroma_top = (canvas.height - content.height) / 4;
  for (int plane = 0; plane < kPlaneCount; ++plane) {
    const int scale = plane == 0 ? 2 : 1;
    av_image_copy_plane(
        canvas.data[plane] + scale * (chroma_top * canvas.linesize[plane] + chroma_left),
        canvas.linesize[plane], content.data[plane], content.linesize[plane],
        content.width / 2 * scale, content.height / 2 * scale);
  }
}

}  // namespace

VideoScaler::VideoScaler(int width, int height) : canvas_(create_black_picture(width, height)) {}

VideoScaler::~VideoScaler() { sws_freeContext(context_); }

void VideoScaler::draw_picture(const AVFrame& picture) {
  const AVRational pixel = picture.sample_aspect_ratio;
  const double aspect_ratio =
      (pixel.num > 0 && pixel.den > 0 ? av_q2d(pixel) : 1) * picture.width / picture.height;
  const int width = fit_size(canvas_->height * aspect_ratio, canvas_->width);
  const int height = fit_size(canvas_->width / aspect_ratio, canvas_->height);
  if (width == canvas_->width && height == canvas_->height) {
    content_.reset();
  } else if (!content_ || content_->width != width || content_->height != height) {
    content_ = create_black_picture(width, height);
    canvas_ = create_black_picture(canvas_->width, canvas_->height);
  }
  context_ = sws_getCachedContext(context_, picture.width, picture.height,
                                  static_cast<AVPixelFormat>(picture.format), width, height,
                                  AV_PIX_FMT_YUV420P, SWS_BICUBIC, nullptr, nullptr, nullptr);
  if (context_ == nullptr) {
    throw Error("bad_picture", "cannot scale {}x{} with pixel_format={} to {}x{}", picture.width,
                picture.height, picture.format, width, height);
  }
  const AVFrame& target = content_ ? *content_ : *canvas_;
  sws_scale(context_, picture.data, picture.linesize, 0, picture.height, target.data,
            target.linesize);
  if (content_) copy_to_center(*content_, *canvas_);
}

}  // namespace vmesh::media
