#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "sim/fleet/fleet.h"

namespace vmesh::sim::fleet {

[[nodiscard]] std::string format_channel_name(std::size_t channel_index);
[[nodiscard]] std::size_t parse_channel_index(const std::string& name);
[[nodiscard]] std::string format_stream_key(std::size_t channel_index);

// A broadcaster without a history. It runs in the shard of its node, and reconnects to that node.
class Publisher {
 public:
  struct Session {
    std::size_t channel_index = 0;
    MonotonicTime start_time;  // The scheduled send time of frame 0.
    std::uint64_t attempt = 0;
    std::uint64_t acknowledged_count = 0;
    MonotonicTime first_acknowledgement_time = MonotonicTime::max();
  };

  // Connects to a random node of `shard`, not before session.start_time.
  Publisher(Shard& shard, Session session);
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;

  [[nodiscard]] const Session& get_session() const { return session_; }
  [[nodiscard]] const Shard& get_shard() const { return shard_; }

 private:
  void connect();
  void send_frames(std::uint64_t attempt, std::uint64_t frame_index);

  Shard& shard_;
  NodeHost& node_;
  Session session_;
  std::shared_ptr<IngestConnection> connection_;
};

}  // namespace vmesh::sim::fleet
