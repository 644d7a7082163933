#include "log/primary_supervisor.h"

#include <algorithm>
#include <utility>

#include "log/link_delay.h"
#include "runtime/busy_tick.h"

namespace vmesh::log {
namespace {

// Nothing waits for a log's first lease, so its placed primary has longer to learn the channel.
constexpr Duration kInitialRankDelay = 1s;

}  // namespace

void PrimarySupervisor::handle_tick(const pb::RenditionConfig& rendition) {
  check_progress();
  const LeaseGrantor& lease = log_.get_lease();
  if (!lease.is_overdue() || rendition.candidates().empty()) return;
  const std::vector<NodeId> standbys = lease.rank_candidates(rendition);
  const MonotonicTime offer_time = lease.get_offer_time(standbys.front());
  if (context_.get_time() >= offer_time) return wake_standbys(standbys);
  announce_expiry(standbys.front());
  context_.request_tick(offer_time);
}

void PrimarySupervisor::check_progress() {
  const MonotonicTime now = context_.get_time();
  const RecordLog& records = log_.get_records();
  const pb::Checkpoint& checkpoint = records.get_state(records.get_tail().index).checkpoint();
  if (std::exchange(input_index_, checkpoint.input_index()) != checkpoint.input_index()) {
    consume_time_ = now;
  }
  // A replica that cannot store the primary's output cannot judge its progress.
  if (checkpoint.paused() || !environment_.wal.accepts_records() ||
      environment_.disk_share.is_exhausted() ||
      checkpoint.input_index() >= frames_.get_commit_index()) {
    idle_time_ = now;
  }
  LeaseGrantor& lease = log_.get_lease();
  const MonotonicTime progress_time =
      std::max({idle_time_, log_.get_append_time(), lease.get_grant_time()});
  lease.set_stalled(now - progress_time > context_.get_settings().progress_timeout);
}

void PrimarySupervisor::announce_expiry(const NodeId& standby) {
  const RecordLog& records = log_.get_records();
  const pb::Checkpoint& checkpoint = records.get_state(records.get_commit_index()).checkpoint();
  if (checkpoint.paused() || !expiry_throttle_.try_acquire(
                                 context_.get_time(), context_.get_settings().heartbeat_interval)) {
    return;
  }
  pb::LeaseReply notice;
  notice.set_result(pb::LeaseReply::RESULT_EXPIRING);
  notice.set_resume_index(get_resume_index(checkpoint));
  send_notice(standby, std::move(notice));
}

void PrimarySupervisor::wake_standbys(const std::vector<NodeId>& standbys) {
  const LeaseGrantor& lease = log_.get_lease();
  const Settings& settings = context_.get_settings();
  MonotonicTime wake_time = lease.get_offer_time(standbys.front());
  // A lease that stays vacant has no reachable standby or no quorum.
  const Duration interval = std::clamp((context_.get_time() - wake_time) / 4, kBusyTickInterval,
                                       2 * settings.heartbeat_interval);
  if (interval < settings.heartbeat_interval) request_busy_tick(context_);
  if (!vacancy_throttle_.try_acquire(context_.get_time(), interval)) return;
  for (const NodeId& standby : standbys) {
    if (context_.get_time() < wake_time) return;
    send_notice(standby, lease.create_vacancy_notice(standby));
    // Leaves time for a notice, a request and its repetition, so that standbys rarely compete.
    wake_time +=
        lease.get_fence().holder().empty()
            ? kInitialRankDelay
            : std::min(3 * get_retry_interval(context_, standby), settings.lease_duration / 3);
  }
}

void PrimarySupervisor::send_notice(const NodeId& standby, pb::LeaseReply notice) {
  pb::Message message = context_.create_message(log_.get_id());
  *message.mutable_log()->mutable_lease_reply() = std::move(notice);
  context_.send(standby, std::move(message), Lane::kDatagram);
}

}  // namespace vmesh::log
