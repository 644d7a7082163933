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

// False until the `source` playlist of an H.264 channel shows which renditions fit the input, and
// their codecs. Players read a join only once, so an earlier one would mislead them for good.
[[nodiscard]] bool are_variants_known(const pb::ChannelConfig& config, const pb::LiveEdge& source,
                                      bool is_rewind);

// Returns the playlist that the idle or starting rendition `number` would have, if it had encoded
// the segments of `source` under the name `generation`.
[[nodiscard]] pb::LiveEdge predict_playlist(const pb::ChannelConfig& config, LogNumber number,
                                            std::uint32_t generation, const pb::LiveEdge& source);

[[nodiscard]] Variant describe_variant(const pb::ChannelConfig& config, LogNumber number,
                                       const pb::LiveEdge& live_edge);
// Returns nullopt if find_unlisted_reason has a reason.
[[nodiscard]] std::optional<Variant> create_variant(const pb::ChannelConfig& config,
                                                    LogNumber number,
                                                    const pb::LiveEdge& live_edge);

}  // namespace vmesh::delivery
