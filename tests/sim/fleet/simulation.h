#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>

#include "sim/scenario.h"

namespace vmesh::sim::fleet {

struct Options {
  Topology topology;  // At least four cabinets.
  std::uint64_t viewer_count = 0;
  std::uint64_t seed = 1;
  unsigned thread_count = 1;
  std::size_t region_count = 1;
  int ramp_s = 30;          // In which the viewers join.
  double uplink_gbps = 10;  // Before scaling. A node's share of the full audience fills 80% of it.
  std::uint64_t raid_viewer_count = 0;  // They join the least popular channel within 4 s.
  bool loses_cabinet = true;
  // Returns the heap bytes that the calling thread has freed so far. Empty omits the memory
  // figures.
  std::function<std::size_t()> get_freed_bytes;
  std::function<void(std::string_view phase, Duration time)> report_progress;  // May be empty.
};

// Starts a cluster, creates its channels in one burst, lets the viewers join, runs a raid, and
// then loses the first cabinet. Returns the figures that tests/sim/README.md describes. Throws
// Error with a promise's name as its code if the run violates it.
[[nodiscard]] nlohmann::ordered_json run_simulation(const Options& options);

}  // namespace vmesh::sim::fleet
