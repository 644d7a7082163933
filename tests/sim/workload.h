#pragma once

#include <deque>
#include <optional>
#include <string>

#include "sim/broadcaster.h"
#include "sim/raid_audience.h"
#include "sim/viewers.h"

namespace vmesh::sim {

[[nodiscard]] std::string format_channel_request(const std::string& name, const Scenario& scenario);

// The bounds that hold while at most one node or cabinet has failed.
struct LivenessLimits {
  Duration acknowledgement_stall = 4s;  // P13.
  Duration live_edge_stall = 4s;        // P9.
  Duration listing_delay = 6s;          // P7.
  Duration rewind_delay = 4s;           // P3.
};

// Returns the channel's get_priority_rank.
[[nodiscard]] int select_priority_rank(const std::string& name, const Scenario& scenario);

struct ChannelClients {
  // A channel that `has_raids` has only the source's probes.
  ChannelClients(ViewerClient& client, const std::string& channel, const std::string& stream_key,
                 bool has_raids);

  std::string name;
  Broadcaster broadcaster;
  Broadcaster competitor;             // Idle unless a fault starts it.
  std::deque<Probe> probes;           // One per rendition, the source first.
  std::deque<PartProbe> part_probes;  // Likewise, on a low-latency channel.
  bool exceeds_limits = false;        // Its publisher is promised no liveness.
};

// The channels and their clients. Checks liveness while it has limits.
class Workload {
 public:
  Workload(Cluster& cluster, History& history)
      : cluster_(cluster),
        environment_(cluster.get_environment()),
        history_(history),
        client_(cluster, history) {}

  // Returns once every channel exists and its clients have started.
  void create_channels();
  [[nodiscard]] std::deque<ChannelClients>& get_channels() { return channels_; }

  // Empty `limits` stop the liveness checks.
  void set_limits(std::optional<LivenessLimits> limits);
  // Returns a client that is not at the live edge with normal delay, or an empty string.
  [[nodiscard]] std::string find_lagging_client() const;

  // Ends or abandons each session, and checks that every acknowledged frame is listed in time.
  void finish_sessions();
  // Checks that every segment within its retention can be fetched, each at one running node.
  void fetch_retained_segments();
  // Reloads the playlists of merged channels. An archive must hold every acknowledged frame.
  void check_merged_playlists();
  // Requests the parts of each segment that a merge interrupted, under the old name.
  void fetch_interrupted_parts();

 private:
  void add_channel(const std::string& name, const std::string& stream_key, bool has_raids);
  void check_liveness();
  void check_source_has_no_gap() const;
  // Asks only `node`, or one cabinet after another if it is null.
  void start_rewind(const RenditionKey& key, Sequence sequence, NodeHost* node);
  void fetch_part(const RenditionKey& key, MediaId part, bool is_listed);
  void start_random_requests();

  Cluster& cluster_;
  Environment& environment_;
  History& history_;
  ViewerClient client_;
  std::deque<ChannelClients> channels_;
  std::optional<RaidAudience> raids_;
  std::optional<LivenessLimits> limits_;
  std::uint64_t limits_version_ = 0;
  bool is_on_air_ = true;
  std::size_t pending_rewind_count_ = 0;
};

}  // namespace vmesh::sim
