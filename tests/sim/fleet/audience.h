#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "sim/fleet/fleet.h"

namespace vmesh::sim::fleet {

// Models viewers. Each sends a real join. All viewers of one rendition at one node share one
// follower, which fetches each segment with blocking reloads and charges the node for all of them.
// Checks that each segment has one version (P5), and that playlists do not go backwards (P8).
class Audience {
 public:
  struct Totals {
    std::uint64_t viewer_count = 0;
    std::uint64_t remote_viewer_count = 0;        // Joins that led outside the viewer's cabinet.
    std::uint64_t stepped_down_viewer_count = 0;  // Their node withdraws their rendition.
    std::uint64_t follower_count = 0;
    std::uint64_t refusal_count = 0;
    std::uint64_t stalled_rejoin_count = 0;  // These viewers lost both nodes, and may have to wait.
    // The longest wait of a follower for a segment since the last call, including a current wait.
    Duration max_wait{};
    // Of the first join that listed the whole ladder, by on-demand channel.
    std::map<std::size_t, MonotonicTime> ladder_times;
  };

  // `bitrates_bps` has one element per rendition of the scenario.
  // The channels from `ladder_count` on are transcoded on demand.
  Audience(Fleet& fleet, const Scenario& scenario, std::vector<std::uint64_t> bitrates_bps,
           std::size_t ladder_count);

  // Sends a join to a random node of `entry`, whose task this must be, until it is admitted. If it
  // `replaces_viewer`, a random viewer of the admitting cabinet then leaves.
  void join_channel(Shard& entry, std::size_t channel_index, bool replaces_viewer);

  // Each only while the fleet is not running.
  // Moves each viewer of a lost cabinet to its backup within `max_delay`, as a player does. If that
  // is lost too, the viewer joins again at `entry`.
  void fail_over_viewers(std::size_t cabinet_index, Shard& entry, Duration max_delay);
  // The totals omit the waits and the refusals of a channel while it is stalled.
  void set_stalled(std::size_t channel_index, bool is_stalled);
  // Returns the highest delay of each watched rendition since the last call, in seconds.
  [[nodiscard]] std::vector<double> take_delays_s(std::size_t channel_index);
  [[nodiscard]] std::size_t count_serving_nodes(std::size_t channel_index) const;
  [[nodiscard]] Totals take_totals();  // Omits lost cabinets.
  // Returns the bits per second that each running node sends to viewers.
  [[nodiscard]] std::vector<double> list_egress_bps() const;

 private:
  // The names that a join listed, source first. Null if they are those of the scenario.
  using Offer = std::shared_ptr<const std::vector<std::string>>;

  struct Follower {
    NodeHost* node = nullptr;
    std::size_t channel_index = 0;
    std::size_t preferred_index = 0;
    std::size_t rendition_index = 0;
    std::uint32_t viewer_count = 0;
    bool is_fetching = false;  // It stops at the first segment that no viewer needs.
    MonotonicTime advance_time;
    MonotonicTime start_time;
    Offer offer;
  };
  struct Viewer {
    Follower* follower = nullptr;
    NodeHost* backup = nullptr;  // Null once the viewer has moved there.
  };
  struct Cabinet {
    std::map<std::tuple<Address, std::size_t, std::size_t>, Follower> followers;
    std::vector<Viewer> viewers;
    Totals totals;
  };
  struct Channel {
    std::mutex mutex;
    std::map<std::pair<std::size_t, Sequence>, std::uint64_t> segment_hashes;  // By rendition.
    std::map<std::size_t, Duration> max_delays;                                // Likewise.
    std::uint64_t rejoin_count = 0;
    bool is_stalled = false;
    MonotonicTime wait_start_time;  // The end of its last stall.
  };

  void add_viewer(NodeHost& node, NodeHost* backup, std::size_t channel_index, const Offer& offer,
                  bool replaces_viewer);
  [[nodiscard]] Offer parse_offer(const std::string& playlist) const;
  [[nodiscard]] Duration get_wait(const Follower& follower, MonotonicTime now) const;
  // Retries until the status is 200, and steps down from a withdrawn rendition.
  void send_request(Follower& follower, ViewerRequest::Kind kind, std::optional<Sequence> sequence);
  void handle_segment(Follower& follower, Sequence sequence, const std::string& body);

  Fleet& fleet_;
  const Scenario& scenario_;
  std::vector<std::uint64_t> bitrates_bps_;
  std::size_t ladder_count_;
  std::vector<Cabinet> cabinets_;
  std::deque<Channel> channels_;
};

}  // namespace vmesh::sim::fleet
