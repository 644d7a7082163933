#pragma once

// The query parameter that marks an admitted viewer of a channel, and holds its ViewerOrder. It is
// valid at every node. It ranks cooperating clients, and is no credential.

#include <string>
#include <string_view>

#include "proto/directory.pb.h"
#include "runtime/viewer_order.h"

namespace vmesh::delivery {

// Returns "admitted=VALUE". With kUnorderedViewer it is the same for all viewers of the channel.
[[nodiscard]] std::string format_admission_token(const pb::ChannelConfig& config,
                                                 ViewerOrder order = kUnorderedViewer);

// `query` has no "?". A token of another channel, or of a deleted one of this name, does not count.
[[nodiscard]] bool has_admission_token(std::string_view query, const pb::ChannelConfig& config);

// Returns kUnorderedViewer unless `query` has a token with an order.
[[nodiscard]] ViewerOrder parse_viewer_order(std::string_view query);

}  // namespace vmesh::delivery
