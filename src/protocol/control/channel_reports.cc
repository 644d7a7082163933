#include "control/channel_reports.h"

namespace vmesh::control {
namespace {

constexpr Duration kReportLifetime = 3s;

}  // namespace

void ChannelReports::add_replica(const NodeId& node_id, const pb::ReplicaReport& report,
                                 MonotonicTime now) {
  replicas_[{report.channel_id(), node_id}] = {report, now};
}

void ChannelReports::add_primary(const NodeId& node_id, const pb::PrimaryReport& report,
                                 MonotonicTime now) {
  Primary& primary = primaries_[{report.channel_id(), report.log_number()}];
  const pb::PrimaryReport& previous = primary.report;
  if (report.epoch() < previous.epoch()) return;
  const bool is_waiting =
      previous.on_air() && !previous.paused() && report.next_sequence() <= previous.next_sequence();
  primary = {node_id, report, now, is_waiting ? primary.progress_time : now};
}

void ChannelReports::remove_expired(MonotonicTime now) {
  const auto is_expired = [&](const auto& entry) {
    return now - entry.second.time >= kReportLifetime;
  };
  std::erase_if(replicas_, is_expired);
  std::erase_if(primaries_, is_expired);
}

const pb::ReplicaReport& ChannelReports::get_replica(ChannelId channel_id,
                                                     const NodeId& node_id) const {
  const auto replica = replicas_.find({channel_id, node_id});
  return replica == replicas_.end() ? pb::ReplicaReport::default_instance()
                                    : replica->second.report;
}

const ChannelReports::Primary* ChannelReports::find_primary(LogId log_id) const {
  const auto primary = primaries_.find(log_id);
  return primary == primaries_.end() ? nullptr : &primary->second;
}

}  // namespace vmesh::control
