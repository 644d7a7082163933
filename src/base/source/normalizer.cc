#include "source/normalizer.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "codec/display.h"

namespace vmesh::source {
namespace {

constexpr std::size_t kMaxHeldByteCount = std::size_t{16} << 20;
constexpr std::uint64_t kMaxSlicelessPacketCount = 300;

}  // namespace

void Normalizer::add_video(std::string_view bytes, std::optional<Ticks> dts,
                           Ticks composition_offset) {
  std::optional<Picture> picture = h264_.read_picture(bytes);
  sliceless_packet_count_ = picture ? 0 : sliceless_packet_count_ + 1;
  if (!has_keyframe_ && sliceless_packet_count_ > kMaxSlicelessPacketCount) {
    throw Error("bad_message", "{} consecutive H.264 packets have no slice",
                kMaxSlicelessPacketCount);
  }
  splits_access_units_ |= !picture;
  if (!picture) return;
  if (extend_open_picture(*picture)) return release_packets(false);
  pb::Display display = display_;
  if (picture->orientation && codec::is_upright(display)) display.MergeFrom(*picture->orientation);
  // Waiting for further slices delays a picture. Keyframes show whether the sender needs that.
  const bool is_keyframe = picture->is_keyframe;
  const bool is_open = picture->field || splits_pictures_ ||
                       (is_keyframe && (!has_keyframe_ || splits_access_units_));
  has_keyframe_ |= is_keyframe;
  const std::size_t byte_count = picture->data.size();
  const std::optional<Ticks> splice_timestamp =
      find_splice_timestamp(*picture, dts, composition_offset);
  hold_packet({FrameBuilder::Video{std::move(*picture), std::move(display)}, input_position_,
               byte_count, is_open, splice_timestamp},
              {.is_video = true,
               .timestamp = dts,
               .composition_offset = composition_offset,
               .is_keyframe = is_keyframe});
}

std::optional<Ticks> Normalizer::find_splice_timestamp(const Picture& picture,
                                                       std::optional<Ticks> dts,
                                                       Ticks composition_offset) {
  if (!picture.config) return std::nullopt;
  bool is_splice = std::exchange(follows_splice_, false);
  if (picture.is_keyframe) {
    const std::string& record = picture.config->avc_decoder_configuration();
    is_splice |= !video_configuration_.empty() && video_configuration_ != record;
    video_configuration_ = record;
  }
  // Paused audio is not awaited, and timeline_ waits at a jump.
  if (!is_splice || !picture.is_keyframe || !dts || !audio_timestamp_ ||
      std::abs(*dts - *audio_timestamp_) > kMaxSkew) {
    return std::nullopt;
  }
  return *dts + composition_offset;
}

void Normalizer::skip_video(Ticks dts) {
  std::ignore = extend_open_picture({});
  hold_packet({FrameBuilder::Video(), input_position_}, {.is_video = true, .timestamp = dts});
}

bool Normalizer::extend_open_picture(const Picture& picture) {
  splits_pictures_ |= picture.is_continuation;
  const auto packet = std::ranges::find(held_packets_, true, &HeldPacket::is_open);
  if (packet == held_packets_.end()) return picture.is_continuation;
  Picture& open = std::get<FrameBuilder::Video>(packet->media).picture;
  const bool is_second_field =
      !picture.is_continuation && open.field &&
      picture.field == Field{open.field->frame_number, !open.field->is_bottom};
  if (!picture.is_continuation && !is_second_field) {
    packet->is_open = false;
    return false;
  }
  if (is_second_field) open.field.reset();
  packet->is_open = splits_pictures_;
  open.data += picture.data;
  packet->byte_count += picture.data.size();
  held_byte_count_ += picture.data.size();
  return true;
}

void Normalizer::add_audio(std::string_view bytes, std::optional<Ticks> pts) {
  for (auto& [format, data] : aac_.read_frames(bytes)) {
    if (pts) {
      audio_timestamp_ = pts;
    } else if (audio_timestamp_) {
      *audio_timestamp_ += format.frame_sample_count * kTicksPerSecond / format.sample_rate;
    }
    const bool changes_format = format != audio_format_;
    for (HeldPacket& packet : held_packets_) {
      if (changes_format || audio_timestamp_ > packet.awaited_audio_timestamp)
        packet.awaited_audio_timestamp.reset();
    }
    const Timeline::Packet timestamps{.timestamp = std::exchange(pts, std::nullopt),
                                      .sample_count = format.frame_sample_count,
                                      .sample_rate = format.sample_rate,
                                      .changes_format = changes_format};
    const std::size_t byte_count = data.size();
    hold_packet(
        {FrameBuilder::Audio{std::move(format), std::move(data)}, input_position_, byte_count},
        timestamps);
  }
}

void Normalizer::hold_packet(HeldPacket packet, const Timeline::Packet& timestamps) {
  held_byte_count_ += packet.byte_count;
  held_packets_.push_back(std::move(packet));
  timeline_.add_packet(timestamps);
  signals_.observe_packet(timestamps);
  release_packets(false);
}

std::vector<Normalizer::Media> Normalizer::take_timed_packets(bool is_finished) {
  std::vector<Media> packets;
  while (!held_packets_.empty()) {
    const bool may_wait =
        !is_finished && held_byte_count_ < kMaxHeldByteCount && !timeline_.is_lookahead_full();
    if (const HeldPacket& oldest = held_packets_.front();
        may_wait && (oldest.is_open || oldest.awaited_audio_timestamp)) {
      break;
    }
    const std::optional<Timeline::Timing> timing = timeline_.pop_timing(may_wait);
    if (!timing) break;
    signals_.observe_timing(*timing);
    HeldPacket packet = std::move(held_packets_.front());
    held_packets_.pop_front();
    held_byte_count_ -= packet.byte_count;
    if (auto* video = std::get_if<FrameBuilder::Video>(&packet.media)) {
      video->time = timing->time;
      video->composition_offset = timing->composition_offset;
      video->duration = timeline_.get_frame_duration();
      // A recovery point after a splice must not refer to the pictures before it.
      video->picture.is_keyframe |= video->picture.config.has_value() &&
                                    (video->picture.skips_frame_numbers ||
                                     (timing->follows_jump && !video->picture.continues_counters));
    } else {
      std::get<FrameBuilder::Audio>(packet.media).time = timing->time;
    }
    if (!timing->is_dropped) packets.push_back(std::move(packet.media));
  }
  return packets;
}

void Normalizer::release_packets(bool is_finished) {
  std::vector<Media> packets = take_timed_packets(is_finished);
  // The pictures after a splice have waited for its audio. If that has a new format, it goes first,
  // so that the discontinuity precedes the keyframe.
  auto keyframe = packets.end();
  for (auto packet = packets.begin(); packet != packets.end(); ++packet) {
    if (const auto* video = std::get_if<FrameBuilder::Video>(&*packet)) {
      if (video->picture.is_keyframe) keyframe = std::min(keyframe, packet);
    } else if (const AacFormat& format = std::get<FrameBuilder::Audio>(*packet).format;
               format != audio_format_) {
      const bool is_first = std::exchange(audio_format_, format) == AacFormat();
      if (is_first || keyframe > packet) continue;
      std::stable_partition(
          std::exchange(keyframe, packets.end()), packet + 1,
          [](const Media& media) { return std::holds_alternative<FrameBuilder::Audio>(media); });
    }
  }
  for (Media& packet : packets) {
    if (auto* video = std::get_if<FrameBuilder::Video>(&packet)) {
      video->picture.data.empty() ? builder_.skip_video(video->time)
                                  : builder_.add_video(std::move(*video));
    } else {
      builder_.add_audio(std::get<FrameBuilder::Audio>(std::move(packet)));
    }
  }
}

void Normalizer::finish() {
  try {
    release_packets(true);
  } catch (const Error&) {
    // gop_too_long: the remaining pictures have no keyframe, and the session ends anyway.
  }
  builder_.finish();
}

std::optional<pb::MediaFrame> Normalizer::pop_frame() {
  std::optional<pb::MediaFrame> frame = builder_.pop_frame();
  if (frame) signals_.fill_frame(*frame, builder_.get_origin());
  return frame;
}

std::optional<std::uint64_t> Normalizer::find_held_position() const {
  if (held_packets_.empty()) return std::nullopt;
  return held_packets_.front().input_position;
}

Error create_codec_error(std::string_view track, std::string_view codec_name) {
  return {"unsupported_codec", "the {} codec is {}, expected {}", track, codec_name,
          track == "video" ? "H.264" : "AAC"};
}

}  // namespace vmesh::source
