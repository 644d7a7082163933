#include "source/frame_builder.h"

#include <algorithm>
#include <utility>

#include "core/error.h"

namespace vmesh::source {
namespace {

constexpr Ticks kTrackTimeout = kTicksPerSecond;  // For the second track of a new session.
constexpr Ticks kKeyframeTimeout = 20 * kTicksPerSecond;
constexpr std::size_t kMaxPendingVideoSize = std::size_t{16} << 20;
constexpr std::int64_t kMaxRoundingSampleCount = 3;

}  // namespace

void FrameBuilder::add_video(Video video) {
  last_video_time_ = video.time;
  if (mode_ != Mode::kVideo && pending_video_.empty() && !video.picture.config) {
    return await_keyframe(video.time);
  }
  keyframe_wait_time_.reset();
  if (mode_ == Mode::kStarting) {
    pending_video_.push_back(std::move(video));
    return try_start(false);
  }
  if (mode_ == Mode::kAudioOnly) enter_mode(Mode::kVideo, video.time);
  emit_video_frame(std::move(video));
}

void FrameBuilder::await_keyframe(Ticks time) {
  keyframe_wait_time_ = keyframe_wait_time_.value_or(time);
  if (time - *keyframe_wait_time_ <= kKeyframeTimeout) return;
  throw Error("gop_too_long",
              "the video has no IDR frame with an SPS and a PPS for {} s; set the encoder's "
              "keyframe interval to 2 s",
              kKeyframeTimeout / kTicksPerSecond);
}

void FrameBuilder::add_audio(Audio audio) {
  const Ticks time = audio.time;
  last_audio_time_ = time;
  input_audio_format_ = audio.format;
  pending_audio_.push_back(std::move(audio));
  if (mode_ == Mode::kStarting) try_start(false);
  if (mode_ == Mode::kVideo && time - last_video_time_.value_or(time) > kMaxGap) {
    enter_mode(Mode::kAudioOnly, pending_audio_.empty() ? time : pending_audio_.front().time);
  }
  if (mode_ == Mode::kAudioOnly) emit_audio_frames();
  while (!pending_audio_.empty() && time - pending_audio_.front().time > 2 * kMaxGap) {
    pending_audio_.pop_front();
  }
}

void FrameBuilder::finish() {
  if (mode_ == Mode::kStarting) try_start(true);
}

void FrameBuilder::try_start(bool is_finished) {
  if (pending_video_.empty()) {
    if (pending_audio_.empty()) return;
    const Ticks start_time = pending_audio_.front().time;
    const Ticks video_time = last_video_time_.value_or(start_time);
    if (!is_finished && pending_audio_.back().time - video_time < kTrackTimeout) return;
    enter_mode(Mode::kAudioOnly, start_time);
    return emit_audio_frames();
  }
  std::size_t size = 0;
  for (const Video& video : pending_video_) size += video.picture.data.size();
  const Ticks start_time = pending_video_.front().time;
  const Ticks time = std::max(pending_video_.back().time, last_audio_time_.value_or(start_time));
  // The second picture gives the duration of the first.
  const bool has_both_tracks = pending_video_.size() > 1 && !pending_audio_.empty();
  if (!is_finished && !has_both_tracks && time - start_time < kTrackTimeout &&
      size < kMaxPendingVideoSize) {
    return;
  }
  pending_video_.front().duration = pending_video_.back().duration;
  enter_mode(Mode::kVideo, start_time);
  for (Video& video : std::exchange(pending_video_, {})) emit_video_frame(std::move(video));
}

// The first frame of the new mode, at input `time`, starts where the previous frame ends.
void FrameBuilder::enter_mode(Mode mode, Ticks time) {
  mode_ = mode;
  origin_ = time - end_time_;
  audio_format_.reset();
}

void FrameBuilder::emit_video_frame(Video video) {
  pb::MediaFrame& frame = frames_.emplace_back();
  if (video.picture.config) {
    const bool has_audio = last_audio_time_ && video.time - *last_audio_time_ <= kMaxGap;
    select_audio_format(has_audio ? std::optional(input_audio_format_) : std::nullopt, video.time);
    *frame.mutable_config()->mutable_video() = std::move(*video.picture.config);
    describe_audio(*frame.mutable_config());
  }
  pb::VideoPacket& packet = *frame.mutable_video();
  packet.set_data(std::move(video.picture.data));
  packet.set_dts(video.time - origin_);
  packet.set_composition_offset(static_cast<std::int32_t>(video.composition_offset));
  packet.set_keyframe(frame.has_config());
  frame.set_duration(static_cast<std::uint32_t>(video.duration));
  end_time_ = packet.dts() + video.duration;
  for (Audio& audio : std::exchange(pending_audio_, {})) {
    if (audio.format == audio_format_ && audio.time >= audio_start_time_) {
      append_audio(frame, std::move(audio));
    }
  }
}

void FrameBuilder::emit_audio_frames() {
  for (Audio& audio : std::exchange(pending_audio_, {})) {
    pb::MediaFrame& frame = frames_.emplace_back();
    select_audio_format(audio.format, audio.time);
    describe_audio(*frame.mutable_config());
    frame.set_duration(audio.format.frame_sample_count * kTicksPerSecond /
                       audio.format.sample_rate);
    end_time_ = audio.time - origin_ + frame.duration();
    append_audio(frame, std::move(audio));
  }
}

void FrameBuilder::select_audio_format(std::optional<AacFormat> format, Ticks time) {
  if (format == audio_format_) return;
  audio_format_ = std::move(format);
  audio_start_time_ = time;
  next_audio_pts_.reset();
}

void FrameBuilder::describe_audio(pb::MediaConfig& config) const {
  if (!audio_format_) return;
  config.mutable_audio()->set_audio_specific_config(audio_format_->audio_specific_config);
  config.mutable_audio()->set_sample_rate(audio_format_->sample_rate);
  config.mutable_audio()->set_channel_count(audio_format_->channel_count);
}

void FrameBuilder::append_audio(pb::MediaFrame& frame, Audio audio) {
  std::int64_t pts = (audio.time - origin_) * audio.format.sample_rate / kTicksPerSecond;
  if (next_audio_pts_ && pts <= *next_audio_pts_ + kMaxRoundingSampleCount) pts = *next_audio_pts_;
  next_audio_pts_ = pts + audio.format.frame_sample_count;
  pb::AudioPacket& packet = *frame.add_audio();
  packet.set_data(std::move(audio.data));
  packet.set_pts(pts);
  packet.set_sample_count(audio.format.frame_sample_count);
}

std::optional<pb::MediaFrame> FrameBuilder::pop_frame() {
  if (frames_.empty()) return std::nullopt;
  pb::MediaFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace vmesh::source
