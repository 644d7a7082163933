#include "events/health_monitor.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"

namespace vmesh::events {
namespace {

constexpr Duration kScanInterval = 1s;
constexpr Duration kMaxReportDelay = 3s;  // An earlier report may precede the degradation.

pb::ChannelEventReport create_report(const pb::ChannelEvent& start, std::string_view problem,
                                     std::int64_t unix_time_ms) {
  pb::ChannelEventReport report;
  report.set_channel(start.channel());
  report.set_channel_id(start.channel_id());
  report.set_generation(start.generation());
  *report.add_events() = create_health_event(start, problem, unix_time_ms);
  return report;
}

}  // namespace

bool HealthMonitor::are_members_healthy(const pb::ChannelConfig& config,
                                        MonotonicTime min_report_time) const {
  const control::ChannelReports& reports = state_.get_reports();
  return std::ranges::all_of(get_members(config.membership()), [&](const NodeId& node_id) {
    return reports.get_replica(config.id(), node_id).healthy() &&
           reports.get_replica_time(config.id(), node_id) >= min_report_time;
  });
}

// A missing report alone proves nothing: it may have gone to another owner.
bool HealthMonitor::are_members_unavailable(const pb::ChannelConfig& config) const {
  return std::ranges::all_of(config.membership().replicas(), [&](const NodeId& node_id) {
    const pb::ReplicaReport& report = state_.get_reports().get_replica(config.id(), node_id);
    if (report.channel_id() != 0) return !report.active();
    const auto* node = state_.get_mirror().find_node(node_id);
    return node != nullptr && node->record.down() &&
           state_.get_monitor().get_report_age(node_id) >= context_.get_settings().node_timeout;
  });
}

std::vector<pb::ChannelEventReport> HealthMonitor::find_changes(std::int64_t unix_time_ms) {
  const MonotonicTime now = context_.get_time();
  if (!scan_throttle_.try_acquire(now, kScanInterval)) return {};
  std::vector<pb::ChannelEventReport> changes;
  std::map<ChannelId, Degradation> previous = std::exchange(degradations_, {});
  const EventStore& store = state_.get_mirror().get_events();
  for (const ChannelId id : store.get_open_ids()) {
    if (!state_.get_monitor().owns_shard(control::get_shard(id))) continue;
    const control::StoreIndex::Channel* channel = state_.get_index().find_channel(id);
    if (channel == nullptr) continue;
    const pb::ChannelConfig& config = channel->entry->record.config();
    const pb::ChannelEventState& stored = store.find_state(id)->stored;
    if (!stored.degraded()) {
      if (!are_members_unavailable(config)) continue;
      // The store drops a notice that is not later than the last one.
      changes.push_back(create_report(stored.last_event(), "replica_unavailable",
                                      std::max(unix_time_ms, stored.health_unix_time_ms() + 1)));
      continue;
    }
    const bool is_known =
        previous.contains(id) && previous[id].unix_time_ms == stored.health_unix_time_ms();
    const Degradation& degradation = degradations_[id] =
        is_known ? previous[id] : Degradation{stored.health_unix_time_ms(), now};
    if (!are_members_healthy(config, degradation.time + kMaxReportDelay)) continue;
    changes.push_back(create_report(stored.last_event(), /*problem=*/{},
                                    degradation.unix_time_ms + (now - degradation.time) / 1ms));
  }
  return changes;
}

}  // namespace vmesh::events
