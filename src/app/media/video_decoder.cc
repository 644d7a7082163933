#include "media/video_decoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <ctime>
#include <system_error>

#include "codec/media_config.h"
#include "source/sps.h"

namespace vmesh::media {
namespace {

// libavcodec answers a packet that has only this NAL unit with its next delayed picture.
constexpr std::string_view kEndOfSequence("\0\0\0\1\x0a", 5);

// Terminates the process if `clock` advances by `seconds` during the object's lifetime.
class CpuTimeLimit {
 public:
  CpuTimeLimit(clockid_t clock, std::size_t seconds) {
    sigevent event{.sigev_signo = SIGPROF, .sigev_notify = SIGEV_SIGNAL};
    if (timer_create(clock, &event, &timer_) != 0) {
      throw std::system_error(errno, std::generic_category(), "timer_create");
    }
    const itimerspec limit{.it_value = {.tv_sec = static_cast<time_t>(seconds)}};
    timer_settime(timer_, 0, &limit, nullptr);
  }
  ~CpuTimeLimit() { timer_delete(timer_); }
  CpuTimeLimit(const CpuTimeLimit&) = delete;
  CpuTimeLimit& operator=(const CpuTimeLimit&) = delete;

 private:
  timer_t timer_{};
};

}  // namespace

VideoDecoder::VideoDecoder(std::string configuration, int thread_count, bool is_replay)
    : configuration_(std::move(configuration)),
      thread_count_(thread_count),
      context_(take_ownership(avcodec_alloc_context3(avcodec_find_decoder(AV_CODEC_ID_H264)))) {
  context_->extradata =
      static_cast<std::uint8_t*>(av_mallocz(configuration_.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  if (context_->extradata == nullptr) throw std::bad_alloc();
  std::memcpy(context_->extradata, configuration_.data(), configuration_.size());
  context_->extradata_size = static_cast<int>(configuration_.size());
  context_->max_pixels = 2 * codec::kMaxPixelCount;  // libavcodec counts row padding too.
  context_->flags |= AV_CODEC_FLAG_UNALIGNED;        // Otherwise it crops less on the left.
  if (is_replay) context_->flags |= AV_CODEC_FLAG_OUTPUT_CORRUPT;
  // If the SPS omits the depth, libavcodec would learn it by dropping a picture.
  pb::VideoConfig video;
  video.set_avc_decoder_configuration(configuration_);
  if (const auto sps = source::find_sps(video))
    context_->has_b_frames = static_cast<int>(sps->reorder_depth);
  context_->thread_count = thread_count;
  context_->thread_type = FF_THREAD_FRAME;
  record_error("open the decoder", avcodec_open2(context_.get(), nullptr, nullptr));
}

void VideoDecoder::decode(const pb::VideoPacket& packet, bool references_only, Pictures& pictures) {
  // After advance_output, libavcodec would drop an IDR picture as being out of order.
  if (packet.keyframe() && avcodec_is_open(context_.get()) != 0)
    avcodec_flush_buffers(context_.get());
  context_->skip_frame = references_only ? AVDISCARD_NONREF : AVDISCARD_DEFAULT;
  send_packet(packet.data(), packet.dts() + packet.composition_offset(), packet.keyframe(),
              pictures);
}

void VideoDecoder::advance_output(Pictures& pictures) {
  context_->skip_frame = AVDISCARD_DEFAULT;  // It would skip this unit too.
  send_packet(kEndOfSequence, AV_NOPTS_VALUE, /*is_keyframe=*/false, pictures);
}

void VideoDecoder::send_packet(std::string_view data, std::int64_t time, bool is_keyframe,
                               Pictures& pictures) {
  if (avcodec_is_open(context_.get()) == 0) return;
  const Packet packet = take_ownership(av_packet_alloc());
  if (av_new_packet(packet.get(), static_cast<int>(data.size())) < 0) throw std::bad_alloc();
  std::memcpy(packet->data, data.data(), data.size());
  packet->pts = time;
  if (is_keyframe) {  // The previous GOP may have redefined a parameter set.
    std::uint8_t* record =
        av_packet_new_side_data(packet.get(), AV_PKT_DATA_NEW_EXTRADATA, configuration_.size());
    if (record == nullptr) throw std::bad_alloc();
    std::ranges::copy(configuration_, record);
  }
  const CpuTimeLimit limit = thread_count_ == 1
                                 ? CpuTimeLimit(CLOCK_THREAD_CPUTIME_ID, 1)
                                 : CpuTimeLimit(CLOCK_PROCESS_CPUTIME_ID, rendition_count_);
  record_error("decode a packet", avcodec_send_packet(context_.get(), packet.get()));
  for (int status = 0; status == 0;) {
    Picture picture = take_ownership(av_frame_alloc());
    status = avcodec_receive_frame(context_.get(), picture.get());
    if (const std::int64_t pts = picture->pts; status == 0) pictures[pts] = std::move(picture);
    if (status != AVERROR(EAGAIN)) record_error("decode a packet", status);
  }
}

void VideoDecoder::record_error(std::string_view operation, int status) {
  if (status >= 0) return;
  error_ = fmt::format("libavcodec cannot {}: {}", operation, describe_status(status));
}

}  // namespace vmesh::media
