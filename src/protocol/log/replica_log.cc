#include "log/replica_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <utility>

#include "core/channel.h"
#include "core/defects.h"
#include "events/session_history.h"
#include "log/commit_record.h"
#include "runtime/congestion.h"
#include "runtime/policy_store.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kCopyBatchBytes = 2 << 20;
constexpr Duration kCopyTimeout = 300ms;
constexpr std::size_t kMaxRepeatedCopyBytes = 32 << 10;
// A link drops a message that has not begun within 3 s.
constexpr Duration kMinSentCopyTimeout = 1s;
constexpr Duration kMaxSentCopyTimeout = 4s;
constexpr Duration kPeerAbsenceTimeout = 2s;  // Several status intervals.
constexpr std::size_t kMaxEarlyRecords = 32;
constexpr std::size_t kMaxFrameLogBytes = 128 << 20;
constexpr std::size_t kMaxRenditionLogBytes = 512 << 20;  // Two segments of the largest size.
// A header has this many retention timers, and is saved this often in a retention period. A restart
// thus delays expiry by at most two such fractions of the period.
constexpr int kHeaderTimerCount = 128;
constexpr Duration kMinHeaderInterval = 3s;  // Exceeds a segment, whose expiry saves it anyway.
constexpr std::size_t kStatusTimerCount = 4;

pb::LogHeader get_header(const pb::ChannelConfig& config, LogNumber number,
                         const StoredLog& stored) {
  if (stored.header) return *stored.header;
  pb::LogHeader header;
  const Sequence first_sequence = get_first_sequence(config);
  header.mutable_fence()->set_promised_epoch(get_initial_epoch(config));
  header.set_retention_floor(first_sequence);
  pb::LogState& state = *header.mutable_base()->mutable_summary()->mutable_state();
  if (number == kFrameLog) {
    state.mutable_frames()->set_next_sequence(first_sequence);
  } else {
    state.mutable_checkpoint()->set_next_sequence(first_sequence);
    header.mutable_base()->mutable_live_edge()->set_first_sequence(first_sequence);
    header.mutable_base()->mutable_live_edge()->set_next_sequence(first_sequence);
  }
  return header;
}

// Omits `window`, `open_segment`, `history` and `ended`, whose size grows with the retention.
pb::LiveEdge copy_without_playlists(const pb::LiveEdge& live_edge) {
  pb::LiveEdge copy;
  copy.set_log_index(live_edge.log_index());
  copy.set_epoch(live_edge.epoch());
  copy.set_generation(live_edge.generation());
  copy.set_first_sequence(live_edge.first_sequence());
  copy.set_next_sequence(live_edge.next_sequence());
  copy.set_paused(live_edge.paused());
  copy.set_idleness(live_edge.idleness());
  copy.set_redirected_name_count(live_edge.redirected_name_count());
  *copy.mutable_skipped_ranges() = live_edge.skipped_ranges();
  copy.set_merge_number(live_edge.merge_number());
  if (live_edge.has_broadcast()) *copy.mutable_broadcast() = live_edge.broadcast();
  return copy;
}

}  // namespace

ReplicaLog::ReplicaLog(ReplicaEnvironment& environment, const pb::ChannelConfig& config,
                       LogNumber number, const StoredLog& stored)
    : environment_(environment),
      context_(environment.context),
      log_id_{config.id(), number},
      records_(get_header(config, number, stored).base()),
      lease_(context_, get_header(config, number, stored).fence()),
      append_time_(context_.get_time()),
      persisted_retention_floor_(get_header(config, number, stored).retention_floor()) {
  for (const auto& [index, record] : stored.records) records_.append(record);
  if (number != kFrameLog) {
    store_.emplace(context_, log_id_, records_, stored.segment_sizes, persisted_retention_floor_);
    store_->get_archive().get_timers().merge_samples(
        get_header(config, number, stored).retention_timers(), context_.get_time());
  } else {
    environment_.budgeted_index = records_.get_tail().index;
  }
  handle_wal_rotation();
}

void ReplicaLog::handle_lease_request(const NodeId& source, const pb::LeaseRequest& request,
                                      bool is_refused) {
  pb::Message message = context_.create_message(log_id_);
  pb::LeaseReply& reply = *message.mutable_log()->mutable_lease_reply();
  // A publisher that cannot commit frames would keep a replica from ending its session.
  if (!environment_.wal.is_healthy() ||
      (request.has_claim() && environment_.disk_share.is_exhausted())) {
    reply.set_result(pb::LeaseReply::RESULT_DISK_UNAVAILABLE);
    reply.set_token(request.token());
    return context_.send(source, std::move(message));
  }
  const NodeId previous_holder = lease_.is_live() ? lease_.get_fence().holder() : NodeId();
  const Epoch previous_epoch = lease_.get_promised_epoch();
  reply = lease_.handle_request(source, request, records_, is_refused);
  // A preempted holder would otherwise continue until its next heartbeat.
  if (!previous_holder.empty() && lease_.get_promised_epoch() > previous_epoch) {
    send_append_reply(previous_holder, previous_epoch, pb::AppendReply::RESULT_STALE_EPOCH, 0);
  }
  if (reply.result() != pb::LeaseReply::RESULT_GRANTED) {
    return context_.send(source, std::move(message));
  }
  persist_fence_change();
  *reply.mutable_tail() = records_.summarize_with_ids(records_.get_tail().index);
  *reply.mutable_incarnations() = environment_.incarnations;
  if (!store_) events::carry_history(*reply.mutable_tail(), environment_.stored_event_number);
  environment_.wal.send_after_sync(source, std::move(message));
}

void ReplicaLog::handle_append(const NodeId& source, const pb::AppendRequest& request) {
  if (request.epoch() < lease_.get_promised_epoch() && !has_defect("no_fencing")) {
    if (!request.records().empty() && rejection_throttle_.try_acquire(context_.get_time(), 100ms)) {
      context_.report({.name = "stale_append_rejected",
                       .log_id = log_id_,
                       .epoch = request.epoch(),
                       .detail = fmt::format("writer={}, expected at least promised_epoch={}",
                                             source, lease_.get_promised_epoch())});
    }
    return send_append_reply(source, request.epoch(), pb::AppendReply::RESULT_STALE_EPOCH, 0);
  }
  lease_.observe_epoch(request.epoch(), source);
  needs_reliable_reply_ = request.needs_reliable_reply();
  persist_fence_change();
  if (!request.records().empty() || request.probe_index() != 0) {
    const pb::AppendReply::Result result = accept_records(request);
    if (result == pb::AppendReply::RESULT_MISSING_PREDECESSOR) {
      request_copy(request.catch_up_source());
    }
    send_append_reply(source, request.epoch(), result, request.round(),
                      std::chrono::milliseconds(request.reply_delay_ms()));
  }
  // The peers' notices may have preceded the records.
  advance_commit(
      std::max(Position{request.epoch(), request.commit_index()}, commit_tracker_.get_commit()));
}

pb::AppendReply::Result ReplicaLog::accept_records(const pb::AppendRequest& request) {
  bool complete = true;
  for (const pb::Record& record : request.records()) {
    if (!has_space_for(record)) return pb::AppendReply::RESULT_NO_SPACE;
    if (append_record(record)) continue;
    complete = false;
    early_records_[record.index()] = record;
    if (early_records_.size() > kMaxEarlyRecords) early_records_.erase(early_records_.begin());
  }
  append_early_records();
  const Position tail = records_.get_tail();
  return complete && tail.epoch == request.epoch() && tail.index >= request.probe_index()
             ? pb::AppendReply::RESULT_ACCEPTED
             : pb::AppendReply::RESULT_MISSING_PREDECESSOR;
}

bool ReplicaLog::has_space_for(const pb::Record& record) const {
  if (!environment_.wal.accepts_records()) return false;
  const std::size_t max_bytes = store_ ? kMaxRenditionLogBytes : kMaxFrameLogBytes;
  if ((store_ || record.has_frame()) && records_.get_byte_count() >= max_bytes) return false;
  const DiskShare& share = environment_.disk_share;
  const bool is_budgeted =
      record.has_chunk() ? record.state().checkpoint().input_index() <= environment_.budgeted_index
                         : !record.has_frame();
  if (is_budgeted || !share.is_exhausted()) return true;
  if (record.has_frame() && share.is_disk_full) return false;
  if (!environment_.active) return true;
  // The other two replicas had space for this record. If one of them has failed since, it may be
  // needed to list acknowledged frames, unless it is a new frame.
  return context_.get_time() - environment_.active_peers_time >= kPeerAbsenceTimeout &&
         (record.has_chunk() || record.epoch() < lease_.get_promised_epoch());
}

bool ReplicaLog::append_record(const pb::Record& record) {
  switch (records_.append(record)) {
    case RecordLog::AppendResult::kAppended:
      append_time_ = context_.get_time();
      if (!store_) environment_.budgeted_index = record.index();
      if (record.has_frame()) {
        environment_.max_frame_bytes =
            std::max(environment_.max_frame_bytes, environment_.disk_share.charge_frame(record));
      }
      write_record(record);
      return true;
    case RecordLog::AppendResult::kDuplicate:
      return true;
    case RecordLog::AppendResult::kConflictsWithCommitted:
      environment_.active = false;
      environment_.stop_reason =
          fmt::format("record index={} of log_number={} conflicts with commit_index={}",
                      record.index(), log_id_.number, records_.get_commit_index());
      context_.report({.severity = Severity::kWarning,
                       .name = "invariant_violated",
                       .log_id = log_id_,
                       .epoch = record.epoch(),
                       .detail = environment_.stop_reason});
      return false;
    case RecordLog::AppendResult::kMissingPredecessor:
      return false;
  }
  return false;
}

void ReplicaLog::append_early_records() {
  while (!early_records_.empty() && has_space_for(early_records_.begin()->second) &&
         append_record(early_records_.begin()->second)) {
    early_records_.erase(early_records_.begin());
  }
}

void ReplicaLog::send_append_reply(const NodeId& writer, Epoch epoch,
                                   pb::AppendReply::Result result, std::uint64_t round,
                                   Duration max_delay) {
  pb::Message message = context_.create_message(log_id_);
  pb::AppendReply& reply = *message.mutable_log()->mutable_append_reply();
  reply.set_result(result);
  reply.set_epoch(epoch);
  reply.set_promised_epoch(lease_.get_promised_epoch());
  reply.set_round(round);
  if (result != pb::AppendReply::RESULT_ACCEPTED) return context_.send(writer, std::move(message));
  reply.set_synced_index(records_.get_tail().index);
  reply.set_cabinet(context_.get_settings().self.cabinet());
  *reply.mutable_incarnations() = environment_.incarnations;
  pb::Message notice = context_.create_message(log_id_);
  *notice.mutable_log()->mutable_sync_notice() = reply;
  if (store_) {
    const pb::PolicyVersion version =
        get_policy_version(context_.get_directory(), log_id_.channel_id);
    if (is_set(version)) *reply.mutable_policy_version() = version;
  }
  const Learners learners = environment_.get_learners(log_id_.number);
  reply.set_lacks_readers(!store_ && !learners.has_readers);
  // Any two acknowledgements commit. Otherwise the next one or the writer's probe replaces them.
  const Lane lane = learners.is_awaited && needs_reliable_reply_ ? Lane::kStream : Lane::kDatagram;
  WalQueue& wal = environment_.wal;
  held_reply_ = SendMessage{writer, lane, std::move(message)};
  // A record that replicas await may have been lost before the one that allows the delay.
  if (max_delay == Duration::zero() || !learners.replicas.empty()) {
    send_held_reply();
  } else {
    reply_timer_.schedule_by(context_.get_time() + max_delay);
  }
  for (const NodeId& replica : learners.replicas) wal.send_after_sync(replica, notice, lane);
  // The writer probes only for its own acknowledgements, and not for the copies.
  for (const NodeId& primary : learners.primaries) {
    wal.send_after_sync(primary, notice, learners.ends_segment ? Lane::kStream : lane);
  }
}

void ReplicaLog::send_held_reply() {
  reply_timer_.cancel();
  if (std::optional<SendMessage> send = std::exchange(held_reply_, {})) {
    environment_.wal.send_after_sync(send->destination, std::move(send->message), send->lane);
  }
}

void ReplicaLog::handle_sync_notice(const NodeId& source, const pb::AppendReply& notice,
                                    const pb::Membership& membership) {
  commit_tracker_.add_acknowledgement(source, notice, membership);
  advance_commit(commit_tracker_.get_commit());
}

void ReplicaLog::handle_heartbeat(const NodeId& source, MonotonicTime renewal_time,
                                  pb::Heartbeat::Lease& lease) {
  if (store_) lease.set_retention_floor(store_->get_archive().get_history_floor());
  lease_.observe_epoch(lease.epoch(), source);
  persist_fence_change();
  advance_commit({lease.epoch(), lease.commit_index()});
  if (lease.has_release()) return;
  lease.set_renewed(lease_.renew(lease.epoch(), renewal_time));
  lease.set_promised_epoch(lease_.get_promised_epoch());
  if (lease.renewed() && lease.awaits_network() &&
      get_replica_congestion(context_.get_link(source)) > kHarmlessCongestionDelay) {
    append_time_ = context_.get_time();
  }
}

void ReplicaLog::advance_commit(Position committed) {
  static const SavedSegments::Listener kNoListener;
  records_.advance_commit(committed);
  if (store_) store_->apply_committed(environment_.active ? environment_.listener : kNoListener);
}

void ReplicaLog::apply_proven_records() {
  const LogIndex index = get_durable_commit_index(records_, records_.get_tail().index);
  store_->observe_listed_index(index);
  advance_commit({records_.get_epoch(index), index});
}

void ReplicaLog::request_copy(const NodeId& peer) {
  if (peer.empty() || peer == context_.get_node_id() || context_.get_time() < copy_deadline_ ||
      !environment_.wal.accepts_records()) {
    return;
  }
  copy_deadline_ = context_.get_time() + kCopyTimeout + context_.get_link(peer).get_load_delay();
  pb::Message message = context_.create_message(log_id_);
  *message.mutable_log()->mutable_copy_request() = records_.create_copy_request();
  context_.send(peer, std::move(message));
}

void ReplicaLog::handle_copy_request(const NodeId& source, const pb::CopyRequest& request) {
  const MonotonicTime now = context_.get_time();
  std::erase_if(sent_copies_, [&](const auto& entry) {
    return now >= entry.second.expiry_time + kMaxSentCopyTimeout;
  });
  SentCopy copy{request.SerializeAsString(), kMinSentCopyTimeout};
  if (const auto sent = sent_copies_.find(source);
      sent != sent_copies_.end() && sent->second.request == copy.request) {
    if (now < sent->second.expiry_time) return;
    copy.timeout = std::min(2 * sent->second.timeout, kMaxSentCopyTimeout);
  }
  pb::Message message = context_.create_message(log_id_);
  *message.mutable_log()->mutable_copy_reply() =
      records_.create_copy_reply(request, kCopyBatchBytes);
  if (message.ByteSizeLong() > kMaxRepeatedCopyBytes) {
    copy.expiry_time = now + copy.timeout;
    sent_copies_[source] = std::move(copy);
  }
  context_.send(source, std::move(message));
}

void ReplicaLog::handle_copy_reply(const NodeId& source, const pb::CopyReply& reply) {
  const Position peer_tail{reply.tail_epoch(), reply.tail_index()};
  const Position old_tail = records_.get_tail();
  // Only a more recent log is certain to hold every record that this one has helped to commit.
  if (peer_tail <= old_tail || !environment_.wal.accepts_records()) return;
  if (peer_tail.epoch > lease_.get_promised_epoch()) lease_.observe_epoch(peer_tail.epoch, {});
  persist_fence_change();

  if (reply.has_base() && !adopt_base(reply.base())) {
    deferred_copy_source_ = source;
    return;
  }
  for (const pb::Record& record : reply.records()) {
    if (!has_space_for(record) || !append_record(record)) break;
  }
  append_early_records();
  advance_commit({reply.commit_epoch(), reply.commit_index()});

  const Position tail = records_.get_tail();
  if (tail == old_tail) return;
  copy_deadline_ = kDistantPast;
  if (tail < peer_tail || !early_records_.empty()) request_copy(source);
  const pb::Fence& fence = lease_.get_fence();
  if (environment_.active && tail.epoch == fence.promised_epoch() && !fence.holder().empty()) {
    send_append_reply(fence.holder(), tail.epoch, pb::AppendReply::RESULT_ACCEPTED, 0);
  }
}

bool ReplicaLog::adopt_base(const pb::LogBase& base) {
  if (store_) store_->observe_listed_base(base);
  for (const pb::EpochEnd& end : base.epoch_ends()) advance_commit(get_position(end));
  advance_commit(get_position(base.summary()));
  if (base.summary().index() <= records_.get_commit_index()) return true;
  if (store_ && !store_->is_archived()) return false;
  records_.reset(base);
  append_time_ = context_.get_time();
  write_header();
  return true;
}

void ReplicaLog::handle_peer_status(const pb::LogStatus& status) {
  advance_commit({status.commit_epoch(), status.commit_index()});
  if (!store_) return;
  store_->get_archive().expire_below(status.retention_floor());
  store_->get_archive().get_timers().merge_samples(status.retention_timers(), context_.get_time());
}

void ReplicaLog::merge_fence(const pb::Fence& fence) {
  lease_.merge_fence(fence);
  persist_fence_change();
}

void ReplicaLog::handle_tick() {
  if (!store_) return;
  store_->handle_tick(environment_.retention);
  if (!deferred_copy_source_.empty() && store_->is_archived()) {
    copy_deadline_ = kDistantPast;
    request_copy(std::exchange(deferred_copy_source_, {}));
  }
  const SegmentArchive& archive = store_->get_archive();
  const Duration interval =
      std::max(kMinHeaderInterval, environment_.retention / kHeaderTimerCount);
  if (archive.get_retention_floor() != persisted_retention_floor_ ||
      (!archive.get_timers().is_empty() && context_.get_time() - header_time_ >= interval)) {
    environment_.wal.append_lazily(log_id_, create_header_entry());
  }
}

void ReplicaLog::persist_fence_change() {
  if (!lease_.take_fence_change()) return;
  send_held_reply();  // No acknowledgement follows the grant of a higher epoch.
  std::erase_if(early_records_, [&](const auto& entry) {
    return entry.second.epoch() != lease_.get_promised_epoch();
  });
  write_header();
}

pb::LogHeader ReplicaLog::create_header() const {
  pb::LogHeader header;
  *header.mutable_fence() = lease_.get_fence();
  *header.mutable_base() = records_.get_base();
  header.set_retention_floor(persisted_retention_floor_);
  if (store_) {
    *header.mutable_retention_timers() = store_->get_archive().get_timers().create_samples(
        kHeaderTimerCount, 0, context_.get_time());
  }
  return header;
}

pb::WalEntry ReplicaLog::create_header_entry() {
  header_time_ = context_.get_time();
  if (store_) persisted_retention_floor_ = store_->get_archive().get_retention_floor();
  pb::WalEntry entry;
  *entry.mutable_log_header() = create_header();
  return entry;
}

void ReplicaLog::write_header() { environment_.wal.append(log_id_, create_header_entry()); }

void ReplicaLog::write_record(const pb::Record& record) {
  pb::WalEntry entry;
  *entry.mutable_record() = record;
  environment_.wal.append_lazily(log_id_, std::move(entry));  // Its acknowledgement syncs it.
  if (!record.chunk().ends_segment() && !record.chunk().has_part_end()) return;
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  Event event{.severity = Severity::kDebug,
              .name = "segment_synced",
              .log_id = log_id_,
              .epoch = record.epoch(),
              .sequence = checkpoint.next_sequence() - 1};
  if (!record.chunk().ends_segment()) {
    event.name = "part_synced";
    event.sequence = checkpoint.next_sequence();
    event.detail = std::to_string(checkpoint.parts().count() - 1);
  }
  environment_.wal.report_after_sync(std::move(event));
}

void ReplicaLog::write_snapshot() {
  write_header();
  for (const pb::Record& record : records_.get_records()) {
    if (record.index() > last_index_in_old_files_) break;
    write_record(record);
  }
}

StoredLog ReplicaLog::release_data() {
  StoredLog stored{create_header()};
  for (const pb::Record& record : records_.get_records()) stored.records[record.index()] = record;
  if (store_) stored.segment_sizes = store_->get_archive().release_segments();
  return stored;
}

pb::LogStatus ReplicaLog::create_status() const {
  pb::LogStatus status;
  *status.mutable_fence() = lease_.get_fence();
  *status.mutable_tail() = records_.summarize(records_.get_tail().index);
  // Peers expect stored_segments to include every segment up to this record.
  status.set_commit_epoch(records_.get_epoch(get_applied_index()));
  status.set_commit_index(get_applied_index());
  status.set_lease_live(environment_.active && lease_.is_live());
  if (store_) {
    store_->get_archive().fill_status(status);
    const MonotonicTime now = context_.get_time();
    *status.mutable_retention_timers() = store_->get_archive().get_timers().create_samples(
        kStatusTimerCount, std::minstd_rand(now.time_since_epoch().count())(), now);
    *status.mutable_live_edge() = copy_without_playlists(store_->get_live_edge());
  }
  return status;
}

}  // namespace vmesh::log
