#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "sim/cluster.h"

namespace vmesh::sim {

// A viewer that joins, polls one playlist and fetches each segment, on one connection. After a
// failure it asks its backup at once. After a second one it obeys any Retry-After, and joins again
// with its token. The history does not record its responses.
class Player {
 public:
  Player(Cluster& cluster, std::string channel);
  Player(const Player&) = delete;
  Player& operator=(const Player&) = delete;

  void stop_playing();
  [[nodiscard]] const std::string& get_channel() const { return channel_; }
  // True if its segments arrive before its buffer runs out.
  [[nodiscard]] bool is_playing() const;
  [[nodiscard]] bool is_stalled() const { return segment_time_ != kDistantPast && !is_playing(); }

 private:
  using Handler = std::function<void(const ViewerResponse&)>;

  // `node` may be null.
  void connect_to(NodeHost* node);
  void join_channel();
  void handle_join(const ViewerResponse& response);
  void reload_playlist();
  void fetch_segment(Sequence limit);
  // Follows redirects. `handle_success` gets a response with status 200.
  void send_request(ViewerRequest request, int redirect_count, const Handler& handle_success);
  void check_timeout(ViewerRequest::Kind kind, std::uint64_t request_number);
  void handle_failure(ViewerRequest::Kind kind, const ViewerResponse& response);
  // Replaces the pending request or step.
  void schedule_step(Duration delay, Task step);

  Cluster& cluster_;
  Environment& environment_;
  std::string channel_;
  std::string rendition_;
  std::string query_;                // Of the variants' URLs.
  std::vector<NodeHost*> pathways_;  // The first is in use.
  NodeHost* node_ = nullptr;
  bool is_connected_ = false;
  int failure_count_ = 0;
  Sequence next_sequence_ = 0;
  MonotonicTime reload_time_;
  MonotonicTime progress_time_;  // Of the request, or of the last byte of its response.
  MonotonicTime segment_time_ = kDistantPast;
  bool has_started_ = false;  // It has requested a segment since its last join.
  std::uint64_t request_number_ = 0;
};

}  // namespace vmesh::sim
