#include "codec/media_config.h"

#include <boost/algorithm/hex.hpp>

#include "core/digest.h"
#include "core/error.h"

namespace vmesh::codec {
namespace {

constexpr std::string_view kNamePrefix = "init1-";
constexpr std::string_view kNameSuffix = ".mp4";
constexpr std::uint32_t kMaxAspectTerm = 0x7fffffff;

void check_range(std::string_view name, std::uint64_t value, std::uint64_t minimum,
                 std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error("bad_message", "the media configuration has {}={}, expected {} to {}", name, value,
              minimum, maximum);
}

void check_audio_config(const pb::AudioConfig& audio) {
  check_range("audio_specific_config_size", audio.audio_specific_config().size(), 2, 64);
  check_range("sample_rate", audio.sample_rate(), 7350, 96000);
  check_range("channel_count", audio.channel_count(), 1, 24);
}

// ISO/IEC 14496-3, GetAudioObjectType.
unsigned get_audio_object_type(const std::string& config) {
  const unsigned bits =
      static_cast<std::uint8_t>(config[0]) * 256U + static_cast<std::uint8_t>(config[1]);
  return bits >> 11U == 31 ? 32 + (bits >> 5U & 63U) : bits >> 11U;
}

}  // namespace

void check_video_config(const pb::VideoConfig& video) {
  const std::string& record = video.avc_decoder_configuration();
  check_range("avc_decoder_configuration_size", record.size(), 7, 1024);
  check_range("avc_configuration_version", static_cast<std::uint8_t>(record[0]), 1, 1);
  check_range("nal_length_size", (static_cast<std::uint8_t>(record[4]) & 3U) + 1, 4, 4);
  check_range("width", video.width(), 1, kMaxPictureSize);
  check_range("height", video.height(), 1, kMaxPictureSize);
  check_range("pixel_count", std::uint64_t{video.width()} * video.height(), 1, kMaxPixelCount);
  const pb::Display& display = video.display();
  check_range("quarter_turn_count", display.quarter_turn_count(), 0, 3);
  if (display.sample_aspect_width() == 0 && display.sample_aspect_height() == 0) return;
  check_range("sample_aspect_width", display.sample_aspect_width(), 1, kMaxAspectTerm);
  check_range("sample_aspect_height", display.sample_aspect_height(), 1, kMaxAspectTerm);
}

void check_media_config(const pb::MediaConfig& config) {
  if (!config.has_video() && !config.has_audio()) {
    throw Error("bad_message", "the media configuration has no track, expected H.264 or AAC");
  }
  if (config.has_video()) check_video_config(config.video());
  if (config.has_audio()) check_audio_config(config.audio());
}

std::string format_codecs(const pb::MediaConfig& config) {
  std::string codecs;
  if (config.has_video()) {
    codecs = "avc1." + encode_hex(config.video().avc_decoder_configuration().substr(1, 3));
  }
  if (config.has_audio()) {
    codecs += fmt::format("{}mp4a.40.{}", codecs.empty() ? "" : ",",
                          get_audio_object_type(config.audio().audio_specific_config()));
  }
  return codecs;
}

std::string format_initialization_name(const pb::MediaConfig& config) {
  return fmt::format("{}{}{}", kNamePrefix, encode_hex(config.SerializeAsString()), kNameSuffix);
}

std::optional<pb::MediaConfig> parse_initialization_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix) || !name.ends_with(kNameSuffix)) return std::nullopt;
  const std::string token(
      name.substr(kNamePrefix.size(), name.size() - kNamePrefix.size() - kNameSuffix.size()));
  pb::MediaConfig config;
  try {
    if (!config.ParseFromString(boost::algorithm::unhex(token))) return std::nullopt;
    check_media_config(config);
  } catch (const std::exception&) {
    return std::nullopt;
  }
  config.DiscardUnknownFields();
  return format_initialization_name(config) == name ? std::optional(config) : std::nullopt;
}

}  // namespace vmesh::codec
