#include "media/aac_validator.h"

#include "core/error.h"

namespace vmesh::media {
namespace {

constexpr int kMaxFailureCount = 50;

}  // namespace

bool AacValidator::is_damaged(AVCodecID codec_id, const AVPacket& packet) {
  if (!context_ || context_->codec_id != codec_id) {
    context_ = take_ownership(avcodec_alloc_context3(avcodec_find_decoder(codec_id)));
    if (const int status = avcodec_open2(context_.get(), nullptr, nullptr); status < 0) {
      throw Error("bad_input", "cannot open the AAC decoder: {}", describe_status(status));
    }
  }
  if (decode_packet(packet)) {
    remaining_failure_count_ = kMaxFailureCount;
    return false;
  }
  if (remaining_failure_count_ == 0) return false;
  --remaining_failure_count_;
  return true;
}

bool AacValidator::decode_packet(const AVPacket& packet) {
  const auto frame = take_ownership(av_frame_alloc());
  int status = avcodec_send_packet(context_.get(), &packet);
  int frame_count = 0;
  while (status == 0 && (status = avcodec_receive_frame(context_.get(), frame.get())) == 0) {
    ++frame_count;
  }
  if (status == AVERROR(EAGAIN)) {
    // libavformat does not split the packets of a LATM stream that was identified late.
    return frame_count == 1 || (frame_count > 1 && context_->codec_id == AV_CODEC_ID_AAC_LATM);
  }
  avcodec_flush_buffers(context_.get());
  return false;
}

}  // namespace vmesh::media
