#include "log/primary_supervisor.h"

#include <algorithm>
#include <utility>

#include "core/merges.h"
#include "log/batch_schedule.h"
#include "log/link_delay.h"

namespace vmesh::log {
namespace {

// A broadcast's first segment ends after 2 s, so its placed primary has longer to connect.
constexpr Duration kInitialRankDelay = 1s;
// A longer time between two commits of frames is an interruption of the input.
constexpr Duration kMaxFrameInterval = 2s;

// True while `input` has not reached the end of the batch after `checkpoint`, so no chunk is due.
bool is_batch_open(const Context& context, ChannelId channel_id, const pb::FrameState& input,
                   const pb::Checkpoint& checkpoint) {
  const pb::ChannelConfig* config = context.get_directory().find_channel(channel_id);
  return config != nullptr && !config->low_latency() && input.segment_frame_count() != 0 &&
         input.next_sequence() == checkpoint.next_sequence() &&
         BatchSchedule(*config, input.fps(), context.get_settings().chunk_duration)
                 .count_remaining_frames(
                     std::chrono::microseconds(checkpoint.segment_duration_us()),
                     get_segment_duration(input, input.segment_frame_count())) != 0;
}

}  // namespace

void PrimarySupervisor::handle_tick(const pb::ChannelConfig& config) {
  check_progress();
  LeaseGrantor& lease = log_.get_lease();
  if (!needs_primary(config)) {
    demand_time_.reset();
    return lease.mark_off_air();
  }
  if (!demand_time_) demand_time_ = context_.get_time();
  const pb::RenditionConfig& rendition = get_rendition(config, log_.get_id().number);
  if (!lease.is_overdue() || rendition.candidates().empty()) return;
  const std::vector<NodeId> standbys = lease.rank_candidates(rendition);
  const MonotonicTime offer_time = std::max(lease.get_offer_time(standbys.front()), *demand_time_);
  if (context_.get_time() >= offer_time) return wake_standbys(standbys, offer_time);
  announce_expiry(standbys.front());
}

MonotonicTime PrimarySupervisor::get_deadline(const pb::ChannelConfig& config) const {
  const pb::RenditionConfig& rendition = get_rendition(config, log_.get_id().number);
  if (!needs_primary(config) || rendition.candidates().empty()) return MonotonicTime::max();
  const MonotonicTime now = context_.get_time();
  const LeaseGrantor& lease = log_.get_lease();
  if (!demand_time_) return now;
  if (!lease.is_overdue()) return std::min(lease.get_overdue_time(), stall_time_);
  const MonotonicTime offer_time = lease.get_offer_time(lease.rank_candidates(rendition).front());
  return now >= offer_time ? notice_time_ : std::min(offer_time, announcement_time_);
}

bool PrimarySupervisor::needs_primary(const pb::ChannelConfig& config) const {
  const RecordLog& records = log_.get_records();
  const Position tail = records.get_tail();
  const pb::Checkpoint& checkpoint = records.get_state(tail.index).checkpoint();
  const LogIndex last_input_index = frames_.get_tail().index;
  // The first record after a merge ends the old playlist.
  return frames_.get_state(last_input_index).frames().open() ||
         checkpoint.input_index() < last_input_index ||
         (checkpoint.paused() && checkpoint.idleness() != pb::IDLENESS_OFF_AIR) ||
         log_.get_applied_index() < tail.index || tail.epoch < get_last_merge(config).epoch();
}

void PrimarySupervisor::check_progress() {
  const MonotonicTime now = context_.get_time();
  const RecordLog& records = log_.get_records();
  const pb::Checkpoint& checkpoint = records.get_state(records.get_tail().index).checkpoint();
  if (std::exchange(frame_commit_index_, frames_.get_commit_index()) !=
      frames_.get_commit_index()) {
    stall_duration_ += std::min(now - std::exchange(frame_commit_time_, now), kMaxFrameInterval);
  }
  if (std::exchange(input_index_, checkpoint.input_index()) != checkpoint.input_index()) {
    stall_duration_ = {};
  }
  // A replica that cannot store the primary's output cannot judge its progress.
  const bool is_exempt = checkpoint.paused() || !environment_.wal.accepts_records() ||
                         environment_.disk_share.is_exhausted();
  const auto is_chunk_due = [&](LogIndex input_index) {
    return checkpoint.input_index() < input_index &&
           !is_batch_open(context_, log_.get_id().channel_id,
                          frames_.get_state(input_index).frames(), checkpoint);
  };
  const bool was_idle =
      std::exchange(is_idle_, is_exempt || !is_chunk_due(frames_.get_commit_index()));
  const Settings& settings = context_.get_settings();
  if (is_idle_ || was_idle) idle_time_ = now;
  // This replica learns a commit up to one heartbeat interval later than the primary.
  if (!is_idle_ && input_time_ && now - *input_time_ <= settings.lease_duration &&
      context_.get_link(context_.get_node_id()).processing_delay <= settings.heartbeat_interval) {
    idle_time_ = *input_time_;
  }
  if (!is_idle_ || is_exempt || !is_chunk_due(frames_.get_tail().index)) {
    input_time_.reset();
  } else if (!input_time_) {
    input_time_ = now;
  }
  LeaseGrantor& lease = log_.get_lease();
  const MonotonicTime progress_time =
      std::max({idle_time_, log_.get_append_time(), lease.get_grant_time()});
  const Duration wait = now - progress_time;
  peak_load_delay_ = wait < settings.lease_duration
                         ? Duration::zero()
                         : std::max(peak_load_delay_,
                                    context_.get_link(lease.get_fence().holder()).get_load_delay());
  // The frames wait for both processes, and then the output.
  stall_time_ = is_idle_ ? MonotonicTime::max()
                         : progress_time + settings.progress_timeout + 2 * peak_load_delay_;
  lease.set_stalled(now >= stall_time_);
}

void PrimarySupervisor::announce_expiry(const NodeId& standby) {
  const RecordLog& records = log_.get_records();
  const pb::Checkpoint& checkpoint = records.get_state(records.get_commit_index()).checkpoint();
  if (context_.get_time() < announcement_time_) return;
  announcement_time_ = context_.get_time() + context_.get_settings().heartbeat_interval +
                       context_.get_link(standby).get_load_delay() / 2;
  if (checkpoint.paused()) return;
  pb::LeaseReply notice;
  notice.set_result(pb::LeaseReply::RESULT_EXPIRING);
  notice.set_resume_index(get_resume_index(checkpoint));
  send_notice(standby, std::move(notice));
}

void PrimarySupervisor::wake_standbys(const std::vector<NodeId>& standbys,
                                      MonotonicTime wake_time) {
  const LeaseGrantor& lease = log_.get_lease();
  const Settings& settings = context_.get_settings();
  // A lease that stays vacant has no reachable standby or no quorum.
  const Duration interval = std::clamp((context_.get_time() - wake_time) / 4,
                                       kUrgentHeartbeatInterval, 2 * settings.heartbeat_interval) +
                            context_.get_link(standbys.front()).get_load_delay() / 2;
  if (context_.get_time() < notice_time_) return;
  notice_time_ = context_.get_time() + interval;
  for (const NodeId& standby : standbys) {
    if (context_.get_time() < wake_time) return;
    send_notice(standby, lease.create_vacancy_notice(standby));
    // Leaves time for a notice, a request and its repetition, so that standbys rarely compete.
    wake_time += lease.is_unassigned()
                     ? kInitialRankDelay
                     : std::min(3 * get_retry_interval(context_, standby),
                                settings.lease_duration / 3 +
                                    2 * context_.get_link(standby).get_load_delay());
  }
}

void PrimarySupervisor::send_notice(const NodeId& standby, pb::LeaseReply notice) {
  pb::Message message = context_.create_message(log_.get_id());
  *message.mutable_log()->mutable_lease_reply() = std::move(notice);
  context_.send(standby, std::move(message), Lane::kDatagram);
}

}  // namespace vmesh::log
