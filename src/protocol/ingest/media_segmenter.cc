#include "ingest/media_segmenter.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdlib>

#include "codec/media_config.h"
#include "core/error.h"
#include "core/gop_limit.h"
#include "core/ingest_protocol.h"
#include "ingest/frame_rate.h"
#include "ingest/pacer.h"
#include "ingest/stream_position.h"
#include "log/sessions.h"
#include "source/h264_reader.h"

namespace vmesh::ingest {
namespace {

using codec::kMaxCompositionOffset;
using codec::kTicksPerMillisecond;
using codec::kTicksPerSecond;

constexpr std::int64_t kSegmentDuration = kSegmentSeconds * kTicksPerSecond;
constexpr std::int64_t kMinAlignedDuration = 1500 * kTicksPerMillisecond;
constexpr std::int64_t kMaxSegmentDuration = 2450 * kTicksPerMillisecond;  // Rounds to 2 s.
// Covers the 2.002 s GOPs of NTSC frame rates, and timestamps in milliseconds.
constexpr std::int64_t kAlignmentTolerance = 10 * kTicksPerMillisecond;
constexpr std::int64_t kMaxJitter = 50 * kTicksPerMillisecond;
// Leaves time for audio and pictures that precede the first decoding time.
constexpr std::int64_t kTimelineStart = 10 * kTicksPerSecond;
// Covers timestamps in milliseconds, and is less than a frame at 240 fps.
constexpr std::int64_t kReorderTolerance = 3 * kTicksPerMillisecond;
constexpr std::int64_t kMaxGroupFrameCount = 17;           // A picture and 16 B-frames.
constexpr std::int64_t kMaxTime = std::int64_t{1} << 45U;  // 12 years.
// Exceeds any pause that a session survives. A longer gap is a timestamp jump.
constexpr std::int64_t kMaxGapDuration = 30 * kTicksPerSecond;
// A gap moves the dates no further ahead of the wall clock, so the pacer delays no frame for it.
constexpr std::int64_t kMaxGapLeadMs =
    Pacer::kMaxLead / 1ms - kSegmentDuration / kTicksPerMillisecond;
constexpr std::int64_t kMaxGopDuration = kMaxGopSeconds * kTicksPerSecond;
constexpr std::uint64_t kMaxGopByteCount = 48 << 20;
// Checkpoints list the samples of the segment in progress.
constexpr std::uint32_t kMaxSegmentSampleCount = 1024;
constexpr std::uint32_t kMaxAudioSampleCount = 8192;
// Of a frame and its nested messages. An audio packet has four.
constexpr int kMaxFieldCount = 8192;

// Adds the fields of a serialized `type` to `field_count`, because parsing allocates an object for
// each. Returns false if the message is malformed.
bool count_fields(google::protobuf::io::CodedInputStream& input,
                  const google::protobuf::Descriptor& type, int& field_count) {
  using Format = google::protobuf::internal::WireFormatLite;
  while (const std::uint32_t tag = input.ReadTag()) {
    if (++field_count > kMaxFieldCount) {
      throw Error("bad_message", "the frame has more than {} protobuf fields", kMaxFieldCount);
    }
    const auto* field = type.FindFieldByNumber(Format::GetTagFieldNumber(tag));
    const Format::WireType wire_type = Format::GetTagWireType(tag);
    if (field != nullptr && field->message_type() != nullptr &&
        wire_type == Format::WIRETYPE_LENGTH_DELIMITED) {
      const auto limit = input.ReadLengthAndPushLimit();
      if (!count_fields(input, *field->message_type(), field_count)) return false;
      input.PopLimit(limit);
    } else if (wire_type == Format::WIRETYPE_START_GROUP || !Format::SkipField(&input, tag)) {
      return false;
    }
  }
  return input.ConsumedEntireMessage();
}

void check_video(const pb::VideoPacket& packet) {
  std::string_view data = packet.data();
  while (data.size() > 4) {
    const std::size_t size =
        boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(data.data()));
    if (size > data.size() - 4) break;
    data.remove_prefix(4 + size);
  }
  if (packet.data().empty() || !data.empty()) {
    throw Error("bad_message", "video has {} bytes, expected NAL units with 4-byte lengths",
                packet.data().size());
  }
  if (std::abs(std::int64_t{packet.composition_offset()}) > kMaxCompositionOffset ||
      packet.dts() < -kMaxTime || packet.dts() > kMaxTime) {
    throw Error("bad_message",
                "video has dts={}, composition_offset={}, expected magnitudes of at most {} and {}",
                packet.dts(), packet.composition_offset(), kMaxTime, kMaxCompositionOffset);
  }
}

void check_audio(const pb::AudioPacket& packet) {
  if (packet.data().empty() || packet.pts() < -kMaxTime || packet.pts() > kMaxTime ||
      packet.sample_count() == 0 || packet.sample_count() > kMaxAudioSampleCount) {
    throw Error("bad_message",
                "audio has {} bytes, pts={}, sample_count={}, expected data, a magnitude of at "
                "most {}, and 1 to {}",
                packet.data().size(), packet.pts(), packet.sample_count(), kMaxTime,
                kMaxAudioSampleCount);
  }
}

void check_packets(const pb::MediaFrame& frame, const pb::MediaConfig& config) {
  if ((frame.has_video() || frame.has_hold_time()) != config.has_video() ||
      (!config.has_audio() && frame.audio_size() > 0) ||
      (!config.has_video() && frame.audio().empty()) ||
      static_cast<std::uint32_t>(frame.audio_size()) > kMaxSegmentSampleCount) {
    throw Error("bad_message",
                "the frame has {:d} video and {} audio packets, expected those of the tracks "
                "\"{}\", and at most {}",
                frame.has_video(), frame.audio_size(), codec::format_codecs(config),
                kMaxSegmentSampleCount);
  }
}

// True if a whole number of GOPs of `gop_duration` makes a segment.
bool divides_segment(std::int64_t gop_duration) {
  const std::int64_t gop_count = (kSegmentDuration + gop_duration / 2) / gop_duration;
  return std::abs(gop_count * gop_duration - kSegmentDuration) <= kAlignmentTolerance;
}

// Applies one frame to a FrameState.
class FrameStep {
 public:
  FrameStep(const pb::FrameState& state, std::string_view payload,
            const SpliceCallback& must_splice)
      : must_splice_(must_splice),
        state_(state),
        media_(*state_.mutable_media()),
        byte_count_(payload.size()),
        frame_(parse_media_frame(payload)) {}

  FrameStates apply(std::int64_t unix_time_ms) {
    const bool begins_session = state_.next_frame_index() == 0;
    media_.clear_ends_audio();
    if (begins_session) codec::promote_recovery_point(frame_);
    const bool changes_config = check_config(begins_session);
    const pb::MediaConfig config = changes_config ? frame_.config() : media_.config();
    check_packets(frame_, config);
    read_times(config);
    if (frame_.has_hold_time() && !changes_config &&
        time_ + media_.time_offset() == media_.frame_time()) {
      if (state_.segment_frame_count() > 0) return add_trailing_audio();
      ++time_;  // The previous segment has ended, so this is an ordinary hold frame.
    }
    if (media_.is_segment_complete()) end_segment_before();
    media_.set_awaits_picture(false);
    // Without an IDR picture, only a discontinuity resets a player's decoder.
    const bool restarts_video = frame_.video().keyframe() && frame_.video().recovery_point();
    if (restarts_video || (changes_config && (frame_.video().keyframe() || !config.has_video()))) {
      if (!begins_session) begin_discontinuity();
      *media_.mutable_config() = config;
      restart_timeline(begins_session, unix_time_ms);
    } else {
      continue_timeline(unix_time_ms);
      if (changes_config) {
        begin_discontinuity();
        if (before_ && config.audio().audio_specific_config() !=
                           media_.config().audio().audio_specific_config()) {
          before_->mutable_media()->set_ends_audio(true);
        }
        *media_.mutable_config() = config;
      }
    }
    apply_splice(time_, can_splice());
    if (config.has_video()) add_to_gop();
    add_to_segment();
    advance_position(*state_.mutable_stream_position(), frame_);
    return {std::move(before_), std::move(state_)};
  }

 private:
  // Returns true if the frame starts a session or changes its configuration.
  [[nodiscard]] bool check_config(bool begins_session) const {
    if (!begins_session && (!frame_.has_config() || frame_.config().SerializeAsString() ==
                                                        media_.config().SerializeAsString())) {
      return false;
    }
    codec::check_media_config(frame_.config());
    if (frame_.config().has_video() && !frame_.video().keyframe() &&
        (begins_session || frame_.config().video().avc_decoder_configuration() !=
                               media_.config().video().avc_decoder_configuration())) {
      throw Error("bad_message", "a new video configuration starts without a keyframe");
    }
    return true;
  }

  void read_times(const pb::MediaConfig& config) {
    std::int64_t duration = frame_.duration();
    time_ = frame_.has_hold_time() ? frame_.hold_time() : frame_.video().dts();
    if (!config.has_video()) {
      const pb::AudioPacket& last = *frame_.audio().rbegin();
      const std::int64_t rate = config.audio().sample_rate();
      time_ = frame_.audio(0).pts() * kTicksPerSecond / rate;
      duration = (last.pts() + last.sample_count()) * kTicksPerSecond / rate - time_;
    }
    if (duration <= 0) throw Error("bad_message", "duration={}, expected above 0", duration);
    duration_ = std::min(duration, kSegmentDuration);
  }

  // While the video pauses, no keyframe is awaited.
  [[nodiscard]] bool can_splice() const {
    if (frame_.has_hold_time()) return state_.segment_frame_count() == 0;
    return !frame_.has_video() || frame_.video().keyframe() ||
           (frame_.video().recovery_point() && !is_reordered());
  }

  // An encoder may add a keyframe for the splice and keep its regular ones. The segment after the
  // splice then ends at the next of those, so that the source rendition stays aligned.
  void apply_splice(std::int64_t time, bool can_splice) {
    if (time + kAlignmentTolerance >= media_.realignment_time()) media_.clear_realignment_time();
    const FrameTiming timing{time, frame_.video().composition_offset(), duration_,
                             media_.unix_time_offset_ms(), can_splice};
    if (!must_splice_ || !must_splice_(frame_, timing) || state_.segment_frame_count() == 0) return;
    set_end_time(time);
    end_segment_before();
    if (media_.segment_starts_with_keyframe() && media_.realignment_time() == 0)
      media_.set_realignment_time(media_.segment_start_time() + kSegmentDuration);
  }

  // A segment for this audio alone would have to repeat the last picture.
  FrameStates add_trailing_audio() {
    apply_splice(media_.frame_time(), /*can_splice=*/false);
    media_.set_gop_frame_count(media_.gop_frame_count() + 1);
    count_frame();
    if (is_segment_full()) log::end_segment(state_);
    advance_position(*state_.mutable_stream_position(), frame_);
    return {.after = std::move(state_)};
  }

  // The timeline never runs backwards, so a player that ignores discontinuities still plays.
  void restart_timeline(bool begins_session, std::int64_t unix_time_ms) {
    const std::int64_t composition_offset = frame_.video().composition_offset();
    const std::int64_t min_time = std::max({kTimelineStart, media_.end_time(),
                                            media_.max_presentation_time() + media_.end_time() -
                                                media_.frame_time() - composition_offset});
    if (begins_session || time_ + media_.time_offset() + duration_ / 2 < min_time) {
      media_.set_time_offset(min_time - time_);
    }
    time_ += media_.time_offset();
    if (begins_session) {  // RFC 8216, section 6.2.1: no two segments have the same date.
      media_.set_unix_time_offset_ms(
          std::max(media_.unix_time_offset_ms(), unix_time_ms - time_ / kTicksPerMillisecond));
    } else {
      shorten_gap(unix_time_ms);
    }
    media_.set_end_time(time_);
    media_.set_keyframe_time(time_);
    media_.set_gop_frame_count(0);
    media_.set_reorder_delay(frame_.video().composition_offset());
  }

  void continue_timeline(std::int64_t unix_time_ms) {
    time_ += media_.time_offset();
    if (time_ <= media_.frame_time()) {
      throw Error("bad_message", "the frame has time={}, expected above the previous frame's {}",
                  time_ - media_.time_offset(), media_.frame_time() - media_.time_offset());
    }
    // After a pause, the pictures that are shown later belong to a later segment.
    media_.set_awaits_picture(frame_.has_hold_time() || is_reordered() ||
                              time_ - media_.frame_time() > codec::kMaxFrameDuration);
    if (state_.segment_frame_count() > 0 && ends_segment_before()) {
      set_end_time(time_);
      end_segment_before();
    }
    if (const std::int64_t gap = time_ - media_.end_time();
        gap + duration_ > kMaxSegmentDuration ||
        (state_.segment_frame_count() == 0 && gap > codec::kMaxFrameDuration)) {
      // No segment can cover this gap. It does not count towards the GOP's duration.
      begin_discontinuity();
      shorten_gap(unix_time_ms);
      media_.set_keyframe_time(media_.keyframe_time() + time_ - media_.end_time());
      media_.set_end_time(time_);
    }
  }

  // Limits how far the gap before the frame advances the timeline and the dates.
  void shorten_gap(std::int64_t unix_time_ms) {
    const std::int64_t excess =
        std::max<std::int64_t>(time_ - media_.end_time() - kMaxGapDuration, 0);
    media_.set_time_offset(media_.time_offset() - excess);
    time_ -= excess;
    const std::int64_t date_ms =
        std::max(media_.unix_time_offset_ms() + media_.end_time() / kTicksPerMillisecond,
                 unix_time_ms + kMaxGapLeadMs);
    media_.set_unix_time_offset_ms(
        std::min(media_.unix_time_offset_ms(), date_ms - time_ / kTicksPerMillisecond));
  }

  // True if the frame's picture is shown before that of an earlier frame.
  [[nodiscard]] bool is_reordered() const {
    return frame_.has_video() && !frame_.video().keyframe() &&
           time_ + frame_.video().composition_offset() < media_.max_presentation_time();
  }

  // True if the frame rate is so low that duration_ is only a lower bound.
  [[nodiscard]] bool has_open_duration() const {
    return frame_.has_video() && duration_ >= codec::kMaxFrameDuration;
  }

  // A segment that starts with a keyframe should end before the next one. A gap at its start
  // delays that keyframe, and jitter moves it either way.
  [[nodiscard]] std::int64_t get_keyframe_tolerance() const {
    if (!media_.segment_starts_with_keyframe() || !frame_.has_video()) return 0;
    std::int64_t error = std::abs(time_ - media_.end_time());
    if (error <= std::min(kReorderTolerance, duration_ / 4) || has_open_duration()) error = 0;
    if (state_.segment_frame_count() == 0) return error + std::min(error, kMaxJitter);
    return std::max<std::int64_t>(media_.keyframe_tolerance(), error <= kMaxJitter ? 2 * error : 0);
  }

  // True if the segment cannot include all B-frames that are shown before the frame's picture.
  [[nodiscard]] bool starts_oversized_group(std::int64_t elapsed) const {
    const std::int64_t group_duration =
        frame_.video().composition_offset() - media_.reorder_delay() + duration_;
    return frame_.has_video() && media_.segment_starts_with_keyframe() &&
           elapsed >= kMinAlignedDuration && elapsed + group_duration > kMaxSegmentDuration &&
           group_duration <= kMaxGroupFrameCount * duration_ + kAlignmentTolerance;
  }

  [[nodiscard]] bool ends_segment_before() const {
    const std::int64_t elapsed = time_ - media_.segment_start_time();
    const std::int64_t last_interval = has_open_duration() ? time_ - media_.frame_time() : 0;
    if (elapsed + std::max(duration_, last_interval) > kMaxSegmentDuration) return true;
    const std::int64_t tolerance = get_keyframe_tolerance();
    if (!frame_.video().keyframe()) {
      return (elapsed + std::min(kAlignmentTolerance, duration_ / 2) >=
                  kSegmentDuration + tolerance ||
              starts_oversized_group(elapsed)) &&
             !is_reordered();
    }
    if (elapsed + kAlignmentTolerance + std::min(tolerance, 2 * kMaxJitter) >= kSegmentDuration &&
        !is_reordered())
      return true;
    if (std::abs(time_ - media_.realignment_time()) <= kAlignmentTolerance) return true;
    const std::int64_t gop_duration = time_ - media_.keyframe_time();
    if (gop_duration > kSegmentDuration + kAlignmentTolerance) return false;
    // One short segment restores the alignment of a regular source.
    if (!media_.segment_starts_with_keyframe() && divides_segment(gop_duration)) return true;
    return elapsed >= kMinAlignedDuration &&
           elapsed + gop_duration > kSegmentDuration + kAlignmentTolerance;
  }

  // `time` precedes the segment's start if the previous segment's last duration was too long.
  void set_end_time(std::int64_t time) {
    media_.set_end_time(std::clamp(time, media_.segment_start_time() + kTicksPerMillisecond,
                                   media_.segment_start_time() + kMaxSegmentDuration));
  }

  void end_segment_before() {
    if (state_.segment_frame_count() == 0) return;
    log::end_segment(state_);
    before_ = state_;
  }

  void begin_discontinuity() {
    end_segment_before();
    if (before_ && media_.segment_audio_packet_count() == 0)
      before_->mutable_media()->set_ends_audio(true);
    state_.set_discontinuity_sequence(state_.discontinuity_sequence() + 1);
  }

  void add_to_gop() {
    const pb::VideoPacket& video = frame_.video();
    // A keyframe can be decoded before a pause and shown after it. The pause repeats a picture.
    media_.set_needs_previous_gop(video.keyframe()
                                      ? media_.gop_frame_count() > 0 &&
                                            video.composition_offset() > codec::kMaxFrameDuration
                                      : video.recovery_point());
    media_.set_starts_refresh(!video.keyframe() && video.recovery_point() &&
                              source::has_predicted_slice(video.data()));
    if (video.keyframe() || video.recovery_point()) {
      media_.set_gop_frame_count(0);
      media_.set_gop_byte_count(0);
      media_.set_keyframe_time(time_);
    }
    if (video.keyframe()) {
      media_.set_reorder_end_time(time_);
      media_.clear_max_presentation_time();  // Only a wrong one exceeds the keyframe's.
    }
    media_.set_gop_frame_count(media_.gop_frame_count() + 1);
    media_.set_gop_byte_count(media_.gop_byte_count() + byte_count_);
    if (frame_.has_hold_time()) {  // It needs no decoding.
      media_.set_keyframe_time(media_.keyframe_time() + time_ -
                               std::max(media_.frame_time(), media_.keyframe_time()));
    } else {
      media_.set_max_presentation_time(
          std::max(media_.max_presentation_time(), time_ + video.composition_offset()));
      media_.set_reorder_delay(static_cast<std::int32_t>(
          std::min<std::int64_t>(media_.reorder_delay(), media_.max_presentation_time() - time_)));
    }
    const std::int64_t gop_duration = time_ - media_.keyframe_time();
    if (gop_duration > kMaxGopDuration + kAlignmentTolerance ||
        media_.gop_byte_count() > kMaxGopByteCount) {
      throw Error("gop_too_long",
                  "the GOP reaches {} ms and {} bytes, expected at most {} ms and {} bytes; set "
                  "the encoder's keyframe interval to 2 s",
                  gop_duration / kTicksPerMillisecond, media_.gop_byte_count(),
                  kMaxGopDuration / kTicksPerMillisecond, kMaxGopByteCount);
    }
  }

  void add_to_segment() {
    if (state_.segment_frame_count() == 0) {
      // Starting at the previous end keeps errors in `duration` from accumulating.
      media_.set_segment_start_time(media_.end_time());
      media_.set_segment_starts_with_keyframe(frame_.video().keyframe());
      media_.set_segment_audio_packet_count(0);
    }
    media_.set_keyframe_tolerance(get_keyframe_tolerance());
    update_frame_rate(state_, time_ - media_.frame_time(), duration_, frame_.has_hold_time());
    media_.set_frame_time(time_);
    set_end_time(time_ + duration_);
    count_frame();
    if (ends_segment_after()) complete_segment();
    if (!awaits_reordered_frame()) media_.set_reorder_end_time(media_.end_time());
    media_.set_awaits_picture(frame_.has_hold_time() || awaits_reordered_frame());
  }

  // If this picture is the session's last, its remaining audio or silence follows.
  void complete_segment() {
    if (media_.config().has_video() &&
        (!frame_.audio().empty() || state_.stream_position().audio_sample_count() > 0) &&
        !is_segment_full()) {
      media_.set_is_segment_complete(true);
    } else {
      log::end_segment(state_);
    }
  }

  void count_frame() {
    state_.set_next_frame_index(state_.next_frame_index() + 1);
    state_.set_segment_frame_count(state_.segment_frame_count() + 1);
    state_.set_segment_byte_count(state_.segment_byte_count() + byte_count_);
    media_.set_segment_audio_packet_count(media_.segment_audio_packet_count() +
                                          frame_.audio_size());
  }

  // Presentation times are the decoding times, reordered and delayed. A picture beyond the least
  // delay has skipped over B-frames that have not arrived yet, or else the frame rate has dropped.
  [[nodiscard]] bool awaits_reordered_frame() const {
    return frame_.has_video() &&
           media_.max_presentation_time() > time_ + media_.reorder_delay() + kReorderTolerance;
  }

  [[nodiscard]] bool is_segment_full() const {
    return std::max(state_.segment_frame_count(), media_.segment_audio_packet_count()) >=
               kMaxSegmentSampleCount ||
           state_.segment_byte_count() >= kMaxGopByteCount;
  }

  [[nodiscard]] bool ends_segment_after() const {
    if (is_segment_full()) return true;
    if (awaits_reordered_frame() || has_open_duration()) return false;
    const std::int64_t elapsed = media_.end_time() - media_.segment_start_time();
    const std::int64_t reorder_duration =
        frame_.has_video() ? media_.end_time() - media_.reorder_end_time() : 0;
    // After a keyframe, the group before the next one may be shorter than the last group.
    return elapsed + duration_ / 2 >= kSegmentDuration + media_.keyframe_tolerance() ||
           (!media_.segment_starts_with_keyframe() && elapsed >= kMinAlignedDuration &&
            elapsed + reorder_duration > kMaxSegmentDuration);
  }

  const SpliceCallback& must_splice_;
  pb::FrameState state_;
  pb::MediaState& media_;  // Part of state_.
  std::size_t byte_count_;
  pb::MediaFrame frame_;
  std::optional<pb::FrameState> before_;
  std::int64_t time_ = 0;
  std::int64_t duration_ = 0;
};

}  // namespace

pb::MediaFrame parse_media_frame(std::string_view payload) {
  pb::MediaFrame frame;
  const int size = static_cast<int>(payload.size());
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const std::uint8_t*>(payload.data()), size);
  int field_count = 0;
  if (!count_fields(input, *pb::MediaFrame::descriptor(), field_count) ||
      !frame.ParseFromArray(payload.data(), size)) {
    throw Error("bad_message", "the payload is not a MediaFrame");
  }
  frame.DiscardUnknownFields();
  if (frame.has_hold_time() &&
      (frame.has_video() || frame.hold_time() < -kMaxTime || frame.hold_time() > kMaxTime)) {
    throw Error("bad_message",
                "the frame has hold_time={}, expected a magnitude of at most {} in place of a "
                "video packet",
                frame.hold_time(), kMaxTime);
  }
  if (frame.has_config()) codec::check_media_config(frame.config());
  if (frame.has_video()) check_video(frame.video());
  for (const pb::AudioPacket& packet : frame.audio()) check_audio(packet);
  return frame;
}

FrameStates add_media_frame(const pb::FrameState& state, std::string_view payload,
                            std::int64_t unix_time_ms, const SpliceCallback& must_splice) {
  try {
    return FrameStep(state, payload, must_splice).apply(unix_time_ms);
  } catch (const Error& error) {
    throw Error(error.get_code(), "frame_index={}: {}", state.next_frame_index(),
                error.get_message());
  }
}

}  // namespace vmesh::ingest
