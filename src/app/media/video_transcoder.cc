#include "media/video_transcoder.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <thread>

#include "codec/media_config.h"
#include "encoding/confinement.h"
#include "encoding/transcode_worker.h"

extern "C" {
#include <libavutil/log.h>
}

namespace vmesh::media {
namespace {

constexpr unsigned kMaxDecoderThreadCount = 8;
// H.264 reorders at most 16 pictures, and each decoder thread holds one more.
constexpr int kMaxDelayedCount = 16 + kMaxDecoderThreadCount;

// Returns the frame duration of the nearest whole frame rate, or of its NTSC variant.
std::uint32_t round_frame_duration(std::uint32_t duration) {
  constexpr double kTicks = codec::kTicksPerSecond;
  const double fps = std::clamp(std::round(kTicks / duration), 1.0, 240.0);
  const bool is_ntsc = std::abs(duration * fps - 1.001 * kTicks) < 0.0005 * kTicks;
  return std::lround((is_ntsc ? 1.001 : 1) * kTicks / fps);
}

pb::PictureFormat create_format(const AVFrame& picture, std::uint32_t frame_duration) {
  pb::PictureFormat format;
  format.set_frame_duration(round_frame_duration(frame_duration));
  format.set_color_primaries(picture.color_primaries);
  format.set_transfer_characteristics(picture.color_trc);
  // swscale converts RGB with the BT.601 matrix, and keeps every other matrix.
  format.set_matrix_coefficients(picture.colorspace == AVCOL_SPC_RGB ? AVCOL_SPC_SMPTE170M
                                                                     : picture.colorspace);
  return format;
}

}  // namespace

pb::TranscodeResponse VideoTranscoder::handle_request(pb::TranscodeRequest request) {
  request_ = std::move(request);
  state_.Swap(request_.mutable_state());
  if (!scaler_) scaler_.emplace(request_.width(), request_.height());
  if (request_.has_packet()) add_packet(request_.packet());
  if (request_.ends_segment()) {
    flush_pictures();
    encoder_.reset();
    VideoEncoder::finish_segment(request_.bitrate_bps(), request_.frame_duration(), state_);
  }
  if (decoder_) response_.set_decoder_error(decoder_->take_error());
  response_.mutable_state()->Swap(&state_);
  return std::exchange(response_, {});
}

void VideoTranscoder::add_packet(const pb::VideoPacket& packet) {
  const std::int64_t time = packet.dts() + packet.composition_offset();
  if (!request_.replay()) {
    if (packet.keyframe()) flush_pictures();
    auto& times = *state_.mutable_pending_times();
    times.Add(time);
    std::ranges::sort(times);
  }
  if (packet.keyframe() && !request_.conceal()) open_decoder();
  if (decoder_) decoder_->decode(packet, !is_pending(time), pictures_);
  if (request_.replay()) {
    std::erase_if(pictures_, [&](const Picture& picture) { return !is_pending(picture->pts); });
    return;
  }
  encode_decoded_pictures();
  while (state_.pending_times_size() > kMaxDelayedCount) encode_next_picture(nullptr);
}

// Threads shorten a replay or a backlog. Afterwards they only add delay, so a keyframe drops them.
void VideoTranscoder::open_decoder() {
  const int thread_count = static_cast<int>(
      request_.replay() || request_.has_backlog()
          ? std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDecoderThreadCount)
          : 1);
  if (!decoder_ || decoder_->get_thread_count() != thread_count ||
      decoder_->get_configuration() != request_.avc_decoder_configuration()) {
    decoder_.emplace(request_.avc_decoder_configuration(), thread_count);
  }
}

void VideoTranscoder::flush_pictures() {
  encode_decoded_pictures();
  for (int count = 0; decoder_ && !state_.pending_times().empty() && count < kMaxDelayedCount;
       ++count) {
    decoder_->advance_output(pictures_);
    encode_decoded_pictures();
  }
  while (!state_.pending_times().empty()) encode_next_picture(nullptr);
}

void VideoTranscoder::encode_decoded_pictures() {
  for (const Picture& picture : std::exchange(pictures_, {})) {
    if (!is_pending(picture->pts)) continue;
    while (state_.pending_times(0) < picture->pts) encode_next_picture(nullptr);
    encode_next_picture(picture.get());
  }
}

// Encodes the earliest pending time. A null `picture` repeats the previous one.
void VideoTranscoder::encode_next_picture(const AVFrame* picture) {
  // A B-frame is late if a segment had to end before it arrived.
  const std::int64_t time = std::max(state_.pending_times(0), state_.last_time() + 1);
  state_.mutable_pending_times()->erase(state_.pending_times().begin());
  if (picture != nullptr) scaler_->draw_picture(*picture);
  if (!state_.has_format()) {
    *state_.mutable_format() = create_format(picture != nullptr ? *picture : scaler_->get_canvas(),
                                             request_.frame_duration());
  }
  if (!encoder_ || (request_.has_backlog() && !encoder_->is_accelerated())) {
    encoder_.emplace(request_.width(), request_.height(), request_.bitrate_bps(),
                     request_.has_backlog(), state_);
    response_.set_avc_decoder_configuration(encoder_->create_configuration());
  }
  *response_.add_packets() = encoder_->encode(scaler_->get_canvas(), time, state_);
}

bool VideoTranscoder::is_pending(std::int64_t time) const {
  return std::ranges::binary_search(state_.pending_times(), time);
}

void run_transcode_worker() {
  // A signal to the node's whole process group must not look like a decoder failure.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  av_log_set_level(AV_LOG_QUIET);  // Bad input must not flood the node's log.
  codec::confine_process();
  VideoTranscoder transcoder;
  for (pb::TranscodeRequest request; codec::read_message(STDIN_FILENO, request);) {
    if (!codec::write_message(STDIN_FILENO,
                              transcoder.handle_request(std::exchange(request, {})))) {
      return;
    }
  }
}

}  // namespace vmesh::media
