#include "source/frame_builder.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "core/error.h"

namespace vmesh::source {
namespace {

using codec::kMaxFrameDuration;

constexpr Ticks kTrackTimeout = kTicksPerSecond;  // For the second track of a new session.
// B-frames at a low frame rate are decoded seconds before the audio starts.
constexpr Ticks kMaxStartDelay = 5 * kTicksPerSecond;
constexpr Ticks kKeyframeTimeout = 20 * kTicksPerSecond;
// A takeover replays the frames since the last keyframe, hold frames too.
constexpr Ticks kMaxHoldDuration = 60 * kTicksPerSecond;
constexpr Ticks kMinHoldFrameDuration = kTicksPerSecond / 60;
constexpr Ticks kEndOfTime = std::numeric_limits<Ticks>::max();
constexpr std::size_t kMaxPendingVideoSize = std::size_t{16} << 20;
constexpr std::size_t kMaxPendingAudioCount = 1000;
constexpr std::int64_t kMaxRoundingSampleCount = 3;

Ticks get_duration(const AacFormat& format) {
  return format.frame_sample_count * kTicksPerSecond / format.sample_rate;
}

}  // namespace

Ticks get_frame_time(const pb::MediaFrame& frame) {
  if (frame.has_video()) return frame.video().dts();
  if (frame.has_hold_time()) return frame.hold_time();
  return frame.audio(0).pts() * kTicksPerSecond / frame.config().audio().sample_rate();
}

void FrameBuilder::add_video(Video video) {
  last_video_time_ = video.time;
  if (!accept_picture(video)) return;
  if (mode_ == Mode::kStarting) {
    pending_video_.push_back(std::move(video));
    return try_start(false);
  }
  if (mode_ == Mode::kAudioOnly) enter_mode(Mode::kVideo, video.time);
  emit_hold_frames(video.time);
  emit_video_frame(std::move(video));
}

// Returns false for a picture that cannot be decoded, since the input starts after its references.
bool FrameBuilder::accept_picture(Video& video) {
  const Ticks presentation_time = video.time + video.composition_offset;
  const bool is_first = mode_ != Mode::kVideo && pending_video_.empty();
  if (video.picture.config) {
    video.picture.is_keyframe = video.picture.is_keyframe || is_first;
    keyframe_wait_time_.reset();
    min_presentation_time_.reset();
    if (video.picture.is_keyframe && !video.picture.is_idr) {
      min_presentation_time_ = presentation_time;
    }
    return true;
  }
  if (!is_first) return presentation_time >= min_presentation_time_.value_or(presentation_time);
  keyframe_wait_time_ = keyframe_wait_time_.value_or(video.time);
  if (video.time - *keyframe_wait_time_ <= kKeyframeTimeout) return false;
  throw Error("gop_too_long",
              "the video has no IDR picture or recovery point with an SPS and a PPS for {} s; set "
              "the encoder's keyframe interval to 2 s",
              kKeyframeTimeout / kTicksPerSecond);
}

void FrameBuilder::skip_video(Ticks time) {
  if (mode_ != Mode::kVideo) return;
  const Ticks end_time = std::min(time - kMaxSkew, last_video_time_.value_or(0) + kMaxHoldDuration);
  const Ticks duration = std::max(frame_duration_, kMinHoldFrameDuration);
  if (!pending_audio_.empty() && pending_audio_.back().time > end_time) return;
  while (frame_time_ + frame_duration_ < end_time) {
    frame_time_ += frame_duration_;
    is_holding_ = true;
    emit_frame(duration, frame_time_ + duration).set_hold_time(frame_time_ - origin_);
  }
}

void FrameBuilder::add_audio(Audio audio) {
  const Ticks time = audio.time;
  if (pending_audio_.size() == kMaxPendingAudioCount) pending_audio_.pop_front();
  pending_audio_.push_back(std::move(audio));
  if (mode_ == Mode::kStarting) try_start(false);
  if (mode_ == Mode::kVideo && get_pending_audio_duration() > kMaxSkew) {
    emit_hold_frames(time - kMaxSkew);
    if (frame_time_ - last_video_time_.value_or(frame_time_) > kMaxHoldDuration &&
        !pending_audio_.empty()) {
      enter_mode(Mode::kAudioOnly, pending_audio_.front().time);
    }
  }
  if (mode_ == Mode::kAudioOnly) emit_audio_frames();
}

void FrameBuilder::finish() {
  if (mode_ == Mode::kStarting) try_start(true);
  if (mode_ != Mode::kVideo || pending_audio_.empty()) return;
  // Audio that a multiplexer has only delayed is no pause of the video.
  const Ticks end_time = pending_audio_.back().time;
  const Ticks picture_time =
      std::clamp(max_presentation_time_, frame_time_, frame_time_ + kMaxSkew);
  if (is_holding_ || end_time - picture_time >= kMaxFrameDuration) emit_hold_frames(end_time);
  while (!pending_audio_.empty()) {
    // Another format starts a segment, and so needs a later time than the last picture.
    if (pending_audio_.front().format != audio_format_) frame_time_ += frame_duration_;
    emit_frame(frame_duration_, kEndOfTime).set_hold_time(frame_time_ - origin_);
  }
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
  Video& first = pending_video_.front();
  const Ticks time = std::max(pending_video_.back().time,
                              pending_audio_.empty() ? first.time : pending_audio_.back().time);
  // The second picture gives the duration of the first.
  const bool has_both_tracks = pending_video_.size() > 1 && !pending_audio_.empty();
  if (!is_finished && !has_both_tracks && size < kMaxPendingVideoSize &&
      time - first.time < kTrackTimeout + std::min(first.composition_offset, kMaxStartDelay)) {
    return;
  }
  first.duration = pending_video_.back().duration;
  enter_mode(Mode::kVideo, first.time);
  for (Video& video : std::exchange(pending_video_, {})) emit_video_frame(std::move(video));
}

// The first frame of the new mode, at `time`, starts no earlier than the previous frame's end.
void FrameBuilder::enter_mode(Mode mode, Ticks time) {
  if (mode_ == Mode::kStarting) {
    origin_ = start_time_ = time;
  } else {
    origin_ -= std::max<Ticks>(frame_time_ + frame_duration_ - time, 0);
  }
  mode_ = mode;
  retimer_ = {};
  frame_time_ = time - kTicksPerMillisecond;
  config_.clear_video();
}

Ticks FrameBuilder::get_pending_audio_duration() const {
  if (pending_audio_.empty()) return 0;
  return std::ssize(pending_audio_) * get_duration(pending_audio_.back().format);
}

void FrameBuilder::emit_video_frame(Video video) {
  Picture& picture = video.picture;
  const bool starts_video = !config_.has_video();
  if (picture.is_keyframe && config_.has_video() && !pending_audio_.empty() &&
      pending_audio_.front().format == audio_format_ &&
      pending_audio_.back().format != audio_format_) {
    // The old format's last packets join the previous picture, so that the new one starts here.
    emit_frame(frame_duration_, kEndOfTime).set_hold_time(frame_time_ - origin_);
  }
  const bool changes_display =
      video.display.SerializeAsString() != config_.video().display().SerializeAsString();
  if (picture.config && picture.is_keyframe) *config_.mutable_video() = *picture.config;
  config_.mutable_video()->clear_display();
  if (video.display.ByteSizeLong() > 0) *config_.mutable_video()->mutable_display() = video.display;
  const PictureTime input{video.time, video.composition_offset};
  if (is_holding_) {
    retimer_.continue_at(std::max(video.time, frame_time_ + kTicksPerMillisecond), input, false);
  }
  const PictureTime output = retimer_.map_picture(input, picture.is_keyframe);
  frame_time_ = output.time;
  if (picture.is_keyframe) max_presentation_time_ = output.time;
  max_presentation_time_ =
      std::max(max_presentation_time_, output.time + output.composition_offset);
  is_holding_ = false;
  pb::MediaFrame& frame = emit_frame(video.duration, kEndOfTime);
  if (picture.config || changes_display) *frame.mutable_config() = config_;
  pb::VideoPacket& packet = *frame.mutable_video();
  packet.set_data(std::move(picture.data));
  packet.set_dts(frame_time_ - origin_);
  packet.set_composition_offset(static_cast<std::int32_t>(output.composition_offset));
  packet.set_keyframe(picture.is_keyframe);
  // A keyframe that is also a recovery point needs a new decoder.
  packet.set_recovery_point(picture.config && !picture.is_idr && !starts_video);
}

// Hold frames continue the video's cadence up to `end_time`, except where the audio pauses too.
void FrameBuilder::emit_hold_frames(Ticks end_time) {
  if (!is_holding_ && get_pending_audio_duration() < kMaxFrameDuration) return;
  const Ticks duration = std::max(frame_duration_, kMinHoldFrameDuration);
  while (true) {
    Ticks time = frame_time_ + frame_duration_;
    const Ticks audio_time = pending_audio_.empty() ? end_time : pending_audio_.front().time;
    if (audio_time - time > kMaxSkew / 2) time = audio_time;
    if (time + duration / 2 >= end_time) return;
    frame_time_ = time;
    is_holding_ = true;
    emit_frame(duration, time + duration).set_hold_time(time - origin_);
  }
}

void FrameBuilder::emit_audio_frames() {
  while (!pending_audio_.empty()) {
    const Audio& audio = pending_audio_.front();
    frame_time_ = audio.time;
    pb::MediaFrame& frame = emit_frame(get_duration(audio.format), audio.time + 1);
    *frame.mutable_config() = config_;
  }
}

pb::MediaFrame& FrameBuilder::emit_frame(Ticks duration, Ticks end_time) {
  pb::MediaFrame& frame = frames_.emplace_back();
  frame_duration_ = duration;
  frame.set_duration(static_cast<std::uint32_t>(duration));
  if (!pending_audio_.empty() && pending_audio_.front().format != audio_format_) {
    const AacFormat& format = audio_format_.emplace(pending_audio_.front().format);
    config_.mutable_audio()->set_audio_specific_config(format.audio_specific_config);
    config_.mutable_audio()->set_sample_rate(format.sample_rate);
    config_.mutable_audio()->set_channel_count(format.channel_count);
    *frame.mutable_config() = config_;
    next_audio_pts_.reset();
  }
  for (; !pending_audio_.empty(); pending_audio_.pop_front()) {
    Audio& audio = pending_audio_.front();
    if (audio.format != audio_format_ || audio.time >= end_time) break;
    if (audio.time >= start_time_) append_audio(frame, std::move(audio));
  }
  return frame;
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
