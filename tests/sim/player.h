#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "sim/cluster.h"

namespace vmesh::sim {

// A viewer that joins, polls one playlist and fetches each segment. After a refusal it obeys
// Retry-After; after a timeout it soon joins again. The history does not record its responses.
class Player {
 public:
  Player(Cluster& cluster, std::string channel);
  Player(const Player&) = delete;
  Player& operator=(const Player&) = delete;

  void stop_playing();
  [[nodiscard]] const std::string& get_channel() const { return channel_; }
  // True if its segments arrive before its buffer runs out.
  [[nodiscard]] bool is_playing() const;

 private:
  using Handler = std::function<void(const ViewerResponse&)>;

  // `node` may be null.
  void connect_to(NodeHost* node);
  void join_channel();
  void reload_playlist();
  void fetch_segment(Sequence limit);
  // Follows redirects. `handle_success` gets a response with status 200.
  void send_request(ViewerRequest request, int redirect_count, const Handler& handle_success);
  // Replaces the pending request or step.
  void schedule_step(Duration delay, void (Player::*step)());

  Cluster& cluster_;
  Environment& environment_;
  std::string channel_;
  std::string rendition_;
  NodeHost* node_ = nullptr;
  Sequence next_sequence_ = 0;
  MonotonicTime reload_time_;
  MonotonicTime segment_time_ = kDistantPast;
  bool has_started_ = false;  // It has requested a segment since its last join.
  std::uint64_t request_number_ = 0;
};

}  // namespace vmesh::sim
