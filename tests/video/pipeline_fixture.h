#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "video/pipeline.h"

namespace vmesh::test {

inline constexpr double kMinPsnr = 33;  // Consecutive pictures have less than 25 dB.
inline constexpr double kTimeTolerance = 0.002;
inline constexpr int kSampleRate = 48'000;
inline const std::string kFit =
    "scale='min(128,2*round(36*dar))':'min(72,2*round(64/dar))':"
    "out_range=tv,format=yuv420p,pad=128:72:(ow-iw)/2:(oh-ih)/2";

// A smooth pattern without symmetry, which moves with every frame.
inline std::string create_video_input(double seconds, const std::string& fps = "15",
                                      const std::string& size = "256x144") {
  return fmt::format(
      "-f lavfi -i \"nullsrc=s=32x18:r={}:d={},format=yuv444p,geq='120+50*sin(X/5+N)+2*(X-2*Y)':"
      "'128+40*sin(Y/5+N/3)':'90+2*X',scale={},setsar=1,format=yuv420p\" ",
      fps, seconds, size);
}

// Its volume changes every 100 ms, and repeats only after 1.3 s.
inline std::string create_audio_input(double seconds) {
  return fmt::format(
      "-f lavfi -i \"aevalsrc='sin(3000*t)*(1+mod(5*floor(10*t),13))/16':s=48000:d={}\" ", seconds);
}

// Returns the RMS amplitude in the middle half of each 100 ms.
inline std::vector<double> measure_volumes(const std::vector<std::int16_t>& samples) {
  constexpr std::size_t kWindow = kSampleRate / 10;
  std::vector<double> volumes;
  for (std::size_t start = 0; start + kWindow <= samples.size(); start += kWindow) {
    double sum = 0;
    for (std::size_t index = start + kWindow / 4; index < start + 3 * kWindow / 4; ++index) {
      sum += std::pow(samples[index], 2);
    }
    volumes.push_back(std::sqrt(2 * sum / kWindow));
  }
  return volumes;
}

// Each expected picture appears once and at its time. Only a segment in a pause adds a repetition.
inline void expect_pictures(const Pictures& actual, const Pictures& expected,
                            std::size_t repeat_count = 0, double min_psnr = kMinPsnr) {
  EXPECT_EQ(actual.size(), expected.size() + repeat_count);
  std::size_t next = 0;
  for (const Picture& picture : actual) {
    if (next < expected.size() && picture.time_s > expected[next].time_s - kTimeTolerance) {
      ASSERT_NEAR(picture.time_s, expected[next++].time_s, kTimeTolerance);
    }
    ASSERT_GE(compute_psnr(picture, expected.at(next - 1)), min_psnr) << picture.time_s << " s";
  }
  EXPECT_EQ(next, expected.size());
}

class PipelineTest : public ::testing::Test, protected Pipeline {
 protected:
  void encode_input(const std::string& arguments, const std::string& name = "in.ts") const {
    const bool is_mp4 = name.ends_with(".mp4");
    run_ffmpeg(
        fmt::format("{} -fps_mode passthrough -c:v libx264 -crf 14 -threads 1 -c:a aac {} {}",
                    arguments, is_mp4 ? "-movflags faststart" : "", name));
  }

  void publish_input(const std::string& arguments, const std::string& name = "in.ts") {
    encode_input(arguments, name);
    publish_session(demux_file(name));
  }

  void expect_sound(const std::string& actual_name, const std::string& expected_name) const {
    std::vector<std::int16_t> samples = decode_sound(actual_name);
    samples.resize(samples.size() + 512);  // Silence fills a gap to the nearest whole frame.
    const std::vector<double> actual = measure_volumes(samples);
    const std::vector<double> expected = measure_volumes(decode_sound(expected_name));
    ASSERT_GE(actual.size(), expected.size());
    for (std::size_t index = 0; index < std::min(actual.size(), expected.size()); ++index) {
      ASSERT_NEAR(actual[index], expected[index], 1000) << index * 100 << " ms";
    }
  }

  // A hole in either track stalls a player.
  void expect_contiguous_audio(const std::string& name) const {
    std::istringstream times(probe_file(name, "a", "packet=pts"));
    std::int64_t previous = 0;
    times >> previous;
    for (std::int64_t time = 0; times >> time; previous = time) {
      ASSERT_NEAR(time - previous, 1024, 512) << time;
    }
  }

  static void expect_playable(const Segments& segments) {
    for (const Segment& segment : segments) {
      EXPECT_TRUE(segment.media.independent());
      EXPECT_LT(segment.duration_s, 2.5);
      EXPECT_TRUE(segment.media.config().has_video() && segment.media.config().has_audio());
      // The audio of a short last segment may precede its pictures.
      EXPECT_TRUE(segment.media.audio_byte_count() > 0 || segment.duration_s < 0.5);
    }
  }
};

}  // namespace vmesh::test
