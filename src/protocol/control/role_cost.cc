#include "control/role_cost.h"

#include <algorithm>
#include <numeric>

#include "core/ids.h"
#include "core/rendition_cost.h"

namespace vmesh::control {
namespace {

// What a primary costs besides its encoder. It also spreads source renditions evenly.
constexpr Microcores kPrimaryOverhead = 10'000;
constexpr std::int64_t kDefaultSourceBps = 6'000'000;  // Of a channel without a ladder.

std::int64_t estimate_source_bps(const pb::ChannelConfig& config) {
  return config.renditions_size() < 2
             ? kDefaultSourceBps
             : 2 * static_cast<std::int64_t>(config.renditions(1).bitrate_bps());
}

std::int64_t estimate_bps(const pb::ChannelConfig& config, const pb::RenditionConfig& rendition) {
  return rendition.bitrate_bps() == 0 ? estimate_source_bps(config)
                                      : static_cast<std::int64_t>(rendition.bitrate_bps());
}

}  // namespace

std::vector<int> list_renditions(const pb::ChannelConfig& config) {
  std::vector<int> indexes(static_cast<std::size_t>(config.renditions_size()));
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<int> list_primary_group(const pb::ChannelRecord& record, int index) {
  const NodeId& primary_id = record.config().renditions(index).candidates(0);
  std::vector<int> indexes = list_renditions(record.config());
  std::erase_if(indexes, [&](int other_index) {
    const auto& candidates = record.config().renditions(other_index).candidates();
    return candidates.empty() || candidates[0] != primary_id;
  });
  return indexes;
}

std::uint32_t get_idle_mask(const pb::ChannelRecord& record) {
  if (record.has_idle_rendition_mask()) return record.idle_rendition_mask();
  if (record.config().transcoding() != pb::TRANSCODING_ON_DEMAND) return 0;
  return ((1U << record.config().renditions_size()) - 1) & ~1U;
}

Microcores get_rendition_cost(const pb::ChannelRecord& record, const pb::RenditionConfig& rendition,
                              bool shares_decoder) {
  if (const std::uint32_t idle_mask = get_idle_mask(record); idle_mask != 0) {
    const auto& renditions = record.config().renditions();
    const auto index = std::ranges::find(renditions, rendition.name(), &pb::RenditionConfig::name) -
                       renditions.begin();
    if ((idle_mask >> index & 1U) != 0) return kPrimaryOverhead;
  }
  const double frames_per_second =
      record.frames_per_second() > 0 ? record.frames_per_second() : kDefaultFramesPerSecond;
  const std::uint32_t cost_us =
      get_cpu_us_per_frame(rendition, shares_decoder && has_decoder(rendition));
  return kPrimaryOverhead + static_cast<Microcores>(cost_us * frames_per_second);
}

// As on a node, the lowest rendition pays for the decoder.
Microcores get_group_cost(const pb::ChannelRecord& record, const std::vector<int>& indexes) {
  Microcores cost = 0;
  for (const int index : indexes) {
    cost += get_rendition_cost(record, record.config().renditions(index), index != indexes.back());
  }
  return cost;
}

std::int64_t get_primary_uplink_bps(const pb::ChannelConfig& config,
                                    const pb::RenditionConfig& rendition) {
  return kReplicaCount * estimate_bps(config, rendition);
}

std::int64_t get_group_uplink_bps(const pb::ChannelConfig& config,
                                  const std::vector<int>& indexes) {
  std::int64_t bps = 0;
  for (const int index : indexes) bps += get_primary_uplink_bps(config, config.renditions(index));
  return bps;
}

// Any replica may feed the frames to the primaries, and every rendition to a relay.
std::int64_t get_replica_uplink_bps(const pb::ChannelConfig& config) {
  std::int64_t bps = estimate_source_bps(config);
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    bps += estimate_bps(config, rendition);
  }
  return bps;
}

}  // namespace vmesh::control
