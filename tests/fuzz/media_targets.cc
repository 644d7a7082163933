// The parsers of real broadcasters' input.

#include "codec/fmp4.h"
#include "codec/media_config.h"
#include "core/big_endian.h"
#include "fuzz/targets.h"
#include "ingest/cue_step.h"
#include "ingest/media_segmenter.h"
#include "rtmp/translator.h"
#include "source/id3.h"
#include "source/publish_address.h"
#include "support/media_frames.h"
#include "support/media_samples.h"
#include "support/splice_sections.h"

namespace vmesh::test {
namespace {

using Seeds = std::vector<std::string>;

constexpr std::size_t kRtmpHandshakeSize = 1 + 2 * rtmp::kHandshakeSize;

// `input` follows the handshake.
void run_rtmp(std::string_view input) {
  static const std::string handshake = create_rtmp_opening().substr(0, kRtmpHandshakeSize);
  rtmp::Translator translator(1);
  pb::FrameState state;
  std::string output;
  for (std::string_view bytes : {std::string_view(handshake), input}) {
    std::optional<net::FramedMessage> message;
    while ((message = translator.parse_message(bytes, output)) || translator.has_yielded()) {
      if (!message) continue;
      if (message->type == ingest::kHello) translator.encode_message(ingest::kReady, "", output);
      if (message->type != ingest::kFrame) continue;
      state =
          ingest::add_media_frame(state, message->body.substr(ingest::kFrameIndexSize), 0).after;
      translator.encode_message(ingest::kAck, ingest::encode_frame_index(state.next_frame_index()),
                                output);
    }
  }
  std::ignore = translator.finish_input();
}

Seeds create_rtmp_seeds() {
  const std::string commands = create_rtmp_opening().substr(kRtmpHandshakeSize);
  return {commands + create_rtmp_media(3), commands + create_rtmp_media(3, 0xffffe0)};
}

void append_record(std::string& input, std::string_view record) {
  append_big_endian(input, record.size(), 1);
  input += record;
}

// Each packet is a kind, half of its time, a size and its bytes.
void run_normalizer(std::string_view input) {
  source::Normalizer normalizer(source::kMpegTsWrapPeriod);
  pb::FrameState state;
  for (ByteReader reader(input, "the input"); !reader.get_rest().empty();) {
    const std::uint64_t kind = reader.read_integer(1);
    const auto time = source::Ticks{reader.read_integer(4)} * 2;
    const std::string_view bytes = reader.read_bytes(reader.read_integer(1));
    if (kind % 4 == 0) normalizer.set_video_configuration(bytes);
    if (kind % 4 == 1) normalizer.set_audio_configuration(bytes);
    if (kind % 4 == 2) normalizer.add_video(bytes, time, static_cast<int>(kind / 4) * 3000);
    if (kind % 4 == 3) normalizer.add_audio(bytes, time);
    if (reader.get_rest().empty()) normalizer.finish();
    while (const auto frame = normalizer.pop_frame()) {
      state = ingest::add_media_frame(state, frame->SerializeAsString(), 0).after;
    }
  }
}

Seeds create_normalizer_seeds() {
  std::string input;
  const auto add_packet = [&](int kind, std::uint64_t time, std::string_view bytes) {
    append_big_endian(input, kind, 1);
    append_big_endian(input, time / 2, 4);
    append_record(input, bytes);
  };
  add_packet(1, 0, kAac44100);
  for (std::uint64_t index = 0; index < 4; ++index) {
    add_packet(3, index * 2090, "sound");
    add_packet(2, index * 3000, create_picture(index % 3 == 0, kSps1920x1080));
  }
  return {input};
}

// Each record is a size and the payload of a native H.264 FRAME.
void run_media_frames(std::string_view input) {
  pb::FrameState state;
  for (ByteReader reader(input, "the input"); !reader.get_rest().empty();) {
    state = ingest::add_media_frame(state, reader.read_bytes(reader.read_integer(1)), 0).after;
  }
}

Seeds create_media_frame_seeds() {
  std::string input;
  for (std::int64_t index = 0; index < 5; ++index) {
    append_record(input,
                  create_video_frame(index * 60'000, 60'000, index % 3 == 0).SerializeAsString());
  }
  return {input};
}

// Each record is a size and an ID3 tag, or an SCTE-35 section between its length and its CRC. Each
// arrives with a keyframe.
void run_signals(std::string_view input) {
  pb::FrameState state;
  const pb::CueIds ids;
  std::int64_t time = 0;
  for (ByteReader reader(input, "the input"); !reader.get_rest().empty(); time += 45'000) {
    const std::string bytes(reader.read_bytes(reader.read_integer(1)));
    pb::MediaFrame frame = create_video_frame(time, 45'000, /*keyframe=*/true);
    pb::InputSignal& signal = *frame.add_signals();
    bytes.starts_with("ID3") ? signal.set_id3_tag(bytes)
                             : signal.set_scte35_section(seal_section(bytes));
    signal.set_timestamp(time);
    ingest::CueStep step(state, ids, {}, /*is_enabled=*/true);
    const ingest::FrameStates states =
        ingest::add_media_frame(state, frame.SerializeAsString(), 0,
                                std::bind_front(&ingest::CueStep::begin_media_frame, &step));
    const bool begins_segment = states.before || state.segment_frame_count() == 0;
    state = states.after;
    pb::Frame record;
    step.finish_frame(begins_segment, state, record);
    if (step.get_accepted_count() == 0) throw Error("bad_message", "the signal was skipped");
  }
}

Seeds create_signal_seeds() {
  std::string input;
  for (const std::string& section : {create_insert({.time = 90'000, .duration = 90'000}),
                                     create_time_signal({}, create_segmentation(2, 0x34, 900'000)),
                                     create_time_signal(200'000, create_segmentation(2, 0x35)),
                                     create_cancellation(1), create_insert({.is_out = false})}) {
    append_record(input, section.substr(3, section.size() - 7));
  }
  append_record(input, source::create_text_tag("id", "text"));
  return {input};
}

void run_address(std::string_view input) {
  if (input.starts_with("live")) {
    std::ignore = source::parse_rtmp_path(input);
  } else if (const auto config = codec::parse_initialization_name(input)) {
    std::ignore = codec::create_initialization_segment(*config) + codec::format_codecs(*config);
  } else {
    std::ignore = source::parse_srt_stream_id(input);
  }
}

Seeds create_address_seeds() {
  return {"live/final?key=a%41", "#!::r=final,m=publish,s=a%41",
          codec::format_initialization_name(create_media_config())};
}

}  // namespace

std::vector<FuzzTarget> get_media_fuzz_targets() {
  return {{"rtmp", run_rtmp, create_rtmp_seeds},
          {"normalizer", run_normalizer, create_normalizer_seeds},
          {"media_frames", run_media_frames, create_media_frame_seeds},
          {"signals", run_signals, create_signal_seeds},
          {"address", run_address, create_address_seeds}};
}

}  // namespace vmesh::test
