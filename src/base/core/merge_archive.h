#pragma once

// The archive of a merge is a channel of its own. It continues the logs of the excluded replica
// under the old names, if that replica has commits that the merge lacks, and then ends them.

#include <cstdint>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/parts.h"
#include "proto/directory.pb.h"

namespace vmesh {

[[nodiscard]] ChannelId get_merge_archive_id(const pb::ChannelConfig& config,
                                             const pb::Merge& merge);

// Returns the ids that the archives of the recoveries and merges of `config` have, if they exist.
[[nodiscard]] std::vector<ChannelId> list_archive_ids(const pb::ChannelConfig& config);

// Its first replica is the excluded one. It has no stream key. The other nodes of `config` are
// retiring replicas, which copy it without a vote.
[[nodiscard]] pb::ChannelConfig create_merge_archive_config(const pb::ChannelConfig& config,
                                                            const pb::Merge& merge);

// True for an archive that ends its playlists, and serves them: a merge's, or a retired generation.
[[nodiscard]] bool is_merge_archive(const pb::ChannelConfig& config);
// True for the archive of a generation that a change of the ladder ended.
[[nodiscard]] bool is_retired_generation(const pb::ChannelConfig& config);

// Returns the archive that has `media_id` of `generation`, or its playlist if `media_id` is unset.
[[nodiscard]] std::optional<ChannelId> find_merge_archive_id(const pb::ChannelConfig& config,
                                                             LogNumber number,
                                                             std::uint32_t generation,
                                                             std::optional<MediaId> media_id);

// True until the excluded replica of `merge` has reported its logs.
[[nodiscard]] bool is_unverified(const pb::Merge& merge);

// False if a merge has ended the playlist `ended`, and its excluded replica may have listed more.
[[nodiscard]] bool is_end_proven(const pb::ChannelConfig& config, LogNumber number,
                                 const pb::LiveEdge& ended);

// True if the merge `merge_number`, or an earlier one, followed the name `generation`.
[[nodiscard]] bool is_renamed_by_merge(const pb::ChannelConfig& config, LogNumber number,
                                       std::uint32_t generation, std::uint64_t merge_number);

}  // namespace vmesh
