#pragma once

#include "log/disk_budget.h"
#include "log/reconciler.h"

namespace vmesh::log {

// The rates come from the playlists' windows, so a new member knows them before it has backfilled.
[[nodiscard]] DiskUsage measure_disk_usage(const ReplicaLogs& logs, const pb::ChannelConfig& config,
                                           std::uint64_t wal_bytes, bool is_member);

// Returns what the rendition of log `number` will demand on air, at the bitrate of `live_edge`.
[[nodiscard]] std::int64_t estimate_demand_bytes(const pb::ChannelConfig& config, LogNumber number,
                                                 const pb::LiveEdge& live_edge);

}  // namespace vmesh::log
