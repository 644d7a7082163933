// Compares each rendition's decoded pictures and sound with the input's.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <cmath>
#include <future>

#include "codec/media_config.h"
#include "codec/placeholder_tracks.h"
#include "core/big_endian.h"
#include "source/normalizer.h"
#include "video/pipeline_fixture.h"

namespace vmesh::test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;

TEST_F(PipelineTest, LastSegmentKeepsTheAudioThatFollowsItsLastPicture) {
  publish_input(create_video_input(3) + create_audio_input(3.3));
  const auto list_sizes = [&](const std::string& name) {
    return probe_file(name, "a", "frame=nb_samples");
  };
  for (const auto& parameters : {kSource, kTranscoded}) {
    const std::string name = write_segments(encode_rendition(parameters, 1));
    EXPECT_EQ(list_sizes(name), list_sizes("in.ts"));
    EXPECT_EQ(decode_pictures(name).size(), 45);
  }
}

TEST_F(PipelineTest, CompleteLastSegmentKeepsTheAudioThatFollowsItsLastPicture) {
  publish_input(create_video_input(4) + "-itsoffset 0.03 " + create_audio_input(4.3) +
                "-bf 0 -g 30 -sc_threshold 0");
  const std::string expected_sizes = probe_file("in.ts", "a", "frame=nb_samples");
  for (const auto& parameters : {kSource, kTranscoded}) {
    for (const bool has_parts : {false, true}) {
      const Segments segments = encode_rendition(parameters, 7, has_parts);
      EXPECT_EQ(std::ranges::count(segments, true, &Segment::is_final), 2);
      const std::string name = write_segments(segments);
      EXPECT_EQ(probe_file(name, "a", "frame=nb_samples"), expected_sizes);
      EXPECT_EQ(decode_pictures(name).size(), 60);
    }
  }
}

struct TimingCase {
  std::string name;
  std::string arguments;
  std::size_t repeat_count = 0;
  std::string file_name = "in.flv";
};

void PrintTo(const TimingCase& value, std::ostream* output) { *output << value.name; }  // NOLINT

class TimingTest : public PipelineTest, public ::testing::WithParamInterface<TimingCase> {};

TEST_P(TimingTest, EachPictureAndSoundKeepsItsTimeAcrossTakeovers) {
  const std::string& input = GetParam().file_name;
  publish_input(GetParam().arguments, input);
  const bool has_audio = GetParam().arguments.find("aevalsrc") != std::string::npos;
  const std::string source = write_segments(encode_rendition(kSource, 1));
  expect_pictures(decode_pictures(source), decode_pictures(input), 0, 100);
  const Pictures expected = decode_pictures(input, kFit);
  // The renditions run concurrently in one worker, and so share its decoders at varying distances.
  std::map<std::size_t, std::future<Segments>> results;
  for (const std::size_t takeover_interval : {0, 23}) {
    results[takeover_interval] = std::async(std::launch::async, [&, takeover_interval] {
      return encode_rendition(kTranscoded, takeover_interval);
    });
  }
  for (auto& [takeover_interval, result] : results) {
    SCOPED_TRACE(takeover_interval);
    const Segments segments = result.get();
    expect_playable(segments);
    expect_pictures(decode_pictures(write_segments(segments)), expected, GetParam().repeat_count);
    if (!has_audio || takeover_interval == 0) continue;
    expect_sound("out.mp4", input);
    if (segments.back().discontinuity_sequence == 0) expect_contiguous_audio("out.mp4");
  }
}

TEST_P(TimingTest, EachPartHasAPictureAndAValidDurationAcrossTakeovers) {
  const std::string& input = GetParam().file_name;
  publish_input(GetParam().arguments, input);
  const std::string source = write_segments(encode_rendition(kSource, 1, /*has_parts=*/true));
  expect_pictures(decode_pictures(source), decode_pictures(input), 0, 100);
  const Segments parts = encode_rendition(kTranscoded, 23, /*has_parts=*/true);
  for (const Segment& part : parts) {
    EXPECT_LE(part.duration_s, 0.34);
    if (part.is_final) continue;
    EXPECT_GE(part.duration_s, 0.289);
    EXPECT_GT(part.media.video_frame_count(), 0);
  }
  const Pictures expected = decode_pictures(input, kFit);
  const Pictures actual = decode_pictures(write_segments(parts));
  expect_pictures(actual, expected, actual.size() - expected.size());  // Parts in a pause repeat.
  if (GetParam().arguments.find("aevalsrc") != std::string::npos) expect_sound("out.mp4", input);
}

// Returns the decoding time of the first picture in the fragment `body`.
double get_decoding_time_s(const std::string& body) {
  // After the type, the version and flags, and the time's upper half.
  ByteReader reader(std::string_view(body).substr(body.find("tfdt") + 12), "tfdt");
  return static_cast<double>(reader.read_integer(4)) / codec::kTicksPerSecond;
}

TEST_F(PipelineTest, EachPartIsDecodedAtItsListedTimeAndHasItsPicturesAcrossTakeovers) {
  publish_input(create_video_input(6, "30000/1001") + "-g 60 -sc_threshold 0 -b_strategy 0",
                "in.flv");
  for (const auto& parameters : {kSource, kTranscoded}) {
    const Segments parts = encode_rendition(parameters, 47, /*has_parts=*/true);
    const Segments uninterrupted = encode_rendition(parameters, 0, /*has_parts=*/true);
    double listed_time_s = get_decoding_time_s(parts.front().body);
    for (std::size_t index = 0; index < parts.size(); ++index) {
      SCOPED_TRACE(index);
      EXPECT_NEAR(get_decoding_time_s(parts[index].body), listed_time_s, 1e-5);
      EXPECT_EQ(parts[index].media.video_frame_count(),
                uninterrupted.at(index).media.video_frame_count());
      listed_time_s += parts[index].duration_s;
    }
  }
}

const std::string kBothTracks = create_video_input(10) + create_audio_input(10);
const std::string kVideoGap = "-vf \"select='not(between(t,3,5.99))'\" ";
const std::string kAudioGap = "-af \"aselect='not(between(t,3,5.99))'\" ";

INSTANTIATE_TEST_SUITE_P(
    , TimingTest,
    ::testing::ValuesIn(std::vector<TimingCase>{
        {"VideoGapInMpegTs", kBothTracks + kVideoGap + "-g 300 -bf 0", 1, "in.ts"},
        {"OneFramePerSecondInMpegTs", create_video_input(8, "1") + create_audio_input(8) + "-bf 0",
         0, "in.ts"},
        {"AudioGapInMpegTs", kBothTracks + kAudioGap + "-g 30 -pes_payload_size 0", 0, "in.ts"},
        {"GapInBothTracksOfMpegTs", kBothTracks + kVideoGap + kAudioGap + "-bf 0", 0, "in.ts"},
        {"KeyframeIsDecodedBeforeThePause",
         create_video_input(5, "30") + create_audio_input(5) +
             "-vf \"select='lt(mod(t,2.5),0.4)'\" -g 12 -x264-params "
             "scenecut=0:bframes=1:b-adapt=0",
         2},
        {"ShortLastSegmentInAPause", create_video_input(1) + create_audio_input(2.2) + "-bf 0", 1},
        {"VideoGap", kBothTracks + kVideoGap + "-g 300 -bf 0", 1},
        {"VideoGapWithBFrames", kBothTracks + kVideoGap + "-g 300 -sc_threshold 0", 1},
        {"VideoGapBeforeAKeyframe", kBothTracks + kVideoGap + "-g 15", 2},
        {"VideoGapOf22Seconds",
         create_video_input(26, "5") + create_audio_input(26) +
             "-vf \"select='not(between(t,1,22.99))'\" -g 300 -sc_threshold 0 "
             "-max_interleave_delta 0",
         11},
        {"VideoGapWithoutAudio", create_video_input(10) + kVideoGap + "-g 300 -sc_threshold 0"},
        {"VideoEndsEarly", create_video_input(3) + create_audio_input(7.5) + "-bf 0", 2},
        {"AudioGap", kBothTracks + kAudioGap + "-g 30"},
        {"GapInBothTracks", kBothTracks + kVideoGap + kAudioGap + "-bf 0"},
        {"OneFrameIn5Seconds", create_video_input(25, "1/5") + "-g 1"},
        {"OneFrameIn5SecondsWithAudio",
         create_video_input(15, "1/5") + create_audio_input(11) + "-g 1", 4},
        {"OneFrameIn1500Milliseconds", create_video_input(12, "2/3") + "-bf 0"},
        {"OneFramePerSecondWithBFrames", create_video_input(12, "1") + "-b_strategy 0"},
        {"VariableRateWithBFrames",
         kBothTracks + "-vf \"select='lt(mod(n*n,17),6)'\" -b_strategy 0 -sc_threshold 0"},
        {"RateRisesFrom1To15", kBothTracks + "-vf \"select='gte(t,5)+not(mod(n,15))'\" -bf 0"},
        {"OpenGop", kBothTracks + "-g 30 -x264-params open-gop=1:b-adapt=0:scenecut=0"},
        {"ShortOpenGop", kBothTracks + "-g 11 -x264-params open-gop=1:b-adapt=0:scenecut=0"},
        {"IntraRefreshFromFrameNumber0",
         create_video_input(5) + "-g 16 -bf 0 -x264-params intra-refresh=1:scenecut=0"},
        {"IntraRefresh", kBothTracks + "-g 20 -x264-params intra-refresh=1:scenecut=0"},
    }),
    ::testing::PrintToStringParamName());

struct FormatCase {
  std::string name;
  std::string size;
  std::string arguments;
  std::string filter = kFit;  // Gives the expected picture.
  std::string colors = "unknown,unknown,unknown";
};

void PrintTo(const FormatCase& value, std::ostream* output) { *output << value.name; }  // NOLINT

class FormatTest : public PipelineTest, public ::testing::WithParamInterface<FormatCase> {};

TEST_P(FormatTest, TranscodedPictureLooksLikeTheInput) {
  publish_input(create_video_input(0.6, "15", GetParam().size) + GetParam().arguments);
  const Pictures expected = decode_pictures("in.ts", GetParam().filter);
  const std::string output = write_segments(encode_rendition(kTranscoded, 5));
  expect_pictures(decode_pictures(output), expected);
  // Beside a larger rendition, it is scaled from that one's picture.
  Rendition larger = start_rendition({.bitrate_bps = 100'000, .width = 160, .height = 120});
  larger.encode_record();
  expect_pictures(decode_pictures(write_segments(encode_rendition(kTranscoded))), expected);
  EXPECT_EQ(probe_file(output, "v", "stream=color_space,color_transfer,color_primaries"),
            GetParam().colors + "\n");
}

INSTANTIATE_TEST_SUITE_P(
    , FormatTest,
    ::testing::ValuesIn(std::vector<FormatCase>{
        {"Anamorphic", "180x144", "-vf setsar=64/45"},
        {"Portrait", "144x256", ""},
        {"CroppedOnEachSide", "296x164", "-x264-params crop-rect=26,6,14,14"},
        {"FullRange", "256x144", "-pix_fmt yuvj420p"},
        {"FullRangeAt10Bits", "256x144",
         "-vf scale=out_range=pc -color_range pc -pix_fmt yuv420p10"},
        {"FullRangeWithoutScaling", "128x72", "-pix_fmt yuvj420p"},
        {"Chroma422At10Bits", "256x144", "-pix_fmt yuv422p10"},
        {"Chroma444AtAnOddSize", "257x145", "-vf scale=257:145,setsar=1 -pix_fmt yuv444p"},
        {"Monochrome", "256x144", "-pix_fmt gray"},
        {"Bt709", "256x144", "-colorspace bt709 -color_trc bt709 -color_primaries bt709", kFit,
         "bt709,bt709,bt709"},
        {"Hlg", "256x144",
         "-pix_fmt yuv420p10 -colorspace bt2020nc -color_trc arib-std-b67 -color_primaries bt2020",
         kFit, "bt2020nc,arib-std-b67,bt2020"},
        {"TopFieldFirst", "256x144", "-vf tinterlace=interleave_top -flags +ildct+ilme",
         "field=top,scale=128:72"},
        {"BottomFieldFirst", "256x144", "-vf tinterlace=interleave_bottom -flags +ildct+ilme",
         "field=bottom,scale=128:72"},
        {"SoftPulldown", "256x144", "-x264-params pulldown=32"},
    }),
    ::testing::PrintToStringParamName());

TEST_F(PipelineTest, SourceDeclaresTheAspectRatioOfTheSpsOrElseOfTheContainer) {
  publish_input(create_video_input(0.2, "15", "180x144") + "-vf setsar=64/45");
  const Segments segments = encode_rendition(kSource);
  const std::string bytes = run_command("cat " + write_segments(segments));
  EXPECT_THAT(bytes, HasSubstr(std::string("pasp\0\0\0\x40\0\0\0\x2d", 12)));
  EXPECT_THAT(bytes, HasSubstr(std::string("\1\0\0\0\0\x90\0\0", 8)));  // The track is 256x144.

  run_ffmpeg("-i in.ts -c copy -aspect 1:1 -movflags faststart in.mp4");
  publish_session(demux_file("in.mp4"));
  EXPECT_EQ(probe_file(write_segments({encode_rendition(kSource).back()}), "v",
                       "stream=display_aspect_ratio"),
            "1:1\n");
  expect_pictures(decode_pictures(write_segments({encode_rendition(kTranscoded).back()})),
                  decode_pictures("in.mp4", kFit));
}

TEST_F(PipelineTest, ContainerRotationIsAppliedOrPassedOn) {
  encode_input(create_video_input(0.2), "upright.mp4");
  for (const int degrees : {90, 180, 270}) {
    run_ffmpeg(fmt::format(
        "-i upright.mp4 -c copy -metadata:s:v rotate={} -movflags faststart in.mp4", degrees));
    publish_session(demux_file("in.mp4"));
    const Pictures expected = decode_pictures("in.mp4", kFit);  // ffmpeg applies the matrix.
    expect_pictures(decode_pictures(write_segments({encode_rendition(kTranscoded).back()})),
                    expected);
    expect_pictures(decode_pictures(write_segments({encode_rendition(kSource).back()}), kFit),
                    expected);
  }
  run_ffmpeg("-i upright.mp4 -c copy -metadata:s:v rotate=30 -movflags faststart in.mp4");
  EXPECT_THAT([&] { std::ignore = demux_file("in.mp4"); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("rotated by 30 degrees")));
}

// Inserts an SEI message before each slice of a raw stream.
template <typename CreateMessage>
std::string insert_messages(std::string stream, CreateMessage create_message) {
  const std::string start_code("\0\0\1", 3);
  int index = 0;
  for (std::size_t offset = 0; (offset = stream.find(start_code, offset)) != std::string::npos;) {
    const int type = stream[offset + 3] & 31;
    const std::string message = type == 1 || type == 5 ? create_message(index++) : "";
    const std::string unit = message.empty() ? "" : fmt::format("{}\6{}\x80", start_code, message);
    stream.insert(offset, unit);
    offset += unit.size() + start_code.size();
  }
  return stream;
}

TEST_F(PipelineTest, OrientationMessageFlipsAndThenRotates) {
  encode_input(create_video_input(0.4) + "-bf 0", "upright.h264");
  const std::string stream = run_command("cat upright.h264");
  // The flags for horizontal and vertical flips, and the anticlockwise quarter turns.
  for (const auto& [flips, turn_count, filter] : {std::tuple{0U, 1U, "transpose=cclock"},
                                                  {2U, 0U, "hflip"},
                                                  {1U, 0U, "vflip"},
                                                  {2U, 3U, "hflip,transpose=clock"}}) {
    std::string message = "\x2f\3";
    append_big_endian(message, flips << 21U | turn_count << 19U | 0b01001U, 3);
    write_input("in.h264",
                insert_messages(stream, [&](int index) { return index == 0 ? message : ""; }));
    run_ffmpeg("-r 15 -i in.h264 -c copy in.flv");
    publish_session(demux_file("in.flv"));
    run_ffmpeg("-r 15 -i upright.h264 -c copy upright.flv");
    const Pictures expected = decode_pictures("upright.flv", fmt::format("{},{}", filter, kFit));
    expect_pictures(decode_pictures(write_segments({encode_rendition(kTranscoded).back()})),
                    expected);
  }
}

// Returns a NAL unit. In `bits`, spaces are ignored, and "P" pads to a byte and inserts `samples`.
std::string create_unit(char header, std::string_view bits, const std::string& samples = "") {
  std::string unit = std::string("\0\0\0\1", 4) + header;
  int bit_count = 0;
  for (const char bit : std::string(bits) + '1') {
    if (bit == ' ') continue;
    if (bit == 'P') {
      unit += samples;
      bit_count = 0;
      continue;
    }
    if (bit_count % 8 == 0) unit.push_back(0);
    unit.back() = static_cast<char>(unit.back() | (bit - '0') << (7 - bit_count++ % 8));
  }
  return unit;
}

// x264 cannot code field pictures. Each field here is one macroblock of uncompressed samples.
TEST_F(PipelineTest, TwoFieldPicturesBecomeOneFrame) {
  const std::string parameter_sets =
      create_unit('\x67', "01001101 00000000 00011110 1 1 011 010 0 1 1 0 0 1 0 0") +
      create_unit('\x68', "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0");
  const auto create_samples = [](int luma) {
    return std::string(256, static_cast<char>(luma)) + std::string(128, '\x80');
  };
  source::Normalizer normalizer(source::kMpegTsWrapPeriod);
  constexpr int kFrameCount = 4;
  for (int index = 0; index < kFrameCount; ++index) {
    const std::string idr_id = index % 2 == 0 ? "1" : "010";
    normalizer.add_video(
        parameter_sets +
            create_unit('\x65', fmt::format("1 0001000 1 0000 1 0 {} 00 1 000011010 P", idr_id),
                        create_samples(40 + 20 * index)),
        3600L * index, 0);
    normalizer.add_video(
        create_unit('\x61', "1 0001000 1 0000 1 1 0 1 000011010 P", create_samples(200)),
        3600L * index + 1800, 0);
  }
  normalizer.finish();
  std::vector<pb::MediaFrame> frames;
  while (auto frame = normalizer.pop_frame()) frames.push_back(std::move(*frame));
  publish_session(frames);
  const Pictures source = decode_pictures(write_segments(encode_rendition(kSource)));
  const Pictures pictures =
      decode_pictures(write_segments(encode_rendition(kTranscoded, 1)), "crop=16:16");
  ASSERT_EQ(source.size(), kFrameCount);
  ASSERT_EQ(pictures.size(), kFrameCount);
  for (int index = 0; index < kFrameCount; ++index) {
    EXPECT_EQ(source[index].pixels.at(16), static_cast<char>(200));
    EXPECT_DOUBLE_EQ(pictures[index].time_s, index / 25.0);
    EXPECT_GE(compute_psnr(pictures[index], {0, create_samples(40 + 20 * index)}), kMinPsnr);
  }
}

TEST_F(PipelineTest, EachCaptionStaysWithItsPictureAcrossTakeovers) {
  encode_input(create_video_input(5) + "-bf 0", "plain.h264");
  write_input("in.h264", insert_messages(run_command("cat plain.h264"), [](int index) {
                return std::string("\4\x0e\xb5\0\x31GA94\3\x41\xff\xfc", 13) +
                       static_cast<char>(0x20 + index) + "x\xff";
              }));
  // This encoder reorders the captions with its B-frames.
  publish_input("-r 15 -i in.h264 -a53cc 1 -b_strategy 0 -g 50");
  const auto extract_captions = [&](const std::string& name) {
    return run_ffmpeg("-f lavfi -i 'movie=" + name + "[out0+subcc]' -map 0:s -c copy -f data -");
  };
  const std::string expected = extract_captions("in.ts");
  ASSERT_EQ(expected.size(), 3 * 75);
  EXPECT_EQ(extract_captions(write_segments(encode_rendition(kSource))), expected);
  EXPECT_EQ(extract_captions(write_segments(encode_rendition(kTranscoded, 7))), expected);
}

TEST_F(PipelineTest, InputWithoutAnyIdrPictureStartsAtARecoveryPointAndExceeds20Seconds) {
  encode_input(create_video_input(24, "5") + "-g 10 -x264-params open-gop=1:b-adapt=0:scenecut=0",
               "whole.flv");
  run_ffmpeg("-i whole.flv -c copy -copyinkf -bsf:v 'noise=drop=lt(n\\,3)' in.flv");
  publish_session(demux_file("in.flv"));
  expect_pictures(decode_pictures(write_segments(encode_rendition(kTranscoded))),
                  decode_pictures("whole.flv", "trim=start_frame=10," + kFit));
}

// A backup publisher's session starts at any frame that has a configuration.
TEST_F(PipelineTest, SessionStartsAtARecoveryPointOfARunningStream) {
  encode_input(create_video_input(3) + "-g 15 -x264-params open-gop=1:b-adapt=0:scenecut=0");
  std::vector<pb::MediaFrame> frames = demux_file("in.ts");
  publish_session(frames);
  frames.erase(frames.begin(), std::find_if(frames.begin() + 1, frames.end(),
                                            [](const auto& frame) { return frame.has_config(); }));
  ASSERT_TRUE(frames.at(0).video().recovery_point());
  publish_session(frames);
  const Pictures actual = decode_pictures(write_segments(encode_rendition(kTranscoded, 23)));
  const Pictures expected = decode_pictures("in.ts", kFit);
  ASSERT_EQ(actual.size(), expected.size() + frames.size());
  for (std::size_t distance = 1; distance <= 30; ++distance) {
    EXPECT_GE(compute_psnr(actual[actual.size() - distance], expected[expected.size() - distance]),
              kMinPsnr);
  }
}

TEST_F(PipelineTest, EverySegmentHasBothTracksWhateverTheSessionHas) {
  publish_input(create_video_input(2) + "-g 30");
  publish_input(create_audio_input(1.9), "audio.ts");
  for (const codec::EncoderParameters& parameters : {kSource, kTranscoded}) {
    const Segments segments = encode_rendition(parameters, 23);
    ASSERT_EQ(segments.size(), 2);
    expect_playable(segments);
    const std::vector<std::int16_t> silence = decode_sound(write_segments({segments[0]}));
    EXPECT_NEAR(silence.size(), 2 * kSampleRate, 1024);
    EXPECT_THAT(silence, Each(0));
    EXPECT_FALSE(codec::has_input_video(segments[1].media.config()));
    const std::string black = std::string(128 * 72, '\x10') + std::string(128 * 72 / 2, '\x80');
    EXPECT_THAT(decode_pictures(write_segments({segments[1]})),
                Each(Field(&Picture::pixels, black)));
    EXPECT_EQ(run_ffmpeg("-i out.mp4 -vn -f md5 -"), run_ffmpeg("-i audio.ts -f md5 -"));
  }
}

TEST_F(PipelineTest, AudioThatStartsInsideAGopLosesNoPacket) {
  publish_input(create_video_input(6) + "-itsoffset 2.5 " + create_audio_input(3) + "-g 300");
  const Segments segments = encode_rendition(kTranscoded, 23);
  expect_playable(segments);
  ASSERT_EQ(segments.size(), 4);
  const std::string late = write_segments({segments.begin() + 2, segments.end()});
  const std::string expected = run_ffmpeg("-i in.ts -vn -f s16le -");
  EXPECT_TRUE(run_ffmpeg("-i " + late + " -vn -f s16le -").starts_with(expected));
  Pictures pictures =
      decode_pictures(write_segments({segments.begin(), segments.begin() + 2}, "early.mp4"));
  const double late_start_s = static_cast<double>(pictures.size()) / 15;
  for (const Picture& picture : decode_pictures(late)) {
    pictures.push_back({late_start_s + picture.time_s, picture.pixels});
  }
  expect_pictures(pictures, decode_pictures("in.ts", kFit));
}

TEST_F(PipelineTest, SilenceDecodesInEachChannelLayout) {
  for (const char* layout : {"mono", "stereo", "3.0", "4.0", "5.0", "5.1", "7.1"}) {
    publish_input(
        create_video_input(1) + create_audio_input(1) +
            "-af \"aselect='not(between(t,0.27,0.68))',aformat=channel_layouts=" + layout + '"',
        "in.flv");
    expect_contiguous_audio(write_segments({encode_rendition(kSource).back()}));
    expect_sound("out.mp4", "in.flv");
  }
}

TEST_F(PipelineTest, BitrateStaysWithinItsCapWhenTheFrameRateRises) {
  publish_input(create_video_input(8, "30", "128x72") +
                    "-bf 0 -vf \"select='gte(t,4)+not(mod(n,15))',noise=alls=30:allf=t\"",
                "in.flv");
  constexpr double kBitrate = 200'000;
  codec::EncoderParameters parameters = kTranscoded;
  parameters.bitrate_bps = kBitrate;
  const Segments segments = encode_rendition(parameters);
  for (const Segment& segment : segments) {
    const auto video_size =
        static_cast<double>(segment.body.size() - segment.media.audio_byte_count());
    constexpr double kHeaderSize = 2000;
    constexpr double kCreditSeconds = 0.4;  // For the interval before the segment's first picture.
    EXPECT_LT(8 * (video_size - kHeaderSize),
              kBitrate * (codec::kMaxRateRatio * (segment.duration_s + kCreditSeconds) +
                          codec::kRateBufferSeconds));
  }
  EXPECT_GT(8 * segments.at(3).body.size(), 1.5 * kBitrate);
}

TEST_F(PipelineTest, RenditionIsUpscaledOnlyIfBothSidesOfTheShownInputAreSmaller) {
  for (const char* size : {"126x70", "128x54", "40x72"}) {
    publish_input(create_video_input(0.2, "15", size));
  }
  publish_input(create_video_input(0.2, "15", "96x70") + "-vf setsar=4/3");
  std::vector<bool> flags;
  for (const Segment& segment : encode_rendition(kTranscoded)) {
    flags.push_back(segment.media.upscaled());
  }
  EXPECT_THAT(flags, ElementsAre(true, false, false, false));
}

TEST_F(PipelineTest, RenditionFollowsTheOrientationOfEachSessionUnlessItsNameGivesBothSizes) {
  publish_input(create_video_input(0.6, "15", "144x256"), "portrait.ts");
  publish_input(create_video_input(0.6), "landscape.mp4");
  run_ffmpeg("-i landscape.mp4 -c copy -metadata:s:v rotate=90 -movflags faststart rotated.mp4");
  publish_session(demux_file("rotated.mp4"));
  codec::EncoderParameters parameters = kTranscoded;
  parameters.rendition = "72p.2";
  Rendition larger =
      start_rendition({.rendition = "90p", .bitrate_bps = 100'000, .width = 160, .height = 90});
  larger.encode_record();
  for (const std::size_t takeover_interval : {0, 4}) {
    const Segments segments = encode_rendition(parameters, takeover_interval);
    ASSERT_EQ(segments.size(), 3);
    std::size_t index = 0;
    for (const auto& [name, size] : {std::pair("portrait.ts", "72x128"),
                                     {"landscape.mp4", "128x72"},
                                     {"rotated.mp4", "72x128"}}) {
      const Segment& segment = segments[index++];
      const pb::VideoConfig& video = segment.media.config().video();
      EXPECT_EQ(fmt::format("{}x{}", video.width(), video.height()), size);
      EXPECT_FALSE(segment.media.upscaled());
      expect_pictures(decode_pictures(write_segments({segment})),
                      decode_pictures(name, fmt::format("scale={}", size)));
    }
  }
  parameters.rendition = "128x72";
  EXPECT_EQ(encode_rendition(parameters).at(0).media.config().video().width(), 128);
}

TEST_F(PipelineTest, SourceKnowsItsEncodersRateLimitFromTheFirstSegment) {
  for (const char* settings :
       {"", ":nal-hrd=vbr", ":nal-hrd=cbr:bitrate=640", ":filler=1:bitrate=640"}) {
    publish_input(create_video_input(0.2) + "-x264-params vbv-maxrate=640:vbv-bufsize=1280" +
                  settings);
  }
  publish_input(create_video_input(0.2));
  std::vector<std::uint64_t> bitrates_bps;
  for (const Segment& segment : encode_rendition(kSource)) {
    bitrates_bps.push_back(segment.media.input_bitrate().declared_video_bps());
  }
  EXPECT_THAT(bitrates_bps, ElementsAre(1'280'000, 1'280'000, 640'000, 640'000, 0));
}

TEST_F(PipelineTest, SourceRemembersThePeakBitrateOfItsSessionAcrossTakeovers) {
  publish_input(create_video_input(6) +
                "-g 30 -sc_threshold 0 -vf \"noise=alls=30:allf=t:enable='between(t,2,3.9)'\"");
  const Segments segments = encode_rendition(kSource);
  const double peak_bps =
      8.0 * static_cast<double>(segments.at(1).body.size()) / segments[1].duration_s;
  ASSERT_LT(4 * segments.back().body.size(), segments[1].body.size());
  for (const bool has_parts : {false, true}) {
    EXPECT_NEAR(encode_rendition(kSource, 7, has_parts).back().media.input_bitrate().peak_bps(),
                peak_bps, peak_bps / 50);
  }
}

TEST_F(PipelineTest, PlayerThatReadsOnlyTheFirstInitializationSegmentFollowsEachSize) {
  publish_input(create_video_input(0.2));
  publish_input(create_video_input(0.2, "15", "144x256"));
  publish_input(create_audio_input(0.3));
  publish_input(create_video_input(0.2));
  codec::EncoderParameters transcoded = kTranscoded;
  transcoded.rendition = "72p";
  for (const codec::EncoderParameters& parameters : {kSource, transcoded}) {
    Segments segments = encode_rendition(parameters, 2);
    std::string expected;
    for (Segment& segment : segments) {
      expected += probe_file(write_segments({segment}), "v", "frame=width");
      *segment.media.mutable_config() = pb::MediaConfig(segments[0].media.config());
    }
    EXPECT_EQ(probe_file(write_segments(segments), "v", "frame=width"), expected);
  }
}

}  // namespace
}  // namespace vmesh::test
