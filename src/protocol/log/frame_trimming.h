#pragma once

#include <map>

#include "log/primary_supervisor.h"

namespace vmesh::log {

// Trims the frames that no rendition needs. One that has stalled for over `max_lag` needs only
// those from which its next name starts, unless it is the source rendition.
void trim_frames(const ReplicaLogs& logs, const std::map<LogNumber, PrimarySupervisor>& supervisors,
                 Duration max_lag);

}  // namespace vmesh::log
