#pragma once

// What a channel's roles need of a node's CPU and uplink while the channel is on air.

#include <cstdint>
#include <vector>

#include "proto/control.pb.h"

namespace vmesh::control {

using Microcores = std::int64_t;  // CPU microseconds per second.

inline constexpr int kReplicaCount = 3;
inline constexpr double kDefaultFramesPerSecond = 30;

// Returns the indexes of all renditions.
[[nodiscard]] std::vector<int> list_renditions(const pb::ChannelConfig& config);
// Returns the indexes of the renditions of `record` that have the first candidate of rendition
// `index`, in ascending order.
[[nodiscard]] std::vector<int> list_primary_group(const pb::ChannelRecord& record, int index);

// Bit n is set if rendition n runs no encoder for lack of viewers. Until its primaries report
// otherwise, that is every transcoded rendition of an on-demand channel.
[[nodiscard]] std::uint32_t get_idle_mask(const pb::ChannelRecord& record);

// Returns the CPU that the primary of `rendition` needs. `shares_decoder` says that another
// rendition on its node pays for the decoder.
[[nodiscard]] Microcores get_rendition_cost(const pb::ChannelRecord& record,
                                            const pb::RenditionConfig& rendition,
                                            bool shares_decoder = false);
// Returns the CPU that these renditions need together on one node.
[[nodiscard]] Microcores get_group_cost(const pb::ChannelRecord& record,
                                        const std::vector<int>& indexes);

// Each estimates what a role sends. The source counts as twice the highest transcoded rendition.
[[nodiscard]] std::int64_t get_primary_uplink_bps(const pb::ChannelConfig& config,
                                                  const pb::RenditionConfig& rendition);
[[nodiscard]] std::int64_t get_group_uplink_bps(const pb::ChannelConfig& config,
                                                const std::vector<int>& indexes);
[[nodiscard]] std::int64_t get_replica_uplink_bps(const pb::ChannelConfig& config);

}  // namespace vmesh::control
