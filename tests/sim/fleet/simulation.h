#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>

#include "sim/scenario.h"

namespace vmesh::sim::fleet {

enum class Loss : std::uint8_t {
  kNone,
  kCabinet,
  kZone,
  kScattered,  // As many cabinets as a zone has, from different zones. They return later.
};

struct Options {
  Topology topology;  // At least four cabinets.
  std::uint64_t viewer_count = 0;
  std::uint64_t seed = 1;
  unsigned thread_count = 1;
  std::size_t region_count = 1;
  int ramp_s = 30;          // In which the viewers join.
  double uplink_gbps = 10;  // Before scaling. A node's share of the full audience fills 80% of it.
  std::uint64_t raid_viewer_count = 0;  // They join the least popular channel within 4 s.
  std::size_t zone_count = 0;           // 0 makes each cabinet a zone.
  // The last ones. Each has one viewer, and a threshold of six. viewer_count is for the others.
  std::size_t on_demand_channel_count = 0;
  bool has_late_starts = false;  // Every tenth channel starts in 10 s, after the others.
  Loss loss = Loss::kCabinet;
  bool waits_for_repair = false;
  bool uses_stand_ins = false;  // See StandIn. There are then no publishers and no viewers.
  // Returns the heap bytes that the calling thread has freed so far. Empty omits the memory
  // figures.
  std::function<std::size_t()> get_freed_bytes;
  std::function<void(std::string_view phase, Duration time)> report_progress;  // May be empty.
};

// Starts a cluster, creates its channels in one burst, lets the viewers join, runs a raid, and
// then loses some cabinets. Returns the figures that tests/sim/README.md describes, and the
// promises that the run broke as "violations".
[[nodiscard]] nlohmann::ordered_json run_simulation(const Options& options);

}  // namespace vmesh::sim::fleet
