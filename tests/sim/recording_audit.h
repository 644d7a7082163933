#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>

#include "proto/directory.pb.h"
#include "sim/history.h"

namespace vmesh::sim {

// Compares a destination's `objects` with what viewers saw. Each of `required_segments` must be in
// one closed playlist, and each other listed segment there or in a reported gap. Returns what is
// still missing, or an empty string. Throws Error "P33" for what no later write could correct.
[[nodiscard]] std::string find_recording_problem(
    const std::map<std::string, std::string>& objects, const History& history,
    const std::map<std::string, pb::ChannelConfig>& channels,
    const std::set<std::pair<RenditionKey, Sequence>>& required_segments);

}  // namespace vmesh::sim
