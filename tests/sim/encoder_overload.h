#pragma once

#include "sim/fault_injector.h"

namespace vmesh::sim {

// Its ladders need two to four times the nodes' cores. Sometimes their lowest renditions alone do
// not fit.
[[nodiscard]] Scenario draw_encoder_overload_scenario(Random& random, Topology topology);

// Starts every broadcast, loses a cabinet, and ends most of them. The source and the lowest
// rendition of each admitted broadcast must continue throughout.
void run_encoder_overload(Cluster& cluster, History& history, Workload& workload,
                          FaultInjector& faults);

}  // namespace vmesh::sim
