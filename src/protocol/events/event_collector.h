#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "control/cluster_state.h"
#include "events/event_batch.h"
#include "events/health_monitor.h"

namespace vmesh::events {

// Stores the events that nodes report. Any controller confirms a report that adds nothing to its
// copy of the store, and forwards the others to one controller, which appends them. Nodes repeat a
// report until it is confirmed, so no state of this class needs to last.
class EventCollector {
 public:
  EventCollector(control::ControllerContext& context, control::ClusterState& state)
      : context_(context), state_(state) {}

  void handle_report(const NodeId& source, const pb::EventReport& report);
  void check_health(std::int64_t unix_time_ms);  // Call at each tick.
  // Call after each change of the mirror, and at each tick.
  void append_events();

 private:
  using ReportKey = std::pair<ChannelId, NodeId>;
  struct QueuedReport {
    ReportKey key;
    pb::ChannelEventReport report;
    MonotonicTime time;  // Of the first report with this key.
  };
  // The open session of a channel id that has no more writers.
  struct OrphanedSession {
    std::string channel;
    MonotonicTime time;
  };

  void remove_outdated_health(const NodeId& node_id, pb::ChannelEventReport& report) const;
  // Passes `reports` to the controller that appends.
  void route_reports(const NodeId& origin_id, std::vector<pb::ChannelEventReport> reports);
  void queue_report(const NodeId& node_id, const pb::ChannelEventReport& report);
  // Returns the record that has deleted or replaced the channel id of `event`, or null.
  [[nodiscard]] const pb::ChannelConfig* find_successor(const pb::ChannelEvent& event) const;
  void find_orphaned_sessions();
  void end_orphaned_sessions(EventBatch& batch) const;
  // True if the last events of an earlier generation of the channel may still arrive.
  [[nodiscard]] bool awaits_predecessor(const QueuedReport& queued) const;
  void write_page(const EventBatch& batch);

  control::ControllerContext& context_;
  control::ClusterState& state_;
  HealthMonitor health_monitor_{context_, state_};
  std::list<QueuedReport> reports_;  // Oldest first.
  std::map<ReportKey, QueuedReport*> reports_by_key_;
  std::size_t queued_event_count_ = 0;
  std::map<ChannelId, OrphanedSession> orphans_;
  Throttle orphan_throttle_;
  MonotonicTime next_write_time_ = kDistantPast;
};

}  // namespace vmesh::events
