#include "media/demuxer.h"

extern "C" {
#include <libavformat/avformat.h>
}

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <limits>
#include <memory>
#include <span>
#include <thread>

#include "codec/display.h"
#include "core/error_json.h"
#include "core/time.h"
#include "encoding/confinement.h"
#include "media/aac_validator.h"
#include "media/edit_filter.h"
#include "media/file_input.h"
#include "media/libav.h"
#include "media/mp4_interleaver.h"
#include "media/stream_input.h"
#include "media/stream_selection.h"
#include "media/timestamp_generator.h"
#include "media/truncation_filter.h"
#include "net/ingest_framing.h"
#include "source/normalizer.h"
#include "system/file_descriptor.h"

namespace vmesh::media {
namespace {

using source::Ticks;

// Packets to skip while a program of the association table has no map table.
constexpr std::uint64_t kMaxTableWaitCount = 200;
constexpr unsigned kScte35StreamType = 0x86;
// An AAC encoder's padding makes the audio this much longer than the video of the same duration.
constexpr Ticks kMaxAudioPadding = 100 * source::kTicksPerMillisecond;

struct InputDeleter {
  void operator()(AVFormatContext* context) const { avformat_close_input(&context); }
};

using Container = std::unique_ptr<AVFormatContext, InputDeleter>;

void check_status(int status, std::string_view action, std::string_view path) {
  if (status >= 0) return;
  throw Error("bad_input", "cannot {} input \"{}\": {}", action, path, describe_status(status));
}

// True if the regular file `descriptor` is an HLS, DASH or ffconcat playlist.
bool is_playlist(int descriptor) {
  std::string head(1024, '\0');
  head.resize(std::max<ssize_t>(::pread(descriptor, head.data(), head.size(), 0), 0));
  return head.starts_with("#EXTM3U") || head.starts_with("ffconcat version") ||
         (head.starts_with('<') && head.find("<MPD") != std::string::npos);
}

void write_message(ingest::MessageType type, std::string_view body) {
  const std::string bytes = net::encode_ingest_message(type, body);
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) != bytes.size() ||
      std::fflush(stdout) != 0) {
    std::_Exit(0);  // The parent process has exited.
  }
}

pb::Display read_display(const AVStream& stream) {
  pb::Display display;
  std::size_t size = 0;
  const std::uint8_t* data = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, &size);
  if (codec::DisplayMatrix matrix{}; data != nullptr && size == sizeof(matrix)) {
    std::memcpy(matrix.data(), data, size);
    display = codec::parse_display_matrix(matrix);
  }
  // Only a value that overrides the bitstream's.
  const AVRational ratio = stream.sample_aspect_ratio;
  if (ratio.num > 0 && ratio.den > 0 &&
      av_cmp_q(ratio, stream.codecpar->sample_aspect_ratio) != 0) {
    display.set_sample_aspect_width(ratio.num);
    display.set_sample_aspect_height(ratio.den);
  }
  return display;
}

class Demuxer {
 public:
  explicit Demuxer(const DemuxOptions& options) : options_(options) {
    std::error_code error;
    is_paced_ = std::filesystem::is_regular_file(
        options.path == "-" ? "/proc/self/fd/0" : options.path, error);
  }

  void run() {
    if (options_.loops && (!is_paced_ || options_.path == "-")) {
      throw Error("bad_option", "input is \"{}\", expected a regular file for --loop",
                  options_.path);
    }
    const bool is_standard_input = options_.path == "-";
    const http::FileDescriptor file(
        is_standard_input ? -1 : ::open(options_.path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!is_standard_input && file.get_value() < 0) {
      check_status(AVERROR(errno), "open", options_.path);
    }
    if (is_paced_ && is_playlist(is_standard_input ? STDIN_FILENO : file.get_value())) {
      throw Error("bad_input",
                  "input \"{}\" is a playlist, whose files the confined demultiplexer cannot open; "
                  "run `ffmpeg -re -i PLAYLIST -c copy -f mpegts - | vmesh publish --input - ...`",
                  options_.path);
    }
    codec::confine_process();
    do {
      read_input(is_standard_input ? STDIN_FILENO : file.get_value());
      if (!options_.loops || !start_time_) normalizer_.finish();
      write_frames();
      if (!start_time_) {
        throw Error("bad_input", "the input has no H.264 keyframe and no AAC audio{}",
                    options_.is_srt ? " in MPEG-TS" : "");
      }
      loop_offset_ += get_loop_duration();
      normalizer_.mark_video_loss();  // The first picture does not follow the last.
    } while (options_.loops);
  }

 private:
  struct TimeRange {
    std::optional<Ticks> start_time;
    Ticks duration = 0;
  };

  // The path only suggests a format.
  [[nodiscard]] Container open_container(AVIOContext* input, const char* format) const {
    const std::string url = options_.path == "-" ? "pipe:0" : "file:" + options_.path;
    AVDictionary* settings = nullptr;
    av_dict_set(&settings, "protocol_whitelist", "file,pipe", 0);
    AVFormatContext* opened = avformat_alloc_context();
    // While libavformat probes a stream's codec, it withholds the packets of all streams.
    if (input->seekable == 0) opened->max_probe_packets = 1;
    opened->pb = input;
    const int status =
        avformat_open_input(&opened, url.c_str(), av_find_input_format(format), &settings);
    av_dict_free(&settings);
    check_status(status, "open", options_.path);
    identify_latm_streams(*opened);
    // One packet of an unknown stream type could pass for audio.
    for (AVStream* stream : std::span(opened->streams, opened->nb_streams)) {
      if (stream->codecpar->codec_type == AVMEDIA_TYPE_UNKNOWN &&
          av_find_program_from_stream(opened, nullptr, stream->index) != nullptr) {
        stream->discard = AVDISCARD_ALL;
      }
    }
    return Container(opened);
  }

  // A new demultiplexer after each loss or replaced stream joins no packet across it.
  void read_stream(int descriptor, const char* format) {
    for (std::optional<std::string> prefix = ""; prefix; awaits_keyframe_ = true) {
      StreamInput input(descriptor, options_.is_srt, *prefix);
      const Container context = open_container(input.get_context(), format);
      read_container(context, &input);
      add_signals(*context, input, std::numeric_limits<std::int64_t>::max());
      check_status(input.get_status(), "read", options_.path);
      has_unreported_loss_ |= input.has_reached_loss();
      prefix = input.take_remainder();
      format = "mpegts";
    }
  }

  void read_input(int descriptor) {
    if (!is_paced_) return read_stream(descriptor, options_.is_srt ? "mpegts" : "");
    const FileInput file(descriptor);
    const Container context = open_container(file.get_context(), "");
    if (context->iformat == av_find_input_format("mpegts")) {
      ::lseek(descriptor, 0, SEEK_SET);
      return read_stream(descriptor, "mpegts");
    }
    // Analysis would delay a live input by seconds. Some file formats need it to derive a DTS.
    avformat_find_stream_info(context.get(), nullptr);
    read_container(context, nullptr);
  }

  void read_container(const Container& context, StreamInput* input) {
    EditFilter edit_filter;
    TruncationFilter truncation_filter;
    timestamp_generator_.reset();
    std::optional<Mp4Interleaver> interleaver;
    if (context->iformat == av_find_input_format("mp4")) interleaver.emplace(*context, input);
    const auto drain_interleaver = [&](bool is_finished) {
      while (Packet packet = interleaver ? interleaver->pop_packet(is_finished) : nullptr) {
        repair_packet(*context, std::move(packet));
      }
    };
    stream_indexes_ = {-1, -1};
    for (std::uint64_t packet_count = 0;; ++packet_count) {
      Packet packet = take_ownership(av_packet_alloc());
      const int status = av_read_frame(context.get(), packet.get());
      if (input != nullptr && input->has_reached_loss()) return;
      if (status == AVERROR_EOF && input != nullptr && input->resume_reading()) continue;
      if (status == AVERROR_EOF) break;
      if (status == AVERROR(EAGAIN)) continue;
      check_status(status, "read", options_.path);
      identify_latm_streams(*context);  // A later program map table can add one.
      const AVStream& stream = *context->streams[packet->stream_index];
      if ((packet_count < kMaxTableWaitCount && awaits_program_table(*context)) ||
          !is_selected(*context, stream)) {
        continue;
      }
      const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
      if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
        throw Error("bad_input", "stream {} of the input is encrypted", stream.index);
      }
      // libavformat returns audio ahead of the pictures that precede it.
      if (input != nullptr && (is_video || stream_indexes_[0] < 0))
        add_signals(*context, *input, packet->pos);
      if (is_video && input != nullptr && input->take_splice(packet->pos) &&
          (packet->flags & AV_PKT_FLAG_KEY) != 0) {
        normalizer_.mark_splice();
      }
      if (is_video && input != nullptr)
        packet = truncation_filter.filter_picture(std::move(packet), input->may_be_truncated());
      if (!packet) continue;
      for (Packet& visible : edit_filter.filter_packet(std::move(packet), is_video)) {
        convert_times(stream, *visible);
        interleaver ? interleaver->add_packet(std::move(visible))
                    : repair_packet(*context, std::move(visible));
      }
      drain_interleaver(false);
    }
    if (Packet packet = truncation_filter.take_last_picture()) {
      convert_times(*context->streams[packet->stream_index], *packet);
      repair_packet(*context, std::move(packet));
    }
    drain_interleaver(true);
    if (timestamp_generator_) {
      for (const Packet& packet : timestamp_generator_->flush_packets())
        add_packet(*context, *packet);
    }
  }

  // Takes the sections up to byte `position`, and keeps those of the program's signal streams.
  void add_signals(const AVFormatContext& context, StreamInput& input, std::int64_t position) {
    while (auto section = input.get_sections().pop_section(position)) {
      const std::span streams(context.streams, context.nb_streams);
      const auto stream = std::ranges::find(streams, static_cast<int>(section->pid), &AVStream::id);
      if (stream == streams.end() || !is_in_selected_program(context, **stream)) continue;
      const AVCodecParameters& codec = *(*stream)->codecpar;
      if (codec.codec_id == AV_CODEC_ID_TIMED_ID3) {
        const source::PesPayload tag = source::parse_metadata_packet(section->bytes);
        normalizer_.get_signals().add_tag(std::string(tag.bytes),
                                          add_loop_offset(tag.pts.value_or(AV_NOPTS_VALUE)));
      } else if (codec.codec_id == AV_CODEC_ID_SCTE_35 || codec.codec_tag == kScte35StreamType) {
        normalizer_.get_signals().add_section(std::move(section->bytes), loop_offset_);
      }
    }
  }

  // A picture may lack a timestamp, and MPEG-TS may have lost part of an audio frame.
  void repair_packet(const AVFormatContext& context, Packet packet) {
    const AVCodecParameters& codec = *context.streams[packet->stream_index]->codecpar;
    const bool is_video = codec.codec_type == AVMEDIA_TYPE_VIDEO;
    if (!is_video && std::string_view(context.iformat->name) == "mpegts" &&
        aac_validator_.is_damaged(codec.codec_id, *packet)) {
      return;
    }
    if (!is_video) return add_packet(context, *packet);
    if (packet->size == 0) return;
    if (!timestamp_generator_)
      timestamp_generator_ = std::make_unique<TimestampGenerator>(*context.iformat, codec);
    for (const Packet& timed : timestamp_generator_->add_packet(std::move(packet)))
      add_packet(context, *timed);
  }

  void update_configuration(const AVStream& stream, const AVPacket& packet, bool is_video) {
    const AVCodecParameters& codec = *stream.codecpar;
    const int previous_index = std::exchange(stream_indexes_.at(is_video ? 0 : 1), stream.index);
    if (previous_index != stream.index && codec.codec_id != AV_CODEC_ID_AAC_LATM) {
      set_configuration(is_video, to_view(codec.extradata, codec.extradata_size));
      awaits_keyframe_ |= is_video && previous_index >= 0;
      if (is_video) normalizer_.set_display(read_display(stream));
    }
    std::size_t size = 0;
    if (const auto* data = av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, &size)) {
      set_configuration(is_video, to_view(data, size));
    }
  }

  void add_packet(const AVFormatContext& context, const AVPacket& packet) {
    const AVStream& stream = *context.streams[packet.stream_index];
    const bool is_video = stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO;
    update_configuration(stream, packet, is_video);
    if (is_video && awaits_keyframe_ && (packet.flags & AV_PKT_FLAG_KEY) != 0) {
      awaits_keyframe_ = false;
      normalizer_.mark_video_loss();
    }
    const std::optional<Ticks> pts = add_loop_offset(packet.pts);
    const std::optional<Ticks> dts = add_loop_offset(packet.dts);
    if (dts && loop_offset_ == 0) {
      TimeRange& range = is_video ? video_range_ : audio_range_;
      range.start_time = range.start_time.value_or(*dts);
      range.duration = *dts + packet.duration - *range.start_time;
    }
    const std::string_view bytes = to_view(packet.data, packet.size);
    if (is_video && awaits_keyframe_) {
      if (dts) normalizer_.skip_video(*dts);
    } else if (is_video) {
      normalizer_.add_video(bytes, dts ? dts : pts, pts && dts ? *pts - *dts : 0);
    } else {
      normalizer_.add_audio(bytes, pts);
    }
    write_frames();
  }

  void set_configuration(bool is_video, std::string_view bytes) {
    is_video ? normalizer_.set_video_configuration(bytes)
             : normalizer_.set_audio_configuration(bytes);
  }

  static Ticks to_ticks(const AVStream& stream, std::int64_t time) {
    constexpr Ticks kLimit = Ticks{1} << 56;
    return std::clamp(av_rescale_q(time, stream.time_base, {1, source::kTicksPerSecond}), -kLimit,
                      kLimit);
  }

  static void convert_times(const AVStream& stream, AVPacket& packet) {
    for (std::int64_t* time : {&packet.pts, &packet.dts, &packet.duration}) {
      if (*time != AV_NOPTS_VALUE) *time = to_ticks(stream, *time);
    }
  }

  [[nodiscard]] std::optional<Ticks> add_loop_offset(std::int64_t time) const {
    if (time == AV_NOPTS_VALUE) return std::nullopt;
    return time + loop_offset_;
  }

  [[nodiscard]] Ticks get_loop_duration() const {
    const bool is_audio_longer = !video_range_.start_time ||
                                 audio_range_.duration > video_range_.duration + kMaxAudioPadding;
    return (is_audio_longer ? audio_range_ : video_range_).duration;
  }

  void write_frames() {
    while (std::optional<pb::MediaFrame> frame = normalizer_.pop_frame()) {
      frame->set_reports_loss(std::exchange(has_unreported_loss_, false));
      const double seconds =
          static_cast<double>(source::get_frame_time(*frame)) / source::kTicksPerSecond;
      if (!start_time_) start_time_ = MonotonicClock::now();
      if (is_paced_) std::this_thread::sleep_until(*start_time_ + from_seconds(seconds));
      if (frame->ByteSizeLong() > ingest::kMaxFramePayloadSize) {
        throw Error("bad_input", "a frame has {} bytes, expected at most {}", frame->ByteSizeLong(),
                    ingest::kMaxFramePayloadSize);
      }
      write_message(ingest::kFrame, frame->SerializeAsString());
    }
  }

  const DemuxOptions& options_;
  bool is_paced_ = false;
  // libavformat unwraps FLV timestamps. The period is harmless for formats that never wrap.
  source::Normalizer normalizer_{source::kMpegTsWrapPeriod};
  std::array<int, 2> stream_indexes_{};      // Of video and audio, or -1.
  std::optional<MonotonicTime> start_time_;  // Of the first frame.
  bool awaits_keyframe_ = false;             // Pictures before it would refer to missing ones.
  bool has_unreported_loss_ = false;
  AacValidator aac_validator_;
  std::unique_ptr<TimestampGenerator>
      timestamp_generator_;  // Null before a container's first picture.
  TimeRange video_range_;    // Of the first loop.
  TimeRange audio_range_;
  Ticks loop_offset_ = 0;
};

}  // namespace

void run_demuxer(const DemuxOptions& options) {
  std::signal(SIGINT, SIG_IGN);  // After Ctrl-C, the parent process ends the session.
  av_log_set_level(AV_LOG_QUIET);
  try {
    Demuxer demuxer(options);
    demuxer.run();
    write_message(ingest::kEnd, "");
  } catch (const Error& error) {
    write_message(ingest::kError, format_error_json(error.get_code(), error.get_message(), false));
  }
}

}  // namespace vmesh::media
