#include "control/channel_json.h"

#include <fmt/chrono.h>

#include "control/channel_update.h"
#include "control/setting_names.h"
#include "core/channel.h"
#include "core/channel_settings.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

// Returns null for 0, which means unknown.
template <typename Number>
Json convert_measurement(Number value) {
  return value == 0 ? Json() : Json(value);
}

}  // namespace

Json describe_settings(const pb::ChannelConfig& config) {
  Json settings;
  Json& ladder = settings["ladder"] = Json::array();
  for (const pb::RenditionConfig& rendition : get_requested_ladder(config)) {
    if (rendition.name() == kSourceRenditionName) continue;
    Json& entry = ladder.emplace_back();
    entry["name"] = rendition.name();
    entry["bitrate_bps"] = rendition.bitrate_bps();
    entry["cpu_us_per_frame"] = rendition.cpu_us_per_frame();
  }
  Json& pending = settings["pending"] = Json::array();
  if (!config.pending_renditions().empty()) pending.push_back("ladder");
  if (config.has_pending_low_latency()) pending.push_back("low_latency");
  settings["channel"] = config.name();
  settings["codec"] = get_codec_name(config.codec());
  settings["divergent"] = config.divergent();
  settings["retention_s"] = to_seconds(get_retention(config));
  settings["priority"] = kPriorityNames.at(config.priority());
  settings["transcoding"] = kTranscodingNames.at(config.transcoding());
  settings["transcode_min_viewers"] = get_transcode_min_viewers(config);
  settings["playback"] = kPlaybackNames.at(config.playback());
  settings["suspended"] = config.suspended();
  settings["record"] = config.record();
  settings["low_latency"] = get_requested_low_latency(config);
  settings["etag"] = compute_etag(config);
  return settings;
}

Json describe_input(const pb::InputStatus& input) {
  const std::int64_t start_ms = input.start_unix_time_ms();
  return {{"bitrate_bps", std::uint64_t{input.bitrate_kbps()} * 1000},
          {"fps", convert_measurement(input.fps())},
          {"width", convert_measurement(input.width())},
          {"height", convert_measurement(input.height())},
          {"gop_s", convert_measurement(input.gop_ms() / 1000.0)},
          {"lag_s", input.lag_ms() / 1000.0},
          {"started_at",
           fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(start_ms / 1000), start_ms % 1000)}};
}

}  // namespace vmesh::control
