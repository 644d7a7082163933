#include "encoding/h264_encoder.h"

#include <algorithm>
#include <utility>

#include "codec/display.h"
#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "codec/placeholder_tracks.h"
#include "codec/rendition_format.h"
#include "core/big_endian.h"
#include "core/digest.h"
#include "core/error.h"
#include "core/parts.h"
#include "encoding/audio_track.h"
#include "encoding/input_bitrate.h"

namespace vmesh::codec {
namespace {

constexpr std::uint32_t kStateVersion = 1;
// Limits the rate at which workers start if every keyframe kills one.
constexpr std::int64_t kMinConcealedDuration = kTicksPerSecond;
// Browsers start to play only once they have decoded several pictures.
constexpr std::int64_t kPlaceholderFrameDuration = kTicksPerSecond / 5;
// Covers the jitter of timestamps. ffmpeg delays all video by the largest negative composition
// offset.
constexpr std::int64_t kMaxDecodingDelay = kTicksPerSecond / 100;
constexpr std::int64_t kMinSampleDuration = 4;

// Returns how many replays may fail without progress before the input is taken to be the cause.
// With `holds_picture`, the cause is probably another rendition that has yet to give up the packet.
std::uint32_t get_max_replay_count(const Error& error, bool holds_picture) {
  constexpr std::uint32_t kMaxReplayCount = 5;
  if (error.get_code() == kWorkerLost) return kMaxReplayCount;
  if (error.get_code() == kWorkerCrashed) return holds_picture ? kMaxReplayCount : 1;
  return holds_picture ? 1 : 0;
}

std::string format_failure(const Error& error) {
  return fmt::format("worker_failed: {}", error.get_message());
}

DisplaySize get_input_size(const pb::MediaConfig& input) {
  return get_display_size(resolve_aspect_ratio(input.video()));
}

// hls.js continues at the first decoding time after a discontinuity, so the reorder delay of
// B-frames would become a hole in its buffer.
void remove_reorder_delay(pb::VideoPacket& packet) {
  if (!packet.keyframe() || packet.composition_offset() <= 0) return;
  packet.set_dts(packet.dts() + packet.composition_offset());
  packet.set_composition_offset(0);
}

// Returns the SPSs and PPSs of an avcC record with 4-byte lengths, or nothing if it is truncated.
std::string extract_parameter_sets(std::string_view record) {
  ByteReader reader(record, "the avcC record");
  std::string units;
  try {
    reader.read_bytes(5);
    for (const unsigned count_mask : {31, 255}) {
      for (unsigned count = reader.read_integer(1) & count_mask; count > 0; --count) {
        const std::uint32_t size = reader.read_integer(2);
        append_big_endian(units, size, 4);
        units += reader.read_bytes(size);
      }
    }
  } catch (const Error&) {
    return {};  // A native client's record is not validated this far.
  }
  return units;
}

bool starts_with_keyframe(const pb::SampleTable& video) {
  return !video.keyframe_indexes().empty() && video.keyframe_indexes(0) == 0;
}

class H264Encoder final : public Encoder {
 public:
  H264Encoder(const EncoderParameters& parameters, std::shared_ptr<TranscodeWorker> worker)
      : parameters_(parameters), worker_(std::move(worker)) {
    if (!parameters.state.empty() &&
        (!state_.ParseFromString(parameters.state) || state_.version() != kStateVersion)) {
      throw Error("bad_encoder_state", "version={}, expected {}", state_.version(), kStateVersion);
    }
    state_.set_version(kStateVersion);
    // Since release 0.3.0, each frame sets one of these fields.
    if (!parameters.state.empty() && state_.frame_duration() == 0 &&
        state_.audio_arrival_time() == 0 && state_.worker_failure_count() == 0) {
      state_.set_omits_placeholder_tracks(true);
    }
    parameters_.state = state_.SerializeAsString();
  }

  EncoderOutput encode(const EncoderJob& job) override {
    EncoderOutput output;
    pb::MediaFrame frame;
    if (job.frame && !frame.ParseFromString(job.frame->payload)) {
      throw Error("bad_frame", "frame_index={} is not a MediaFrame", job.frame->frame_index);
    }
    if (job.frame && job.frame->frame_index == 0) promote_recovery_point(frame);
    const bool is_discontinuity =
        job.frame && job.frame->discontinuity_sequence != state_.discontinuity_sequence();
    if (job.frame && !job.replay) {
      begin_frame(job, frame);
      AudioTrack(job.media, state_, output.trailing_payload).add_frame(frame);
    }
    if (frame.has_video()) frame.mutable_video()->set_dts(job.media.frame_time());
    if (is_source()) {
      if (frame.has_video() && is_discontinuity) remove_reorder_delay(*frame.mutable_video());
      if (frame.has_video()) {
        announce_configuration(job.media.config().video().avc_decoder_configuration(),
                               *frame.mutable_video());
        add_video(frame.video(), output);
      }
    } else if (job.media.config().has_video() && (frame.has_video() || !job.replay)) {
      transcode(job, frame, output);
    }
    if (needs_replay_) {
      return {
          .state = parameters_.state, .warning = std::move(output.warning), .needs_replay = true};
    }
    if (job.ends_segment || job.part_index) finish_fragment(job, output);
    if (!job.replay) state_.clear_worker_failure_count();
    output.state = parameters_.state = state_.SerializeAsString();
    return output;
  }

 private:
  [[nodiscard]] bool is_source() const { return parameters_.bitrate_bps == 0; }

  [[nodiscard]] std::uint32_t get_width() const {
    return state_.is_transposed() ? parameters_.height : parameters_.width;
  }
  [[nodiscard]] std::uint32_t get_height() const {
    return state_.is_transposed() ? parameters_.width : parameters_.height;
  }

  [[nodiscard]] std::int64_t get_fragment_start_time(const pb::MediaState& media) const {
    return std::max(media.segment_start_time(), state_.part_boundary().time());
  }

  void begin_frame(const EncoderJob& job, const pb::MediaFrame& frame) {
    if (job.frame->discontinuity_sequence != state_.discontinuity_sequence()) {
      state_.set_discontinuity_sequence(job.frame->discontinuity_sequence);
      if (frame.video().keyframe()) state_.mutable_transcode()->clear_format();
      state_.clear_omits_placeholder_tracks();
      state_.clear_avc_decoder_configuration();
      state_.set_follows_discontinuity(true);
      state_.clear_audio_end_time();
      state_.set_audio_arrival_time(job.media.frame_time());
    }
    if (is_source()) {
      if (job.frame->frame_index == 0) state_.clear_input_bitrate();
      read_declared_bitrate(job.media, frame, state_);
    } else if (state_.avc_decoder_configuration().empty() && job.media.config().has_video()) {
      state_.set_is_transposed(
          is_transposed(parameters_.rendition, get_input_size(job.media.config())));
    }
    for (const pb::TimedMetadata& metadata : job.frame->metadata) *state_.add_metadata() = metadata;
    if (frame.has_video()) state_.set_frame_duration(frame.duration());
    // The pictures that a pause deferred have no segment if the video never continues.
    if (job.frame->frame_index == 0 || !job.media.config().has_video()) {
      state_.mutable_transcode()->clear_pending_times();
      state_.mutable_transcode()->clear_picture_time();
    }
    if ((frame.video().keyframe() || frame.video().recovery_point()) &&
        (job.frame->frame_index == 0 ||
         job.media.frame_time() >= state_.failure_time() + kMinConcealedDuration)) {
      state_.clear_failure_time();
    }
  }

  // ffmpeg, and so mpv, reads only the first initialization segment. The first keyframe with
  // another `record` therefore repeats its parameter sets.
  void announce_configuration(const std::string& record, pb::VideoPacket& packet) {
    if (!packet.keyframe()) return;
    const std::uint64_t digest = compute_hash(record, 0);
    if (state_.configuration_digest() != 0 && state_.configuration_digest() != digest) {
      packet.mutable_data()->insert(0, extract_parameter_sets(record));
    }
    state_.set_configuration_digest(digest);
  }

  void add_video(const pb::VideoPacket& packet, EncoderOutput& output) {
    pb::SampleTable& table = *state_.mutable_video();
    if (packet.keyframe()) table.add_keyframe_indexes(table.sizes_size());
    std::int64_t time = packet.dts();
    // After a gap in the decoding times, a browser drops every picture up to the next keyframe.
    if (const pb::PartBoundary& previous = state_.part_boundary();
        table.sizes().empty() && !packet.keyframe() && previous.video_end_time() != 0) {
      time = std::clamp(time, previous.last_video_time() + 1, previous.video_end_time());
    }
    add_sample(table, time, packet.data().size(), 0);
    // add_sample raises a decoding time that does not exceed the previous one.
    table.add_composition_offsets(
        static_cast<std::int32_t>(packet.dts() + packet.composition_offset() - table.last_time()));
    output.payload += packet.data();
  }

  void transcode(const EncoderJob& job, pb::MediaFrame& frame, EncoderOutput& output) {
    if (needs_replay_) return;  // This job was already queued.
    pb::TranscodeRequest request;
    request.set_width(get_width());
    request.set_height(get_height());
    request.set_bitrate_bps(parameters_.bitrate_bps);
    *request.mutable_state() = state_.transcode();
    request.set_avc_decoder_configuration(job.media.config().video().avc_decoder_configuration());
    *request.mutable_display() = resolve_aspect_ratio(job.media.config().video()).display();
    if (job.part_index && job.frame && state_.video().sizes().empty()) {
      request.set_part_start_time(get_fragment_start_time(job.media));
    }
    if ((job.media.awaits_picture() && (job.ends_segment || frame.has_hold_time())) ||
        (request.has_part_start_time() && !job.ends_segment)) {
      request.set_due_time(job.media.end_time());
    } else if (job.part_index && !job.ends_segment) {
      // After a takeover, the decoder's threads would hold back pictures of this part.
      request.set_due_time(job.media.frame_time() + 1);
    }
    request.set_segment_start_time(job.media.segment_start_time());
    if (frame.has_video()) request.mutable_packet()->Swap(frame.mutable_video());
    request.set_frame_duration(clamp_duration(state_.frame_duration()));
    request.set_replay(job.replay);
    request.set_has_backlog(job.has_backlog);
    request.set_conceal(state_.has_failure_time());
    request.set_ends_segment(job.ends_segment);

    // A failure to start a worker must not conceal pictures.
    if (!connection_) connection_ = worker_->open_connection();
    pb::TranscodeResponse response;
    try {
      response = call_worker(request);
      if (!response.decoder_error().empty()) {
        output.warning = "decoder_error: " + response.decoder_error();
      }
    } catch (const Error& error) {
      needs_replay_ = plan_replay(error, job.media.frame_time());
      output.warning = needs_replay_ ? error.what() : format_failure(error);
      if (needs_replay_) return;
      state_.set_failure_time(job.media.frame_time());
      request.mutable_state()->clear_picture_time();
      request.set_conceal(true);
      response = call_worker(request);
    }
    if (!job.replay && !state_.unreported_failure().empty())
      output.warning = std::exchange(*state_.mutable_unreported_failure(), {});
    needs_replay_ = response.needs_replay();
    state_.mutable_transcode()->Swap(response.mutable_state());
    if (!response.avc_decoder_configuration().empty()) {
      set_output_configuration(response.avc_decoder_configuration());
    }
    for (pb::VideoPacket& packet : *response.mutable_packets()) {
      if (packet.keyframe()) packet.mutable_data()->insert(0, state_.parameter_sets());
      announce_configuration(state_.avc_decoder_configuration(), packet);
      add_video(packet, output);
    }
  }

  // The initialization segment is constant between two discontinuities. Once a successor's x264
  // has had other parameter sets, each keyframe carries its own.
  void set_output_configuration(const std::string& record) {
    if (state_.avc_decoder_configuration().empty()) {
      state_.set_avc_decoder_configuration(record);
      state_.clear_parameter_sets();
    } else if (record != state_.avc_decoder_configuration() || !state_.parameter_sets().empty()) {
      state_.set_parameter_sets(extract_parameter_sets(record));
    }
  }

  // Records a failure at `time` in the state, so that it survives the replay and a takeover. The
  // last replay only restores the picture that conceals the input. Returns false if none is left.
  bool plan_replay(const Error& error, std::int64_t time) {
    pb::H264State state;
    state.ParseFromString(parameters_.state);
    const bool has_picture = state_.transcode().has_picture_time();
    if (state_.worker_failure_count() <
        get_max_replay_count(error, has_picture && state_.has_failure_time())) {
      state.set_worker_failure_count(state.worker_failure_count() + 1);
    } else if (has_picture && !state_.has_failure_time()) {
      state.clear_worker_failure_count();
      state.set_failure_time(time);
      state.set_unreported_failure(format_failure(error));
    } else {
      return false;
    }
    parameters_.state = state.SerializeAsString();
    return true;
  }

  pb::TranscodeResponse call_worker(const pb::TranscodeRequest& request) {
    std::unique_ptr<TranscodeConnection> connection =
        connection_ ? std::move(connection_) : worker_->open_connection();
    pb::TranscodeResponse response = connection->execute_request(request);
    connection_ = std::move(connection);
    return response;
  }

  void add_placeholder_pictures(const pb::MediaState& media, EncoderOutput& output) {
    const std::int64_t start_time = get_fragment_start_time(media);
    const std::int64_t duration = media.end_time() - start_time;
    if (duration <= 0) return;
    // An even number, so that the next fragment's first picture differs from the last.
    const std::int64_t count = 2 * (duration / (2 * kPlaceholderFrameDuration) + 1);
    for (std::int64_t index = 0; index < count; ++index) {
      pb::VideoPacket packet;
      packet.set_data(create_placeholder_picture(index));
      packet.set_dts(start_time + duration * index / count);
      packet.set_keyframe(true);
      announce_configuration(create_placeholder_video_config().avc_decoder_configuration(), packet);
      add_video(packet, output);
    }
  }

  void describe_video(const pb::MediaConfig& input, pb::SegmentMedia& media) const {
    pb::VideoConfig& config = *media.mutable_config()->mutable_video();
    if (!input.has_video()) {
      config = create_placeholder_video_config();
    } else if (is_source()) {
      config = resolve_aspect_ratio(input.video());
    } else {
      config.set_avc_decoder_configuration(state_.avc_decoder_configuration());
      config.set_width(get_width());
      config.set_height(get_height());
      media.set_upscaled(is_upscaled(get_input_size(input), get_display_size(config)));
    }
  }

  // Returns the boxes before the samples, and removes their metadata from the state.
  std::string take_fragment_prefix(std::uint64_t index) {
    std::string prefix;
    for (const pb::TimedMetadata& metadata : state_.metadata())
      prefix += create_event_message(metadata);
    state_.clear_metadata();
    return prefix + create_fragment_header(index, state_.video(), state_.audio());
  }

  // A fragment is a part, or else a whole segment.
  void finish_fragment(const EncoderJob& job, EncoderOutput& output) {
    pb::SegmentMedia& media = output.segment_media.emplace();
    AudioTrack audio(job.media, state_, output.trailing_payload);
    if (job.media.config().has_audio() || !state_.omits_placeholder_tracks()) {
      audio.finish_fragment();
      *media.mutable_config()->mutable_audio() = audio.get_config();
    }
    if (job.media.config().has_video() || !state_.omits_placeholder_tracks()) {
      if (!job.media.config().has_video()) add_placeholder_pictures(job.media, output);
      describe_video(job.media.config(), media);
    }
    if (is_source()) {
      measure_input_bitrate(job.media, job.ends_segment, state_);
      *media.mutable_input_bitrate() = state_.input_bitrate();
    }
    pb::SampleTable& video = *state_.mutable_video();
    media.set_unix_time_ms(job.media.unix_time_offset_ms() +
                           job.media.segment_start_time() * 1000 / kTicksPerSecond);
    media.set_video_frame_count(video.sizes_size());
    media.set_audio_byte_count(get_total_size(state_.audio()));
    media.set_independent(!media.config().has_video() || starts_with_keyframe(video));
    if (!video.sizes().empty()) {
      // A transcoded picture's time is its presentation time, which is not before frame_time.
      const std::int64_t last_time = std::min(video.last_time(), job.media.frame_time());
      video.set_durations(video.durations_size() - 1,
                          clamp_duration(job.media.end_time() - last_time));
    }
    if (job.part_index) {
      finish_part(job, *job.part_index, output);
    } else {
      output.segment_prefix = take_fragment_prefix(job.sequence);
    }
    state_.clear_video();
    state_.clear_audio();
    state_.clear_follows_discontinuity();
  }

  // Returns the decoding time of the part's first picture, which is where the playlist puts the
  // part. If the two differ by 1 ms, Shaka drops every picture up to the next keyframe.
  [[nodiscard]] std::int64_t get_part_video_time(const pb::MediaState& media) const {
    const pb::SampleTable& video = state_.video();
    if (state_.follows_discontinuity()) return video.first_time();  // See remove_reorder_delay.
    const std::int64_t video_end_time = state_.part_boundary().video_end_time();
    const bool continues_video = video_end_time != 0 && !starts_with_keyframe(video);
    const std::int64_t time = continues_video ? video_end_time : get_fragment_start_time(media);
    // The previous part ends much later if the frame rate has just risen.
    return time <= video.first_time() + kMaxDecodingDelay ? time : video.first_time();
  }

  void finish_part(const EncoderJob& job, PartIndex index, EncoderOutput& output) {
    pb::SampleTable& video = *state_.mutable_video();
    if (!video.sizes().empty()) {
      // A last part may have the decoder's delayed pictures, but no duration. They must still be
      // decoded before the next segment.
      const std::int64_t max_start_time =
          std::max(job.media.end_time() - kMinSampleDuration * video.sizes_size(),
                   state_.part_boundary().last_video_time() + 1);
      std::int64_t start_time = get_part_video_time(job.media);
      if (!state_.follows_discontinuity()) start_time = std::min(start_time, max_start_time);
      fit_decoding_times(video, start_time, job.media.end_time());
    }
    if (!video.sizes().empty() || !state_.audio().sizes().empty()) {
      output.part_prefix = take_fragment_prefix(job.sequence * kMaxPartCount + index);
    }
    if (job.ends_segment) return state_.clear_part_boundary();
    pb::PartBoundary& boundary = *state_.mutable_part_boundary();
    boundary.set_time(job.media.end_time());
    if (video.sizes().empty()) return;
    boundary.set_last_video_time(video.last_time());
    boundary.set_video_end_time(video.last_time() + *video.durations().rbegin());
  }

  EncoderParameters parameters_;  // Its state is that after the last completed job.
  pb::H264State state_;
  std::shared_ptr<TranscodeWorker> worker_;
  // Null before the first packet, and after a failure.
  std::unique_ptr<TranscodeConnection> connection_;
  bool needs_replay_ = false;
};

}  // namespace

std::unique_ptr<Encoder> create_h264_encoder(const EncoderParameters& parameters,
                                             std::shared_ptr<TranscodeWorker> worker) {
  return std::make_unique<H264Encoder>(parameters, std::move(worker));
}

}  // namespace vmesh::codec
