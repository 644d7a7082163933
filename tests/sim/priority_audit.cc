#include "sim/priority_audit.h"

#include "core/channel.h"
#include "core/channel_settings.h"

namespace vmesh::sim {
namespace {

constexpr Duration kCheckInterval = 500ms;
// A pause waits for the end of a segment with parts. A failed encoder also counts as paused, until
// it loses its lease.
constexpr Duration kMaxInversionDuration = 4s;

}  // namespace

PriorityAudit::PriorityAudit(const Cluster& cluster) : cluster_(cluster) {
  if (cluster.get_scenario().topology.channel_count < 2) return;
  cluster.get_environment().schedule_periodically(kCheckInterval, [this] { check_nodes(); });
}

void PriorityAudit::check_nodes() {
  for (const NodeHost* node : cluster_.get_nodes()) {
    NodeState& state = nodes_[node->get_id()];
    const std::uint64_t count = node->get_operation_count();
    const bool has_run = std::exchange(state.operation_count, count) != count;
    const std::string inversion = describe_inversion(*node);
    if (inversion.empty()) {
      state.inversion_duration = {};
    } else if (has_run && !node->is_paused()) {
      state.inversion_duration += kCheckInterval;
    }
    require(
        state.inversion_duration <= kMaxInversionDuration * cluster_.get_scenario().max_clock_rate,
        "P29", "node={}: {}", node->get_id(), inversion);
  }
}

std::string PriorityAudit::describe_inversion(const NodeHost& node) const {
  const pb::NodeReport report = node.create_report();
  const pb::ChannelConfig* paused = nullptr;   // With the highest priority.
  const pb::ChannelConfig* running = nullptr;  // With the lowest.
  const auto get_rank = [](const pb::ChannelConfig* config) {
    return get_priority_rank(config->priority());
  };
  for (const pb::PrimaryReport& primary : report.primaries()) {
    for (const auto& [name, config] : cluster_.get_channels()) {
      if (config.id() != primary.channel_id() || !primary.on_air() ||
          primary.log_number() == kSourceLog || primary.log_number() + 1 == get_log_count(config)) {
        continue;
      }
      if (primary.paused() && (paused == nullptr || get_rank(&config) > get_rank(paused))) {
        paused = &config;
      }
      if (primary.cores() > 0 && (running == nullptr || get_rank(&config) < get_rank(running))) {
        running = &config;
      }
    }
  }
  if (paused == nullptr || running == nullptr || get_rank(paused) <= get_rank(running)) return "";
  return fmt::format(
      "channel={} has a paused rendition, and channel={} of a lower priority a "
      "running one above its lowest",
      paused->name(), running->name());
}

}  // namespace vmesh::sim
