#include "log/writer.h"

#include <algorithm>

#include "core/channel.h"
#include "core/defects.h"
#include "log/incarnations.h"
#include "runtime/busy_tick.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kMaxUncommittedBytes = 8 << 20;
constexpr Duration kRetryInterval = 40ms;
// The holder stops this long before a replica can grant the lease again, to allow for clock drift.
constexpr Duration kExpiryMargin = 10ms;
// A suspended holder may still be heard by its replicas. It resumes if their answers return within
// this time, and otherwise releases the lease, which they would keep renewing.
constexpr Duration kSuspensionTimeout = 100ms;
// A lease outlasts the start of a joint phase, which may lack a quorum until the new member votes.
constexpr Duration kJointExtension = 1s;
constexpr int kMaxEpochChangeCount = 8;
// Under packet loss, the lag from which heartbeats measure the loss, and the lag that ends a lease.
constexpr Duration kLossMeasurementLag = 100ms;
constexpr Duration kLossReleaseLag = 300ms;
// Without loss, the time in the network that ends a lease. The streams have kOutageRecoveryTime to
// catch up after an outage or a takeover.
constexpr Duration kCongestionReleaseLag = 500ms;
constexpr Duration kOutageRecoveryTime = 1200ms;
// Heartbeats this late show a queue, which then also delays the owner's input.
constexpr Duration kCongestedRenewalAge = 250ms;
// A delay that follows the lease to its next holder is not local, so a move would only add to it.
constexpr Duration kDegradedOwnershipDuration = 10s;
// This long without a gap or lag shows that the delay has not followed the lease.
constexpr Duration kHealthyDuration = 1s;
// Two replicas miss all copies with a probability of 0.5%: at 80% loss, and at 96%.
constexpr int kLossyReleaseCopyCount = 12;
constexpr int kUnstableReleaseCopyCount = 64;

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
}

}  // namespace

pb::Record create_first_record(const Grant& grant) {
  pb::Record record;
  *record.mutable_state() = grant.tail.state();
  *record.mutable_epoch_start() = grant.tail.epoch_start();
  record.mutable_epoch_start()->set_cause(grant.cause);
  return record;
}

Writer::Writer(Context& context, LogId log_id, const Grant& grant, pb::Record first_record)
    : context_(context),
      log_id_(log_id),
      epoch_(grant.epoch),
      token_(grant.token),
      tail_(get_position(grant.tail)),
      catch_up_source_(grant.tail_source),
      incarnations_(grant.incarnations),
      renewal_time_(grant.request_time),
      earliest_release_time_(grant.cause == kDegradedLinkCause
                                 ? context.get_time() + kDegradedOwnershipDuration
                                 : kDistantPast) {
  first_record.mutable_epoch_start()->set_holder(context_.get_node_id());
  add_epoch_change(context_, grant, first_record);
  context_.report({.name = "lease_acquired",
                   .log_id = log_id_,
                   .epoch = epoch_,
                   .detail = first_record.epoch_start().cause()});
  append(std::move(first_record));
}

const pb::Membership& Writer::get_membership() const {
  return context_.get_directory().find_channel(log_id_.channel_id)->membership();
}

void Writer::update_membership() {
  if (membership_number_ == get_membership().number()) return;
  membership_number_ = get_membership().number();
  // Acknowledgements count only under the membership in which they were given.
  replicas_.clear();
  link_monitor_ = {};
  for (const NodeId& node_id : get_members(get_membership())) {
    replicas_[node_id].renewal_time = renewal_time_;
    replicas_[node_id].needs_retransmission = !uncommitted_.empty();
  }
}

pb::Message Writer::create_append(const Replica& replica) const {
  pb::Message message = context_.create_message(log_id_);
  pb::AppendRequest& request = *message.mutable_log()->mutable_append_request();
  request.set_epoch(epoch_);
  request.set_commit_index(commit_index_);
  request.set_catch_up_source(catch_up_source_);
  request.set_round(replica.round);
  return message;
}

void Writer::append(pb::Record record) {
  update_membership();
  record.set_previous_epoch(tail_.epoch);
  tail_ = {epoch_, tail_.index + 1};
  record.set_epoch(tail_.epoch);
  record.set_index(tail_.index);
  state_ = record.state();
  for (const auto& [node_id, replica] : replicas_) {
    pb::Message message = create_append(replica);
    *message.mutable_log()->mutable_append_request()->add_records() = record;
    context_.send(node_id, std::move(message));
  }
  if (uncommitted_.empty()) progress_time_ = context_.get_time();
  uncommitted_bytes_ += get_record_size(record);
  uncommitted_.push_back(std::move(record));
  append_times_.push_back(context_.get_time());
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
  }
  if (reply.result() != pb::AppendReply::RESULT_ACCEPTED) return;

  merge_incarnations(incarnations_, reply.incarnations());
  const std::uint64_t incarnation = get_incarnation(reply.incarnations(), source);
  if (incarnation < replica.incarnation) return;
  if (std::exchange(replica.incarnation, incarnation) != incarnation) replica.synced_index = 0;
  replica.synced_index = std::max<LogIndex>(replica.synced_index, reply.synced_index());
  if (replica.synced_index >= commit_index_) catch_up_source_ = source;
  advance_commit();
}

LogIndex Writer::get_synced_index(const NodeId& replica) const {
  // A replica that has restarted since may have lost what it acknowledged.
  const Replica& state = replicas_.at(replica);
  return state.incarnation == get_incarnation(incarnations_, replica) ? state.synced_index
                                                                      : LogIndex{};
}

void Writer::advance_commit() {
  const LogIndex old_commit_index = commit_index_;
  while (!uncommitted_.empty()) {
    pb::Record& record = uncommitted_.front();
    const auto has_record = [&](const NodeId& replica) {
      return get_synced_index(replica) >= record.index();
    };
    if (!has_quorum(get_membership(), has_record) &&
        !(has_defect("single_copy_commit") && has_record(catch_up_source_))) {
      break;
    }
    commit_index_ = record.index();
    uncommitted_bytes_ -= get_record_size(record);
    committed_state_ = std::move(*record.mutable_state());
    uncommitted_.pop_front();
    append_times_.pop_front();
  }
  if (commit_index_ == old_commit_index) return;
  progress_time_ = context_.get_time();
  for (const auto& [node_id, replica] : replicas_) context_.send(node_id, create_append(replica));
}

void Writer::handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                                    const pb::Heartbeat::Lease& lease) {
  update_membership();
  if (lease.epoch() != epoch_ || !replicas_.contains(source)) return;
  observe_promise(lease.promised_epoch());
  link_monitor_.record_reply(source, send_time, context_.get_time());
  if (lease.disk_slow()) slow_disk_time_ = context_.get_time();
  if (!lease.renewed() || send_time > context_.get_time()) return;
  MonotonicTime& renewal_time = replicas_.at(source).renewal_time;
  renewal_time = std::max(renewal_time, send_time);
  const pb::Membership& membership = get_membership();
  const MonotonicTime quorum_time = get_renewal_time(membership);
  renewal_time_ = std::max(renewal_time_, quorum_time);
  if (membership.next_replicas().empty()) return;
  // No candidate has a joint quorum while a majority of the old set renews.
  pb::Membership old_membership = membership;
  old_membership.clear_next_replicas();
  renewal_time_ = std::max(
      renewal_time_, std::min(get_renewal_time(old_membership), quorum_time + kJointExtension));
}

MonotonicTime Writer::get_renewal_time(const pb::Membership& membership) const {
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
    request_busy_tick(context_);
    context_.report(
        {.name = "lease_lost", .log_id = log_id_, .epoch = epoch_, .detail = "superseded"});
  }
}

void Writer::handle_tick() {
  if (final_status_) return;
  update_membership();
  const MonotonicTime now = context_.get_time();
  if (now >= renewal_time_ + context_.get_settings().lease_duration + kSuspensionTimeout &&
      !ignores_deposition()) {
    context_.report(
        {.name = "lease_lost", .log_id = log_id_, .epoch = epoch_, .detail = "expired"});
    request_busy_tick(context_);
    return release("lease_expired");
  }
  if (!uncommitted_.empty() || now - renewal_time_ >= context_.get_settings().lease_duration / 4) {
    request_busy_tick(context_);
  }
  for (auto& [node_id, replica] : replicas_) {
    const bool waiting =
        get_stall_duration() >= kRetryInterval && get_synced_index(node_id) < tail_.index;
    if ((!replica.needs_retransmission && !waiting) ||
        !replica.retry_throttle.try_acquire(now, kRetryInterval)) {
      continue;
    }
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
  for (const pb::Record& record : uncommitted_) {
    if (record.index() <= get_synced_index(node_id)) continue;
    pb::Message message = create_append(replica);
    *message.mutable_log()->mutable_append_request()->add_records() = record;
    context_.send(node_id, std::move(message));
  }
}

Duration Writer::get_commit_lag() const {
  return append_times_.empty() ? Duration::zero() : context_.get_time() - append_times_.front();
}

bool Writer::has_lossy_quorum() const {
  return !has_quorum(get_membership(), [&](const NodeId& replica) { return !is_lossy(replica); });
}

// Single replies keep a lease from expiring, on a link that no stream can use.
bool Writer::has_unstable_quorum(Duration min_duration) const {
  return !has_quorum(get_membership(), [&](const NodeId& replica) {
    return link_monitor_.get_unstable_duration(replica, context_.get_time()) < min_duration;
  });
}

// Counts only time in the network, so neither a slow disk nor a slow encoder moves the lease.
bool Writer::is_congested(InputLag input_lag) const {
  const MonotonicTime now = context_.get_time();
  const pb::Membership& membership = get_membership();
  if (now - link_monitor_.get_outage_end_time() < kOutageRecoveryTime || is_replica_full() ||
      !membership.next_replicas().empty() || !has_quorum(membership, [&](const NodeId& replica) {
        return !link_monitor_.is_silent(replica, now);
      })) {
    return false;
  }
  Duration lag =
      now - slow_disk_time_ < kCongestionReleaseLag ? Duration::zero() : get_commit_lag();
  if (input_lag.is_in_transit || now - renewal_time_ >= kCongestedRenewalAge) {
    lag += input_lag.duration;
  }
  return lag >= kCongestionReleaseLag;
}

void Writer::update_earliest_release_time(InputLag input_lag) {
  const MonotonicTime now = context_.get_time();
  if (now >= earliest_release_time_) return;
  const Duration lag =
      get_commit_lag() + (input_lag.is_in_transit ? input_lag.duration : Duration::zero());
  if (lag >= kLossReleaseLag || !has_quorum(get_membership(), [&](const NodeId& replica) {
        return !link_monitor_.has_gap(replica);
      })) {
    impairment_time_ = now;
  }
  if (now - impairment_time_ >= kHealthyDuration) earliest_release_time_ = now;
}

bool Writer::release_on_degraded_link(InputLag input_lag) {
  if (final_status_ || ignores_deposition()) return false;
  update_membership();
  update_earliest_release_time(input_lag);
  const MonotonicTime now = context_.get_time();
  const Duration lag = std::max(input_lag.duration, get_commit_lag());
  const Duration lease_duration = context_.get_settings().lease_duration;
  is_measuring_loss_ = (lag >= kLossMeasurementLag && link_monitor_.has_any_gap()) ||
                       has_unstable_quorum(lease_duration / 2);
  if (is_measuring_loss_) request_busy_tick(context_);
  const bool is_delayed = lag >= kLossReleaseLag && (has_lossy_quorum() || is_congested(input_lag));
  if (now < earliest_release_time_ ||
      !(is_delayed || has_unstable_quorum(lease_duration + kSuspensionTimeout))) {
    return false;
  }
  context_.report({.name = "lease_lost",
                   .log_id = log_id_,
                   .epoch = epoch_,
                   .detail = std::string(kDegradedLinkCause)});
  release(kDegradedLinkCause);
  has_left_degraded_link_ = true;
  return true;
}

void Writer::add_heartbeats(HeartbeatBatch& batch) {
  // An overdue lease is renewed at every tick, so that a short outage costs it no further interval.
  const bool is_overdue =
      context_.get_time() - renewal_time_ >= context_.get_settings().lease_duration / 2;
  if (final_status_ || (!batch.is_periodic() && !is_overdue && !is_measuring_loss_)) return;
  link_monitor_.record_heartbeat(context_.get_time());
  pb::Heartbeat::Lease lease;
  lease.set_channel_id(log_id_.channel_id);
  lease.set_log_number(log_id_.number);
  lease.set_epoch(epoch_);
  lease.set_commit_index(commit_index_);
  for (const auto& [node_id, replica] : replicas_) batch.add(node_id, lease);
}

void Writer::release(std::string_view cause, const NodeId& successor) {
  if (final_status_ == Status::kExpired) return;
  final_status_ = Status::kExpired;
  pb::LogMessage body;
  pb::LeaseRelease& release = *body.mutable_lease_release();
  release.set_epoch(epoch_);
  release.set_token(token_);
  release.set_cause(std::string(cause));
  release.set_successor(successor);
  // The stream stalls if only this node's inbound traffic is lost; the datagram still arrives.
  send_to_replicas(context_, log_id_, body);
  int copy_count = link_monitor_.has_any_gap() ? kLossyReleaseCopyCount : 1;
  if (cause == kDegradedLinkCause &&
      has_unstable_quorum(context_.get_settings().lease_duration / 2)) {
    copy_count = kUnstableReleaseCopyCount;
  }
  for (int count = 0; count < copy_count; ++count) {
    send_to_replicas(context_, log_id_, body, Lane::kDatagram);
  }
}

Writer::Status Writer::get_status() const {
  if (final_status_) return *final_status_;
  const bool renewed =
      context_.get_time() < renewal_time_ + context_.get_settings().lease_duration - kExpiryMargin;
  return renewed || ignores_deposition() ? Status::kLeading : Status::kSuspended;
}

const pb::LogState* Writer::find_committed_state() const {
  return commit_index_ == 0 ? nullptr : &committed_state_;
}

bool Writer::has_capacity() const { return uncommitted_bytes_ < kMaxUncommittedBytes; }

Duration Writer::get_stall_duration() const {
  return uncommitted_.empty() ? Duration::zero() : context_.get_time() - progress_time_;
}

bool Writer::is_replica_full() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.full; });
}

}  // namespace vmesh::log
