#pragma once

// Returns playback keys and revocation pages to a store that has lost them, from a node's directory
// or from a backup.

#include <cstddef>
#include <optional>

#include "control/store_mirror.h"
#include "core/error.h"

namespace vmesh::control {

inline constexpr int kMaxPlaybackKeyCount = 100;
inline constexpr int kMaxDeletedKeyCount = 10'000;
inline constexpr std::size_t kMaxChannelRevocationCount = 1'000'000;
inline constexpr std::size_t kMaxRevocationCount = 4'000'000;  // Every node holds them all.
// A controller adds no digests to a log while a whole page of them is in the channel's record.
inline constexpr int kMaxAppendedDigestCount = 1024;

[[nodiscard]] bool has_valid_revocations(const pb::ChannelConfig& config);
[[nodiscard]] std::optional<Error> find_entry_error(const pb::PolicyEntries& entries);

// Each starts the writes that the store needs, and returns true if it needs none.
[[nodiscard]] bool import_key_set(const pb::PlaybackKeySet& key_set, StoreMirror& mirror);
// Ignores a page unless the store has its channel with its log.
[[nodiscard]] bool import_pages(const pb::PolicyEntries& entries, StoreMirror& mirror);

}  // namespace vmesh::control
