#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "sim/environment.h"
#include "sim/scenario.h"

namespace vmesh::sim {

struct RunOptions {
  Topology topology;  // The seed selects each field that is 0.
  TraceLevel trace_level = TraceLevel::kOff;
  bool runs_maintenance = false;        // Replaces the profile that the seed selects.
  bool runs_second_failure = false;     // The same.
  bool loses_survivor = false;          // Of a merge, in that profile.
  bool runs_degraded_link = false;      // The same.
  bool runs_cpu_quota = false;          // The same.
  bool runs_channel_lifecycle = false;  // Instead of the seed's profile.
  bool runs_channel_recovery = false;   // The same.
  bool runs_shared_bottleneck = false;  // The same.
  bool runs_encoder_overload = false;   // Instead of the seed's profile.
  bool runs_on_demand = false;          // The same.
  bool low_latency = false;             // The channels have parts, under any profile.
};

struct RunResult {
  Profile profile = Profile::kChaos;
  std::string violated_promise;  // Such as "P5". Empty if the run passed.
  std::string message;
  Duration simulated_time{};
  std::uint64_t fingerprint = 0;  // Equal for equal seeds and topologies.
  std::map<std::string_view, std::uint64_t> event_counts;
};

// Runs one cluster through the faults that `seed` selects, up to the first violation. Thread-safe.
[[nodiscard]] RunResult run_simulation(std::uint64_t seed, const RunOptions& options = {});

[[nodiscard]] std::string format_failure(std::uint64_t seed, const RunResult& result);

}  // namespace vmesh::sim
