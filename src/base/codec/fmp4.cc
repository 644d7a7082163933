#include "codec/fmp4.h"

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <limits>
#include <numeric>

#include "codec/display.h"
#include "codec/fmp4_constants.h"
#include "codec/media_config.h"
#include "core/big_endian.h"

namespace vmesh::codec {
namespace {

constexpr std::uint32_t kFixedPointOne = 0x10000;
constexpr std::uint32_t kVersionOne = 1U << 24U;  // In a full box's first word, before its flags.

using Integers = std::initializer_list<std::int64_t>;

std::string encode_integers(Integers values, std::size_t size) {
  std::string bytes;
  for (const std::int64_t value : values) append_big_endian(bytes, value, size);
  return bytes;
}
std::string encode_u8(Integers values) { return encode_integers(values, 1); }
std::string encode_u16(Integers values) { return encode_integers(values, 2); }
std::string encode_u32(Integers values) { return encode_integers(values, 4); }
std::string encode_u64(Integers values) { return encode_integers(values, 8); }

std::string create_box(const char* type, const std::string& content) {
  return encode_u32({std::ssize(content) + kBoxHeaderSize}) + type + content;
}

std::string encode_matrix(const pb::Display& display) {
  std::string bytes;
  for (const std::int32_t value : create_display_matrix(display)) bytes += encode_u32({value});
  return bytes;
}

std::string create_aspect_ratio(const pb::Display& display) {
  if (display.sample_aspect_width() == 0) return {};
  return create_box("pasp",
                    encode_u32({display.sample_aspect_width(), display.sample_aspect_height()}));
}

std::string create_video_entry(const pb::VideoConfig& video) {
  constexpr std::int64_t kResolution = 72 * std::int64_t{kFixedPointOne};
  const std::string compressor_name(32, '\0');
  return create_box(
      "avc1", encode_u32({0, 1, 0, 0, 0, 0}) + encode_u16({video.width(), video.height()}) +
                  encode_u32({kResolution, kResolution, 0}) + encode_u16({1}) + compressor_name +
                  encode_u16({24, -1}) + create_box("avcC", video.avc_decoder_configuration()) +
                  create_aspect_ratio(video.display()));
}

// An ISO/IEC 14496-1 descriptor of less than 128 bytes.
std::string create_descriptor(std::uint8_t tag, const std::string& content) {
  return encode_u8({tag, std::ssize(content)}) + content;
}

std::string create_audio_entry(const pb::AudioConfig& audio) {
  const std::string decoder_config =  // MPEG-4 audio, with an unknown buffer size and bitrate.
      create_descriptor(4, encode_u8({0x40, 0x15, 0, 0, 0}) + encode_u32({0, 0}) +
                               create_descriptor(5, audio.audio_specific_config()));
  const std::string stream = create_descriptor(
      3, encode_u8({0, 0, 0}) + decoder_config + create_descriptor(6, encode_u8({2})));
  const std::uint32_t rate = audio.sample_rate() < kFixedPointOne ? audio.sample_rate() : 0;
  return create_box("mp4a", encode_u32({0, 1, 0, 0}) +
                                encode_u16({audio.channel_count(), 16, 0, 0, rate, 0}) +
                                create_box("esds", encode_u32({0}) + stream));
}

struct Track {
  std::uint32_t id = 0;
  std::int64_t timescale = 0;
  pb::VideoConfig video;
  std::string sample_entry;
};

std::string create_media_information(const Track& track) {
  const std::string header = track.id == kVideoTrackId ? create_box("vmhd", encode_u32({1, 0, 0}))
                                                       : create_box("smhd", encode_u32({0, 0}));
  const std::string references =
      create_box("dref", encode_u32({0, 1}) + create_box("url ", encode_u32({1})));
  const std::string tables =
      create_box("stsd", encode_u32({0, 1}) + track.sample_entry) +
      create_box("stts", encode_u32({0, 0})) + create_box("stsc", encode_u32({0, 0})) +
      create_box("stsz", encode_u32({0, 0, 0})) + create_box("stco", encode_u32({0, 0}));
  return create_box("minf", header + create_box("dinf", references) + create_box("stbl", tables));
}

std::string create_track(const Track& track) {
  constexpr std::uint32_t kEnabledInMovie = 3;
  constexpr std::uint32_t kUndeterminedLanguage = 0x55c4;
  const bool is_video = track.id == kVideoTrackId;
  const long width = std::lround(std::min(get_stretched_size(track.video).width, 65535.0));
  const std::string header =
      create_box("tkhd", encode_u32({kEnabledInMovie, 0, 0, track.id, 0, 0, 0, 0}) +
                             encode_u16({0, 0, is_video ? 0 : 0x100, 0}) +
                             encode_matrix(track.video.display()) +
                             encode_u16({width, 0, track.video.height(), 0}));
  const std::string media_header = create_box(
      "mdhd", encode_u32({0, 0, 0, track.timescale, 0}) + encode_u16({kUndeterminedLanguage, 0}));
  const std::string handler = create_box("hdlr", encode_u32({0, 0}) + (is_video ? "vide" : "soun") +
                                                     encode_u32({0, 0, 0}) + encode_u8({0}));
  return create_box("trak", header + create_box("mdia", media_header + handler +
                                                            create_media_information(track)));
}

std::string create_track_fragment(std::uint32_t track_id, const pb::SampleTable& table,
                                  std::int64_t data_offset) {
  constexpr std::uint32_t kBaseIsMoofWithDefaultFlags = 0x020020;
  constexpr std::uint32_t kOffsetDurationsAndSizes = 0x301;
  constexpr std::uint32_t kFlagsAndCompositionOffsets = 0xc00;
  if (table.sizes().empty()) return {};
  const bool is_video = track_id == kVideoTrackId;
  std::string run = encode_u32(
      {kOffsetDurationsAndSizes | (is_video ? kVersionOne | kFlagsAndCompositionOffsets : 0),
       table.sizes_size(), data_offset});
  for (int index = 0; index < table.sizes_size(); ++index) {
    run += encode_u32({table.durations(index), table.sizes(index)});
    if (!is_video) continue;
    const bool is_keyframe =
        std::ranges::binary_search(table.keyframe_indexes(), static_cast<std::uint32_t>(index));
    run += encode_u32(
        {is_keyframe ? kSyncSampleFlags : kNonSyncSampleFlags, table.composition_offsets(index)});
  }
  return create_box(
      "traf",
      create_box("tfhd", encode_u32({kBaseIsMoofWithDefaultFlags, track_id, kSyncSampleFlags})) +
          create_box("tfdt", encode_u32({kVersionOne}) + encode_u64({table.first_time()})) +
          create_box("trun", run));
}

}  // namespace

std::string create_initialization_segment(const pb::MediaConfig& config) {
  std::string tracks;
  std::string defaults;
  const auto add_track = [&](const Track& track) {
    tracks += create_track(track);
    defaults += create_box("trex", encode_u32({0, track.id, 1, 0, 0, 0}));
  };
  if (const pb::VideoConfig& video = config.video(); config.has_video()) {
    add_track({kVideoTrackId, kTicksPerSecond, video, create_video_entry(video)});
  }
  if (const pb::AudioConfig& audio = config.audio(); config.has_audio()) {
    add_track({kAudioTrackId, audio.sample_rate(), {}, create_audio_entry(audio)});
  }
  const std::string header = create_box(
      "mvhd", encode_u32({0, 0, 0, kTicksPerSecond, 0, kFixedPointOne, 0x01000000, 0, 0}) +
                  encode_matrix({}) + encode_u32({0, 0, 0, 0, 0, 0, kAudioTrackId + 1}));
  return create_box("ftyp", "iso6" + encode_u32({0}) + "iso6mp41") +
         create_box("moov", header + tracks + create_box("mvex", defaults));
}

std::string create_fragment_header(std::uint64_t index, const pb::SampleTable& video,
                                   const pb::SampleTable& audio) {
  const std::int64_t video_size = get_total_size(video);
  const auto create_moof = [&](std::int64_t data_offset) {
    return create_box("moof",
                      create_box("mfhd", encode_u32({0, static_cast<std::uint32_t>(index + 1)})) +
                          create_track_fragment(kVideoTrackId, video, data_offset) +
                          create_track_fragment(kAudioTrackId, audio, data_offset + video_size));
  };
  return create_moof(std::ssize(create_moof(0)) + kBoxHeaderSize) +
         encode_u32({kBoxHeaderSize + video_size + get_total_size(audio)}) + "mdat";
}

// As in "Carriage of ID3 Timed Metadata in CMAF": an empty value, and an unknown duration.
std::string create_event_message(const pb::TimedMetadata& metadata) {
  constexpr std::uint32_t kUnknownDuration = 0xffffffff;
  return create_box("emsg",
                    encode_u32({kVersionOne, kTicksPerSecond}) + encode_u64({metadata.time()}) +
                        encode_u32({kUnknownDuration, metadata.number()}) +
                        "https://aomedia.org/emsg/ID3" + encode_u8({0, 0}) + metadata.id3_tag());
}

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

void fit_decoding_times(pb::SampleTable& video, std::int64_t start_time, std::int64_t end_time) {
  const pb::SampleTable original = video;
  const std::int64_t total_duration =
      original.last_time() + *original.durations().rbegin() - original.first_time();
  video.clear_sizes();
  video.clear_durations();
  std::int64_t elapsed = 0;
  for (int index = 0; index < original.sizes_size(); ++index) {
    add_sample(video, start_time + (end_time - start_time) * elapsed / total_duration,
               original.sizes(index), 0);
    const std::int64_t presentation_time =
        original.first_time() + elapsed + original.composition_offsets(index);
    video.set_composition_offsets(index,
                                  static_cast<std::int32_t>(presentation_time - video.last_time()));
    elapsed += original.durations(index);
  }
  video.set_durations(video.durations_size() - 1, clamp_duration(end_time - video.last_time()));
}

std::uint32_t get_total_size(const pb::SampleTable& table) {
  return std::accumulate(table.sizes().begin(), table.sizes().end(), std::uint32_t{0});
}

}  // namespace vmesh::codec
