#include "media/video_scaler.h"

#include <libyuv/rotate.h>
#include <libyuv/scale.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "codec/display.h"
#include "core/error.h"

extern "C" {
#include <libavutil/opt.h>
#include <libswscale/swscale.h>
}

namespace vmesh::media {
namespace {

constexpr int kPlaneCount = 3;
constexpr int kBlackLuma = 16;
constexpr int kNeutralChroma = 128;

Picture allocate_picture(int width, int height) {
  Picture picture = take_ownership(av_frame_alloc());
  picture->format = AV_PIX_FMT_YUV420P;
  picture->width = width;
  picture->height = height;
  if (av_frame_get_buffer(picture.get(), 0) < 0) throw std::bad_alloc();
  return picture;
}

Picture create_black_picture(int width, int height) {
  Picture picture = allocate_picture(width, height);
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

// Returns the size that `picture` is scaled to, before its rotation into a canvas of `canvas` size.
Size fit_picture(const AVFrame& picture, const pb::Display& display, Size canvas) {
  pb::VideoConfig video;
  video.set_width(picture.width);
  video.set_height(picture.height);
  *video.mutable_display() = display;
  const codec::DisplaySize size = codec::get_display_size(video);
  const int width = fit_size(canvas.height * size.width / size.height, canvas.width);
  const int height = fit_size(canvas.width * size.height / size.width, canvas.height);
  return display.quarter_turn_count() % 2 == 1 ? Size{height, width} : Size{width, height};
}

// Returns a view of the first field of an interlaced picture, or else of the whole picture. Unlike
// a filter with several input pictures, this adds no delay and no state to a takeover.
Picture select_field(const AVFrame& picture) {
  Picture field = take_ownership(av_frame_clone(&picture));
  if (picture.interlaced_frame == 0) return field;
  field->height /= 2;
  for (int plane = 0; plane < kPlaneCount; ++plane) {
    if (picture.top_field_first == 0) field->data[plane] += field->linesize[plane];
    field->linesize[plane] *= 2;
  }
  return field;
}

void draw_at_center(const AVFrame& content, const pb::Display& display, AVFrame& canvas) {
  const bool is_sideways = display.quarter_turn_count() % 2 == 1;
  const std::ptrdiff_t left = (canvas.width - (is_sideways ? content.height : content.width)) / 4;
  const std::ptrdiff_t top = (canvas.height - (is_sideways ? content.width : content.height)) / 4;
  const auto get_origin = [&](int plane) {
    return canvas.data[plane] + (plane == 0 ? 2 : 1) * (top * canvas.linesize[plane] + left);
  };
  // A negative height flips vertically, and half a turn makes that a horizontal flip.
  const unsigned turn_count = (display.quarter_turn_count() + (display.mirrored() ? 2 : 0)) % 4;
  libyuv::I420Rotate(content.data[0], content.linesize[0], content.data[1], content.linesize[1],
                     content.data[2], content.linesize[2], get_origin(0), canvas.linesize[0],
                     get_origin(1), canvas.linesize[1], get_origin(2), canvas.linesize[2],
                     content.width, display.mirrored() ? -content.height : content.height,
                     static_cast<libyuv::RotationMode>(90 * turn_count));
}

}  // namespace

std::shared_ptr<const AVFrame> SharedPicture::get_reduction(Size size, Resampler& resampler) {
  const std::lock_guard lock(mutex_);
  if (!reduction_ || reduction_->width != size.width || reduction_->height != size.height) {
    Picture reduction = allocate_picture(size.width, size.height);
    resampler.scale_picture(*select_field(*frame_), *reduction);
    reduction_ = std::move(reduction);
  }
  return reduction_;
}

VideoScaler::VideoScaler(Size size) : canvas_(create_black_picture(size.width, size.height)) {}

void VideoScaler::resize_canvas(Size size) {
  SharedPicture picture(std::exchange(canvas_, create_black_picture(size.width, size.height)));
  draw_picture(picture, {}, std::nullopt);
}

void VideoScaler::draw_picture(SharedPicture& picture, const pb::Display& display,
                               std::optional<Size> shared_size) {
  const AVFrame& frame = picture.get_frame();
  const auto [width, height] = fit_picture(frame, display, get_size());
  std::shared_ptr<const AVFrame> source = select_field(frame);
  if (shared_size) {
    const Size size = fit_picture(frame, display, *shared_size);
    if (width <= size.width && height <= size.height && size.width < frame.width) {
      source = picture.get_reduction(size, shared_resampler_);
    }
  }
  if (width == canvas_->width && height == canvas_->height && codec::is_upright(display)) {
    content_.reset();
    return resampler_.scale_picture(*source, *canvas_);
  }
  const bool is_sideways = display.quarter_turn_count() % 2 == 1;
  if (std::exchange(is_sideways_, is_sideways) != is_sideways || !content_ ||
      content_->width != width || content_->height != height) {
    content_ = create_black_picture(width, height);
    canvas_ = create_black_picture(canvas_->width, canvas_->height);
  }
  resampler_.scale_picture(*source, *content_);
  draw_at_center(*content_, display, *canvas_);
}

Resampler::~Resampler() { sws_freeContext(context_); }

void Resampler::scale_picture(const AVFrame& picture, const AVFrame& target) {
  const auto has_ratio = [&](int ratio) {
    return picture.width == ratio * target.width && picture.height == ratio * target.height;
  };
  // Only at these ratios does libyuv average as swscale does (journal/ladder-placement.md).
  if (picture.format == AV_PIX_FMT_YUV420P && picture.color_range != AVCOL_RANGE_JPEG &&
      (has_ratio(1) || has_ratio(2))) {
    libyuv::I420Scale(picture.data[0], picture.linesize[0], picture.data[1], picture.linesize[1],
                      picture.data[2], picture.linesize[2], picture.width, picture.height,
                      target.data[0], target.linesize[0], target.data[1], target.linesize[1],
                      target.data[2], target.linesize[2], target.width, target.height,
                      libyuv::kFilterBilinear);
    return;
  }
  // sws_getCachedContext cannot set the range.
  constexpr std::array kNames = {"srcw", "srch", "src_format", "src_range", "dstw", "dsth"};
  const std::array options = {picture.width,  picture.height,
                              picture.format, picture.color_range == AVCOL_RANGE_JPEG ? 1 : 0,
                              target.width,   target.height};
  if (std::exchange(context_options_, options) != options) {
    sws_freeContext(std::exchange(context_, sws_alloc_context()));
    if (context_ == nullptr) throw std::bad_alloc();
    for (std::size_t index = 0; index < options.size(); ++index) {
      av_opt_set_int(context_, kNames.at(index), options.at(index), 0);
    }
    av_opt_set_int(context_, "dst_format", target.format, 0);
    const bool reduces = picture.width >= target.width && picture.height >= target.height;
    av_opt_set_int(context_, "sws_flags", reduces ? SWS_AREA : SWS_BICUBIC, 0);
    if (sws_init_context(context_, nullptr, nullptr) < 0) {
      throw Error("bad_picture", "cannot scale {}x{} with pixel_format={} to {}x{}", picture.width,
                  picture.height, picture.format, target.width, target.height);
    }
  }
  sws_scale(context_, picture.data, picture.linesize, 0, picture.height, target.data,
            target.linesize);
}

}  // namespace vmesh::media
