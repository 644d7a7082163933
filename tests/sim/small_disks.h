#pragma once

#include "sim/workload.h"

namespace vmesh::sim {

// Adapts `scenario` to Profile::kSmallDisks: several channels, and a short retention.
void configure_small_disks(Random& random, Scenario& scenario);

// Gives the channels unequal bitrates, and runs until their retention windows are full.
void fill_retention_windows(Cluster& cluster, Workload& workload);

// Gives each disk a capacity of which the channels would fill two thirds without the nodes of
// `lost_cabinet`, or more if the node needs that for its present replicas.
void limit_disks(Cluster& cluster, const Cabinet& lost_cabinet);

// Publishes `channel` at 20 times real time, with more bytes than a disk holds. Checks that the
// publisher is paced and that its acknowledged frames are listed. The channel stays off air.
void run_fast_publisher(Cluster& cluster, History& history, ChannelClients& channel);

}  // namespace vmesh::sim
