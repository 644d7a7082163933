#include "media/thumbnail_encoder.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "codec/display.h"
#include "core/error.h"

extern "C" {
#include <libswscale/swscale.h>
}

namespace vmesh::media {
namespace {

constexpr int kQuantizerScale = 4;
constexpr int kFixedPointOne = 1 << 16;

void check_status(int status, std::string_view operation) {
  if (status < 0) throw Error("bad_picture", "cannot {}: {}", operation, describe_status(status));
}

void crop_padding(AVFrame& picture, const pb::Display& display, Size size) {
  if (display.quarter_turn_count() % 2 == 1) std::swap(size.width, size.height);
  pb::VideoConfig video;
  video.set_width(picture.width);
  video.set_height(picture.height);
  *video.mutable_display() = display;
  const codec::DisplaySize stretched = codec::get_stretched_size(video);
  const double ratio = stretched.height * size.width / (stretched.width * size.height);
  // It is even, as chroma subsampling and fields require.
  const auto get_margin = [](int length, double share) {
    return 2 * static_cast<std::size_t>(length * std::max(1 - share, 0.0) / 4);
  };
  picture.crop_left = picture.crop_right = get_margin(picture.width, ratio);
  picture.crop_top = picture.crop_bottom = get_margin(picture.height, 1 / ratio);
  check_status(av_frame_apply_cropping(&picture, AV_FRAME_CROP_UNALIGNED), "crop the picture");
}

// JFIF has the full range, and the matrix of BT.601.
Picture convert_colors(const AVFrame& canvas, AVColorSpace matrix) {
  Picture picture = take_ownership(av_frame_alloc());
  picture->format = AV_PIX_FMT_YUVJ420P;
  picture->width = canvas.width;
  picture->height = canvas.height;
  const std::unique_ptr<SwsContext, decltype(&sws_freeContext)> context(
      sws_getContext(canvas.width, canvas.height, AV_PIX_FMT_YUV420P, canvas.width, canvas.height,
                     AV_PIX_FMT_YUVJ420P, SWS_POINT, nullptr, nullptr, nullptr),
      sws_freeContext);
  if (!context || av_frame_get_buffer(picture.get(), 0) < 0) throw std::bad_alloc();
  // Between two YUV formats, it returns -1 also if it has nothing to change.
  sws_setColorspaceDetails(context.get(), sws_getCoefficients(matrix), /*srcRange=*/0,
                           sws_getCoefficients(SWS_CS_ITU601), /*dstRange=*/1, /*brightness=*/0,
                           kFixedPointOne, kFixedPointOne);
  check_status(sws_scale(context.get(), canvas.data, canvas.linesize, 0, canvas.height,
                         picture->data, picture->linesize),
               "convert the colors");
  return picture;
}

std::string encode_jpeg(AVFrame& picture) {
  const CodecContext context =
      take_ownership(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MJPEG)));
  context->width = picture.width;
  context->height = picture.height;
  context->pix_fmt = AV_PIX_FMT_YUVJ420P;
  context->sample_aspect_ratio = {1, 1};
  context->time_base = {1, 1};
  context->flags |= AV_CODEC_FLAG_QSCALE | AV_CODEC_FLAG_BITEXACT;
  picture.quality = context->global_quality = kQuantizerScale * FF_QP2LAMBDA;
  const Packet packet = take_ownership(av_packet_alloc());
  check_status(avcodec_open2(context.get(), nullptr, nullptr), "open the JPEG encoder");
  check_status(avcodec_send_frame(context.get(), &picture), "encode a JPEG");
  check_status(avcodec_receive_packet(context.get(), packet.get()), "encode a JPEG");
  return std::string(to_view(packet->data, packet->size));
}

}  // namespace

std::string encode_thumbnail(Picture picture, const pb::Display& display, Size size) {
  crop_padding(*picture, display, size);
  SharedPicture cropped(std::move(picture));
  VideoScaler scaler(size);
  scaler.draw_picture(cropped, display, std::nullopt);
  return encode_jpeg(*convert_colors(scaler.get_canvas(), cropped.get_frame().colorspace));
}

}  // namespace vmesh::media
