#include "control/channel_update.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <tuple>

#include "core/digest.h"

namespace vmesh::control {
namespace {

void request_ladder(Ladder ladder, pb::ChannelConfig& config) {
  const auto get_output = [](const pb::RenditionConfig& rendition) {
    return std::tuple(rendition.name(), rendition.bitrate_bps(), rendition.cpu_us_per_frame());
  };
  if (std::ranges::equal(ladder, config.renditions(), {}, get_output, get_output)) ladder.Clear();
  for (pb::RenditionConfig& rendition : ladder) {
    rendition.clear_candidates();
    rendition.clear_handover();
  }
  *config.mutable_pending_renditions() = std::move(ladder);
}

}  // namespace

const Ladder& get_requested_ladder(const pb::ChannelConfig& config) {
  return config.pending_renditions().empty() ? config.renditions() : config.pending_renditions();
}

bool get_requested_low_latency(const pb::ChannelConfig& config) {
  return config.has_pending_low_latency() ? config.pending_low_latency() : config.low_latency();
}

bool has_pending_settings(const pb::ChannelConfig& config) {
  return !config.pending_renditions().empty() || config.has_pending_low_latency();
}

void apply_pending_settings(pb::ChannelConfig& config) {
  *config.mutable_renditions() = Ladder(get_requested_ladder(config));
  config.set_low_latency(get_requested_low_latency(config));
  config.clear_pending_renditions();
  config.clear_pending_low_latency();
}

void copy_setting(const pb::ChannelConfig& source, pb::ChannelConfig& destination,
                  Setting setting) {
  switch (setting) {
    case pb::SettingStamp::SETTING_PRIORITY:
      return destination.set_priority(source.priority());
    case pb::SettingStamp::SETTING_TRANSCODING:
      return destination.set_transcoding(source.transcoding());
    case pb::SettingStamp::SETTING_TRANSCODE_MIN_VIEWERS:
      return destination.set_transcode_min_viewers(source.transcode_min_viewers());
    case pb::SettingStamp::SETTING_PLAYBACK:
      return destination.set_playback(source.playback());
    case pb::SettingStamp::SETTING_SUSPENDED:
      return destination.set_suspended(source.suspended());
    case pb::SettingStamp::SETTING_RECORD:
      return destination.set_record(source.record());
    case pb::SettingStamp::SETTING_LADDER:
      // An earlier channel with this name may have had another codec.
      if (source.codec() == destination.codec())
        request_ladder(get_requested_ladder(source), destination);
      return;
    case pb::SettingStamp::SETTING_LOW_LATENCY:
      destination.set_pending_low_latency(get_requested_low_latency(source));
      if (destination.pending_low_latency() == destination.low_latency())
        destination.clear_pending_low_latency();
      return;
    default:
      return;
  }
}

void copy_settings(const pb::ChannelConfig& source, pb::ChannelConfig& destination) {
  for (const Setting setting : kSettings) copy_setting(source, destination, setting);
  *destination.mutable_setting_stamps() = source.setting_stamps();
}

void apply_update(const ChannelUpdate& update, pb::ChannelConfig& config) {
  for (const Setting setting : update.settings) {
    copy_setting(update.values, config, setting);
    find_or_add_stamp(config, setting).clear_stamp();
  }
}

std::string compute_etag(const pb::ChannelConfig& config) {
  std::string stamps;
  for (const Setting setting : kSettings) {
    const auto [time_ms, version] = get_setting_stamp(config, setting);
    stamps += fmt::format("{}/{},", time_ms, version);
  }
  return fmt::format("\"{:016x}\"", compute_hash(config.name() + stamps));
}

bool matches_etag(std::string_view if_match, const pb::ChannelConfig& config) {
  if (if_match.empty() || if_match == "*") return true;
  std::vector<std::string> tags;
  boost::split(tags, if_match, [](char character) {
    return character == ',' || character == ' ' || character == '\t';
  });
  return std::ranges::count(tags, compute_etag(config)) > 0;
}

}  // namespace vmesh::control
