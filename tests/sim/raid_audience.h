#pragma once

#include <functional>
#include <optional>
#include <string>

#include "sim/viewers.h"

namespace vmesh::sim {

// Comes to an on-demand channel and leaves at random, and checks when its ladder is encoded.
class RaidAudience {
 public:
  // Far above the audience of the other clients.
  static constexpr std::uint32_t kMinViewerCount = 200;

  // `is_live` returns true while the channel is promised liveness.
  RaidAudience(ViewerClient& client, const Probe& source_probe, std::function<bool()> is_live);
  RaidAudience(const RaidAudience&) = delete;
  RaidAudience& operator=(const RaidAudience&) = delete;

 private:
  void handle_tick();
  void begin_raid();
  void fetch_source_segment();
  void join_channel();
  void fetch_variant(NodeHost& node, const std::string& name);
  void check_encoders() const;

  ViewerClient& client_;
  Environment& environment_;
  const Probe& source_probe_;
  std::function<bool()> is_live_;
  MonotonicTime live_time_;  // Since when is_live_ has been true.
  MonotonicTime start_time_ = kDistantPast;
  MonotonicTime end_time_ = kDistantPast;
  MonotonicTime next_start_time_;
  MonotonicTime fetch_time_ = kDistantPast;
  bool has_ladder_ = false;  // A join of this raid has listed every rendition.
};

}  // namespace vmesh::sim
