#include "encoding/h264_encoder.h"

#include <algorithm>
#include <cstdlib>
#include <limits>

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "core/error.h"
#include "encoding/transcode_worker.h"

namespace vmesh::codec {
namespace {

constexpr std::uint32_t kStateVersion = 1;
// Limits the rate at which workers start if every keyframe kills one.
constexpr std::int64_t kMinConcealedDuration = kTicksPerSecond;

std::uint32_t clamp_duration(std::int64_t duration) {
  return std::clamp<std::int64_t>(duration, 1, std::numeric_limits<std::int32_t>::max());
}

void add_sample(pb::SampleTable& table, std::int64_t time, std::size_t size,
                std::uint32_t duration) {
  if (table.sizes().empty()) {
    table.set_first_time(std::max<std::int64_t>(time, 0));
    table.set_last_time(table.first_time());
  } else {
    const std::uint32_t distance = clamp_duration(time - table.last_time());
    table.set_durations(table.durations_size() - 1, distance);
    table.set_last_time(table.last_time() + distance);
  }
  table.add_sizes(size);
  table.add_durations(duration);
}

// hls.js continues at the first decoding time after a discontinuity, so the reorder delay of
// B-frames would become a hole in its buffer.
void remove_reorder_delay(pb::VideoPacket& packet) {
  if (packet.composition_offset() <= 0) return;
  packet.set_dts(packet.dts() + packet.composition_offset());
  packet.set_composition_offset(0);
}

class H264Encoder final : public Encoder {
 public:
  explicit H264Encoder(const EncoderParameters& parameters) : parameters_(parameters) {
    if (!parameters.state.empty() &&
        (!state_.ParseFromString(parameters.state) || state_.version() != kStateVersion)) {
      throw Error("bad_encoder_state", "version={}, expected {}", state_.version(), kStateVersion);
    }
    state_.set_version(kStateVersion);
  }

  EncoderOutput encode(const EncoderJob& job) override {
    EncoderOutput output;
    pb::MediaFrame frame;
    if (job.frame && !frame.ParseFromString(job.frame->payload)) {
      throw Error("bad_frame", "frame_index={} is not a MediaFrame", job.frame->frame_index);
    }
    const bool is_discontinuity =
        job.frame && job.frame->discontinuity_sequence != state_.discontinuity_sequence();
    if (job.frame && !job.replay) begin_frame(job, frame, output);
    if (frame.has_video()) frame.mutable_video()->set_dts(job.media.frame_time());
    if (is_source()) {
      if (frame.has_video() && is_discontinuity) remove_reorder_delay(*frame.mutable_video());
      if (frame.has_video()) add_video(frame.video(), output);
    } else if (frame.has_video() || state_.transcode().segment_frame_count() > 0 ||
               !state_.transcode().pending_times().empty()) {
      transcode(job, frame, output);
    }
    if (job.ends_segment) finish_segment(job, output);
    output.state = state_.SerializeAsString();
    return output;
  }

 private:
  [[nodiscard]] bool is_source() const { return parameters_.bitrate_bps == 0; }

  void begin_frame(const EncoderJob& job, const pb::MediaFrame& frame, EncoderOutput& output) {
    if (job.frame->discontinuity_sequence != state_.discontinuity_sequence()) {
      state_.set_discontinuity_sequence(job.frame->discontinuity_sequence);
      state_.mutable_transcode()->clear_format();
      state_.mutable_transcode()->clear_mean_frame_duration();
    }
    if (frame.video().keyframe() &&
        (job.frame->frame_index == 0 ||
         job.media.frame_time() >= state_.failure_time() + kMinConcealedDuration)) {
      state_.clear_failure_time();
    }
    // In two parts, because time_offset * sample_rate can overflow.
    const auto [seconds, ticks] = std::div(job.media.time_offset(), kTicksPerSecond);
    const std::int64_t sample_rate = job.media.config().audio().sample_rate();
    const std::int64_t offset = seconds * sample_rate + ticks * sample_rate / kTicksPerSecond;
    for (const pb::AudioPacket& packet : frame.audio()) {
      add_sample(*state_.mutable_audio(), packet.pts() + offset, packet.data().size(),
                 packet.sample_count());
      output.trailing_payload += packet.data();
    }
  }

  void add_video(const pb::VideoPacket& packet, EncoderOutput& output) {
    pb::SampleTable& table = *state_.mutable_video();
    if (packet.keyframe()) table.add_keyframe_indexes(table.sizes_size());
    add_sample(table, packet.dts(), packet.data().size(), 0);
    // add_sample raises a decoding time that does not exceed the previous one.
    table.add_composition_offsets(
        static_cast<std::int32_t>(packet.dts() + packet.composition_offset() - table.last_time()));
    output.payload += packet.data();
  }

  void transcode(const EncoderJob& job, pb::MediaFrame& frame, EncoderOutput& output) {
    pb::TranscodeRequest request;
    request.set_width(parameters_.width);
    request.set_height(parameters_.height);
    request.set_bitrate_bps(parameters_.bitrate_bps);
    *request.mutable_state() = state_.transcode();
    request.set_avc_decoder_configuration(job.media.config().video().avc_decoder_configuration());
    if (frame.has_video()) request.mutable_packet()->Swap(frame.mutable_video());
    request.set_frame_duration(clamp_duration(job.media.end_time() - job.media.frame_time()));
    request.set_replay(job.replay);
    request.set_has_backlog(job.has_backlog);
    request.set_conceal(state_.has_failure_time());
    request.set_ends_segment(job.ends_segment);

    pb::TranscodeResponse response;
    try {
      response = call_worker(request);
      if (!response.decoder_error().empty()) {
        output.warning = "decoder_error: " + response.decoder_error();
      }
    } catch (const Error& error) {
      output.warning = error.what();
      state_.set_failure_time(job.media.frame_time());
      request.set_conceal(true);
      response = call_worker(request);
    }
    state_.mutable_transcode()->Swap(response.mutable_state());
    if (!response.avc_decoder_configuration().empty()) {
      state_.set_avc_decoder_configuration(response.avc_decoder_configuration());
    }
    for (const pb::VideoPacket& packet : response.packets()) add_video(packet, output);
  }

  pb::TranscodeResponse call_worker(const pb::TranscodeRequest& request) {
    std::unique_ptr<TranscodeWorker> worker =
        worker_ ? std::move(worker_) : std::make_unique<TranscodeWorker>();
    pb::TranscodeResponse response = worker->execute_request(request);
    worker_ = std::move(worker);
    return response;
  }

  void finish_segment(const EncoderJob& job, EncoderOutput& output) {
    pb::SampleTable& video = *state_.mutable_video();
    pb::SegmentMedia& media = output.segment_media.emplace();
    *media.mutable_config() = job.media.config();
    if (!is_source() && media.config().has_video()) {
      pb::VideoConfig& config = *media.mutable_config()->mutable_video();
      config.set_avc_decoder_configuration(state_.avc_decoder_configuration());
      config.set_width(parameters_.width);
      config.set_height(parameters_.height);
    }
    media.set_unix_time_ms(job.media.unix_time_offset_ms() +
                           job.media.segment_start_time() * 1000 / kTicksPerSecond);
    media.set_video_frame_count(video.sizes_size());
    media.set_audio_byte_count(get_total_size(state_.audio()));
    media.set_independent(video.sizes().empty() ||
                          (!video.keyframe_indexes().empty() && video.keyframe_indexes(0) == 0));
    if (!video.sizes().empty()) {
      video.set_durations(video.durations_size() - 1,
                          clamp_duration(job.media.end_time() - job.media.frame_time()));
    }
    output.segment_prefix = create_fragment_header(job.sequence, video, state_.audio());
    state_.clear_video();
    state_.clear_audio();
  }

  EncoderParameters parameters_;
  pb::H264State state_;
  std::unique_ptr<TranscodeWorker> worker_;  // Null before the first packet, and after a failure.
};

}  // namespace

std::unique_ptr<Encoder> create_h264_encoder(const EncoderParameters& parameters) {
  return std::make_unique<H264Encoder>(parameters);
}

}  // namespace vmesh::codec
