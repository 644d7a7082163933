#include "log/writer.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "core/cause.h"
#include "core/channel.h"
#include "core/defects.h"
#include "core/playback.h"
#include "log/commit_record.h"
#include "log/frame_feed.h"
#include "log/link_delay.h"
#include "runtime/congestion.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kMaxUncommittedBytes = 8 << 20;
constexpr std::size_t kMaxBatchBytes = 1 << 20;
// To a replica that may have to copy committed records first, and would then discard these.
constexpr std::size_t kMaxTrialBytes = 16 << 10;
// The holder stops this long before a replica can grant the lease again, to allow for clock drift.
constexpr Duration kExpiryMargin = 10ms;
// A suspended holder may still be heard by its replicas. It resumes if their answers return within
// this time, and otherwise releases the lease, which they would keep renewing.
constexpr Duration kSuspensionTimeout = 100ms;
// A lease outlasts the start of a joint phase, which may lack a quorum until the new member votes.
constexpr Duration kJointExtension = 1s;
// The share of the takeover slack that a primary's heartbeat interval uses. All of it would make a
// failure at any phase of a segment as slow as one at the worst phase. An ingest node uses all,
// since a publisher that resumes waits for no lease.
constexpr double kUsedSlackRatio = 3.0 / 4;
// Two of three acknowledgements are then lost for about one commit in 400.
constexpr double kMaxUnrepairedLossRatio = 0.03;
// With this much takeover slack, a repair delays no segment, so a message needs no parity.
constexpr Duration kMinAheadChunkSlack = 60ms;
// One packet, which needs no parity if any two replicas suffice.
constexpr std::size_t kMaxSmallBatchBytes = 1000;
// A heartbeat overtakes a larger record, which a failure may then keep from the replicas. Such a
// record adds to the takeover slack only once there has been time to send and repair it.
constexpr std::size_t kMaxUnpacedRecordBytes = 8 << 10;
constexpr Duration kMaxFrameReplyDelay = 450ms;  // Keeps a publisher's ACK within 1 s.
constexpr Duration kFrameDelayMargin = 100ms;
constexpr int kMaxEpochChangeCount = 8;
constexpr Duration kMaxUnbatchedLoadDelay = 100ms;  // The default period of a CPU quota.
constexpr Duration kMaxOverloadBatchDuration = 700ms;
constexpr Duration kMaxLowLatencyBatchDuration = 300ms;

// CPUs and queues are spent per message, so nodes under load get fewer and larger ones.
Duration get_overload_batch_duration(const Context& context, const pb::ChannelConfig& config) {
  const Duration max_duration =
      config.low_latency() ? kMaxLowLatencyBatchDuration : kMaxOverloadBatchDuration;
  if (context.is_saturated()) return max_duration;
  const Duration excess_delay =
      get_quorum_load_delay(context, config.membership()) - kMaxUnbatchedLoadDelay;
  return std::clamp(4 * excess_delay, {}, max_duration);
}

bool ignores_deposition() { return has_defect("no_fencing") || has_defect("zombie_primary"); }

void add_epoch_change(const Context& context, const Grant& grant, pb::Record& first_record) {
  pb::EpochStart& start = *first_record.mutable_epoch_start();
  if (start.recent_changes_size() >= kMaxEpochChangeCount) {
    start.mutable_recent_changes()->DeleteSubrange(0, 1);
  }
  const pb::LogState& state = first_record.state();
  pb::EpochChange& change = *start.add_recent_changes();
  change.set_epoch(grant.epoch);
  change.set_holder(context.get_node_id());
  change.set_previous_holder(grant.tail.epoch_start().holder());
  change.set_cause(start.cause());
  change.set_sequence(state.has_frames() ? state.frames().next_sequence()
                                         : state.checkpoint().next_sequence());
  change.set_unix_time_ms(context.get_unix_time_ms());
  const pb::LogState& previous = grant.tail.state();
  if (grant.takeover_duration && (!previous.has_frames() || previous.frames().open())) {
    change.set_duration_ms(*grant.takeover_duration / 1ms);
  }
}

}  // namespace

pb::Record create_first_record(const Grant& grant) {
  pb::Record record;
  *record.mutable_state() = grant.tail.state();
  *record.mutable_epoch_start() = grant.tail.epoch_start();
  record.mutable_epoch_start()->set_cause(get_cause_name(grant.cause));
  return record;
}

Writer::Writer(Context& context, LogId log_id, const Grant& grant, pb::Record first_record)
    : context_(context),
      log_id_(log_id),
      epoch_(grant.epoch),
      token_(grant.token),
      tail_(get_position(grant.tail)),
      catch_up_source_(grant.tail_source),
      commit_tracker_(grant.incarnations),
      renewal_time_(grant.request_time) {
  first_record.mutable_epoch_start()->set_holder(context_.get_node_id());
  add_epoch_change(context_, grant, first_record);
  context_.report({.name = "lease_acquired",
                   .log_id = log_id_,
                   .epoch = epoch_,
                   .detail = first_record.epoch_start().cause()});
  append(std::move(first_record));
}

Writer::~Writer() { detach_lease(); }

void Writer::detach_lease() {
  for (const auto& [node_id, replica] : replicas_) {
    context_.get_liveness_sessions().detach_lease(node_id, *this);
  }
}

const pb::Membership& Writer::get_membership() const {
  return context_.get_directory().find_channel(log_id_.channel_id)->membership();
}

void Writer::update_membership() {
  if (membership_number_ == get_membership().number()) return;
  membership_number_ = get_membership().number();
  detach_lease();
  replicas_.clear();
  for (const NodeId& node_id : get_members(get_membership())) {
    replicas_[node_id].renewal_time = renewal_time_;
    replicas_[node_id].needs_retransmission = !uncommitted_.empty();
    if (!has_ended()) context_.get_liveness_sessions().attach_lease(node_id, *this);
  }
  schedule_timeout();
}

pb::Message Writer::create_append(const Replica& replica) const {
  pb::Message message = context_.create_message(log_id_);
  pb::AppendRequest& request = *message.mutable_log()->mutable_append_request();
  request.set_epoch(epoch_);
  request.set_commit_index(commit_index_);
  request.set_catch_up_source(catch_up_source_);
  request.set_round(replica.round);
  request.set_needs_reliable_reply(true);
  return message;
}

void Writer::append(pb::Record record, MonotonicTime deadline, MonotonicTime next_record_time) {
  batch_frame_delay_ = {};
  add_to_batch(std::move(record), deadline, next_record_time);
}

void Writer::append_lazily(pb::Record record, MonotonicTime deadline, Duration frame_delay) {
  batch_frame_delay_ = std::min(batch_frame_delay_, frame_delay);
  add_to_batch(std::move(record), deadline, kDistantPast);
}

void Writer::add_to_batch(pb::Record record, MonotonicTime deadline,
                          MonotonicTime next_record_time) {
  state_ = record.state();
  if (state_.has_frames()) observe_input(state_.frames());
  if (record.has_frame() && state_.frames().segment_frame_count() != 0) {
    deadline = std::max(
        deadline, context_.get_time() +
                      get_overload_batch_duration(
                          context_, *context_.get_directory().find_channel(log_id_.channel_id)));
  }
  if (batch_.empty()) batch_start_time_ = context_.get_time();
  batch_bytes_ += get_record_size(record);
  batch_.push_back(std::move(record));
  batch_deadline_ = std::min(batch_deadline_, deadline);
  if (batch_deadline_ <= std::max(context_.get_time(), next_record_time) ||
      batch_bytes_ >= kMaxBatchBytes) {
    send_batch();
  } else {
    timer_.schedule_by(batch_deadline_);
  }
}

void Writer::observe_input(const pb::FrameState& input) {
  slack_.observe_input(*context_.get_directory().find_channel(log_id_.channel_id), input,
                       context_.get_time());
}

// The notices of those frames came with the acknowledgement of each chunk that had arrived, so one
// that is missing has been due since it was sent.
void Writer::observe_frame_commit() {
  const MonotonicTime now = context_.get_time();
  if (uncommitted_.empty() || reply_due_times_.front() <= now ||
      now - append_times_.front() <
          get_quorum_delay(context_, get_membership(), get_retry_interval)) {
    return;
  }
  reply_due_times_.front() = append_times_.front();
  // The acknowledgement of the third replica may still be on its way.
  progress_time_ = now;
  schedule_timeout();
}

void Writer::send_batch() {
  update_membership();
  for (pb::Record& record : batch_) {
    record.set_previous_epoch(tail_.epoch);
    tail_ = {epoch_, tail_.index + 1};
    record.set_epoch(tail_.epoch);
    record.set_index(tail_.index);
    record.set_commit_index(commit_index_);
    if (is_set(policy_version_)) *record.mutable_policy_version() = policy_version_;
  }
  const MonotonicTime now = context_.get_time();
  const bool is_reliable = needs_reliable_replies();
  const Duration slack = is_reliable ? Duration::zero() : get_slack();
  // The loss of one replica adds no syncs to the others.
  const bool may_wait = commit_index_ != 0 &&
                        has_quorum(get_membership(), std::bind_front(&Writer::is_healthy, this));
  const Duration reply_delay = may_wait ? compute_reply_delay() : Duration::zero();
  const bool is_frame_log = log_id_.number == kFrameLog;
  // After the loss of both, a successor would wait for the repair of either other replica.
  const bool is_redundant =
      !is_reliable && batch_bytes_ <= kMaxSmallBatchBytes && !shares_failure_with_replica();
  for (const auto& [node_id, replica] : replicas_) {
    pb::Message message = create_append(replica);
    pb::AppendRequest& request = *message.mutable_log()->mutable_append_request();
    request.set_needs_reliable_reply(is_reliable);
    request.set_reply_delay_ms(reply_delay / 1ms);
    if (is_frame_log) request.set_slack_ms(slack / 1ms);
    request.mutable_records()->Add(batch_.begin(), batch_.end());
    // Two replicas commit these records, and the next append shows the third what it has lost. A
    // primary reads frames from one replica, and so waits for that replica's repair.
    const bool is_ahead =
        is_frame_log
            ? slack > kMinAheadFrameSlack || (is_redundant && !replica.has_readers)
            : slack > kMinAheadChunkSlack || (is_redundant && reply_delay > Duration::zero());
    context_.send(node_id, std::move(message), Lane::kStream,
                  is_ahead ? Urgency::kAhead : Urgency::kAwaited);
    context_.get_liveness_sessions().handle_append(
        node_id, may_wait ? batch_frame_delay_ : Duration::zero());
  }
  if (uncommitted_.empty()) progress_time_ = now;
  uncommitted_bytes_ += std::exchange(batch_bytes_, 0);
  // An acknowledgement also covers the earlier records.
  reply_due_times_.erase(std::ranges::upper_bound(reply_due_times_, now + reply_delay),
                         reply_due_times_.end());
  reply_due_times_.resize(uncommitted_.size() + batch_.size(), now + reply_delay);
  append_times_.insert(append_times_.end(), batch_.size(), now);
  batch_frame_delay_ = Duration::max();
  std::ranges::move(batch_, std::back_inserter(uncommitted_));
  batch_.clear();
  batch_deadline_ = MonotonicTime::max();
  schedule_timeout();
}

Duration Writer::compute_reply_delay() const {
  if (batch_frame_delay_ > Duration::zero()) return batch_frame_delay_ + kFrameDelayMargin;
  if (batch_.size() == 1 || !std::ranges::all_of(batch_, &pb::Record::has_frame) ||
      state_.frames().segment_frame_count() == 0) {
    return {};
  }
  // Frames are answered when a heartbeat needs its reply, if the next batch leaves before that.
  const MonotonicTime now = context_.get_time();
  MonotonicTime time = (append_times_.empty() ? now : append_times_.front()) + kMaxFrameReplyDelay;
  for (const auto& [node_id, replica] : replicas_) {
    time = std::min(time, replica.renewal_time + context_.get_settings().heartbeat_interval);
  }
  // Batches shrink. One that has waited for late frames has used up the time for its ACK.
  const Duration expected_gap =
      std::max(std::ssize(batch_) * Duration(1s) / std::max(state_.frames().fps(), 1U),
               now - batch_start_time_);
  return time - now > expected_gap + kUrgentHeartbeatInterval ? time - now : Duration::zero();
}

void Writer::handle_append_reply(const NodeId& source, const pb::Message& message) {
  const pb::AppendReply& reply = message.log().append_reply();
  update_membership();
  if (reply.epoch() != epoch_ || message.membership_number() != membership_number_ ||
      !replicas_.contains(source)) {
    return;
  }
  observe_promise(reply.promised_epoch());
  Replica& replica = replicas_.at(source);
  // A full replica answers a probe with RESULT_MISSING_PREDECESSOR, which says nothing about space.
  if (reply.result() != pb::AppendReply::RESULT_MISSING_PREDECESSOR) {
    replica.full = reply.result() == pb::AppendReply::RESULT_NO_SPACE;
  }
  if (reply.result() == pb::AppendReply::RESULT_MISSING_PREDECESSOR) {
    // Answers to messages sent before the last retransmission say nothing about it.
    replica.needs_retransmission |= reply.round() == replica.round;
    schedule_timeout();
  }
  if (reply.result() != pb::AppendReply::RESULT_ACCEPTED) return;

  replica.has_readers = !reply.lacks_readers();
  raise_policy_version(policy_version_, reply.policy_version());
  commit_tracker_.add_acknowledgement(source, reply, get_membership());
  if (get_synced_index(source) >= commit_index_) catch_up_source_ = source;
  if (reply.round() == replica.round && std::exchange(replica.has_partial_retransmission, false)) {
    replica.retry_time = context_.get_time();
    retransmit(source, replica);
  }
  advance_commit();
  schedule_timeout();
}

LogIndex Writer::get_synced_index(const NodeId& replica) const {
  return commit_tracker_.get_synced_index(replica, get_membership());
}

void Writer::advance_commit() {
  bool appends_commit_record = false;
  while (!uncommitted_.empty() &&
         get_position(uncommitted_.front()) <= commit_tracker_.get_commit()) {
    pb::Record& record = uncommitted_.front();
    progress_time_ = context_.get_time();
    commit_index_ = record.index();
    // The previous primary may have failed before its last commit record.
    appends_commit_record |=
        needs_commit_record(record) || (record.has_epoch_start() && log_id_.number != kFrameLog);
    uncommitted_bytes_ -= get_record_size(record);
    committed_state_ = std::move(*record.mutable_state());
    uncommitted_.pop_front();
    append_times_.pop_front();
    reply_due_times_.pop_front();
  }
  if (!appends_commit_record || has_ended()) return;
  pb::Record commit_record;
  *commit_record.mutable_state() = state_;
  append(std::move(commit_record));
}

void Writer::handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                                    const pb::Heartbeat::Lease& lease) {
  update_membership();
  if (lease.epoch() != epoch_ || !replicas_.contains(source)) return;
  observe_promise(lease.promised_epoch());
  if (!lease.renewed() ||
      renewal_time > context_.get_time() + get_max_heartbeat_interval(context_.get_settings())) {
    return;
  }
  Replica& replica = replicas_.at(source);
  slack_.set_ladder_idle(lease.is_ladder_idle());
  replica.renewal_time = std::max(replica.renewal_time, renewal_time);
  const pb::Membership& membership = get_membership();
  const MonotonicTime quorum_time = get_quorum_renewal_time(membership);
  renewal_time_ = std::max(renewal_time_, quorum_time);
  if (!membership.next_replicas().empty()) {
    // No candidate has a joint quorum while a majority of the old set renews.
    pb::Membership old_membership = membership;
    old_membership.clear_next_replicas();
    renewal_time_ = std::max(renewal_time_, std::min(get_quorum_renewal_time(old_membership),
                                                     quorum_time + kJointExtension));
  }
  schedule_timeout();
}

MonotonicTime Writer::get_quorum_renewal_time(const pb::Membership& membership) const {
  MonotonicTime latest_time = kDistantPast;
  for (const auto& [node_id, replica] : replicas_) {
    const MonotonicTime time = replica.renewal_time;
    if (time > latest_time && has_quorum(membership, [&](const NodeId& member) {
          return replicas_.at(member).renewal_time >= time;
        })) {
      latest_time = time;
    }
  }
  return latest_time;
}

void Writer::observe_promise(Epoch promised_epoch) {
  highest_promise_ = std::max(highest_promise_, promised_epoch);
  if (has_seen_higher_epoch() && !final_status_ && !ignores_deposition()) {
    final_status_ = Status::kSuperseded;
    detach_lease();
    timer_.schedule(context_.get_time());
    context_.report(
        {.name = "lease_lost", .log_id = log_id_, .epoch = epoch_, .detail = "superseded"});
  }
}

Duration Writer::get_renewal_age() const {
  const Duration age = context_.get_time() - renewal_time_;
  if (age < context_.get_settings().lease_duration / 4) return age;
  return age - get_quorum_allowance(context_, get_membership());
}

MonotonicTime Writer::get_silence_start_time() const {
  const MonotonicTime now = context_.get_time();
  const Duration overdue_duration =
      get_quorum_delay(context_, get_membership(), [&](const Context&, const NodeId& node_id) {
        return now - context_.get_liveness_sessions().get_reply_due_time(node_id);
      });
  return std::max(renewal_time_,
                  now - overdue_duration - context_.get_settings().heartbeat_interval);
}

Duration Writer::get_silence() const {
  return get_renewal_age() - (get_silence_start_time() - renewal_time_);
}

MonotonicTime Writer::get_wait_start_time() const {
  return std::max(progress_time_, reply_due_times_.front());
}

void Writer::schedule_timeout() {
  if (has_ended()) return;
  MonotonicTime time = get_silence_start_time() + context_.get_settings().lease_duration / 4;
  if (time <= context_.get_time()) time += get_quorum_load_delay(context_, get_membership());
  for (const auto& [node_id, replica] : replicas_) {
    if (replica.needs_retransmission) {
      time = std::min(time, replica.retry_time + get_retry_interval(context_, node_id));
    } else if (!uncommitted_.empty()) {
      time = std::min(time, get_wait_start_time() + get_retry_interval(context_, node_id));
    }
  }
  timer_.schedule(
      std::min(batch_deadline_, std::max(time, timeout_time_ + kUrgentHeartbeatInterval)));
}

// A round trip that has just jumped, on any link, may be the first sign of a shared queue.
Duration Writer::get_queue_onset_delay() const {
  Duration variation{};
  for (const auto& [node_id, replica] : replicas_) {
    variation = std::max(variation, context_.get_link(node_id).round_trip_variation);
  }
  const Duration lease_duration = context_.get_settings().lease_duration;
  return std::clamp(8 * variation - lease_duration / 2, {}, lease_duration);
}

void Writer::handle_timeout() {
  // After a stall of this process, replies may be waiting. The next timeout then decides.
  const Duration stall_duration = context_.get_time() -
                                  std::exchange(timeout_time_, context_.get_time()) -
                                  kUrgentHeartbeatInterval;
  if (!has_ended()) {
    if (get_silence() - std::max(stall_duration, get_queue_onset_delay()) >=
            context_.get_settings().lease_duration + kSuspensionTimeout &&
        !ignores_deposition()) {
      context_.report(
          {.name = "lease_lost", .log_id = log_id_, .epoch = epoch_, .detail = "expired"});
      return release(pb::CAUSE_LEASE_EXPIRED);
    }
    if (context_.get_time() >= batch_deadline_) send_batch();
    repeat_appends();
    schedule_timeout();
  }
  if (const std::function<void()> listener = listener_) listener();
}

void Writer::repeat_appends() {
  const MonotonicTime now = context_.get_time();
  const Duration commit_wait =
      uncommitted_.empty() ? Duration::zero() : now - get_wait_start_time();
  for (auto& [node_id, replica] : replicas_) {
    const Duration retry_interval = get_retry_interval(context_, node_id);
    const bool waiting = commit_wait >= retry_interval && get_synced_index(node_id) < tail_.index;
    if ((!replica.needs_retransmission && !waiting) || now - replica.retry_time < retry_interval) {
      continue;
    }
    replica.retry_time = now;
    if (replica.needs_retransmission) {
      retransmit(node_id, replica);
    } else {
      // The probe follows the records on an ordered stream, so a slow link causes no duplicates.
      pb::Message probe = create_append(replica);
      probe.mutable_log()->mutable_append_request()->set_probe_index(tail_.index);
      context_.send(node_id, std::move(probe));
    }
  }
}

void Writer::retransmit(const NodeId& node_id, Replica& replica) {
  // The replica copies committed records from catch_up_source_.
  replica.needs_retransmission = false;
  ++replica.round;
  const LogIndex synced_index = get_synced_index(node_id);
  const std::size_t max_bytes = synced_index >= commit_index_ ? kMaxBatchBytes : kMaxTrialBytes;
  // One message at a time: its reply shows that no copy of it is still queued.
  pb::Message message = create_append(replica);
  std::size_t byte_count = 0;
  for (const pb::Record& record : uncommitted_) {
    if (record.index() <= synced_index) continue;
    replica.has_partial_retransmission = byte_count >= max_bytes;
    if (replica.has_partial_retransmission) break;
    byte_count += get_record_size(record);
    *message.mutable_log()->mutable_append_request()->add_records() = record;
  }
  if (byte_count > 0) context_.send(node_id, std::move(message));
}

Duration Writer::get_commit_lag() const {
  if (uncommitted_.empty()) return {};
  return std::max(context_.get_time() - reply_due_times_.front(), {});
}

pb::Heartbeat::Lease Writer::create_lease() const {
  pb::Heartbeat::Lease lease;
  lease.set_channel_id(log_id_.channel_id);
  lease.set_log_number(log_id_.number);
  lease.set_epoch(epoch_);
  lease.set_commit_index(commit_index_);
  lease.set_needs_single_frames(needs_single_frames_);
  lease.set_awaits_network(
      awaits_input_ || (!uncommitted_.empty() && reply_due_times_.front() <= context_.get_time()));
  return lease;
}

Duration Writer::get_heartbeat_interval() const {
  const Settings& settings = context_.get_settings();
  // A short outage then costs the lease no further interval.
  if (get_renewal_age() >= settings.lease_duration / 2) return kUrgentHeartbeatInterval;
  if (commit_index_ == 0 || get_silence() >= settings.lease_duration / 4) {
    return settings.heartbeat_interval;
  }
  const double ratio = log_id_.number == kFrameLog ? 1 : kUsedSlackRatio;
  return settings.heartbeat_interval + from_seconds(ratio * to_seconds(get_slack()));
}

Duration Writer::get_slack() const {
  const MonotonicTime now = context_.get_time();
  const auto may_be_in_transit = [&](std::size_t index) {
    return get_record_size(uncommitted_[index]) > kMaxUnpacedRecordBytes &&
           now - append_times_[index] <
               get_quorum_delay(context_, get_membership(), get_retry_interval);
  };
  std::size_t count = uncommitted_.size();
  while (count > 0 && may_be_in_transit(count - 1)) --count;
  const pb::LogState& sent = count == 0 ? committed_state_ : uncommitted_[count - 1].state();
  return std::max(slack_.get_slack(sent, committed_state_, now), {});
}

bool Writer::is_healthy(const NodeId& node_id) const {
  const Settings& settings = context_.get_settings();
  const Replica& replica = replicas_.at(node_id);
  const LinkEstimate link = context_.get_link(node_id);
  const MonotonicTime silence_start_time =
      std::max(replica.renewal_time, context_.get_liveness_sessions().get_reply_due_time(node_id) -
                                         settings.heartbeat_interval);
  return context_.get_time() - silence_start_time - link.processing_delay -
                 get_congestion_allowance(link) <
             settings.lease_duration / 4 &&
         !replica.full && link.loss_ratio <= kMaxUnrepairedLossRatio;
}

bool Writer::needs_reliable_replies() const {
  // With two replicas in one zone, every commit needs the third.
  return commit_index_ == 0 || !get_membership().same_zone_replicas().empty() ||
         !std::ranges::all_of(replicas_,
                              [&](const auto& entry) { return is_healthy(entry.first); });
}

bool Writer::shares_failure_with_replica() const {
  const pb::NodeInfo& self = context_.get_settings().self;
  return std::ranges::any_of(replicas_, [&](const auto& entry) {
    const pb::NodeInfo* node = context_.get_directory().find_node(entry.first);
    return node == nullptr || node->cabinet() == self.cabinet() ||
           (!self.zone().empty() && node->zone() == self.zone());
  });
}

MonotonicTime Writer::get_renewal_time(const NodeId& replica) const {
  return replicas_.at(replica).renewal_time;
}

void Writer::release(pb::Cause cause, const NodeId& successor, Duration move_penalty) {
  if (final_status_ == Status::kExpired) return;
  final_status_ = Status::kExpired;
  detach_lease();
  timer_.schedule(context_.get_time());
  pb::Heartbeat::Lease lease = create_lease();
  pb::LeaseRelease& release = *lease.mutable_release();
  release.set_epoch(epoch_);
  release.set_token(token_);
  release.set_cause(cause);
  release.set_successor(successor);
  release.set_move_penalty_ms(move_penalty / 1ms);
  for (const auto& [node_id, replica] : replicas_) {
    context_.get_liveness_sessions().release_lease(node_id, lease);
  }
}

Writer::Status Writer::get_status() const {
  if (final_status_) return *final_status_;
  const bool renewed = get_renewal_age() < context_.get_settings().lease_duration - kExpiryMargin;
  return renewed || ignores_deposition() ? Status::kLeading : Status::kSuspended;
}

const pb::LogState* Writer::find_committed_state() const {
  return commit_index_ == 0 ? nullptr : &committed_state_;
}

UncommittedTail Writer::copy_uncommitted_tail() const {
  UncommittedTail tail{
      epoch_, tail_.index + 1 - uncommitted_.size(), {uncommitted_.begin(), uncommitted_.end()}};
  tail.records.insert(tail.records.end(), batch_.begin(), batch_.end());
  return tail;
}

bool Writer::has_capacity() const { return uncommitted_bytes_ < kMaxUncommittedBytes; }

Duration Writer::get_stall_duration() const {
  if (uncommitted_.empty()) return {};
  const Duration wait = std::max(context_.get_time() - get_wait_start_time(), {});
  if (wait <= context_.get_settings().lease_duration) return wait;
  // A wait that load causes is no stall, and a reconnection would only lengthen it.
  if (is_quorum_congested(context_, get_membership()))
    return context_.get_settings().lease_duration;
  return std::max(context_.get_settings().lease_duration,
                  wait - get_quorum_allowance(context_, get_membership()));
}

bool Writer::is_quorum_full() const {
  return !has_quorum(get_membership(), [&](const NodeId& node_id) {
    const auto replica = replicas_.find(node_id);
    return replica == replicas_.end() || !replica->second.full;
  });
}

bool Writer::is_replica_full() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.full; });
}

}  // namespace vmesh::log
