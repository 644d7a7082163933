#pragma once

// What the parts of AdminService share. Each step of an operation returns nothing while the
// operation is unfinished.

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/backup.h"
#include "control/change_sync.h"
#include "control/key_request.h"
#include "control/lifecycle.h"
#include "control/playback_key_editor.h"
#include "node/log_view.h"

namespace vmesh::control {

inline constexpr Duration kOperationTimeout = 19s;

struct AdminReply {
  int status = 0;
  std::string json;
  std::string etag{};
};

struct AdminOperation {
  // Asks the replicas for their reports of `channel_id`, at growing intervals.
  void query_replicas(ControllerContext& context, ChannelId channel_id,
                      const pb::Membership& membership);
  // Asks the members that are not in `replies` for their statuses. Another `channel_id` starts
  // anew.
  void query_statuses(ControllerContext& context, ChannelId channel_id, Version version,
                      const pb::Membership& membership);

  ControlRequest request;  // request_id is 0 if no client waits.
  std::uint64_t barrier = 0;
  MonotonicTime start_time;
  // The channel to initialize or delete, identified by its first key hash and generation.
  std::optional<pb::ChannelRecord> target;
  bool has_heard_majority = false;
  bool was_stored = false;  // The mirror has shown `target`.
  MonotonicTime placement_time;
  std::optional<MonotonicTime> rotation_time;  // When the mirror first showed the new key.
  std::optional<MonotonicTime> query_time;     // Of the first query to the replicas.
  std::uint64_t sealed_number = 0;  // Of the membership whose merge the request waits for.
  std::set<NodeId> avoided_nodes;
  Throttle push_throttle;
  Throttle query_throttle;
  std::uint64_t token = 0;    // Identifies an update in the store.
  bool is_done = false;       // The update or the end has taken effect. A new ladder may follow.
  bool needs_quorum = false;  // The change is confirmed only once a quorum of the replicas has it.
  std::optional<std::uint32_t> retired_generation;  // The one that it replaces for a new ladder.
  ChannelId inspected_id = 0;
  std::uint64_t status_token = 0;
  Throttle status_throttle;
  node::Replies replies;        // Of that channel's replicas.
  ChannelId placement_id = 0;   // Of the placement whose replicas the request waits for.
  std::set<NodeId> active_ids;  // Those of them that have announced their activation.
  int slot_change_count = 0;
  int spread_count = 0;
  int correction_count = 0;
  LifecycleChange lifecycle_change;
  KeyRequest key;
  PageRequest page;
  pb::PlaybackKey playback_key;
  std::optional<KeyDeletionSync> key_sync;
  std::vector<ViewerDigest> viewer_digests;  // Those that the channel of checked_version lacks.
  Version checked_version = 0;
  std::optional<std::size_t> page_count;  // Of the channel, once those digests are in pages.
  std::optional<Restoration> restoration;
  std::optional<ChangeSync> sync;  // Set once the store has the change.
  AdminReply synced_reply;         // Sent when `sync` completes.
};

// True if a client may hold the stream key of `record`.
[[nodiscard]] bool is_established(const pb::ChannelRecord* record);
[[nodiscard]] bool is_same_channel(const pb::ChannelRecord* stored,
                                   const pb::ChannelRecord& target);

[[nodiscard]] AdminReply create_error_reply(int status, const Error& error);
[[nodiscard]] AdminReply create_unknown_channel_reply(const std::string& name);
[[nodiscard]] AdminReply create_no_node_reply();
// Replaces an answer that relies on the absence of a record. See StoreVerifier::is_store_complete.
[[nodiscard]] AdminReply create_incomplete_store_reply();
[[nodiscard]] std::string format_stream_key(const pb::ChannelConfig& config,
                                            const std::string& stream_key);

}  // namespace vmesh::control
