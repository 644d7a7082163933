#include "control/channel_reports.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace vmesh::control {
namespace {

constexpr Duration kReportLifetime = 3s;
constexpr double kCostTolerance = 0.05;

auto get_state(const pb::ReplicaReport& report) {
  return std::tuple(report.active(), report.backfilled(), report.on_air(), report.lacks_space(),
                    report.stopped());
}

auto get_state(const pb::PrimaryReport& report) {
  return std::tuple(report.epoch(), report.paused(), report.idle(), report.on_air());
}

}  // namespace

void ChannelReports::add_replica(const NodeId& node_id, const pb::ReplicaReport& report,
                                 MonotonicTime now) {
  const auto [entry, is_new] = replicas_.try_emplace(report.channel_id());
  if (is_new) expiries_.emplace(now + kReportLifetime, report.channel_id());
  std::list<Replica>& replicas = entry->second;
  auto replica = std::ranges::find(replicas, node_id, &Replica::node_id);
  if (replica == replicas.end() || get_state(replica->report) != get_state(report)) {
    changed_ids_.insert(report.channel_id());
  }
  if (replica == replicas.end()) replica = replicas.insert(replica, {node_id});
  replica->report = report;
  replica->time = now;
}

void ChannelReports::add_primary(const NodeId& node_id, const pb::PrimaryReport& report,
                                 MonotonicTime now) {
  const auto [entry, is_new] = primaries_.try_emplace({report.channel_id(), report.log_number()});
  Primary& primary = entry->second;
  const pb::PrimaryReport& previous = primary.report;
  if (report.epoch() < previous.epoch()) return;
  if (is_new || get_state(previous) != get_state(report) ||
      std::abs(report.cores() - previous.cores()) > kCostTolerance * previous.cores()) {
    changed_ids_.insert(report.channel_id());
  }
  const bool is_waiting = previous.on_air() && !previous.paused() && !previous.idle() &&
                          report.next_sequence() <= previous.next_sequence();
  primary = {node_id, report, now, is_waiting ? primary.progress_time : now};
}

void ChannelReports::remove_expired(MonotonicTime now) {
  const auto is_expired = [&](const auto& entry) {
    if (now - entry.time < kReportLifetime) return false;
    changed_ids_.insert(entry.report.channel_id());
    return true;
  };
  while (!expiries_.empty() && expiries_.top().first <= now) {
    const ChannelId channel_id = expiries_.top().second;
    expiries_.pop();
    std::list<Replica>& replicas = replicas_.at(channel_id);
    replicas.remove_if(is_expired);
    if (replicas.empty()) {
      replicas_.erase(channel_id);
    } else {
      const auto oldest = std::ranges::min_element(replicas, {}, &Replica::time);
      expiries_.emplace(oldest->time + kReportLifetime, channel_id);
    }
  }
  std::erase_if(primaries_, [&](const auto& entry) { return is_expired(entry.second); });
}

const ChannelReports::Replica* ChannelReports::find_replica(ChannelId channel_id,
                                                            const NodeId& node_id) const {
  const auto entry = replicas_.find(channel_id);
  if (entry == replicas_.end()) return nullptr;
  const auto replica = std::ranges::find(entry->second, node_id, &Replica::node_id);
  return replica == entry->second.end() ? nullptr : &*replica;
}

const pb::ReplicaReport& ChannelReports::get_replica(ChannelId channel_id,
                                                     const NodeId& node_id) const {
  const Replica* replica = find_replica(channel_id, node_id);
  return replica == nullptr ? pb::ReplicaReport::default_instance() : replica->report;
}

MonotonicTime ChannelReports::get_replica_time(ChannelId channel_id, const NodeId& node_id) const {
  const Replica* replica = find_replica(channel_id, node_id);
  return replica == nullptr ? kDistantPast : replica->time;
}

const ChannelReports::Primary* ChannelReports::find_primary(LogId log_id) const {
  const auto primary = primaries_.find(log_id);
  return primary == primaries_.end() ? nullptr : &primary->second;
}

}  // namespace vmesh::control
