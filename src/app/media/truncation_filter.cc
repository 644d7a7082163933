#include "media/truncation_filter.h"

#include <utility>

#include "codec/media_config.h"

namespace vmesh::media {

Packet TruncationFilter::filter_picture(Packet packet, bool may_be_truncated) {
  if (may_be_truncated) std::swap(packet, last_picture_);
  if (packet && (packet->flags & AV_PKT_FLAG_KEY) != 0) {
    keyframe_ = take_ownership(av_packet_clone(packet.get()));
  }
  return packet;
}

// Parsing a picture does not depend on the content of its references.
Packet TruncationFilter::take_last_picture() {
  if (!last_picture_) return nullptr;
  const CodecContext context =
      take_ownership(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)));
  context->max_pixels = 2 * codec::kMaxPixelCount;
  context->flags2 |= AV_CODEC_FLAG2_SHOW_ALL;
  context->has_b_frames = 2;  // Neither picture is then dropped as being out of order.
  if (avcodec_open2(context.get(), nullptr, nullptr) < 0) return nullptr;
  if (keyframe_) avcodec_send_packet(context.get(), keyframe_.get());
  if (avcodec_send_packet(context.get(), last_picture_.get()) < 0) return nullptr;
  avcodec_send_packet(context.get(), nullptr);
  const Picture picture = take_ownership(av_frame_alloc());
  while (avcodec_receive_frame(context.get(), picture.get()) == 0) {
    if (picture->pts == last_picture_->pts && picture->decode_error_flags == 0)
      return std::move(last_picture_);
  }
  return nullptr;
}

}  // namespace vmesh::media
