#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "proto/directory.pb.h"

namespace vmesh {

inline constexpr std::string_view kSourceRenditionName = "source";
inline constexpr std::string_view kNamePattern = "[a-z0-9][a-z0-9_-]{0,62}";
inline constexpr Duration kDefaultRetention = 600s;

// True if `name` matches kNamePattern.
[[nodiscard]] bool is_valid_name(std::string_view name);
// Throws Error("bad_name"), which names `parameter`, unless `name` matches kNamePattern.
void check_name(std::string_view parameter, std::string_view name);

// The names are "synthetic" and "h264".
[[nodiscard]] std::string_view get_codec_name(pb::Codec codec);
[[nodiscard]] std::optional<pb::Codec> parse_codec_name(std::string_view name);

// Returns the value of ChannelConfig.stream_key_hash for `stream_key`.
[[nodiscard]] std::string hash_stream_key(std::string_view stream_key);
// Returns a channel name from a broadcaster for a log, unless it could be a misplaced stream key.
[[nodiscard]] std::string describe_client_name(const std::string& name);

// Each generation of a channel name has its own range of segment numbers and epochs, so deleting
// and creating a channel neither reuses a segment URL nor lowers an epoch.
[[nodiscard]] Sequence get_first_sequence(const pb::ChannelConfig& config);
[[nodiscard]] Epoch get_initial_epoch(const pb::ChannelConfig& config);
[[nodiscard]] std::uint64_t get_generation(Sequence sequence);

// A channel from release 0.2.0 has no retention_ms until a controller has assigned one.
[[nodiscard]] inline Duration get_retention(const pb::ChannelConfig& config) {
  return config.retention_ms() == 0 ? kDefaultRetention
                                    : std::chrono::milliseconds(config.retention_ms());
}

[[nodiscard]] inline LogNumber get_log_count(const pb::ChannelConfig& config) {
  return static_cast<LogNumber>(config.renditions_size()) + 1;
}

// Requires kSourceLog <= number < get_log_count(config).
[[nodiscard]] inline const pb::RenditionConfig& get_rendition(const pb::ChannelConfig& config,
                                                              LogNumber number) {
  return config.renditions(static_cast<int>(number) - 1);
}

// Returns the name in URLs: "720p" for generation 0, "720p.2" for generation 1.
[[nodiscard]] std::string format_rendition_name(std::string_view name, std::uint32_t generation);

template <typename Range>
[[nodiscard]] bool contains_node(const Range& node_ids, const NodeId& node_id) {
  return std::find(node_ids.begin(), node_ids.end(), node_id) != node_ids.end();
}

// Returns the union of membership.replicas and membership.next_replicas.
[[nodiscard]] std::vector<NodeId> get_members(const pb::Membership& membership);
// The members, and then the retiring replicas.
[[nodiscard]] std::vector<NodeId> list_assigned_nodes(const pb::Membership& membership);
[[nodiscard]] bool is_member(const pb::Membership& membership, const NodeId& node_id);

// True if the members that satisfy `predicate` form a quorum.
[[nodiscard]] bool has_quorum(const pb::Membership& membership,
                              const std::function<bool(const NodeId&)>& predicate);

}  // namespace vmesh
