#pragma once

#include <string>

#include "sim/workload.h"

namespace vmesh::sim {

// Asks a random node for a clip, and another for one of its playlists. That must be ended, and
// agree with the times and with the live playlists.
class ClipViewer {
 public:
  ClipViewer(Cluster& cluster, History& history, Workload& workload, std::uint64_t seed)
      : cluster_(cluster), history_(history), workload_(workload), random_(seed) {}

  void start_requests();

 private:
  void request_clip(const std::string& channel, bool is_live);
  void request_playlist(const std::string& channel, const std::string& uri, Duration duration);
  // True if the channel has had only the names of its broadcasts and pauses.
  [[nodiscard]] bool has_one_history(const std::string& channel) const;

  Cluster& cluster_;
  History& history_;
  Workload& workload_;
  Random random_;
};

}  // namespace vmesh::sim
