#include "video/pipeline.h"

#include <fmt/core.h>

#include <cmath>
#include <cstring>
#include <sstream>

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "ingest/media_segmenter.h"
#include "log/record_log.h"
#include "log/sessions.h"
#include "net/ingest_framing.h"
#include "transcode/part_cutter.h"

namespace vmesh::test {
namespace {

codec::EncoderJob create_job(const pb::Record& record, Sequence sequence) {
  const pb::FrameState& input = record.state().frames();
  codec::EncoderJob job{.sequence = sequence, .media = input.media()};
  if (record.has_frame()) {
    job.frame = {.frame_index = input.next_frame_index() - 1,
                 .payload = record.frame().payload(),
                 .discontinuity_sequence = input.discontinuity_sequence()};
  }
  return job;
}

}  // namespace

Rendition::Rendition(const std::vector<pb::Record>& records, codec::EncoderParameters parameters,
                     bool has_parts, std::shared_ptr<codec::TranscodeWorker> worker)
    : records_(records),
      parameters_(std::move(parameters)),
      has_parts_(has_parts),
      worker_(std::move(worker)),
      encoder_(codec::create_h264_encoder(parameters_, worker_)) {}

bool Rendition::encode_record(std::string* warnings) {
  const pb::Record& record = records_.at(index_);
  const pb::FrameState& input = record.state().frames();
  if (!has_frames_ && !record.has_frame()) {
    ++index_;
    return true;
  }
  codec::EncoderJob job = create_job(record, sequence_);
  job.ends_segment = input.segment_frame_count() == 0;
  std::optional<std::uint32_t> duration_us =
      (input.media().end_time() - input.media().segment_start_time()) * 1'000'000 /
      codec::kTicksPerSecond;
  auto parts = checkpoint_.parts();
  if (has_parts_) {
    duration_us = transcode::cut_part(parts, record, *duration_us);
    if (duration_us) job.part_index = checkpoint_.parts().count();
  }
  const codec::EncoderOutput output = encoder_->encode(job);
  if (output.needs_replay) {
    if (!output.state.empty()) parameters_.state = output.state;
    take_over();
    return false;
  }
  if (!output.warning.empty()) {
    if (warnings == nullptr) throw std::runtime_error(output.warning);
    *warnings += output.warning;
  }
  ++index_;
  *checkpoint_.mutable_parts() = parts;
  has_frames_ = !job.ends_segment;
  if (job.ends_segment) ++sequence_;
  parameters_.state = output.state;
  payload_ += output.payload;
  trailing_payload_ += output.trailing_payload;
  if (output.segment_media) {
    segments_.push_back({*output.segment_media,
                         output.segment_prefix + output.part_prefix + std::exchange(payload_, {}) +
                             std::exchange(trailing_payload_, {}),
                         duration_us.value_or(0) / 1e6, input.discontinuity_sequence(),
                         job.ends_segment});
  }
  if (record.has_frame() && input.media().gop_frame_count() == 1) {
    log::add_random_access_point(checkpoint_, LogIndex(index_), input.media());
  }
  return true;
}

void Rendition::take_over() {
  encoder_ = codec::create_h264_encoder(parameters_, worker_);
  for (std::size_t index = checkpoint_.keyframe_index();
       parameters_.bitrate_bps != 0 && index != 0 && index <= index_; ++index) {
    codec::EncoderJob replay = create_job(records_[index - 1], sequence_);
    replay.replay = true;
    if (replay.frame) std::ignore = encoder_->encode(replay);
  }
}

std::string Pipeline::read_file(const std::string& name) const {
  return (std::ostringstream() << std::ifstream(directory_.get_path() / name).rdbuf()).str();
}

void Pipeline::write_input(const std::string& name, std::string_view bytes) const {
  write_file(directory_.get_path() / name, bytes);
}

std::string Pipeline::run_command(const std::string& command) const {
  const std::string script =
      fmt::format("cd '{}' && ({}) >stdout 2>stderr", directory_.get_path().string(), command);
  // NOLINTNEXTLINE(bugprone-command-processor): the commands are the tests' constants.
  if (std::system(script.c_str()) != 0 || !read_file("stderr").empty()) {
    throw std::runtime_error(command + ": " + read_file("stderr"));
  }
  return read_file("stdout");
}

std::string Pipeline::run_ffmpeg(const std::string& arguments) const {
  return run_command("ffmpeg -nostdin -v error -y " + arguments);
}

std::vector<pb::MediaFrame> Pipeline::demux_file(const std::string& name) const {
  return demux_output("cat " + name, "");  // A pipe is not paced.
}

std::vector<pb::MediaFrame> Pipeline::demux_output(const std::string& command,
                                                   const std::string& options) const {
  const auto program =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "vmesh-media";
  const std::string output =
      run_command(fmt::format("({}) | '{}' demux {} -", command, program.string(), options));
  std::vector<pb::MediaFrame> frames;
  net::IngestParser parser;
  for (std::string_view rest = output; const auto message = parser.parse_message(rest);) {
    if (message->type == ingest::kError) throw std::runtime_error(message->body);
    if (message->type == ingest::kFrame) frames.emplace_back().ParseFromString(message->body);
  }
  return frames;
}

void Pipeline::publish_session(const std::vector<pb::MediaFrame>& frames) {
  log::begin_session(session_record_, records_.size() + 1, 30);
  pb::FrameState& state = *session_record_.mutable_state()->mutable_frames();
  const auto append_record = [&](const pb::FrameState& record_state) -> pb::Record& {
    *records_.emplace_back().mutable_state()->mutable_frames() = record_state;
    return records_.back();
  };
  for (const pb::MediaFrame& frame : frames) {
    const std::string payload = frame.SerializeAsString();
    const ingest::FrameStates states = ingest::add_media_frame(state, payload, 0);
    if (states.before) append_record(*states.before);
    state = states.after;
    append_record(state).mutable_frame()->set_payload(payload);
  }
  log::end_session(state, pb::SessionEnd::CAUSE_ENDED, 0);
  append_record(state);
}

Segments Pipeline::encode_rendition(const codec::EncoderParameters& parameters,
                                    std::size_t takeover_interval, bool has_parts) const {
  Rendition rendition = start_rendition(parameters, has_parts);
  for (std::size_t index = 1; !rendition.has_finished(); ++index) {
    rendition.encode_record();
    if (takeover_interval != 0 && index % takeover_interval == 0) rendition.take_over();
  }
  return rendition.get_segments();
}

std::string Pipeline::write_segments(const Segments& segments, const std::string& name) const {
  const pb::MediaConfig& config = segments.at(0).media.config();
  std::string bytes = codec::create_initialization_segment(config);
  for (const Segment& segment : segments) {
    if (segment.media.config().SerializeAsString() != config.SerializeAsString()) {
      throw std::runtime_error("the segments have different configurations");
    }
    bytes += segment.body;
  }
  write_input(name, bytes);
  return name;
}

Pictures Pipeline::decode_pictures(const std::string& name, const std::string& filter) const {
  const std::string options = fmt::format(
      "-an -fps_mode passthrough -enc_time_base 1/90000 -vf \"{}\" -pix_fmt yuv420p", filter);
  std::istringstream lines(run_ffmpeg(fmt::format(
      "-flags unaligned -i {} {} -f rawvideo pixels {} -f framecrc -", name, options, options)));
  std::istringstream pixels(read_file("pixels"));
  Pictures pictures;
  std::optional<double> start_time;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('#')) continue;
    std::erase(line, ',');
    double time = 0;
    std::int64_t ignored = 0;
    std::streamsize size = 0;
    std::istringstream(line) >> ignored >> ignored >> time >> ignored >> size;
    start_time = start_time.value_or(time);
    pictures.push_back({(time - *start_time) / codec::kTicksPerSecond, std::string(size, 0)});
    pixels.read(pictures.back().pixels.data(), size);
  }
  return pictures;
}

std::vector<std::int16_t> Pipeline::decode_sound(const std::string& name) const {
  const double start_s = std::stod(probe_file(name, "v", "packet=pts_time"));
  const std::string bytes =
      run_ffmpeg(fmt::format("-copyts -i {} -vn -af 'asetpts=PTS-{}/TB,aresample=48000:async=1:"
                             "min_hard_comp=0.005:first_pts=0' -ac 1 -f s16le -",
                             name, start_s));
  std::vector<std::int16_t> samples(bytes.size() / 2);
  std::memcpy(samples.data(), bytes.data(), 2 * samples.size());
  return samples;
}

std::string Pipeline::probe_file(const std::string& name, const std::string& streams,
                                 const std::string& entries) const {
  return run_command(
      fmt::format("ffprobe -v error -select_streams {} -show_entries {} -of csv=p=0 {} | grep .",
                  streams, entries, name));
}

double compute_psnr(const Picture& first, const Picture& second) {
  if (first.pixels.size() != second.pixels.size()) return 0;
  double sum = 0;
  for (std::size_t index = 0; index < first.pixels.size(); ++index) {
    sum += std::pow(static_cast<std::uint8_t>(first.pixels[index]) -
                        static_cast<std::uint8_t>(second.pixels[index]),
                    2);
  }
  return std::min(100.0,
                  10 * std::log10(255 * 255 * static_cast<double>(first.pixels.size()) / sum));
}

}  // namespace vmesh::test
