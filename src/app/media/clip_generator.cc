#include "media/clip_generator.h"

#include <fmt/core.h>

#include <array>
#include <cmath>
#include <csignal>
#include <cstring>
#include <numbers>
#include <thread>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
}

#include "core/error.h"
#include "core/time.h"
#include "media/libav.h"

namespace vmesh::media {
namespace {

constexpr int kWidth = 960;
constexpr int kHeight = 540;
constexpr int kFps = 30;
constexpr int kFlashFrameCount = 3;
constexpr int kSampleRate = 48'000;
constexpr int kPacketSampleCount = 1024;
constexpr double kBeepFrequencyHz = 880;
constexpr std::uint8_t kWhite = 235;

// The font has 3x5 cells. Each octal digit is a row, from the top.
constexpr std::array<unsigned, 10> kGlyphs = {075557, 026227, 071747, 071717, 055711,
                                              074717, 074757, 071111, 075757, 075717};
constexpr int kCellSize = 30;

struct MuxerDeleter {
  void operator()(AVFormatContext* context) const {
    avio_closep(&context->pb);
    avformat_free_context(context);
  }
};

void check_status(int status, std::string_view action) {
  if (status < 0) throw Error("generator_failed", "cannot {}: {}", action, describe_status(status));
}

void fill_rectangle(AVFrame& picture, int plane, std::array<int, 4> bounds, std::uint8_t value) {
  const auto [left, top, width, height] = bounds;
  for (std::ptrdiff_t row = top; row < top + height; ++row) {
    std::memset(picture.data[plane] + row * picture.linesize[plane] + left, value, width);
  }
}

void draw_picture(AVFrame& picture, std::int64_t number) {
  fill_rectangle(picture, 0, {0, 0, kWidth, kHeight}, 45);
  fill_rectangle(picture, 1, {0, 0, kWidth / 2, kHeight / 2}, 146);
  fill_rectangle(picture, 2, {0, 0, kWidth / 2, kHeight / 2}, 120);
  int left = 7 * kCellSize / 2 + kCellSize;
  for (const char digit : fmt::format("{:06}", number % 1'000'000)) {
    for (int cell = 0; cell < 15; ++cell) {
      if ((kGlyphs.at(digit - '0') >> (14 - cell) & 1U) == 0) continue;
      fill_rectangle(
          picture, 0,
          {left + cell % 3 * kCellSize, (6 + cell / 3) * kCellSize, kCellSize, kCellSize}, kWhite);
    }
    left += 4 * kCellSize;
  }
  // The bar spans one segment.
  const int bar_width = static_cast<int>(number % (std::int64_t{2} * kFps) + 1) * kWidth / 2 / kFps;
  fill_rectangle(picture, 0, {0, 14 * kCellSize, bar_width, kCellSize / 2}, 150);
  if (number % kFps < kFlashFrameCount) {
    fill_rectangle(picture, 0,
                   {kWidth / 2 - kCellSize, 2 * kCellSize, 2 * kCellSize, 2 * kCellSize}, kWhite);
  }
}

void synthesize_samples(AVFrame& frame, std::int64_t first_index) {
  auto* samples = reinterpret_cast<float*>(frame.data[0]);
  for (int index = 0; index < frame.nb_samples; ++index) {
    const double time_s = static_cast<double>((first_index + index) % kSampleRate) / kSampleRate;
    const double amplitude = time_s * kFps < kFlashFrameCount ? 0.1 : 0;
    samples[index] =
        static_cast<float>(amplitude * std::sin(2 * std::numbers::pi * kBeepFrequencyHz * time_s));
  }
}

void configure_video(AVCodecContext& encoder, AVFrame& frame) {
  frame.format = encoder.pix_fmt = AV_PIX_FMT_YUV420P;
  frame.width = encoder.width = kWidth;
  frame.height = encoder.height = kHeight;
  encoder.time_base = {1, kFps};
  encoder.framerate = {kFps, 1};
  encoder.gop_size = 2 * kFps;
  encoder.thread_count = 1;
  av_opt_set(encoder.priv_data, "preset", "ultrafast", 0);
  av_opt_set(encoder.priv_data, "tune", "zerolatency", 0);
}

void configure_audio(AVCodecContext& encoder, AVFrame& frame) {
  frame.format = encoder.sample_fmt = AV_SAMPLE_FMT_FLTP;
  frame.nb_samples = kPacketSampleCount;
  av_channel_layout_default(&encoder.ch_layout, 1);
  av_channel_layout_default(&frame.ch_layout, 1);
  encoder.sample_rate = kSampleRate;
  encoder.time_base = {1, kSampleRate};
}

// An encoder, and the stream of `muxer` that it writes.
class Track {
 public:
  Track(AVFormatContext& muxer, const char* encoder_name,
        void (*configure)(AVCodecContext&, AVFrame&))
      : muxer_(muxer), stream_(avformat_new_stream(&muxer, nullptr)) {
    const AVCodec* codec = avcodec_find_encoder_by_name(encoder_name);
    if (codec == nullptr)
      throw Error("generator_failed", "libavcodec has no encoder named {}", encoder_name);
    encoder_ = take_ownership(avcodec_alloc_context3(codec));
    configure(*encoder_, *frame_);
    encoder_->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
    check_status(avcodec_open2(encoder_.get(), codec, nullptr), "open an encoder");
    check_status(avcodec_parameters_from_context(stream_->codecpar, encoder_.get()), "add a track");
    check_status(av_frame_get_buffer(frame_.get(), 0), "allocate a frame");
  }

  // `time` counts pictures or samples.
  void write_frame(std::int64_t time, void (*fill)(AVFrame&, std::int64_t)) {
    check_status(av_frame_make_writable(frame_.get()), "allocate a frame");
    fill(*frame_, time);
    frame_->pts = time;
    check_status(avcodec_send_frame(encoder_.get(), frame_.get()), "encode a frame");
    while (avcodec_receive_packet(encoder_.get(), packet_.get()) == 0) {
      av_packet_rescale_ts(packet_.get(), encoder_->time_base, stream_->time_base);
      packet_->stream_index = stream_->index;
      check_status(av_interleaved_write_frame(&muxer_, packet_.get()), "write a packet");
    }
  }

 private:
  AVFormatContext& muxer_;
  AVStream* stream_;
  CodecContext encoder_;
  Picture frame_ = take_ownership(av_frame_alloc());
  Packet packet_ = take_ownership(av_packet_alloc());
};

}  // namespace

void run_clip_generator() {
  std::signal(SIGINT, SIG_IGN);  // After Ctrl-C, the reader ends the session and closes the pipe.
  av_log_set_level(AV_LOG_ERROR);
  AVFormatContext* allocated = nullptr;
  check_status(avformat_alloc_output_context2(&allocated, nullptr, "flv", nullptr), "create FLV");
  const std::unique_ptr<AVFormatContext, MuxerDeleter> muxer(allocated);
  Track video(*muxer, "libx264", configure_video);
  Track audio(*muxer, "aac", configure_audio);
  muxer->flush_packets = 1;
  check_status(avio_open(&muxer->pb, "pipe:1", AVIO_FLAG_WRITE), "open standard output");
  check_status(avformat_write_header(muxer.get(), nullptr), "write the header");
  const MonotonicTime start_time = MonotonicClock::now();
  for (std::int64_t number = 0, sample_index = 0;; ++number) {
    std::this_thread::sleep_until(start_time + from_seconds(static_cast<double>(number) / kFps));
    video.write_frame(number, draw_picture);
    for (; sample_index * kFps < (number + 2) * kSampleRate; sample_index += kPacketSampleCount) {
      audio.write_frame(sample_index, synthesize_samples);
    }
  }
}

}  // namespace vmesh::media
