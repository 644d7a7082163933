#include "control/channel_request.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/setting_names.h"
#include "core/channel.h"
#include "core/error.h"
#include "core/rendition_cost.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxBodyBytes = 16 << 10;
constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxLadderSize = 8;
constexpr std::uint64_t kMinBitrateBps = 1000;
constexpr std::uint64_t kMaxBitrateBps = 100'000'000;
constexpr std::uint64_t kMaxCpuUsPerFrame = 1'000'000;
constexpr double kMaxRetentionSeconds = 7 * 24 * 3600;
// A node's default `retention` may exceed that. Sums of times stay far from an overflow.
constexpr std::uint64_t kMaxStoredRetentionMs = Duration::max() / 4 / 1ms;
constexpr std::uint32_t kMaxMinViewerCount = 1'000'000'000;
constexpr std::size_t kMaxQuotedLength = 80;
constexpr std::string_view kDefaultLadder = R"([
    {"name": "720p", "bitrate_bps": 3000000, "cpu_us_per_frame": 16000},
    {"name": "480p", "bitrate_bps": 1500000, "cpu_us_per_frame": 8000},
    {"name": "360p", "bitrate_bps": 750000, "cpu_us_per_frame": 5000}])";
// The costs include decoding 1080p.
constexpr std::string_view kDefaultH264Ladder = R"([
    {"name": "720p", "bitrate_bps": 3000000, "cpu_us_per_frame": 24000},
    {"name": "480p", "bitrate_bps": 1500000, "cpu_us_per_frame": 15000},
    {"name": "360p", "bitrate_bps": 750000, "cpu_us_per_frame": 12000}])";
constexpr std::uint32_t kMinPictureSize = 16;
constexpr std::uint32_t kMaxPictureSize = 4096;

// Returns a bounded ASCII rendering of `value` for an error message.
std::string format_value(const Json& value) {
  if (value.is_structured()) return value.type_name();
  return value.dump(-1, ' ', true, Json::error_handler_t::replace).substr(0, kMaxQuotedLength);
}

const Json& get_field(const Json& object, const char* key) {
  static const Json missing_value;
  return object.contains(key) ? object[key] : missing_value;
}

void check_object(const Json& value, const char* code, std::string_view location,
                  const std::vector<std::string_view>& keys) {
  if (!value.is_object()) {
    throw Error(code, "{}={}, expected an object", location, format_value(value));
  }
  for (const auto& item : value.items()) {
    if (std::ranges::find(keys, item.key()) == keys.end()) {
      throw Error(code, "{} has the unknown field {}, expected only {}", location,
                  format_value(item.key()), fmt::join(keys, ", "));
    }
  }
}

std::uint64_t get_integer(const Json& entry, std::size_t index, const char* key,
                          std::uint64_t minimum, std::uint64_t maximum) {
  const Json& value = get_field(entry, key);
  if (!value.is_number_unsigned() || value < minimum || value > maximum) {
    throw Error("bad_ladder", "ladder[{}].{}={}, expected an integer from {} to {}", index, key,
                format_value(value), minimum, maximum);
  }
  return value.get<std::uint64_t>();
}

bool is_valid_picture_size(std::uint32_t size) {
  return size >= kMinPictureSize && size <= kMaxPictureSize && size % 2 == 0;
}

// The name of an H.264 rendition starts with its size: "720p" (16:9) or "720x1280".
void set_picture_size(pb::RenditionConfig& rendition) {
  static const std::regex pattern("(?:([0-9]{1,4})x([0-9]{1,4})|([0-9]{1,4})p)(?:[_-].*)?");
  if (std::smatch match; std::regex_match(rendition.name(), match, pattern)) {
    const int height = std::stoi(match[match[3].matched ? 3 : 2]);
    rendition.set_height(height);
    rendition.set_width(match[1].matched ? std::stoi(match[1]) : (height * 8 + 4) / 9 * 2);
  }
  for (const std::uint32_t size : {rendition.width(), rendition.height()}) {
    if (is_valid_picture_size(size)) continue;
    throw Error("bad_ladder",
                "name={} with codec=h264, expected HEIGHTp or WIDTHxHEIGHT with even sizes from {} "
                "to {}",
                rendition.name(), kMinPictureSize, kMaxPictureSize);
  }
}

// Follows the lines through the default ladders' costs: in pixels for H.264, and else in bitrate.
std::uint64_t estimate_cpu_us_per_frame(const pb::RenditionConfig& rendition, pb::Codec codec) {
  if (codec == pb::CODEC_H264) {
    return kDecoderCpuUsPerFrame + rendition.width() * rendition.height() * 10 / 576;
  }
  return rendition.bitrate_bps() * 16 / 3000;
}

std::vector<pb::RenditionConfig> parse_ladder(const Json& ladder, pb::Codec codec) {
  if (!ladder.is_array()) {
    throw Error("bad_ladder", "ladder={}, expected an array", format_value(ladder));
  }
  if (ladder.size() > kMaxLadderSize) {
    throw Error("bad_ladder", "ladder has {} entries, expected at most {}", ladder.size(),
                kMaxLadderSize);
  }
  std::vector<pb::RenditionConfig> renditions;
  std::set<std::string> names = {std::string(kSourceRenditionName)};
  for (std::size_t index = 0; index < ladder.size(); ++index) {
    const Json& entry = ladder[index];
    check_object(entry, "bad_ladder", fmt::format("ladder[{}]", index),
                 {"name", "bitrate_bps", "cpu_us_per_frame"});
    const Json& name = get_field(entry, "name");
    if (!name.is_string() || !is_valid_name(name.get<std::string>())) {
      throw Error("bad_ladder", "ladder[{}].name={}, expected a name that matches {}", index,
                  format_value(name), kNamePattern);
    }
    if (!names.insert(name.get<std::string>()).second) {
      throw Error("bad_ladder", "ladder[{}].name={}, expected a unique name other than \"source\"",
                  index, format_value(name));
    }
    pb::RenditionConfig& rendition = renditions.emplace_back();
    rendition.set_name(name.get<std::string>());
    rendition.set_bitrate_bps(
        get_integer(entry, index, "bitrate_bps", kMinBitrateBps, kMaxBitrateBps));
    if (codec == pb::CODEC_H264) set_picture_size(rendition);
    rendition.set_cpu_us_per_frame(static_cast<std::uint32_t>(
        entry.contains("cpu_us_per_frame")
            ? get_integer(entry, index, "cpu_us_per_frame", 0, kMaxCpuUsPerFrame)
            : estimate_cpu_us_per_frame(rendition, codec)));
  }
  std::ranges::stable_sort(renditions, std::greater(), &pb::RenditionConfig::bitrate_bps);
  return renditions;
}

pb::Codec parse_codec(const Json& value) {
  if (value.is_null()) return pb::CODEC_SYNTHETIC;
  const auto codec = value.is_string() ? parse_codec_name(value.get<std::string>()) : std::nullopt;
  if (codec) return *codec;
  throw Error("bad_request", R"(codec={}, expected "synthetic" or "h264")", format_value(value));
}

// Returns 0, which selects the cluster's default, for null.
std::uint64_t parse_retention_ms(const Json& value) {
  if (value.is_null()) return 0;
  if (!value.is_number() || value < 1 || value > kMaxRetentionSeconds) {
    throw Error("bad_request", "retention_s={}, expected a number from 1 to {}",
                format_value(value), kMaxRetentionSeconds);
  }
  return from_seconds(value.get<double>()) / 1ms;
}

// Returns `fields` and the names of the settings.
std::vector<std::string_view> list_fields(std::vector<std::string_view> fields) {
  fields.insert(fields.end(), kSettingNames.begin(), kSettingNames.end());
  return fields;
}

Json parse_body(std::string_view body, const std::vector<std::string_view>& keys) {
  if (body.size() > kMaxBodyBytes) {
    throw Error("bad_request", "body has {} bytes, expected at most {}", body.size(),
                kMaxBodyBytes);
  }
  const auto check_depth = [](int depth, Json::parse_event_t, const Json&) {
    if (depth <= kMaxDepth) return true;
    throw Error("bad_request", "body is nested more than {} levels deep", kMaxDepth);
  };
  Json request = Json::parse(body, check_depth, false);
  if (request.is_discarded()) throw Error("bad_request", "body is not valid JSON");
  check_object(request, "bad_request", "body", keys);
  return request;
}

bool parse_flag(const Json& request, const char* name) {
  const Json& value = get_field(request, name);
  if (!value.is_null() && !value.is_boolean()) {
    throw Error("bad_request", "{}={}, expected true or false", name, format_value(value));
  }
  return value.is_boolean() && value.get<bool>();
}

// Returns the index in `names` of the field `key`, or 0 for null.
template <typename Enum>
Enum parse_choice(const Json& request, const char* key, std::span<const std::string_view> names) {
  const Json& value = get_field(request, key);
  if (value.is_null()) return Enum{};
  const auto name = std::ranges::find(names, value.is_string() ? value.get<std::string>() : "");
  if (name != names.end()) return static_cast<Enum>(name - names.begin());
  throw Error("bad_request", "{}={}, expected one of {}", key, format_value(value), names);
}

// Returns 0, which selects the default, for null.
std::uint32_t parse_min_viewers(const Json& value) {
  if (value.is_null()) return 0;
  if (!value.is_number_unsigned() || value < 1 || value > kMaxMinViewerCount) {
    throw Error("bad_request", "transcode_min_viewers={}, expected an integer from 1 to {}",
                format_value(value), kMaxMinViewerCount);
  }
  return value.get<std::uint32_t>();
}

// Sets what an update may change. A field that is missing or null selects its default.
void parse_settings(const Json& request, pb::ChannelConfig& config) {
  config.set_priority(parse_choice<pb::Priority>(request, "priority", kPriorityNames));
  config.set_transcoding(parse_choice<pb::Transcoding>(request, "transcoding", kTranscodingNames));
  config.set_transcode_min_viewers(parse_min_viewers(get_field(request, "transcode_min_viewers")));
  config.set_playback(parse_choice<pb::Playback>(request, "playback", kPlaybackNames));
  config.set_suspended(parse_flag(request, "suspended"));
  config.set_record(parse_flag(request, "record"));
  config.set_low_latency(parse_flag(request, "low_latency"));
  const bool is_h264 = config.codec() == pb::CODEC_H264;
  config.add_renditions()->set_name(std::string(kSourceRenditionName));
  const Json& ladder = get_field(request, "ladder");
  const bool uses_default = ladder.is_null() || (ladder.is_array() && ladder.empty());
  const std::string_view default_ladder = is_h264 ? kDefaultH264Ladder : kDefaultLadder;
  for (const pb::RenditionConfig& rendition :
       uses_default ? parse_ladder(Json::parse(default_ladder), config.codec())
                    : parse_ladder(ladder, config.codec())) {
    *config.add_renditions() = rendition;
  }
}

}  // namespace

bool is_valid_ladder(const Ladder& ladder, pb::Codec codec) {
  std::set<std::string> names;
  const auto is_valid_rendition = [&](const pb::RenditionConfig& rendition) {
    const bool is_source = names.empty();
    const bool has_size = !is_source && codec == pb::CODEC_H264;
    return is_valid_name(rendition.name()) && names.insert(rendition.name()).second &&
           is_source == (rendition.name() == kSourceRenditionName) &&
           (is_source || rendition.bitrate_bps() >= kMinBitrateBps) &&
           rendition.bitrate_bps() <= kMaxBitrateBps &&
           rendition.cpu_us_per_frame() <= kMaxCpuUsPerFrame &&
           (!has_size || (is_valid_picture_size(rendition.width()) &&
                          is_valid_picture_size(rendition.height())));
  };
  return std::ranges::all_of(ladder, is_valid_rendition) && names.size() <= kMaxLadderSize + 1;
}

bool has_valid_settings(const pb::ChannelConfig& config) {
  const auto is_valid_retention = [](const auto& message) {
    return message.retention_ms() <= kMaxStoredRetentionMs;
  };
  return pb::Codec_IsValid(config.codec()) && pb::Priority_IsValid(config.priority()) &&
         pb::Transcoding_IsValid(config.transcoding()) && pb::Playback_IsValid(config.playback()) &&
         is_valid_retention(config) && std::ranges::all_of(config.archives(), is_valid_retention) &&
         is_valid_ladder(config.renditions(), config.codec()) &&
         is_valid_ladder(config.pending_renditions(), config.codec()) &&
         config.setting_stamps_size() <= std::ssize(kSettings);
}

void check_rotation_request(std::string_view body) {
  if (!body.empty()) parse_body(body, {"idempotency_key"});
}

ChannelUpdate parse_update_request(std::string_view body, pb::Codec codec) {
  const Json request = parse_body(body, list_fields({}));
  // Their defaults grant access, and a client may serialize an unset field as null.
  for (const char* name : {"playback", "suspended"}) {
    if (request.contains(name) && request.at(name).is_null()) {
      throw Error("bad_request", "{}=null, expected a value; omit the field to keep its setting",
                  name);
    }
  }
  ChannelUpdate update;
  update.values.set_codec(codec);
  parse_settings(request, update.values);
  for (const Setting setting : kSettings) {
    if (request.contains(kSettingNames.at(setting))) update.settings.push_back(setting);
  }
  return update;
}

pb::ChannelConfig parse_channel_request(std::string_view body) {
  const Json request = parse_body(
      body, list_fields({"channel", "codec", "divergent", "retention_s", "idempotency_key"}));

  const Json& name = get_field(request, "channel");
  if (!name.is_string()) {
    throw Error("bad_request", "channel={}, expected a string", format_value(name));
  }
  check_name("channel", name.get<std::string>());

  pb::ChannelConfig config;
  config.set_name(name.get<std::string>());
  config.set_divergent(parse_flag(request, "divergent"));
  config.set_codec(parse_codec(get_field(request, "codec")));
  config.set_retention_ms(parse_retention_ms(get_field(request, "retention_s")));
  parse_settings(request, config);
  return config;
}

}  // namespace vmesh::control
