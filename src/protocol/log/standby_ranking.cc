#include "log/standby_ranking.h"

#include <algorithm>
#include <optional>

#include "runtime/host_delay.h"

namespace vmesh::log {
namespace {

constexpr Duration kReportLifetime = 35s;   // A standby reports to the replicas within 30 s.
constexpr Duration kShortageLifetime = 3s;  // Covers the wakeups of all candidates.

}  // namespace

void StandbyRanking::record_delay(const NodeId& standby, Duration delay, MonotonicTime now) {
  std::erase_if(reports_,
                [&](const auto& entry) { return now - entry.second.time >= kReportLifetime; });
  reports_[standby] = {delay, now};
}

void StandbyRanking::sort_standbys(std::span<NodeId> standbys, MonotonicTime now) const {
  const auto find_delay = [&](const NodeId& standby) -> std::optional<Duration> {
    const auto entry = reports_.find(standby);
    if (entry == reports_.end() || now - entry->second.time >= kReportLifetime) return std::nullopt;
    return entry->second.delay;
  };
  std::optional<Duration> best_delay;
  for (const NodeId& standby : standbys) {
    const std::optional<Duration> delay = find_delay(standby);
    if (delay && (!best_delay || delay < best_delay)) best_delay = delay;
  }
  if (!best_delay) return;
  std::stable_partition(standbys.begin(), standbys.end(), [&](const NodeId& standby) {
    return !is_slower_host(find_delay(standby).value_or(*best_delay), *best_delay);
  });
}

void StandbyRanking::record_shortage(const NodeId& standby, pb::CoreShortage shortage,
                                     MonotonicTime now) {
  std::erase_if(shortages_, [&](const auto& entry) {
    return entry.first == standby || now - entry.second.second >= kShortageLifetime;
  });
  if (shortage != pb::CORE_SHORTAGE_NONE) shortages_[standby] = {shortage, now};
}

void StandbyRanking::sort_by_shortage(std::span<NodeId> standbys, MonotonicTime now) const {
  if (shortages_.empty()) return;
  std::ranges::stable_sort(standbys, {}, [&](const NodeId& standby) {
    const auto entry = shortages_.find(standby);
    return entry == shortages_.end() || now - entry->second.second >= kShortageLifetime
               ? pb::CORE_SHORTAGE_NONE
               : entry->second.first;
  });
}

}  // namespace vmesh::log
