#include "events/recovery_monitor.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"

namespace vmesh::events {
namespace {

constexpr Duration kScanInterval = 1s;
constexpr Duration kMaxReportDelay = 3s;  // An earlier report may precede the degradation.

}  // namespace

bool RecoveryMonitor::are_members_healthy(ChannelId channel_id,
                                          MonotonicTime min_report_time) const {
  const control::StoreIndex::Channel* channel = state_.get_index().find_channel(channel_id);
  const control::ChannelReports& reports = state_.get_reports();
  const auto is_healthy = [&](const NodeId& node_id) {
    return reports.get_replica(channel_id, node_id).healthy() &&
           reports.get_replica_time(channel_id, node_id) >= min_report_time;
  };
  return channel != nullptr &&
         std::ranges::all_of(get_members(channel->entry->record.config().membership()), is_healthy);
}

std::vector<pb::ChannelEventReport> RecoveryMonitor::find_recoveries() {
  const MonotonicTime now = context_.get_time();
  if (!scan_throttle_.try_acquire(now, kScanInterval)) return {};
  std::vector<pb::ChannelEventReport> recoveries;
  std::map<ChannelId, Degradation> previous = std::exchange(degradations_, {});
  const EventStore& store = state_.get_mirror().get_events();
  for (const ChannelId id : store.get_open_ids()) {
    if (!state_.get_monitor().owns_shard(control::get_shard(id))) continue;
    const pb::ChannelEventState& stored = store.find_state(id)->stored;
    if (!stored.degraded()) continue;
    const bool is_known =
        previous.contains(id) && previous[id].unix_time_ms == stored.health_unix_time_ms();
    const Degradation& degradation = degradations_[id] =
        is_known ? previous[id] : Degradation{stored.health_unix_time_ms(), now};
    if (!are_members_healthy(id, degradation.time + kMaxReportDelay)) continue;
    pb::ChannelEventReport& report = recoveries.emplace_back();
    report.set_channel(stored.last_event().channel());
    report.set_channel_id(id);
    report.set_generation(stored.last_event().generation());
    *report.add_events() =
        create_health_event(stored.last_event(), /*problem=*/{},
                            degradation.unix_time_ms + (now - degradation.time) / 1ms);
  }
  return recoveries;
}

}  // namespace vmesh::events
