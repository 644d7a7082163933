#pragma once

// What a media playlist answers while its rendition returns from a pause under a new name.

#include <cstdint>
#include <optional>

#include "core/time.h"
#include "proto/directory.pb.h"
#include "proto/segment.pb.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

// The longest wait for the first segment of a name, within the timeouts of stock players.
inline constexpr Duration kRenditionStartTimeout = 4s;

// Returns the redirect to the name that has replaced the shed or idle name `generation`. It lasts
// as long as that name's playlist, so that the numbers of a viewer who follows it never fall.
// A request for an H.264 segment or part of that name is redirected too.
[[nodiscard]] std::optional<ViewerResponse> find_name_redirect(const ViewerRequest& request,
                                                               const pb::ChannelConfig& config,
                                                               LogNumber number,
                                                               const pb::LiveEdge& live_edge,
                                                               std::uint32_t generation);

// True if a join may have listed `generation` as the name under which an idle rendition starts.
[[nodiscard]] bool is_next_name(const pb::ChannelConfig& config, const pb::LiveEdge& live_edge,
                                std::uint32_t generation);

// True if a request for the name `generation` should wait, because that name or its successor is
// about to get its first segment.
[[nodiscard]] bool is_name_starting(const pb::ChannelConfig& config, const pb::LiveEdge& live_edge,
                                    std::uint32_t generation);

}  // namespace vmesh::delivery
