#pragma once

// Rebuilds the store's records from the entries of a node's directory or of a backup.

#include <functional>
#include <optional>

#include "control/store_mirror.h"
#include "core/error.h"

namespace vmesh::control {

// Each returns why no controller can have written the entry, or nothing if it is valid. The mirror
// must already hold the nodes of a channel.
[[nodiscard]] std::optional<Error> find_entry_error(const pb::NodeInfo& node);
[[nodiscard]] std::optional<Error> find_entry_error(const pb::ChannelConfig& config,
                                                    const StoreMirror& mirror);
// The same without a mirror. `stored` is the store's channel of that name, or null.
[[nodiscard]] std::optional<Error> find_entry_error(
    const pb::ChannelConfig& config, const pb::ChannelConfig* stored,
    const std::function<bool(const NodeId&)>& is_known_node);

// Each derives the fields that only the store has.
[[nodiscard]] pb::NodeRecord create_record(const pb::NodeInfo& node);
[[nodiscard]] pb::ChannelRecord create_record(const pb::ChannelConfig& config);

// Each returns the stored record, if there is one, with the later changes of the entry and a new
// version.
[[nodiscard]] pb::NodeRecord create_merged_record(const pb::NodeInfo& node,
                                                  const StoreMirror& mirror);
[[nodiscard]] pb::ChannelRecord create_merged_record(const pb::ChannelConfig& config,
                                                     const StoreMirror& mirror);

// Starts a write for each valid entry that its holder would not replace with the stored one.
// Returns true if there is none.
[[nodiscard]] bool import_entries(const pb::DirectoryEntries& entries, StoreMirror& mirror);

}  // namespace vmesh::control
