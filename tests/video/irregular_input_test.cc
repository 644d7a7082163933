// Inputs whose packets lack timestamps, are damaged, or are not one picture each.

#include <algorithm>
#include <functional>

#include "core/big_endian.h"
#include "net/ingest_framing.h"
#include "source/normalizer.h"
#include "video/pipeline_fixture.h"

namespace vmesh::test {
namespace {

using namespace std::string_literals;
using Frames = std::vector<pb::MediaFrame>;
using Units = std::vector<std::string>;

constexpr std::size_t kPacketSize = 188;

std::string get_media_program() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / "vmesh-media";
}

Units split_units(std::string_view data) {
  Units units;
  for (ByteReader reader(data, "a picture"); !reader.get_rest().empty();) {
    units.emplace_back(reader.read_bytes(reader.read_integer(4)));
  }
  return units;
}

std::string join_units(const Units& units) {
  std::string data;
  for (const std::string& unit : units) {
    append_big_endian(data, unit.size(), 4);
    data += unit;
  }
  return data;
}

// Returns the SPS and the PPS.
Units read_parameter_sets(const pb::MediaConfig& config) {
  ByteReader reader(config.video().avc_decoder_configuration(), "avcC");
  reader.read_bytes(6);
  const std::string sps(reader.read_bytes(reader.read_integer(2)));
  reader.read_bytes(1);
  return {sps, std::string(reader.read_bytes(reader.read_integer(2)))};
}

// `create_packets` returns the packets that replace the picture with the given index.
Frames repacketize_video(
    const Frames& frames,
    const std::function<Units(std::size_t, source::Normalizer&)>& create_packets) {
  source::Normalizer normalizer(source::kRtmpWrapPeriod);
  normalizer.set_video_configuration(frames.at(0).config().video().avc_decoder_configuration());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const pb::VideoPacket& video = frames[index].video();
    for (const std::string& packet : create_packets(index, normalizer)) {
      normalizer.add_video(packet, video.dts(), video.composition_offset());
    }
  }
  normalizer.finish();
  Frames result;
  while (auto frame = normalizer.pop_frame()) result.push_back(std::move(*frame));
  return result;
}

// Returns the offset of the first transport packet from `offset` on that starts with `header`.
std::size_t find_packet(std::string_view stream, std::string_view header, std::size_t offset) {
  offset -= offset % kPacketSize;
  while (!stream.substr(offset).starts_with(header)) offset += kPacketSize;
  return offset;
}

// Returns `stream` as the gateway passes it on, with a loss at the start of one picture.
std::string create_srt_payloads(const std::string& stream, int lost_picture_index) {
  std::string payloads;
  int picture_index = -1;
  for (std::size_t offset = 0; offset < stream.size(); offset += kPacketSize) {
    if (stream.compare(offset, 3, "\x47\x41\0"s) == 0) ++picture_index;
    const std::uint16_t size = picture_index == lost_picture_index ? 0 : kPacketSize;
    payloads.append(reinterpret_cast<const char*>(&size), sizeof(size));
    payloads.append(stream, offset, size);
    if (size == 0) ++picture_index;
  }
  return payloads;
}

// Keeps the timestamps of every picture whose index is a multiple of `interval`.
std::string remove_timestamps(std::string stream, std::size_t interval) {
  for (std::size_t offset = 0, count = 0; offset < stream.size(); offset += kPacketSize) {
    if (stream.compare(offset, 3, "\x47\x41\0"s) != 0 || count++ % interval == 0) continue;
    const std::size_t header = stream.find("\0\0\1\xe0"s, offset);
    stream[header + 7] = 0;
    std::fill_n(&stream[header + 9], stream[header + 8], '\xff');
  }
  return stream;
}

// Removes timing_info from each SPS that libx264 wrote, and pads the SPS with zero bytes.
std::string remove_timing_info(std::string stream, int fps) {
  const std::string timing_info = fmt::format("1{:032b}{:032b}", 1, 2 * fps);
  const std::string start_code = "\0\0\1\x67"s;
  for (auto start = stream.find(start_code); start != std::string::npos;
       start = stream.find(start_code, start)) {
    start += start_code.size();
    const std::size_t size = stream.find("\0\0\0\1"s, start) - start;
    std::string bits;
    for (std::size_t index = start; index < start + size; ++index) {
      if (stream.compare(index - 2, 3, "\0\0\3"s) == 0) continue;
      bits += fmt::format("{:08b}", static_cast<std::uint8_t>(stream[index]));
    }
    bits.replace(bits.find(timing_info), timing_info.size() + 1, "0").resize(8 * size, '0');
    for (std::size_t index = 0; index < size; ++index) {
      stream[start + index] = static_cast<char>(std::stoi(bits.substr(8 * index, 8), nullptr, 2));
    }
  }
  return stream;
}

class IrregularInputTest : public PipelineTest {
 protected:
  // Returns the frames of about three loops of the file `name`.
  [[nodiscard]] Frames demux_loop(const std::string& name) const {
    const std::string output = run_command(fmt::format(
        "'{0}' demux --loop {1} | head -c $((3 * $(wc -c <{1})))", get_media_program(), name));
    Frames frames;
    net::IngestParser parser;
    for (std::string_view rest = output; const auto message = parser.parse_message(rest);) {
      frames.emplace_back().ParseFromString(message->body);
    }
    return frames;
  }

  // Publishes `frames` on a new channel, and compares its renditions with the file `name`.
  void expect_video(const Frames& frames, const std::string& name) const {
    Pipeline channel;
    channel.publish_session(frames);
    expect_pictures(decode_pictures(write_segments(channel.encode_rendition(kSource))),
                    decode_pictures(name), 0, 100);
    expect_pictures(decode_pictures(write_segments(channel.encode_rendition(kTranscoded, 37))),
                    decode_pictures(name, kFit));
  }
};

TEST_F(IrregularInputTest, BFramesKeepTheirOrderInContainersThatLackATimestamp) {
  for (const char* parameters : {"b-adapt=0", "b-adapt=0:open-gop=1:b-pyramid=none", "bframes=0"}) {
    encode_input(create_video_input(3) + "-g 20 -x264-params scenecut=0:" + parameters);
    for (const std::string name : {"in.mkv", "in.h264", "in.avi"}) {
      SCOPED_TRACE(name + " " + parameters);
      run_ffmpeg("-i in.ts -c copy " + name);
      EXPECT_NO_THROW(expect_video(demux_file(name), "in.ts"));
    }
  }
}

TEST_F(IrregularInputTest, FragmentedMp4KeepsAllItsAudio) {
  encode_input(create_video_input(8) + create_audio_input(8) + "-g 60 -sc_threshold 0", "in.flv");
  for (const std::string flags : {"", "+separate_moof"}) {
    run_ffmpeg("-i in.flv -c copy -movflags frag_keyframe+empty_moov" + flags + " in.mp4");
    Pipeline channel;
    channel.publish_session(demux_file("in.mp4"));
    expect_sound(write_segments(channel.encode_rendition(kSource)), "in.mp4");
  }
}

TEST_F(IrregularInputTest, LiveMp4WaitsForTheTrackWithLongerFragments) {
  encode_input(create_video_input(4) + create_audio_input(4) + "-g 15 -sc_threshold 0", "in.flv");
  run_ffmpeg(
      "-i in.flv -c copy -movflags frag_keyframe+empty_moov+separate_moof+default_base_moof "
      "in.mp4");
  const std::string file = run_command("cat in.mp4");
  for (const char late_track_id : {'\1', '\2'}) {
    std::string early;
    std::string late;
    std::string* output = &early;
    for (std::string_view rest = file; !rest.empty();) {
      const std::string_view box = rest.substr(0, ByteReader(rest, "a box").read_integer(4));
      if (box.substr(4).starts_with("moof")) {
        output = box[box.find("tfhd") + 11] == late_track_id ? &late : &early;
      }
      *output += box;
      rest.remove_prefix(box.size());
    }
    write_input("early", early);
    write_input("late", late);
    const Frames frames = demux_output("cat early; sleep 1.5; cat late", "");
    expect_video(frames, "in.mp4");
    Pipeline channel;
    channel.publish_session(frames);
    expect_sound(write_segments(channel.encode_rendition(kSource)), "in.mp4");
  }
}

TEST_F(IrregularInputTest, LoopLastsAsLongAsItsLongerTrack) {
  encode_input(create_video_input(0.4) + create_audio_input(0.8), "in.mp4");
  std::vector<double> keyframe_times;
  for (const pb::MediaFrame& frame : demux_loop("in.mp4")) {
    if (frame.video().keyframe()) keyframe_times.push_back(frame.video().dts() / 90'000.0);
  }
  EXPECT_NEAR(keyframe_times.at(2), 1.64, 0.05);
}

// A table repeats until the demultiplexer has written half of the input, or 2,000 times.
TEST_F(IrregularInputTest, PrivateDataStreamDelaysNoPicture) {
  encode_input(create_video_input(6), "video.ts");
  write_input("data", "scoreboard home=2 away=1");
  run_ffmpeg("-i video.ts -f data -i data -map 0 -map 1 -c copy in.ts");
  const Frames frames = demux_output(
      "cat in.ts; echo stalled >result; for i in $(seq 2000); do "
      "if [ $(wc -c <stdout) -gt $(($(wc -c <in.ts) / 2)) ]; then echo live >result; break; fi; "
      "head -c 188 in.ts; sleep 0.01; done",
      "");
  EXPECT_EQ(run_command("cat result"), "live\n");
  EXPECT_EQ(frames.size(), 90);
}

TEST_F(IrregularInputTest, PpsThatChangesInsideAGopAppliesUntilItChangesBack) {
  encode_input(create_video_input(3) + "-g 15 -sc_threshold 0", "in.flv");
  run_ffmpeg("-i in.flv -c copy -bsf:v h264_redundant_pps other.flv");
  const Frames frames = demux_file("in.flv");
  const Frames other_frames = demux_file("other.flv");
  for (const bool is_in_band : {true, false}) {
    const auto create_packets = [&](std::size_t index, source::Normalizer& normalizer) -> Units {
      const Frames& input = frames[index].video().keyframe() ? frames : other_frames;
      const std::string& data = input.at(index).video().data();
      if (is_in_band) return {join_units(read_parameter_sets(input[0].config())) + data};
      normalizer.set_video_configuration(input[0].config().video().avc_decoder_configuration());
      return {data};
    };
    EXPECT_NO_THROW(expect_video(repacketize_video(frames, create_packets), "in.flv"));
  }
}

TEST_F(IrregularInputTest, SlicesInSeparatePacketsBecomeOnePicture) {
  encode_input(create_video_input(3) + "-g 30 -slices 3", "in.flv");
  const Frames frames = demux_file("in.flv");
  const auto create_packets = [&](std::size_t index, source::Normalizer&) {
    Units units = split_units(frames[index].video().data());
    for (std::string& unit : units) unit = join_units({unit});
    return units;
  };
  expect_video(repacketize_video(frames, create_packets), "in.flv");
}

TEST_F(IrregularInputTest, StartCodesInsideALengthPrefixedUnitSeparateUnits) {
  encode_input(create_video_input(1), "in.flv");
  const Frames frames = demux_file("in.flv");
  const auto create_packets = [&](std::size_t index, source::Normalizer&) -> Units {
    std::string data = "\6\5\x11" + std::string(17, 'A') + '\x80';
    for (const std::string& unit : split_units(frames[index].video().data()))
      data += "\0\0\0\1"s + unit;
    return {join_units({data})};
  };
  expect_video(repacketize_video(frames, create_packets), "in.flv");
}

// Returns x264's SPS of a progressive picture without cropping, with no VUI.
std::string remove_vui(const std::string& sps) {
  BitReader reader(sps, "the SPS");
  reader.read_bits(32);
  for (const char field : std::string_view("eeeeffeeeefeefff")) {  // Exp-Golomb codes and flags.
    unsigned zero_count = 0;
    while (!reader.read_flag() && field == 'e') ++zero_count;
    reader.read_bits(zero_count);
  }
  const std::size_t bit_count = 8 * sps.size() - reader.get_remaining_bit_count();
  std::string result = sps.substr(0, bit_count / 8);
  const unsigned kept_bits = static_cast<std::uint8_t>(sps[bit_count / 8]) >> (8 - bit_count % 8);
  append_big_endian(result, (kept_bits << 2U | 1U) << (14 - bit_count % 8), 2);
  return result;
}

TEST_F(IrregularInputTest, SpsWithoutAReorderDepthLosesNoPicture) {
  encode_input(create_video_input(4) + "-g 30 -sc_threshold 0 -b_strategy 0", "in.flv");
  const Frames frames = demux_file("in.flv");
  const std::string sps = remove_vui(read_parameter_sets(frames.at(0).config())[0]);
  publish_session(repacketize_video(frames, [&](std::size_t index, source::Normalizer&) {
    return Units{join_units({sps}) + frames[index].video().data()};
  }));
  for (const bool has_parts : {false, true}) {
    expect_pictures(decode_pictures(write_segments(encode_rendition(kTranscoded, 23, has_parts))),
                    decode_pictures("in.flv", kFit));
  }
}

TEST_F(IrregularInputTest, LostTransportPacketLeavesOnlyDecodableAudio) {
  encode_input(create_video_input(3) + "-f lavfi -i anoisesrc=d=3:seed=1 -ac 2");
  const std::string stream = run_command("cat in.ts");
  const std::size_t offset = find_packet(stream, "\x47\x41\x01", stream.size() / 2);
  for (std::size_t index = 0; index < 12; index += 2) {
    write_input("damaged.ts", std::string(stream).erase(offset + index * kPacketSize, kPacketSize));
    Pipeline channel;
    channel.publish_session(demux_file("damaged.ts"));
    EXPECT_NEAR(decode_sound(write_segments(channel.encode_rendition(kSource))).size(),
                3 * kSampleRate, 4 * 1024);
  }
}

TEST_F(IrregularInputTest, OpenGopResumesWithoutCorruptPicturesAfterAnSrtLoss) {
  encode_input(create_video_input(6) + "-g 15 -x264-params open-gop=1:b-adapt=0:scenecut=0");
  const std::string stream = run_command("cat in.ts");
  const Pictures expected = decode_pictures("in.ts", kFit);
  for (const int lost_picture_index : {19, 36, 55}) {
    write_input("payloads", create_srt_payloads(stream, lost_picture_index));
    Pipeline channel;
    channel.publish_session(demux_output("cat payloads", "--srt"));
    const Pictures actual = decode_pictures(write_segments(channel.encode_rendition(kTranscoded)));
    EXPECT_GE(actual.size(), expected.size() - 15);
    for (std::size_t index = 1; index < actual.size(); ++index) {
      const Picture& picture = actual[index];
      const int number = static_cast<int>(std::lround(15 * picture.time_s));
      const bool may_repeat = number / 15 == lost_picture_index / 15;
      EXPECT_GE(std::max(compute_psnr(picture, expected.at(number)),
                         may_repeat ? compute_psnr(picture, actual[index - 1]) : 0),
                kMinPsnr)
          << number;
    }
  }
}

TEST_F(IrregularInputTest, SilenceFillsTheAudioUpToTheEndOfASession) {
  for (const double seconds : {2.6, 4.0}) {
    encode_input(create_video_input(seconds) + create_audio_input(1.8) + "-g 30 -sc_threshold 0",
                 "in.flv");
    Pipeline channel;
    channel.publish_session(demux_file("in.flv"));
    for (const bool has_parts : {false, true}) {
      const Segments segments = channel.encode_rendition(kSource, 0, has_parts);
      EXPECT_NEAR(decode_sound(write_segments(segments)).size(), seconds * kSampleRate, 1024);
    }
  }
}

TEST_F(IrregularInputTest, PartsRepeatNoPictureAtFiveFramesPerSecondWithBFrames) {
  publish_input(create_video_input(6, "5") + "-g 10 -sc_threshold 0 -b_strategy 0", "in.flv");
  for (const std::size_t takeover_interval : {0, 7}) {
    const Segments parts = encode_rendition(kTranscoded, takeover_interval, /*has_parts=*/true);
    expect_pictures(decode_pictures(write_segments(parts)), decode_pictures("in.flv", kFit));
  }
}

// Only a native client can send this.
TEST_F(IrregularInputTest, PictureWithAFutureTimeDelaysNoLaterGop) {
  encode_input(create_video_input(2) + "-g 15 -sc_threshold 0 -bf 0", "in.flv");
  Frames frames = demux_file("in.flv");
  frames.at(10).mutable_video()->set_composition_offset(30 * 90'000);
  publish_session(frames);
  const Pictures actual = decode_pictures(write_segments(encode_rendition(kTranscoded)));
  ASSERT_EQ(actual.size(), 30);
  for (int index = 15; index < 30; ++index)
    EXPECT_NEAR(actual[index].time_s, index / 15.0, kTimeTolerance);
}

// A session ends after 10 s without a frame.
TEST_F(IrregularInputTest, FramesContinueWithoutAudioFromAnSrtLossToTheNextKeyframe) {
  encode_input(create_video_input(18, "5") + "-g 80 -sc_threshold 0");
  write_input("payloads", create_srt_payloads(run_command("cat in.ts"), 15));
  const Frames frames = demux_output("cat payloads", "--srt");
  std::int64_t previous_time = 0;
  for (const pb::MediaFrame& frame : frames) {
    const std::int64_t time = frame.has_video() ? frame.video().dts() : frame.hold_time();
    ASSERT_LT(time - std::exchange(previous_time, time), 3 * 90'000);
  }
  EXPECT_GT(previous_time, 17 * 90'000);
  publish_session(frames);
  const Segments segments = encode_rendition(kTranscoded, 23);
  expect_playable(segments);
  EXPECT_GE(compute_psnr(decode_pictures(write_segments(segments)).back(),
                         decode_pictures("in.ts", kFit).back()),
            kMinPsnr);
}

TEST_F(IrregularInputTest, TransportStreamKeepsItsLastPictureOnlyIfThatIsWhole) {
  encode_input(create_video_input(1) + "-vf noise=alls=9:allf=t -b_strategy 0");
  const std::string stream = run_command("cat in.ts");
  std::size_t end = find_packet(stream, "\x47\x41\0"s, 0);
  for (std::size_t count = 1; count <= 9; ++count) {
    end = find_packet(stream, "\x47\x41\0"s, end + kPacketSize);
    if (count < 6) continue;
    std::size_t last = end - kPacketSize;
    while (stream.compare(last, 3, "\x47\1\0"s) != 0) last -= kPacketSize;
    write_input("cut.ts", stream.substr(0, last - kPacketSize));
    EXPECT_EQ(demux_file("cut.ts").size(), count - 1);
    // Zeros after the picture replace the padding that marks its last packet.
    std::string packet = stream.substr(last, kPacketSize);
    if ((packet[3] & 0x20) != 0) packet.erase(4, 1 + static_cast<std::uint8_t>(packet[4]));
    packet[3] &= ~0x20;
    packet.resize(kPacketSize);
    write_input("whole.ts", stream.substr(0, last).append(packet));
    EXPECT_EQ(demux_file("whole.ts").size(), count);
  }
}

TEST_F(IrregularInputTest, EmptyNonBlockingPipeIsNotTheEndOfTheInput) {
  encode_input(create_video_input(2), "in.flv");
  const std::string demux = fmt::format("'{}' demux -", get_media_program());
  // dd sets O_NONBLOCK on the pipe.
  EXPECT_EQ(run_command("(head -c 9000 in.flv; sleep 1; tail -c +9001 in.flv) | "
                        "(dd iflag=nonblock count=0 status=none; " +
                        demux + ")")
                .size(),
            run_command("cat in.flv | " + demux).size());
}

TEST_F(IrregularInputTest, ProgramThatMovesToOtherPidsAndBackLosesNoPicture) {
  const std::string input = create_video_input(2) + create_audio_input(2);
  encode_input(input);
  encode_input(input + "-streamid 0:257 -streamid 1:258 -mpegts_pmt_start_pid 99", "moved.ts");
  EXPECT_EQ(std::ranges::count_if(demux_file("in.ts moved.ts in.ts"), &pb::MediaFrame::has_video),
            90);
}

TEST_F(IrregularInputTest, RecoveryPointAfterALoopOrASpliceIsAKeyframe) {
  encode_input(create_video_input(0.8) + "-g 6 -x264-params open-gop=1:b-adapt=0:scenecut=0",
               "whole.mp4");
  run_ffmpeg(
      "-ss 0.4 -i whole.mp4 -c copy in.mp4 -c copy -bsf:v h264_mp4toannexb,dump_extra in.ts");
  for (const Frames& frames : {demux_loop("in.mp4"), demux_file("in.ts in.ts in.ts")}) {
    Pipeline channel;
    channel.publish_session(frames);
    EXPECT_GE(channel.encode_rendition(kSource).back().discontinuity_sequence, 2);
    EXPECT_GE(
        std::ranges::count_if(frames, [](const auto& frame) { return frame.video().keyframe(); }),
        3);
  }
}

TEST_F(IrregularInputTest, ClockJumpAtARecoveryPointLosesNoPicture) {
  for (const char* options : {"open-gop=1:b-adapt=0", "intra-refresh=1:bframes=0:ref=1"}) {
    encode_input(create_video_input(3, "30") + "-g 16 -x264-params scenecut=0:" + options,
                 "in.flv");
    Frames frames = demux_file("in.flv");
    int recovery_point_count = 0;
    for (pb::MediaFrame& frame : frames) {
      if (frame.video().recovery_point()) ++recovery_point_count;
      frame.mutable_video()->set_dts(frame.video().dts() +
                                     source::kTicksPerSecond * 60 * recovery_point_count);
    }
    ASSERT_GE(recovery_point_count, 2) << options;
    const Frames output = repacketize_video(frames, [&](std::size_t index, source::Normalizer&) {
      return Units{frames[index].video().data()};
    });
    EXPECT_EQ(
        std::ranges::count_if(output, [](const auto& frame) { return frame.video().keyframe(); }),
        1)
        << options;
    expect_video(output, "in.flv");
  }
}

TEST_F(IrregularInputTest, RecoveryPointAfterAMissingGopIsAKeyframe) {
  // Each GOP of 64 pictures starts with the same counters. A negative jump closes the gap.
  for (const auto& [gop_size, jump_s] :
       {std::pair(64, 60), std::pair(60, 60), std::pair(60, 0), std::pair(60, -2)}) {
    SCOPED_TRACE(fmt::format("gop_size={} jump_s={}", gop_size, jump_s));
    encode_input(
        create_video_input(8, "30") +
            fmt::format("-g {} -x264-params scenecut=0:open-gop=1:b-adapt=0:bframes=3", gop_size),
        "in.flv");
    Frames frames;
    int recovery_point_count = 0;
    for (pb::MediaFrame& frame : demux_file("in.flv")) {
      if (frame.video().recovery_point()) ++recovery_point_count;
      if (recovery_point_count > 2) {
        frame.mutable_video()->set_dts(frame.video().dts() + source::kTicksPerSecond * jump_s);
      }
      if (recovery_point_count != 2) frames.push_back(frame);
    }
    ASSERT_EQ(recovery_point_count, 3);
    const Frames output = repacketize_video(frames, [&](std::size_t index, source::Normalizer&) {
      return Units{frames[index].video().data()};
    });
    EXPECT_EQ(
        std::ranges::count_if(output, [](const auto& frame) { return frame.video().keyframe(); }),
        2);
    EXPECT_EQ(output.size(), frames.size() - 3);  // Its leading pictures refer to the missing GOP.
  }
}

TEST_F(IrregularInputTest, RecoveryPointIsAKeyframeUnlessOnlyBFramesAreMissing) {
  struct Case {
    std::string parameters;
    std::size_t drop_count = 0;  // Before the second recovery point.
    int keyframe_count = 0;
  };
  for (const auto& [parameters, drop_count, keyframe_count] :
       {Case{"bframes=2:b-pyramid=none", 2, 1}, Case{"bframes=2:b-pyramid=none", 3, 2},
        Case{"bframes=2:b-pyramid=none", 45, 2}, Case{"bframes=2:b-pyramid=none", 51, 2},
        Case{"bframes=3", 3, 1}, Case{"bframes=3", 4, 2}, Case{"bframes=3:keyint=61", 4, 2}}) {
    SCOPED_TRACE(fmt::format("{} drop_count={}", parameters, drop_count));
    encode_input(create_video_input(5, "30") +
                     "-x264-params scenecut=0:open-gop=1:b-adapt=0:keyint=60:" + parameters,
                 "in.flv");
    Frames frames;
    int recovery_point_count = 0;
    for (const pb::MediaFrame& frame : demux_file("in.flv")) {
      if (frame.video().recovery_point() && ++recovery_point_count == 2)
        frames.resize(frames.size() - drop_count);
      frames.push_back(frame);
    }
    const Frames output = repacketize_video(frames, [&](std::size_t index, source::Normalizer&) {
      return Units{frames[index].video().data()};
    });
    EXPECT_EQ(
        std::ranges::count_if(output, [](const auto& frame) { return frame.video().keyframe(); }),
        keyframe_count);
  }
}

TEST_F(IrregularInputTest, AudioFormatThatChangesAtASpliceChangesAtItsKeyframe) {
  const std::string input = create_video_input(2) + create_audio_input(2) + "-g 30 -sc_threshold 0";
  encode_input(input);
  encode_input(input + " -ac 6", "surround.ts");
  publish_session(demux_file("in.ts surround.ts"));
  const Segments segments = encode_rendition(kSource);
  EXPECT_EQ(segments.size(), 2);
  expect_playable(segments);
}

TEST_F(IrregularInputTest, AudioFormatThatChangesAtASpliceWithoutAJumpChangesAtItsKeyframe) {
  const std::string input = create_video_input(2) + create_audio_input(2) + "-g 30 -sc_threshold 0";
  encode_input(input + " -output_ts_offset 1");
  encode_input(input + " -output_ts_offset 3 -ac 6", "surround.ts");
  publish_session(demux_file("in.ts surround.ts"));
  const Segments segments = encode_rendition(kSource);
  EXPECT_EQ(segments.size(), 2);
  expect_playable(segments);
}

TEST_F(IrregularInputTest, AudioFormatThatChangesAtAnOverlappingSpliceChangesAtItsKeyframe) {
  const std::string input = create_video_input(2) + create_audio_input(2) + "-g 30 -sc_threshold 0";
  encode_input(input + " -output_ts_offset 1");
  for (const int overlap_ms : {45, 67, 100, 150, 240}) {
    SCOPED_TRACE(fmt::format("overlap_ms={}", overlap_ms));
    encode_input(fmt::format("{} -output_ts_offset {}ms -ac 6", input, 3000 - overlap_ms),
                 "surround.ts");
    Pipeline channel;
    channel.publish_session(demux_file("in.ts surround.ts"));
    for (const auto& [parameters, filter] : {std::pair(kSource, "null"s), {kTranscoded, kFit}}) {
      const Segments segments = channel.encode_rendition(parameters);
      ASSERT_EQ(segments.size(), 2);
      expect_playable(segments);
      for (const auto& [index, name] : {std::pair(0, "in.ts"), {1, "surround.ts"}}) {
        const Pictures actual = decode_pictures(write_segments({segments[index]}));
        const Pictures expected = decode_pictures(name, filter);
        ASSERT_EQ(actual.size(), 30);
        // The overlap shifts the first times after the splice, so only the order is compared.
        for (std::size_t number = 0; number < actual.size(); ++number) {
          EXPECT_GE(compute_psnr(actual[number], expected.at(number)), kMinPsnr) << number;
        }
      }
    }
  }
}

TEST_F(IrregularInputTest, LowFrameRateWithBFramesIsCutAtItsKeyframes) {
  for (const int fps : {2, 3, 4, 5}) {
    SCOPED_TRACE(fmt::format("fps={}", fps));
    encode_input(create_video_input(8, std::to_string(fps)) + create_audio_input(8) +
                     fmt::format("-g {} -sc_threshold 0 -b_strategy 0", 2 * fps),
                 "in.flv");
    Pipeline channel;
    channel.publish_session(demux_file("in.flv"));
    const Segments segments = channel.encode_rendition(kSource);
    EXPECT_EQ(segments.size(), 4);
    for (const Segment& segment : segments) EXPECT_EQ(segment.media.video_frame_count(), 2 * fps);
    expect_video(demux_file("in.flv"), "in.flv");
  }
}

TEST_F(IrregularInputTest, PlaylistIsRefusedWithItsCause) {
  for (const char* head : {"#EXTM3U\n", "ffconcat version 1.0\n", "<?xml?><MPD>"}) {
    write_input("playlist", head);
    EXPECT_THAT(run_command(fmt::format("'{}' demux playlist", get_media_program())),
                testing::HasSubstr("is a playlist"));
  }
}

TEST_F(IrregularInputTest, SegmentThatEndsAtAPartBoundaryOverlapsNoDecodingTime) {
  publish_input(create_video_input(4, "25") + "-g 48 -sc_threshold 0", "in.flv");
  expect_pictures(
      decode_pictures(write_segments(encode_rendition(kTranscoded, 0, /*has_parts=*/true))),
      decode_pictures("in.flv", kFit));
}

TEST_F(IrregularInputTest, BFramesKeepTheirOrderIfOnlySomePicturesHaveTimestamps) {
  encode_input(create_video_input(3) + "-g 20 -sc_threshold 0 -b_strategy 0");
  write_input("sparse.ts", remove_timestamps(run_command("cat in.ts"), 5));
  EXPECT_NO_THROW(expect_video(demux_file("sparse.ts"), "in.ts"));
  run_ffmpeg("-i in.ts -c copy -f vob in.vob");
  EXPECT_NO_THROW(expect_video(demux_file("in.vob"), "in.ts"));
}

TEST_F(IrregularInputTest, SparseTimestampsGiveTheFrameRateIfTheSpsHasNone) {
  for (const int fps : {10, 60}) {
    encode_input(create_video_input(2, std::to_string(fps)) +
                 "-g 20 -sc_threshold 0 -b_strategy 0");
    const std::string stream = remove_timing_info(run_command("cat in.ts"), fps);
    write_input("sparse.ts", remove_timestamps(stream, 6));
    const Frames expected = demux_file("in.ts");
    const Frames frames = demux_file("sparse.ts");
    ASSERT_EQ(frames.size(), expected.size());
    for (std::size_t index = 0; index < frames.size(); ++index) {
      const pb::VideoPacket& video = expected[index].video();
      ASSERT_EQ(frames[index].video().dts(), video.dts()) << fps << ' ' << index;
      ASSERT_EQ(frames[index].video().composition_offset(), video.composition_offset()) << index;
    }
  }
}

}  // namespace
}  // namespace vmesh::test
