#pragma once

// The work of one load generator process, as written by vmesh_bench/plan.py.

#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "event_loop.h"

namespace vmesh::bench {

inline constexpr Seconds kSegmentDuration = 2;

struct NodePlan {
  std::string id, zone, host;  // The default zone is the cabinet.
  int http_port = 0;
  int https_port = 0;
  int ingest_port = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodePlan, id, zone, host, http_port, https_port, ingest_port)

struct BroadcastPlan {
  std::uint64_t session_id = 0;
  Seconds start_s = 0;  // Scheduled send time of frame 0.
  std::uint64_t frame_count = 0;
  std::string ending;  // "end", "vanish", or "fenced" by a second publisher.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BroadcastPlan, session_id, start_s, frame_count, ending)

struct ChannelPlan {
  std::string name;
  std::string stream_key;  // Empty if another process publishes and probes the channel.
  std::string source_address;
  std::uint64_t fps = 0;
  double keyframe_ratio = 1;
  bool replaces_frames = false;
  bool restarts_after_refusal = false;
  bool is_on_demand = false;
  bool is_watched = true;
  bool is_probed = true;
  bool low_latency = false;
  Seconds retention_s = 0;
  Seconds join_interval_s = 0;               // Between the joins of its probes.
  std::vector<std::string> rendition_names;  // Source first.
  std::vector<std::uint64_t> bitrates_bps;
  std::vector<BroadcastPlan> broadcasts;
  std::vector<std::array<Seconds, 2>> on_air;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChannelPlan, name, stream_key, source_address, fps,
                                   keyframe_ratio, replaces_frames, restarts_after_refusal,
                                   is_on_demand, is_watched, is_probed, low_latency, retention_s,
                                   join_interval_s, rendition_names, bitrates_bps, broadcasts,
                                   on_air)

// Returns the send time of the frame that ends `end_offset` after the start of segment 0. Only a
// channel's first broadcast follows from the plan.
[[nodiscard]] inline std::optional<Seconds> find_send_time(const ChannelPlan& channel,
                                                           Seconds end_offset) {
  const BroadcastPlan& broadcast = channel.broadcasts.front();
  const auto fps = static_cast<double>(channel.fps);
  if (end_offset * fps > static_cast<double>(broadcast.frame_count)) return std::nullopt;
  return broadcast.start_s + end_offset - 1 / fps;
}

// A rate, timeout or session length of 0 is unlimited.
struct ViewerGroupPlan {
  std::string group;
  bool is_blocking = false;
  bool uses_https = false;
  bool uses_steering = false;
  bool abr = false;
  bool routes_per_request = false;
  bool obeys_retry_after = false;
  std::vector<double> rendition_weights;
  std::array<Seconds, 2> behind_live_s{};
  Seconds mean_session_s = 0;
  double downlink_kbps = 0;
  Seconds timeout_s = 0;
  Seconds retry_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ViewerGroupPlan, group, is_blocking, uses_https, uses_steering,
                                   abr, routes_per_request, obeys_retry_after, rendition_weights,
                                   behind_live_s, mean_session_s, downlink_kbps, timeout_s, retry_s)

// `count` viewers, whose join and leave times are uniform in the given ranges.
struct AudiencePlan {
  std::size_t group_index = 0;
  int channel_index = -1;  // Negative: each session draws a channel by popularity.
  std::size_t count = 0;
  std::array<Seconds, 2> join_s{}, leave_s{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AudiencePlan, group_index, channel_index, count, join_s, leave_s)

struct ClientFaultPlan {
  std::string role;        // "broadcaster" or "viewers".
  int channel_index = -1;  // Negative: every channel.
  std::string mode;        // "reset", "silent", "truncated_frame" or "delay".
  Seconds at_s = 0;
  Seconds until_s = 0;  // The clients stay disconnected, or delayed, until then.
  Seconds delay_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientFaultPlan, role, channel_index, mode, at_s, until_s,
                                   delay_s)

struct Plan {
  std::uint64_t seed = 0;
  // Of CLOCK_MONOTONIC, which the nodes' logs use too: P1 compares times that are 0.2 ms apart.
  double start_monotonic_s = 0;
  Seconds duration_s = 0;  // Viewers leave by then.
  Seconds end_s = 0;
  Seconds overload_start_s = 0;  // If positive, the histograms are also written up to then.
  double zipf_exponent = 0;
  Seconds sample_interval_s =
      0;  // Between the requests of a channel's probes for a retained segment.
  std::string history_path;
  std::string traffic_path;
  std::string source_address;  // Of viewers and probes. Empty lets the kernel choose.
  std::vector<NodePlan> nodes;
  // Viewers send local_join_fraction of their joins to these, and the rest to any node.
  std::vector<NodePlan> local_nodes;
  double local_join_fraction = 0;
  std::vector<NodePlan> probe_nodes;  // At most one, which probes ask first for each segment.
  std::vector<ChannelPlan> channels;
  std::vector<ViewerGroupPlan> viewer_groups;
  std::vector<AudiencePlan> audiences;
  std::vector<ClientFaultPlan> faults;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, seed, start_monotonic_s, duration_s, end_s,
                                   overload_start_s, zipf_exponent, sample_interval_s, history_path,
                                   traffic_path, source_address, nodes, local_nodes,
                                   local_join_fraction, probe_nodes, channels, viewer_groups,
                                   audiences, faults)

}  // namespace vmesh::bench
