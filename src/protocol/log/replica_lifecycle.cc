#include "log/replica_lifecycle.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/channel.h"
#include "core/defects.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "log/commit_record.h"
#include "log/incarnations.h"

namespace vmesh::log {
namespace {

pb::SealedLog create_sealed_log(const ReplicaLog& log, bool has_parts) {
  const pb::LogStatus status = log.create_status();
  const pb::Checkpoint& checkpoint = status.tail().state().checkpoint();
  pb::SealedLog sealed;
  sealed.set_promised_epoch(status.fence().promised_epoch());
  sealed.set_base_index(log.get_records().get_base_index());
  sealed.mutable_tail()->set_epoch(status.tail().epoch());
  sealed.mutable_tail()->set_index(status.tail().index());
  sealed.mutable_input()->set_epoch(checkpoint.input_epoch());
  sealed.mutable_input()->set_index(checkpoint.input_index());
  sealed.set_next_sequence(checkpoint.next_sequence());
  if (log.get_id().number == kFrameLog) return sealed;
  // A restart forgets the commit index, but not the commit records or the stored segments.
  const RecordLog& records = log.get_records();
  const LogIndex tail_index = records.get_tail().index;
  const MediaId saved_end = log.get_store().compute_next_part(
      std::max(records.get_commit_index(), get_durable_commit_index(records, tail_index)));
  const auto& stored = status.stored_segments();
  sealed.set_saved_end(
      std::max<Sequence>(saved_end.sequence, stored.empty() ? 0 : stored.rbegin()->end()));
  if (!has_parts) return sealed;
  sealed.set_next_part_index(log.get_store().compute_next_part(tail_index).part_index);
  if (saved_end.sequence == sealed.saved_end()) sealed.set_saved_part_count(saved_end.part_index);
  return sealed;
}

// True if `node_id` is the replica that may not vote after a merge.
bool is_excluded(const pb::Membership& membership, const NodeId& node_id) {
  return !membership.survivors().empty() && contains_node(membership.replicas(), node_id) &&
         !contains_node(membership.survivors(), node_id);
}

}  // namespace

bool is_assigned(const pb::Membership& membership, const NodeId& node_id) {
  return is_member(membership, node_id) || contains_node(membership.retiring_replicas(), node_id);
}

ReplicaLifecycle::ReplicaLifecycle(ReplicaEnvironment& environment, ReplicaLogs& logs,
                                   ChannelId channel_id,
                                   const std::optional<pb::ChannelHeader>& header)
    : environment_(environment),
      context_(environment.context),
      logs_(logs),
      log_id_{channel_id, kFrameLog} {
  if (!header) return;
  config_ = header->config();
  intact_ = header->intact();
  environment_.incarnations = header->incarnations();
  environment_.stop_reason = header->stop_reason();
  excluding_merge_number_ = header->excluding_merge_number();
  // If the replica has forgotten nothing, its restart is equivalent to a pause.
  if (header->voting_lineage_id() == environment_.wal.get_lineage_id()) {
    enter_state(State::kActivating);
  }
}

bool ReplicaLifecycle::handle_config(const pb::ChannelConfig& config) {
  const NodeId& self = context_.get_node_id();
  const pb::Merge* merge = find_excluding_merge(config);
  if (merge != nullptr && !is_stopped()) exclude(*merge);
  if (is_stopped()) return false;
  const bool is_unchanged =
      state_entry_number_ != 0 && config.membership().number() == config_.membership().number();
  // A controller has seen this process while its node was excluded. So the node has given no vote
  // since the merge, and its new logs only lag, as after an outage.
  const bool becomes_intact =
      !intact_ && is_excluded(config.membership(), self) &&
      config.membership().joining_process_token() == context_.get_process_token();
  // The directory is saved later. A rebuilt store must learn that this generation has issued
  // segment numbers, so the header precedes its first record.
  const bool starts_generation = config.initialized() && !config_.initialized();
  // Likewise, a restarted replica must not admit a publisher after the generation's final end.
  const bool retires_generation = is_retired_generation(config) && !is_retired_generation(config_);
  config_ = config;
  if (is_unchanged && (starts_generation || retires_generation)) write_header();
  if (becomes_intact) {
    intact_ = true;
    state_entry_number_ = environment_.wal.get_last_entry_number() + 1;
    write_header();
  }
  const pb::Membership& membership = config_.membership();
  if (is_assigned(membership, self)) {
    expiry_time_.reset();
  } else if (!expiry_time_) {
    expiry_time_ = context_.get_time() + get_replica_retention(context_, config_);
  }
  if (is_unchanged) return false;
  confirming_members_.clear();
  if (!is_member(membership, self)) {
    enter_state(State::kInactive);
  } else if (membership.sealed()) {
    enter_state(State::kSealed);
  } else if (may_vote() && contains_node(membership.replicas(), self)) {
    write_header();
  } else {
    pb::Fence fence;
    fence.set_promised_epoch(get_last_merge(config_).epoch());
    for (const auto& log : logs_) log->merge_fence(fence);
    enter_state(State::kReconciling);
  }
  return true;
}

const pb::Merge* ReplicaLifecycle::find_excluding_merge(const pb::ChannelConfig& config) const {
  for (const pb::Merge& merge : config.merges()) {
    if (config_.has_membership() && merge.excluded_replica() == context_.get_node_id() &&
        config_.membership().number() < merge.membership_number()) {
      return &merge;
    }
  }
  return nullptr;
}

const pb::Merge* ReplicaLifecycle::find_unverified_merge() const {
  const auto merge =
      std::ranges::find(config_.merges(), excluding_merge_number_, &pb::Merge::number);
  return merge != config_.merges().end() && is_unverified(*merge) ? &*merge : nullptr;
}

// The logs may continue a history that the survivors have replaced.
void ReplicaLifecycle::exclude(const pb::Merge& merge) {
  const RecordLog& frames = logs_[kFrameLog]->get_records();
  const pb::FrameState& state = frames.get_state(frames.get_tail().index).frames();
  const pb::ClosedSession& merged = merge.session();
  const bool has_unmerged_frames = frames.get_tail() > get_position(merge.logs(kFrameLog).tail()) &&
                                   (state.session_id() != merged.session_id() ||
                                    state.next_frame_index() > merged.next_frame_index());
  environment_.stop_reason = fmt::format(
      "the channel continued without this replica after session_id={}, next_frame_index={}; the "
      "replica has session_id={}, next_frame_index={}",
      merged.session_id(), merged.next_frame_index(), state.session_id(), state.next_frame_index());
  context_.report({.severity = has_unmerged_frames ? Severity::kWarning : Severity::kInfo,
                   .name = has_unmerged_frames ? "unmerged_frames_found" : "replica_excluded",
                   .log_id = log_id_,
                   .detail = environment_.stop_reason});
  excluding_merge_number_ = intact_ ? merge.number() : 0;
  enter_state(State::kInactive);
}

void ReplicaLifecycle::enter_state(State state) {
  state_ = state;
  environment_.active = false;
  reconciler_.reset();
  if (state == State::kReconciling) reconciler_.emplace(environment_, logs_, config_, intact_);
  intact_ = (intact_ || state == State::kActivating) && !is_stopped();
  state_entry_number_ = environment_.wal.get_last_entry_number() + 1;
  write_header();
}

void ReplicaLifecycle::handle_reconcile_request(const NodeId& source,
                                                const pb::ReconcileRequest& request) {
  if (request.incarnation() > get_incarnation(environment_.incarnations, source)) {
    (*environment_.incarnations.mutable_by_node())[source] = request.incarnation();
    write_header();
  }
  if (reconciler_) reconciler_->handle_peer_request(source);
}

void ReplicaLifecycle::handle_reconcile_reply(const NodeId& source,
                                              const pb::ReplicaStatus& status) {
  if (reconciler_) reconciler_->handle_reply(source, status);
}

// Another process of this node can outrank this one, whose votes writers then discard.
void ReplicaLifecycle::handle_peer_status(const pb::ReplicaStatus& status) {
  const NodeId& self = context_.get_node_id();
  const std::uint64_t known = get_incarnation(status.incarnations(), self);
  if (environment_.active && known > get_incarnation(environment_.incarnations, self)) {
    (*environment_.incarnations.mutable_by_node())[self] = known;
    enter_state(State::kReconciling);
  }
}

void ReplicaLifecycle::handle_copy_confirmation(const NodeId& source) {
  if (!is_former() || find_unverified_merge() != nullptr) return;
  confirming_members_.insert(source);
  if (has_quorum(config_.membership(),
                 [&](const NodeId& id) { return confirming_members_.contains(id); })) {
    expiry_time_ = context_.get_time();
  }
}

bool ReplicaLifecycle::try_activate() {
  if (is_stopped() && !expiry_time_) {
    expiry_time_ = context_.get_time() + get_replica_retention(context_, config_);
    enter_state(State::kInactive);
  }
  if (reconciler_ &&
      ((reconciler_->reconcile_logs() && has_merged_tails()) || has_defect("empty_disk_votes"))) {
    enter_state(State::kActivating);
  }
  if (state_ != State::kActivating || !environment_.wal.is_synced(state_entry_number_))
    return false;
  state_ = State::kActive;
  environment_.active = true;
  reconciled_membership_number_ = config_.membership().number();
  context_.report({.name = "replica_active", .log_id = log_id_});
  return true;
}

bool ReplicaLifecycle::may_vote() const {
  return !is_stopped() && (state_ == State::kActivating || state_ == State::kActive);
}

// False only if a disk was rolled back after its sealed report.
bool ReplicaLifecycle::has_merged_tails() const {
  if (config_.merges().empty()) return true;
  return std::ranges::all_of(logs_, [&](const auto& log) {
    const pb::MergedLog& merged =
        get_last_merge(config_).logs(static_cast<int>(log->get_id().number));
    return log->get_records().get_tail() >= get_position(merged.tail());
  });
}

bool ReplicaLifecycle::has_expired() const {
  return expiry_time_ && context_.get_time() >= *expiry_time_;
}

pb::ChannelHeader ReplicaLifecycle::create_header() const {
  pb::ChannelHeader header;
  *header.mutable_config() = config_;
  *header.mutable_incarnations() = environment_.incarnations;
  header.set_intact(intact_);
  header.set_stop_reason(environment_.stop_reason);
  if (may_vote()) header.set_voting_lineage_id(environment_.wal.get_lineage_id());
  header.set_excluding_merge_number(excluding_merge_number_);
  return header;
}

void ReplicaLifecycle::write_header() {
  pb::WalEntry entry;
  *entry.mutable_channel_header() = create_header();
  environment_.wal.append(log_id_, std::move(entry));
}

void ReplicaLifecycle::fill_report(pb::ReplicaReport& report) const {
  report.set_channel_id(log_id_.channel_id);
  report.set_active(environment_.active);
  report.set_intact(intact_);
  report.set_reconciling(state_ == State::kReconciling);
  report.set_stopped(is_stopped());
  if (reconciler_) {
    for (const NodeId& peer : config_.membership().replicas()) {
      if (peer == context_.get_node_id()) continue;
      (*report.mutable_peer_silence_ms())[peer] = reconciler_->get_silence_duration(peer) / 1ms;
    }
  }
  report.set_reconciled_membership_number(reconciled_membership_number_);
  if (!environment_.wal.is_synced(state_entry_number_)) return;
  // With the token, a controller relies on `intact` to hold after a restart.
  if (reconciler_ && is_excluded(config_.membership(), context_.get_node_id())) {
    report.set_process_token(context_.get_process_token());
  }
  if (find_unverified_merge() != nullptr)
    report.set_excluding_merge_number(excluding_merge_number_);
  if (state_ != State::kSealed) return;
  report.set_sealed_membership_number(config_.membership().number());
  for (const auto& log : logs_) {
    *report.add_sealed_logs() = create_sealed_log(*log, config_.low_latency());
  }
}

}  // namespace vmesh::log
