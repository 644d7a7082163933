#pragma once

// The records that decide who may watch a channel, and their order. See proto/playback.proto.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "proto/directory.pb.h"
#include "proto/segment.pb.h"

namespace vmesh {

using ViewerDigest = std::uint64_t;
using PageId = std::uint64_t;

// Stands for a token without viewer_id, and is never revoked.
inline constexpr ViewerDigest kAnonymousViewer = 0;
inline constexpr std::size_t kMaxViewerIdSize = 256;
inline constexpr int kPageDigestCount = 128;  // Of every RevocationPage.
inline constexpr int kMaxWebhookCount = 16;
inline constexpr std::size_t kMaxWebhookUrlSize = 2048;

[[nodiscard]] ViewerDigest compute_viewer_digest(std::string_view viewer_id);

[[nodiscard]] inline bool is_signed(const pb::ChannelConfig& config) {
  return config.playback() != pb::PLAYBACK_PUBLIC;
}
// True if anybody may watch.
[[nodiscard]] inline bool is_public(const pb::ChannelConfig& config) {
  return !is_signed(config) && !config.suspended();
}
// True if `playback`, `suspended` and the revocations are equal.
[[nodiscard]] bool has_same_policy(const pb::ChannelConfig& left, const pb::ChannelConfig& right);

[[nodiscard]] inline bool is_set(const pb::PolicyVersion& version) {
  return version.channel() != 0 || version.keys() != 0;
}
// Sets each field of `version` to the higher of the two.
void raise_policy_version(pb::PolicyVersion& version, const pb::PolicyVersion& other);
// Returns the highest version of the segments and parts that `live_edge` lists.
[[nodiscard]] pb::PolicyVersion get_policy_version(const pb::LiveEdge& live_edge);

[[nodiscard]] std::size_t count_revocations(const pb::RevocationLog& log);
[[nodiscard]] std::size_t count_revocations(const pb::ChannelConfig& config);
// True if `left` has a revocation log that `right` lacks, or a longer one.
[[nodiscard]] bool has_later_revocation(const pb::ChannelConfig& left,
                                        const pb::ChannelConfig& right);
// Adds the revocations of `other` to `config`.
void merge_revocations(const pb::ChannelConfig& other, pb::ChannelConfig& config);

// Returns the non-zero id that `page` must have.
[[nodiscard]] PageId compute_page_id(pb::RevocationPage page);
[[nodiscard]] bool is_valid_page(const pb::RevocationPage& page);
// True if `config`, of the page's channel, shows that the page belongs to a deleted channel.
[[nodiscard]] bool is_orphan_page(const pb::RevocationPage& page, const pb::ChannelConfig& config);

// True if `left` has a key, a webhook or a deletion that `right` does not know.
[[nodiscard]] bool has_later_change(const pb::PlaybackKeySet& left,
                                    const pb::PlaybackKeySet& right);
// The result has the higher version.
[[nodiscard]] pb::PlaybackKeySet merge_key_sets(const pb::PlaybackKeySet& left,
                                                const pb::PlaybackKeySet& right);
// Depends on the keys, webhooks and deletions, and is 0 without any.
[[nodiscard]] std::uint64_t compute_checksum(const pb::PlaybackKeySet& key_set);

}  // namespace vmesh
