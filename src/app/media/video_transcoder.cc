#include "media/video_transcoder.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <thread>

#include "codec/media_config.h"

namespace vmesh::media {
namespace {

constexpr std::int64_t kEndOfTime = std::numeric_limits<std::int64_t>::max();
// A segment may start this long before its first picture. Players bridge such a hole.
constexpr std::int64_t kMaxHoleDuration = codec::kTicksPerSecond / 4;
// A decoded picture that is further ahead of the decoding time waits, as its time may be wrong.
constexpr std::int64_t kMaxOutputLead = codec::kTicksPerSecond / 2;
constexpr unsigned kMaxDecoderThreadCount = 8;
// H.264 reorders at most 16 pictures, and each decoder thread holds one more.
constexpr int kMaxDelayedCount = 16 + kMaxDecoderThreadCount;

// Returns the frame duration of the nearest whole frame rate, or of its NTSC variant.
std::uint32_t round_frame_duration(std::uint32_t duration) {
  constexpr double kTicks = codec::kTicksPerSecond;
  const double fps = std::clamp(std::round(kTicks / duration), 2.0, 240.0);
  const bool is_ntsc = std::abs(duration * fps - 1.001 * kTicks) < 0.0005 * kTicks;
  return std::lround((is_ntsc ? 1.001 : 1) * kTicks / fps);
}

pb::PictureFormat create_format(pb::PictureFormat format, std::uint32_t frame_duration) {
  format.set_frame_duration(round_frame_duration(frame_duration));
  // swscale converts RGB with the BT.601 matrix, and keeps every other matrix.
  if (format.matrix_coefficients() == AVCOL_SPC_RGB) {
    format.set_matrix_coefficients(AVCOL_SPC_SMPTE170M);
  }
  return format;
}

std::string_view get_captions(const AVFrame& picture) {
  const AVFrameSideData* captions = av_frame_get_side_data(&picture, AV_FRAME_DATA_A53_CC);
  if (captions == nullptr) return {};
  return {reinterpret_cast<const char*>(captions->data), captions->size};
}

}  // namespace

pb::TranscodeResponse VideoTranscoder::handle_request(pb::TranscodeRequest request) {
  follows_replay_ = request_.replay();
  request_ = std::move(request);
  state_.Swap(request_.mutable_state());
  if (const Size size{static_cast<int>(request_.width()), static_cast<int>(request_.height())};
      size != scaler_.get_size()) {  // At a discontinuity, so encoder_ is closed.
    scaler_.resize_canvas(size);
    decoder_.set_size(size);
  }
  if (request_.has_packet()) add_packet(request_.packet());
  if (request_.has_due_time() || request_.ends_segment()) encode_due_pictures();
  if (request_.ends_segment()) {
    encoder_.reset();
    VideoEncoder::finish_segment(request_.bitrate_bps(), request_.frame_duration(), state_);
  }
  std::erase_if(pictures_, [&](const auto& entry) { return !is_needed(entry.first); });
  response_.set_decoder_error(decoder_.take_error());
  response_.mutable_state()->Swap(&state_);
  return std::exchange(response_, {});
}

void VideoTranscoder::add_packet(const pb::VideoPacket& packet) {
  const std::int64_t time = packet.dts() + packet.composition_offset();
  if (!request_.replay()) {
    if (packet.keyframe()) flush_pictures(kEndOfTime);
    auto& times = *state_.mutable_pending_times();
    times.Add(time);
    std::ranges::sort(times);
  }
  // A keyframe discards the decoder's delayed pictures.
  if (packet.keyframe() && is_needed(state_.picture_time())) force_output(state_.picture_time());
  // The packet that failed follows the last drawn picture, so a replay can safely restore that.
  const bool restores_picture = request_.conceal() && request_.replay() &&
                                state_.has_picture_time() && is_needed(state_.picture_time()) &&
                                std::min(packet.dts(), time) <= state_.picture_time();
  if (request_.conceal() && !restores_picture) {
    decoder_.close();
  } else if (packet.keyframe()) {
    open_decoder();
  } else if (packet.recovery_point() && !decoder_.is_open()) {
    open_decoder();
    // libavcodec invents no reference for a first picture with frame_num 0, and so loses its part
    // of an intra refresh. This failed attempt becomes the reference.
    decoder_.decode(packet, /*references_only=*/true, pictures_);
  }
  if (decoder_.is_open()) decoder_.decode(packet, !is_needed(time), pictures_);
  if (restores_picture && time == state_.picture_time()) {
    force_output(time);
    draw_picture(time);
    decoder_.close();
  }
  if (request_.replay()) return;
  while (state_.pending_times_size() > kMaxDelayedCount ||
         (!state_.pending_times().empty() && pictures_.contains(state_.pending_times(0)) &&
          state_.pending_times(0) <= packet.dts() + (is_output_early_ ? 0 : kMaxOutputLead))) {
    encode_next_picture();
  }
}

// Threads shorten a replay or a backlog. Afterwards they only add delay, so a keyframe drops them.
void VideoTranscoder::open_decoder() {
  const int thread_count = static_cast<int>(
      request_.replay() || request_.has_backlog()
          ? std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDecoderThreadCount)
          : 1);
  // A replay skips other pictures than a live rendition. The packet after it is private too, so
  // that a rendition which has lost its decoder always makes progress.
  decoder_.open({.configuration = request_.avc_decoder_configuration(),
                 .thread_count = thread_count,
                 .is_replay = request_.replay(),
                 .is_private = request_.replay() || follows_replay_});
}

void VideoTranscoder::encode_due_pictures() {
  flush_pictures(request_.has_due_time() ? request_.due_time() : kEndOfTime);
  const bool needs_picture =
      request_.has_part_start_time()
          ? response_.packets().empty()
          : state_.segment_frame_count() == 0 &&
                (request_.ends_segment() ||
                 request_.due_time() - request_.segment_start_time() > kMaxHoleDuration);
  if (!needs_picture) return;
  // No later packet can precede the session's first picture, or the successor of the last one.
  if (!state_.pending_times().empty() &&
      (!state_.has_picture_time() || state_.pending_times(0) - state_.picture_time() <
                                         std::int64_t{request_.frame_duration()} * 3 / 2)) {
    return flush_pictures(state_.pending_times(0) + 1);
  }
  if (state_.has_picture_time() && canvas_time_ != state_.picture_time()) {  // After a takeover.
    force_output(state_.picture_time());
    draw_picture(state_.picture_time());
  }
  encode_canvas(std::max(request_.segment_start_time(), request_.part_start_time()), {});
}

void VideoTranscoder::flush_pictures(std::int64_t end_time) {
  while (!state_.pending_times().empty() && state_.pending_times(0) < end_time) {
    force_output(state_.pending_times(0));
    encode_next_picture();
  }
  if (end_time == kEndOfTime) is_output_early_ = false;
}

void VideoTranscoder::force_output(std::int64_t time) {
  for (int count = 0; decoder_.is_open() && count < kMaxDelayedCount && !pictures_.contains(time);
       ++count) {
    decoder_.advance_output(pictures_);
    is_output_early_ = true;
  }
}

// Returns null, and leaves the canvas as it is, if the decoder has not delivered the picture.
std::shared_ptr<SharedPicture> VideoTranscoder::draw_picture(std::int64_t time) {
  auto entry = pictures_.extract(time);
  if (!entry) return nullptr;
  scaler_.draw_picture(*entry.mapped(), request_.display(), decoder_.get_shared_size());
  canvas_time_ = time;
  state_.set_picture_time(time);
  return std::move(entry.mapped());
}

void VideoTranscoder::encode_next_picture() {
  const std::int64_t time = state_.pending_times(0);
  state_.mutable_pending_times()->erase(state_.pending_times().begin());
  if (!pictures_.contains(time)) draw_picture(state_.picture_time());  // After a takeover.
  const std::shared_ptr<SharedPicture> picture = draw_picture(time);
  // A wrong time after the next keyframe's would delay every picture up to that time.
  const pb::VideoPacket& packet = request_.packet();
  const std::int64_t keyframe_time = packet.dts() + packet.composition_offset();
  encode_canvas(packet.keyframe() && time > keyframe_time ? state_.last_time() : time,
                picture ? get_captions(picture->get_frame()) : std::string_view());
}

void VideoTranscoder::encode_canvas(std::int64_t time, std::string_view captions) {
  if (!state_.has_format()) {
    *state_.mutable_format() = create_format(decoder_.get_colors(), request_.frame_duration());
  }
  if (!encoder_ || (request_.has_backlog() && !encoder_->is_accelerated())) {
    encoder_.emplace(request_.width(), request_.height(), request_.bitrate_bps(),
                     request_.has_backlog(), state_);
    response_.set_avc_decoder_configuration(encoder_->create_configuration());
  }
  *response_.add_packets() = encoder_->encode(
      scaler_.get_canvas(), std::max(time, state_.last_time() + 1), captions, state_);
}

// True for the pending times, and for a picture that a predecessor drew and a pause may repeat.
bool VideoTranscoder::is_needed(std::int64_t time) const {
  return std::ranges::binary_search(state_.pending_times(), time) ||
         (state_.has_picture_time() && time == state_.picture_time() && canvas_time_ != time);
}

}  // namespace vmesh::media
