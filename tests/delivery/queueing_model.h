#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <random>
#include <vector>

#include "delivery/overload/overload_manager.h"

namespace vmesh::delivery {

// One node of a fleet of equal cabinets, with an OverloadManager and its HTTPS viewers. The
// viewer threads are one server with a queue of handshakes and a queue of segments. Viewers fetch
// each segment together, adapt their rendition, obey Retry-After, and reconnect when their
// rendition is withdrawn.
class QueueingModel {
 public:
  struct Result {
    double min_playing_ratio = 1;  // To the most viewers that played earlier.
    double played_s = 0;
    double stalled_s = 0;
    double handshake_s = 0;  // For which the server performed handshakes.
    Duration max_join_delay{};
    int refusal_count = 0;
    int withdrawal_count = 0;
  };

  static constexpr int kCabinetCount = 6;

  // The threads may use `cores`, which the manager does not know.
  QueueingModel(double cores, double uplink_bps, std::uint64_t seed);

  // Returns how many viewers the node can serve at the lowest, or at their preferred, rendition.
  [[nodiscard]] double compute_capacity(bool is_lowest) const;
  // The viewers arrive at random times within `ramp_duration`.
  void add_viewers(double count, Duration ramp_duration);
  // Adds this node's share of the viewers of a lost cabinet, which have missed one segment.
  void lose_cabinet();
  // Removes all viewers but the first `count`, and all that do not play.
  void keep_viewers(double count);
  Result run_for(Duration duration);

  [[nodiscard]] int count_playing() const;
  [[nodiscard]] const OverloadManager& get_manager() const { return manager_; }

  double cores;
  bool viewers_adapt = true;  // Otherwise they step down only from a withdrawn rendition.

 private:
  struct Viewer {
    std::size_t preferred_index = 0;
    std::size_t rendition_index = 0;
    std::int64_t next_sequence = 0;
    int fast_fetch_count = 0;
    double buffer_s = 0;
    bool is_admitted = false;
    bool is_playing = false;
    bool has_left = false;
  };
  struct Job {
    std::size_t viewer_index = 0;
    MonotonicTime queue_time;
    double bits = 0;
  };

  [[nodiscard]] double compute_segment_cost_s(double bits) const;
  [[nodiscard]] std::int64_t get_live_sequence() const;
  void send_request(std::size_t index);
  void finish_handshake(const Job& job);
  void finish_segment(const Job& job);
  // Requires a queued segment.
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] Job take_segment();
  void run_server();
  void play_media();

  const double uplink_bps_;
  std::mt19937_64 random_;
  pb::ChannelConfig config_;
  Context context_;
  OverloadManager manager_{context_};
  std::vector<Viewer> viewers_;
  std::multimap<MonotonicTime, std::size_t> request_times_;  // Of the viewers that are not queued.
  std::deque<Job> handshakes_;
  std::deque<Job> segments_;  // Oldest first.
  bool was_turn_overdue_ = false;
  double server_credit_s_ = 0;
  ResourceSample sample_;
  Result result_;
  int peak_count_ = 0;
};

}  // namespace vmesh::delivery
