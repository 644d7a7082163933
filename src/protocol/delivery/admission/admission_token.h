#pragma once

// The query parameter that marks an admitted viewer of a channel. It is the same at every node and
// for every viewer, so URLs stay cacheable. It ranks cooperating clients, and is no credential.

#include <string>
#include <string_view>

#include "proto/directory.pb.h"

namespace vmesh::delivery {

// Returns "admitted=VALUE".
[[nodiscard]] std::string format_admission_token(const pb::ChannelConfig& config);

// `query` has no "?". A token of another channel, or of a deleted one of this name, does not count.
[[nodiscard]] bool has_admission_token(std::string_view query, const pb::ChannelConfig& config);

}  // namespace vmesh::delivery
