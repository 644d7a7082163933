#include "source/normalizer.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "source/publish_address.h"
#include "support/media_samples.h"

namespace vmesh::source {
namespace {

using test::create_picture;
using testing::HasSubstr;
using Frames = std::vector<pb::MediaFrame>;
using TimeFunction = std::function<std::optional<Ticks>(Ticks)>;

constexpr Ticks kSecond = kTicksPerSecond;
constexpr Ticks kFrameDuration = 3003;

// 29.97 fps with a keyframe every 60 frames, and 44.1 kHz audio, with timestamps in milliseconds.
// A function maps the true time to a timestamp, or to nothing to omit the packet.
Frames normalize_stream(const TimeFunction& map_video, const TimeFunction& map_audio,
                        Ticks duration = 12 * kSecond, Ticks wrap_period = kRtmpWrapPeriod) {
  Normalizer normalizer(wrap_period);
  normalizer.set_audio_configuration(test::kAac44100);
  const auto round_time = [&](Ticks time) { return time / 90 * 90 % wrap_period; };
  Ticks audio_index = 0;
  for (Ticks index = 0; index * kFrameDuration < duration; ++index) {
    for (Ticks time = 0; (time = audio_index * 1024 * kSecond / 44100) <= index * kFrameDuration;
         ++audio_index) {
      if (const auto pts = map_audio(time))
        normalizer.add_audio(std::to_string(time), round_time(*pts));
    }
    if (const auto dts = map_video(index * kFrameDuration)) {
      normalizer.add_video(create_picture(index % 60 == 0), round_time(*dts), index % 3 * 3003);
    }
  }
  normalizer.finish();
  Frames frames;
  while (auto frame = normalizer.pop_frame()) frames.push_back(std::move(*frame));
  return frames;
}

Ticks get_time(const pb::AudioPacket& packet) { return packet.pts() * kSecond / 44100; }

std::optional<Ticks> keep_time(Ticks time) { return time; }
std::optional<Ticks> omit_packet(Ticks) { return std::nullopt; }
TimeFunction omit_range(Ticks start, Ticks end) {
  return [=](Ticks time) { return time >= start && time < end ? std::nullopt : keep_time(time); };
}

// Every picture is present at its true time, and the audio is contiguous and synchronized.
void expect_regular_stream(const Frames& frames, Ticks tolerance) {
  ASSERT_EQ(frames.size(), 360);
  std::int64_t expected_pts = 0;
  for (Ticks index = 0; index < std::ssize(frames); ++index) {
    const pb::MediaFrame& frame = frames[index];
    ASSERT_NEAR(frame.video().dts(), index * kFrameDuration, tolerance);
    ASSERT_EQ(frame.video().composition_offset(), index % 3 * 3003);
    ASSERT_NEAR(frame.duration(), kFrameDuration, 90);
    ASSERT_EQ(frame.config().has_audio(), index % 60 == 0);
    for (const pb::AudioPacket& packet : frame.audio()) {
      ASSERT_EQ(packet.pts(), std::exchange(expected_pts, expected_pts + 1024));
      ASSERT_NEAR(get_time(packet), std::stoll(packet.data()), 1);
    }
  }
  EXPECT_GT(expected_pts, 11 * 44100);
}

// Returns the tracks of each successive configuration, after checking that time rises.
std::string describe_tracks(const Frames& frames) {
  std::string result;
  std::string previous_tracks;
  Ticks previous_time = -1;
  for (const pb::MediaFrame& frame : frames) {
    const Ticks time = frame.has_video()       ? frame.video().dts()
                       : frame.has_hold_time() ? frame.hold_time()
                                               : get_time(frame.audio(0));
    EXPECT_THAT(time - std::exchange(previous_time, time),
                testing::AllOf(testing::Gt(0), testing::Le(kMaxSkew)));
    const std::string tracks = std::string(frame.config().has_video() ? "v" : "") +
                               (frame.config().has_audio() ? "a" : "");
    if (frame.has_config() && tracks != std::exchange(previous_tracks, tracks))
      result += tracks + " ";
  }
  return result;
}

TEST(NormalizerTest, CountsSamplesDespiteMillisecondRounding) {
  expect_regular_stream(normalize_stream(keep_time, keep_time), 90);
}

TEST(NormalizerTest, KeepsAudioThatStartsAfterTheLastPicture) {
  const Ticks end_time = 118 * kSecond / 10;
  const Frames frames =
      normalize_stream(omit_range(end_time, 12 * kSecond), omit_range(0, end_time));
  EXPECT_EQ(describe_tracks(frames), "v va ");
  EXPECT_EQ(frames.back().audio_size(), 7);
}

TEST(NormalizerTest, ContinuesAcrossTimestampWrap) {
  for (const Ticks period : {kRtmpWrapPeriod, kMpegTsWrapPeriod}) {
    const auto shift = [=](Ticks time) { return time + period / 90 * 90 - 5 * kSecond; };
    expect_regular_stream(normalize_stream(shift, shift, 12 * kSecond, period), 90);
  }
}

TEST(NormalizerTest, RebasesJumpsOfOneOrBothTracks) {
  for (const Ticks jump : {-kSecond / 2, -3600 * kSecond, 11 * kSecond, 3600 * kSecond}) {
    const auto shift = [=](Ticks time) {
      return 7200 * kSecond + time + (time > 5 * kSecond ? jump : 0);
    };
    const auto steady = [](Ticks time) { return 7200 * kSecond + time; };
    expect_regular_stream(normalize_stream(shift, shift), 270);
    expect_regular_stream(normalize_stream(shift, steady), 270);
    expect_regular_stream(normalize_stream(steady, shift), 270);
  }
}

TEST(NormalizerTest, IgnoresAudioTimestampJitter) {
  const auto add_jitter = [](Ticks time) { return time + time % 3600; };
  expect_regular_stream(normalize_stream(keep_time, add_jitter), 90);
}

TEST(NormalizerTest, BoundsAudioDriftAndKeepsGaps) {
  for (const Ticks percent : {97, 103}) {
    const auto scale = [=](Ticks time) { return time * percent / 100; };
    const Frames frames = normalize_stream(
        scale, [&](Ticks time) { return omit_range(kSecond, 2 * kSecond)(scale(time)); });
    for (const pb::MediaFrame& frame : frames) {
      for (const pb::AudioPacket& packet : frame.audio()) {
        ASSERT_NEAR(get_time(packet), scale(std::stoll(packet.data())), 61 * 90);
      }
    }
    EXPECT_EQ(describe_tracks(frames), "va ");
  }
}

TEST(NormalizerTest, StartsAtTheFirstKeyframeWhenJoiningMidGop) {
  const Frames frames = normalize_stream(omit_range(0, 3003), keep_time);
  ASSERT_EQ(frames.size(), 300);
  EXPECT_TRUE(frames[0].video().keyframe());
  EXPECT_EQ(frames[0].video().dts(), 0);
  EXPECT_EQ(describe_tracks(frames), "va ");
}

TEST(NormalizerTest, TrackExistsFromItsFirstPacketAndSurvivesAPause) {
  const TimeFunction late = omit_range(0, 3 * kSecond);
  const TimeFunction paused = omit_range(3 * kSecond, 7 * kSecond);
  EXPECT_EQ(describe_tracks(normalize_stream(keep_time, omit_packet)), "v ");
  EXPECT_EQ(describe_tracks(normalize_stream(omit_packet, keep_time)), "a ");
  EXPECT_EQ(describe_tracks(normalize_stream(keep_time, late)), "v va ");
  EXPECT_EQ(describe_tracks(normalize_stream(late, keep_time)), "a va ");
  EXPECT_EQ(describe_tracks(normalize_stream(keep_time, paused)), "va ");
  EXPECT_EQ(describe_tracks(normalize_stream(paused, keep_time)), "va ");
  const TimeFunction stopped = omit_range(3 * kSecond, 70 * kSecond);
  EXPECT_EQ(describe_tracks(normalize_stream(stopped, keep_time, 75 * kSecond)), "va a va ");
}

// The audio pauses from 2 s to `resume_time`. Returns the number of its packets that are not at
// their true time, and the total.
std::pair<int, int> count_displaced_audio(Ticks resume_time, int late_count, Ticks clock_delay) {
  constexpr Ticks kPacketDuration = 1920;
  Normalizer normalizer(kMpegTsWrapPeriod);
  normalizer.set_audio_configuration("\x11\x90");  // AAC-LC, 48 kHz stereo.
  const auto add_audio = [&](Ticks time, Ticks delay) {
    normalizer.add_audio(std::to_string(time), time - delay);
  };
  Ticks audio_time = 0;
  for (Ticks index = 0; index < 600; ++index) {
    const Ticks time = index * 3000;
    if (index == 450) {
      for (; late_count > 0; --late_count, audio_time += kPacketDuration) add_audio(audio_time, 0);
      audio_time = resume_time;
    }
    for (; audio_time <= time && (index >= 450 || audio_time < 2 * kSecond);
         audio_time += kPacketDuration) {
      add_audio(audio_time, index < 450 ? 0 : clock_delay);
    }
    normalizer.add_video(create_picture(index % 60 == 0), time, 0);
  }
  normalizer.finish();
  std::pair<int, int> counts;
  while (const auto frame = normalizer.pop_frame()) {
    for (const pb::AudioPacket& packet : frame->audio()) {
      const Ticks error = packet.pts() * kSecond / 48000 - std::stoll(packet.data());
      counts.first += std::abs(error) > kSecond / 10 ? 1 : 0;
      ++counts.second;
    }
  }
  return counts;
}

TEST(NormalizerTest, AudioThatArrivesAfterALongPauseKeepsItsTime) {
  EXPECT_EQ(count_displaced_audio(15 * kSecond, 3, 0), std::pair(0, 94 + 3 + 233));
  EXPECT_EQ(count_displaced_audio(60 * kSecond, 3, 0), std::pair(0, 94 + 3));
}

TEST(NormalizerTest, AudioWhoseClockPausedWithItResumesAtTheVideoTime) {
  EXPECT_EQ(count_displaced_audio(15 * kSecond, 0, 13 * kSecond), std::pair(0, 94 + 233));
}

TEST(NormalizerTest, KeepsTheIntervalsOfAVariableFrameRate) {
  const Frames frames = normalize_stream(omit_range(3003 * 10, 3003 * 50), keep_time);
  for (int index = 10; index < 50; ++index) {
    EXPECT_NEAR(frames.at(index).hold_time(), 3003 * index, 300);
  }
  EXPECT_NEAR(frames.at(50).video().dts(), 3003 * 50, 90);
  EXPECT_NEAR(frames.at(50).duration(), 3003, 90);
}

TEST(NormalizerTest, TimeRisesForRandomTimestamps) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 50; ++run) {
    const auto disturb = [&](Ticks time) {
      return random() % 40 == 0 ? static_cast<Ticks>(random() % 2'000'000) : time;
    };
    Ticks previous_time = -1;
    for (const pb::MediaFrame& frame : normalize_stream(disturb, disturb)) {
      if (!frame.has_video()) continue;
      ASSERT_GT(frame.video().dts(), std::exchange(previous_time, frame.video().dts()));
    }
  }
}

TEST(NormalizerTest, MovesChangedParameterSetsToTheConfiguration) {
  Normalizer normalizer(kMpegTsWrapPeriod);
  normalizer.add_video(create_picture(true), 0, 0);
  normalizer.add_video(create_picture(true, test::kSps1920x1080), 3000, 0);
  normalizer.finish();
  for (const auto& [width, height] : {std::pair{320, 240}, {1920, 1080}}) {
    const pb::MediaFrame frame = normalizer.pop_frame().value_or(pb::MediaFrame());
    EXPECT_EQ(frame.config().video().width(), width);
    EXPECT_EQ(frame.config().video().height(), height);
    EXPECT_EQ(frame.video().data(), std::string("\0\0\0\3\x65\x88\x84", 7));
  }
}

TEST(NormalizerTest, KeyframeAtASpliceWaitsOnlyUntilTheAudioOfItsTime) {
  Normalizer normalizer(kMpegTsWrapPeriod);
  normalizer.set_audio_configuration("\x11\x90");  // 1,920 ticks per packet.
  normalizer.add_audio("first", 0);
  for (Ticks index = 0; index < 10; ++index)
    normalizer.add_video(create_picture(index == 0), index * 3000, 0);
  normalizer.mark_splice();
  normalizer.add_video(create_picture(true), 30'000, 0);
  // Only the first frame of a PES packet has a timestamp.
  for (int index = 1; index <= 16; ++index) {
    ASSERT_TRUE(normalizer.find_held_position()) << index;
    normalizer.add_audio("next", std::nullopt);
  }
  EXPECT_FALSE(normalizer.find_held_position());
}

TEST(NormalizerTest, SplitsAdtsFrames) {
  Normalizer normalizer(kMpegTsWrapPeriod);
  const std::string adts_frame = "\xff\xf1\x50\x80\x01\x3f\xfcxy";
  normalizer.add_audio(adts_frame + adts_frame, 500);
  normalizer.finish();
  for (const int pts : {0, 1024}) {
    const pb::MediaFrame frame = normalizer.pop_frame().value_or(pb::MediaFrame());
    ASSERT_EQ(frame.config().audio().audio_specific_config(), test::kAac44100);
    EXPECT_EQ(frame.audio(0).data(), "xy");
    EXPECT_EQ(frame.audio(0).pts(), pts);
  }
}

TEST(NormalizerTest, RefusesVideoWithoutKeyframes) {
  const auto omit_keyframes = [](Ticks time) {
    return time % (60 * 3003) == 0 ? std::nullopt : keep_time(time);
  };
  EXPECT_THAT([&] { normalize_stream(omit_keyframes, keep_time, 21 * kSecond); },
              testing::ThrowsMessage<Error>(HasSubstr("gop_too_long")));
}

TEST(PublishAddressTest, ParsesUrlsAndStreamIds) {
  const PublishAddress expected{"final", "k1"};
  EXPECT_EQ(parse_rtmp_path("live//final?a=b&key=k%31"), expected);
  EXPECT_EQ(parse_srt_stream_id("%23!%3A%3As=k1,m=publish%2Cr=final"), expected);
  EXPECT_EQ(parse_srt_stream_id("#!::r=final,m=publish,u=user,s=k1"), expected);
  EXPECT_EQ(parse_srt_stream_id("#!::r=final,m=publish,u=ab"), (PublishAddress{"final", "", "ab"}));
  EXPECT_THROW(std::ignore = parse_srt_stream_id("#!::r=final,m=publish"), Error);
  EXPECT_THROW(std::ignore = parse_rtmp_path("live/k1"), Error);
  EXPECT_EQ(parse_rtmp_path("live/final?key=k1&role=backup").role, "backup");
  EXPECT_EQ(parse_srt_stream_id("#!::role=backup,r=final,m=publish,s=k1").role, "backup");
  EXPECT_THROW(std::ignore = parse_rtmp_path("live/final?key=k1&role=bakup"), Error);
  EXPECT_THROW(std::ignore = parse_srt_stream_id("#!::r=final,m=request,s=k1"), Error);
}

}  // namespace
}  // namespace vmesh::source
