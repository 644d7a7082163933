#pragma once

#include "log/disk_budget.h"
#include "log/reconciler.h"

namespace vmesh::log {

// The rates come from the playlists' windows, so a new member knows them before it has backfilled.
[[nodiscard]] DiskUsage measure_disk_usage(const ReplicaLogs& logs, const pb::ChannelConfig& config,
                                           std::uint64_t wal_bytes, bool is_member);

}  // namespace vmesh::log
