#pragma once

// The consequences of ChannelConfig.merges. See src/protocol/log/README.md.

#include <cstdint>
#include <optional>

#include "core/ids.h"
#include "core/parts.h"
#include "proto/directory.pb.h"
#include "proto/log.pb.h"

namespace vmesh {

// Returns a merge with number 0 and default values if the channel has had none.
[[nodiscard]] const pb::Merge& get_last_merge(const pb::ChannelConfig& config);

// Returns the epoch of the last merge, or the initial one. Both begin a new history of the logs.
[[nodiscard]] Epoch get_first_epoch(const pb::ChannelConfig& config);

// True if `state`, of a frame record of `epoch`, has the session that was open at the last merge.
// That session may have had acknowledgements beyond the merged tail, and so must end.
[[nodiscard]] bool is_session_open_at_merge(const pb::ChannelConfig& config, Epoch epoch,
                                            const pb::FrameState& state);

// Returns what `merge_number` merges add to Checkpoint.generation in the name of a rendition.
[[nodiscard]] std::uint32_t get_generation_offset(const pb::ChannelConfig& config, LogNumber number,
                                                  std::uint32_t merge_number);

// Returns the generation in the name of the output of `checkpoint`, after `merge_number` merges.
[[nodiscard]] std::uint32_t get_name_generation(const pb::ChannelConfig& config, LogNumber number,
                                                const pb::Checkpoint& checkpoint,
                                                std::uint32_t merge_number);

// Returns the generation of the source rendition's name that belongs to the current name of any
// log.
[[nodiscard]] std::uint32_t get_source_generation(const pb::ChannelConfig& config,
                                                  const pb::LiveEdge& live_edge);

// Returns the number of the last merge that renames the output of a record of log `number`, after
// which `next_part` is the first unlisted part.
[[nodiscard]] std::uint32_t get_merge_number(const pb::ChannelConfig& config, LogNumber number,
                                             Epoch epoch, MediaId next_part);

// True if a merge has given `sequence` to a later name. The excluded replica and a rolled-back one
// may have listed any such number under `generation` before.
[[nodiscard]] bool is_renamed_segment(const pb::ChannelConfig& config, LogNumber number,
                                      std::uint32_t generation, Sequence sequence);

// Returns the generation that has the bytes of `media_id` of `generation`. That is a later one for
// a committed part of a renamed segment. Returns nothing if a merge left the bytes unknown.
[[nodiscard]] std::optional<std::uint32_t> resolve_generation(const pb::ChannelConfig& config,
                                                              LogNumber number,
                                                              std::uint32_t generation,
                                                              MediaId media_id);

}  // namespace vmesh
