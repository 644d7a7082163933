#pragma once

// What the multivariant playlist says about a rendition. It is a function of the live edge.

#include <optional>
#include <string>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {

// Returns why players are not offered a rendition of an H.264 channel, although it is saved.
[[nodiscard]] std::optional<std::string> find_unlisted_reason(const pb::ChannelConfig& config,
                                                              LogNumber number,
                                                              const pb::LiveEdge& live_edge);

// Returns nullopt if find_unlisted_reason has a reason.
[[nodiscard]] std::optional<Variant> create_variant(const pb::ChannelConfig& config,
                                                    LogNumber number,
                                                    const pb::LiveEdge& live_edge);

}  // namespace vmesh::delivery
