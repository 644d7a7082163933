// Each packet holds its capture time, which shows the output's order and synchronization.

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "ingest/media_segmenter.h"
#include "source/normalizer.h"
#include "support/media_samples.h"

namespace vmesh::source {
namespace {

constexpr Ticks kMs = kTicksPerMillisecond;
constexpr Ticks kSecond = kTicksPerSecond;
constexpr Ticks kPictureDuration = 3000;
constexpr Ticks kAudioDuration = 1920;
constexpr Ticks kReorderDelay = 2 * kPictureDuration;

struct Packet {
  bool is_video = false;
  bool is_idr = false;
  Ticks capture_time = 0;
  Ticks dts = 0;
  Ticks pts = 0;
  Ticks send_time = 0;
};
using Packets = std::vector<Packet>;

// 30 fps with B-pyramids, in GOPs of 61 pictures. The audio is sent `audio_lag` after the video.
Packets create_clip(Ticks gop_count, Ticks audio_excess = 0, Ticks audio_lag = 0) {
  constexpr std::array<Ticks, 4> kDistances = {3, 0, -2, -1};
  Packets packets;
  for (Ticks index = 0; index < 61 * gop_count; ++index) {
    const bool is_idr = index % 61 == 0;
    const Ticks dts = index * kPictureDuration - kReorderDelay;
    const Ticks pts =
        (index + (is_idr ? 0 : kDistances.at((index % 61 - 1) % 4))) * kPictureDuration;
    packets.push_back({true, is_idr, pts, dts, pts, dts});
  }
  const Ticks audio_end = 61 * gop_count * kPictureDuration + audio_excess;
  for (Ticks time = 0; time < audio_end; time += kAudioDuration) {
    packets.push_back({false, false, time, time, time, time + audio_lag});
  }
  return packets;
}

void shift_packets(Packets& packets, Ticks step,
                   const std::function<bool(const Packet&)>& matches) {
  for (Packet& packet : packets) {
    if (!matches(packet)) continue;
    packet.dts += step;
    packet.pts += step;
  }
}

// Presentation times, by capture time.
struct Output {
  std::map<Ticks, Ticks> pictures;
  std::map<Ticks, Ticks> audio;
};

Normalizer feed_normalizer(Packets packets) {
  std::ranges::stable_sort(packets, {}, &Packet::send_time);
  Normalizer normalizer(kMpegTsWrapPeriod);
  normalizer.set_audio_configuration("\x11\x90");
  for (const Packet& packet : packets) {
    const std::string label = "@" + std::to_string(packet.capture_time);
    const Ticks dts = packet.dts + 7200 * kSecond;
    if (packet.is_video) {
      normalizer.add_video(test::create_picture(packet.is_idr) + label, dts,
                           packet.pts - packet.dts);
    } else {
      normalizer.add_audio(label, dts);
    }
  }
  normalizer.finish();
  return normalizer;
}

// Also checks that each picture is present, and that they are shown in capture order.
Output normalize_packets(const Packets& packets) {
  Normalizer normalizer = feed_normalizer(packets);
  const auto read_label = [](const std::string& data) {
    return std::stoll(data.substr(data.rfind('@') + 1));
  };
  Output output;
  while (const auto frame = normalizer.pop_frame()) {
    if (const pb::VideoPacket& video = frame->video(); frame->has_video()) {
      output.pictures[read_label(video.data())] = video.dts() + video.composition_offset();
    }
    for (const pb::AudioPacket& audio : frame->audio()) {
      output.audio[read_label(audio.data())] = audio.pts() * kSecond / 48'000;
    }
  }
  EXPECT_EQ(std::ssize(output.pictures), std::ranges::count_if(packets, &Packet::is_video));
  std::vector<Ticks> misordered_times;
  Ticks previous_time = -1;
  for (const auto& [capture_time, time] : output.pictures) {
    if (time <= std::exchange(previous_time, time)) misordered_times.push_back(capture_time);
  }
  EXPECT_THAT(misordered_times, testing::IsEmpty());
  return output;
}

// Checks the pictures that were captured from `start_time` on, and that have audio.
void expect_synchronization(const Output& output, Ticks start_time = 0) {
  for (const auto& [capture_time, time] : output.pictures) {
    const auto audio = output.audio.lower_bound(capture_time);
    if (capture_time < start_time || audio == output.audio.end() ||
        audio->first - capture_time >= kAudioDuration) {
      continue;
    }
    ASSERT_NEAR(time - capture_time, audio->second - audio->first, 61 * kMs)
        << capture_time / kMs << " ms";
  }
}

TEST(TimestampStepsTest, JumpBeforeOrAfterAnEncoderWithBFramesIsRemoved) {
  for (const Ticks step : {11 * kSecond, 30 * kSecond, 3600 * kSecond, -kSecond, -3600 * kSecond}) {
    for (const Ticks audio_lag : {-100 * kMs, Ticks{0}, 600 * kMs}) {
      for (Ticks index = 2 * 116; index < 2 * 126; ++index) {
        SCOPED_TRACE(fmt::format("step={} audio_lag={} index={}", step, audio_lag, index));
        const bool precedes_encoder = index % 2 == 0;
        const Ticks step_time = index / 2 * kPictureDuration;
        Packets packets = create_clip(4, 0, audio_lag);
        for (Packet& packet : packets) {
          if ((precedes_encoder ? packet.pts : packet.dts) >= step_time) packet.pts += step;
          if (packet.dts >= step_time) packet.dts += step;
        }
        const Output output = normalize_packets(packets);
        for (const auto& [capture_time, time] : output.pictures) {
          ASSERT_NEAR(time, capture_time + kReorderDelay, kMs);
        }
        expect_synchronization(output);
      }
    }
  }
}

TEST(TimestampStepsTest, SplicedClipsKeepAllTheirAudioAndItsSynchronization) {
  for (const Ticks audio_excess : {-3 * kSecond, -400 * kMs, 150 * kMs, 400 * kMs, 3 * kSecond}) {
    for (const Ticks audio_lag : {-200 * kMs, Ticks{0}, 600 * kMs}) {
      SCOPED_TRACE(fmt::format("audio_excess={} audio_lag={}", audio_excess, audio_lag));
      Packets packets;
      for (Ticks index = 0; index < 4; ++index) {
        for (Packet packet : create_clip(2, audio_excess, audio_lag)) {
          packet.capture_time += index * 100 * kSecond;
          packet.send_time += index * 100 * kSecond;
          packets.push_back(packet);
        }
      }
      const Output output = normalize_packets(packets);
      expect_synchronization(output);
      EXPECT_EQ(output.pictures.size() + output.audio.size(), packets.size());
    }
  }
}

TEST(TimestampStepsTest, AudioThatOverlapsAtASpliceCausesNoDrift) {
  Packets packets;
  for (Ticks index = 0; index < 4; ++index) {
    for (Packet packet : create_clip(2, 400 * kMs)) {
      packet.capture_time += index * 100 * kSecond;
      packet.send_time += index * 100 * kSecond;
      packet.dts += index * 122 * kPictureDuration;
      packet.pts += index * 122 * kPictureDuration;
      packets.push_back(packet);
    }
  }
  expect_synchronization(normalize_packets(packets));
}

TEST(TimestampStepsTest, WrongTimestampsInOneTrackCauseNoLastingDelay) {
  for (const bool is_video : {true, false}) {
    for (const Ticks step_ms : {-20'000, -1500, -300, 300, 700, 1500, 9000, 20'000}) {
      for (const Ticks count : {1, 20, 60}) {
        for (const Ticks audio_lag : {Ticks{0}, 400 * kMs}) {
          SCOPED_TRACE(fmt::format("is_video={} step_ms={} count={} audio_lag={}", is_video,
                                   step_ms, count, audio_lag));
          Packets packets = create_clip(12, 0, audio_lag);
          shift_packets(packets, step_ms * kMs, [&](const Packet& packet) {
            return packet.is_video == is_video && packet.dts >= 3 * kSecond &&
                   packet.dts <
                       3 * kSecond + count * (is_video ? kPictureDuration : kAudioDuration);
          });
          expect_synchronization(normalize_packets(packets), (count == 1 ? 5 : 20) * kSecond);
        }
      }
    }
  }
}

TEST(TimestampStepsTest, SmallBackwardStepKeepsTheOrderOfBFrames) {
  for (Ticks index = 90; index < 94; ++index) {
    Packets packets = create_clip(3);
    shift_packets(packets, -200 * kMs,
                  [&](const Packet& packet) { return packet.dts >= index * kPictureDuration; });
    expect_synchronization(normalize_packets(packets), 4 * kSecond);
  }
}

// An encoder's lookahead releases the last pictures before a pause only after it.
TEST(TimestampStepsTest, PicturesThatArriveAfterTheirPauseKeepTheirOrder) {
  for (const Ticks pause : {3 * kSecond, 8 * kSecond, 15 * kSecond, 40 * kSecond}) {
    SCOPED_TRACE(pause);
    Packets packets = create_clip(4, pause);
    for (Packet& packet : packets) {
      if (!packet.is_video) continue;
      if (packet.dts > 2500 * kMs) packet.send_time += pause;
      if (packet.pts >= 3 * kSecond) packet.capture_time = packet.pts += pause;
      if (packet.dts >= 3 * kSecond) packet.dts += pause;
    }
    expect_synchronization(normalize_packets(packets), pause + 5 * kSecond);
  }
}

TEST(TimestampStepsTest, RandomStepsLoseNoPictureAndEndNoSession) {
  std::mt19937 random(1);
  const auto draw_value = [&](Ticks limit) { return static_cast<Ticks>(random()) % limit; };
  for (int run = 0; run < 3000; ++run) {
    SCOPED_TRACE(run);
    Packets packets = create_clip(5, 0, draw_value(700) * kMs);
    for (int count = 0; count < 3; ++count) {
      const Ticks range = std::array{kSecond, 10 * kSecond, 2000 * kSecond}.at(draw_value(3));
      const Ticks start_time = kSecond + draw_value(4 * kSecond);
      const Ticks excluded_track = draw_value(4);
      shift_packets(packets, draw_value(range) - range / 2, [&](const Packet& packet) {
        return packet.send_time >= start_time && (packet.is_video ? 1 : 0) != excluded_track;
      });
    }
    Normalizer normalizer = feed_normalizer(packets);
    pb::FrameState state;
    int picture_count = 0;
    while (const auto frame = normalizer.pop_frame()) {
      ASSERT_NO_THROW(state = ingest::add_media_frame(state, frame->SerializeAsString(), 0).after);
      if (frame->has_video()) ++picture_count;
    }
    ASSERT_EQ(picture_count, 5 * 61);
  }
}

}  // namespace
}  // namespace vmesh::source
