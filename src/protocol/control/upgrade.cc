#include "control/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "control/cluster_state.h"
#include "core/defects.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMaxNamedProcessCount = 10;

std::uint32_t get_max_level(const pb::NodeInfo& process) {
  return std::max(process.max_protocol_level(), kFirstProtocolLevel);
}

// The stored record of this controller may be missing, or that of its previous program.
std::vector<const pb::NodeInfo*> list_nodes_and_self(const ClusterState& state) {
  std::vector<const pb::NodeInfo*> processes{&state.get_self()};
  for (const auto& [id, entry] : state.get_mirror().get_nodes()) {
    const pb::NodeInfo& info = entry.record.info();
    if (info.lifecycle() != pb::LIFECYCLE_REMOVED) processes.push_back(&info);
  }
  return processes;
}

std::vector<const pb::NodeInfo*> list_processes(const ClusterState& state) {
  std::vector<const pb::NodeInfo*> processes = list_nodes_and_self(state);
  for (const auto& [id, entry] : state.get_mirror().get_controllers()) {
    if (id != state.get_self().id() && !state.is_controller_removed(entry.record)) {
      processes.push_back(&entry.record);
    }
  }
  return processes;
}

}  // namespace

bool supports_protocol_level(const pb::NodeInfo& process, std::uint32_t level) {
  return level <= get_max_level(process);
}

void check_protocol_level(const pb::NodeInfo& process, std::uint32_t level) {
  if (supports_protocol_level(process, level)) return;
  throw Error("unsupported_protocol_level",
              "the cluster has protocol_level={}, but version={} supports at most {}; "
              "`vmesh cluster finalize-upgrade` cannot be undone, so install the later version",
              level, process.software_version(), get_max_level(process));
}

std::uint32_t get_highest_protocol_level(const ClusterState& state) {
  std::uint32_t level = state.get_mirror().get_protocol_level();
  for (const pb::NodeInfo* process : list_processes(state)) {
    level = std::max(level, get_max_level(*process));
  }
  return level;
}

std::optional<Error> find_upgrade_error(const ClusterState& state, std::uint32_t level) {
  std::vector<NodeId> ids;
  for (const pb::NodeInfo* process : list_processes(state)) {
    if (!supports_protocol_level(*process, level)) ids.push_back(process->id());
  }
  if (ids.empty()) return std::nullopt;
  const std::size_t process_count = ids.size();
  ids.resize(std::min(process_count, kMaxNamedProcessCount));
  return Error(
      "upgrade_incomplete",
      "{} processes do not support protocol_level={}, such as [{}]; upgrade or remove them",
      process_count, level, fmt::join(ids, ","));
}

std::optional<Error> finalize_upgrade(ClusterState& state) {
  const std::uint32_t level = get_highest_protocol_level(state);
  std::optional<Error> error = find_upgrade_error(state, level);
  if (!error || has_defect("early_finalization")) state.get_mirror().raise_protocol_level(level);
  return error;
}

void restore_protocol_level(ClusterState& state, std::uint32_t level) {
  const auto supports_level = [&](const pb::NodeInfo* process) {
    return supports_protocol_level(*process, level);
  };
  if (level > state.get_mirror().get_protocol_level() &&
      std::ranges::all_of(list_nodes_and_self(state), supports_level)) {
    state.get_mirror().raise_protocol_level(level);
  }
}

}  // namespace vmesh::control
