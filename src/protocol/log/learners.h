#pragma once

#include "log/replica_log.h"

namespace vmesh::log {

// Returns the nodes other than the writer that apply the commit rule to log `number`.
[[nodiscard]] Learners find_learners(const pb::ChannelConfig& config, const ReplicaLogs& logs,
                                     LogNumber number);

}  // namespace vmesh::log
