#include "log/channel_replica.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "core/channel.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/write_stamp.h"
#include "log/commit_record.h"
#include "log/disk_usage.h"
#include "log/frame_trimming.h"
#include "log/learners.h"
#include "log/link_delay.h"
#include "log/sessions.h"
#include "runtime/cabinet_conflict.h"

namespace vmesh::log {
namespace {

constexpr Duration kSteadyStatusInterval = 2500ms;  // Exceeds a segment.
constexpr Duration kMaxNoticeDelay = 100ms;         // A sync precedes it.
// The periodic work of a healthy replica runs with its inputs, if it has any in this range.
constexpr Duration kMinTickInterval = 100ms;
constexpr Duration kMaxTickInterval = 650ms;
// While a replica reconciles or backfills, and while its frame log has no live lease.
constexpr Duration kBusyTickInterval = 10ms;
constexpr Duration kVacantTickInterval = 50ms;
constexpr Duration kIdleTickInterval = 1s;

ReplicaLogs create_logs(ReplicaEnvironment& environment, const pb::ChannelConfig& config,
                        StoredChannel& stored) {
  ReplicaLogs logs;
  for (LogNumber number = 0; number < get_log_count(config); ++number) {
    logs.push_back(std::make_unique<ReplicaLog>(environment, config, number, stored.logs[number]));
  }
  return logs;
}

std::uint32_t get_committed_end_count(const ReplicaLogs& logs) {
  std::uint32_t end_count = std::numeric_limits<std::uint32_t>::max();
  for (const auto& log : logs) {
    const pb::LogState& state = log->get_records().get_state(log->get_applied_index());
    end_count = std::min(end_count, (state.has_frames() ? state.frames().broadcast()
                                                        : state.checkpoint().broadcast())
                                        .end_count());
  }
  return end_count;
}

// True for the messages of a steady broadcast, and for queries.
bool is_routine(const pb::LogMessage& body) {
  return body.has_append_request() || body.has_sync_notice() || body.has_read_request() ||
         body.has_status_request() || body.has_tail_request() || body.has_backfill_request() ||
         body.peer_status().steady();
}

bool is_ladder_idle(const ReplicaLogs& logs) {
  return logs.size() > kSourceLog + 1 &&
         std::all_of(logs.begin() + kSourceLog + 1, logs.end(), [](const auto& log) {
           const RecordLog& records = log->get_records();
           return records.get_state(records.get_tail().index).checkpoint().has_resume_sequence();
         });
}

bool has_unreadable_segments(const ReplicaLogs& logs) {
  return std::any_of(logs.begin() + kSourceLog, logs.end(), [](const auto& log) {
    return log->get_store().get_archive().has_unreadable_segments();
  });
}

}  // namespace

ChannelReplica::ChannelReplica(Context& context, WalQueue& wal, RepairBudget& budget,
                               const SavedSegments::Listener& listener, ReplicaFinder find_replica,
                               std::function<void()> on_timeout, const pb::ChannelConfig& config,
                               StoredChannel stored)
    : context_(context),
      environment_{context, wal, listener},
      logs_(create_logs(environment_, config, stored)),
      lifecycle_(environment_, logs_, config.id(), stored.header),
      frame_feed_(context, config.id(), logs_[kFrameLog]->get_records()),
      backfill_(environment_, logs_, budget),
      archives_(environment_, logs_, lifecycle_, backfill_,
                [find_replica = std::move(find_replica)](ChannelId id) {
                  const ChannelReplica* replica = find_replica(id);
                  return replica == nullptr ? nullptr : &replica->archives_;
                }),
      needs_initial_backfill_(contains_node(config.membership().replicas(), context.get_node_id())),
      timer_(context.get_timers(), std::move(on_timeout)) {
  environment_.get_learners = [this](LogNumber number) {
    Learners learners = find_learners(config_, logs_, number);
    learners.has_readers = number == kFrameLog && frame_feed_.has_readers();
    return learners;
  };
  handle_config(config);
}

void ChannelReplica::handle_config(const pb::ChannelConfig& config) {
  is_idle_ = false;
  environment_.retention = get_replica_retention(context_, config);
  if (lifecycle_.handle_config(config)) {
    earlier_tails_.clear();
    backfill_.clear_inventories();
    unsteady_peer_time_ = context_.get_time();
    advance_lifecycle();
  }
  needs_tick_ = true;
  schedule_tick();
}

void ChannelReplica::advance_lifecycle() {
  if (!lifecycle_.try_activate()) return;
  session_.restart_timeout();
  supervisors_.clear();
  for (const auto& log : logs_) {
    log->get_lease().assume_renewed();
    if (log->get_id().number == kFrameLog) continue;
    supervisors_.try_emplace(log->get_id().number, environment_, *log,
                             logs_[kFrameLog]->get_records());
    if (environment_.listener.on_live_edge) {
      environment_.listener.on_live_edge(log->get_id(), log->get_store().get_live_edge(), nullptr);
    }
  }
}

void ChannelReplica::handle_message(const NodeId& source, pb::Message message) {
  needs_tick_ |= !is_routine(message.log());
  route_message(source, std::move(message));
  schedule_tick();
}

void ChannelReplica::route_message(const NodeId& source, pb::Message message) {
  const pb::LogMessage& body = message.log();
  const LogNumber number = message.log_number();
  is_idle_ &= body.has_status_request() || body.has_peer_status();
  if (body.has_status_request()) {
    if (body.status_request().has_host_delay_ms()) {
      logs_[number]->get_lease().record_host_delay(
          source, std::chrono::milliseconds(body.status_request().host_delay_ms()));
    }
    pb::Message reply = context_.create_message(get_log_id(message));
    *reply.mutable_log()->mutable_status_reply() = create_status(body.status_request().token());
    context_.send(source, std::move(reply));
  } else if (lifecycle_.is_frozen()) {
    return;
  } else if (body.has_backfill_request() && number != kFrameLog) {
    backfill_.handle_request(source, number, body.backfill_request());
  } else if (body.has_backfill_reply() && number != kFrameLog) {
    backfill_.handle_reply(number, std::move(*message.mutable_log()->mutable_backfill_reply()));
  } else if (body.has_read_request()) {
    // A later membership may follow a merge that has voided this replica's last frames.
    if (is_active() && message.membership_number() <= config_.membership().number()) {
      frame_feed_.handle_request(source, number, body.read_request());
    }
  } else if (body.has_shortage_notice()) {
    logs_[number]->get_lease().record_shortage(source, body.shortage_notice().shortage());
  } else if (body.has_reservation_reply()) {
    if (auto request = admission_.handle_reply(source, body.reservation_reply())) {
      route_message(request->first, std::move(request->second));
    }
  } else if (body.has_ingest_refusal()) {
    publishers_.handle_refusal(body.ingest_refusal());
  } else if (body.has_lease_release()) {
    handle_release(source, number, body.lease_release(), /*is_withdrawal=*/true);
  } else if (message.membership_number() == config_.membership().number()) {
    if (archives_.is_archive_holder()) return archives_.handle_message(source, message);
    handle_member_message(source, message);
    if (is_active() && config_.initialized()) handle_writer_message(source, message);
    if (is_active()) delay_tracker_.observe_logs();
    if (number != kFrameLog) return;
    frame_feed_.push_records(std::chrono::milliseconds(body.append_request().slack_ms()));
    if (is_active()) session_.track_tail();
  }
}

// A release holds under any membership, and after a reconciliation.
void ChannelReplica::handle_release(const NodeId& source, LogNumber number,
                                    const pb::LeaseRelease& release, bool is_withdrawal) {
  logs_[number]->get_lease().handle_release(source, release, is_withdrawal);
  if (is_active() && number != kFrameLog) supervise_primary(number);
}

void ChannelReplica::handle_member_message(const NodeId& source, const pb::Message& message) {
  const pb::LogMessage& body = message.log();
  const auto is_valid = [&](const pb::ReplicaStatus& status) {
    return static_cast<std::size_t>(status.logs_size()) == logs_.size();
  };
  if (body.has_peer_status() && is_valid(body.peer_status())) {
    if (is_assigned(config_.membership(), source))
      return handle_peer_status(source, body.peer_status());
    is_idle_ = false;
    if (is_active()) backfill_.handle_former_replica_status(source, body.peer_status());
  }
  const bool is_holder_request = body.has_copy_request() && is_merge_archive(config_);
  if (!is_member(config_.membership(), source) && !is_holder_request) return;
  if (body.has_reconcile_request()) {
    handle_reconcile_request(source, body.reconcile_request());
  } else if (body.has_reconcile_reply() && is_valid(body.reconcile_reply())) {
    lifecycle_.handle_reconcile_reply(source, body.reconcile_reply());
    advance_lifecycle();
  } else if (body.has_copy_confirmation()) {
    // The status that this answers omitted unreadable segments.
    if (!has_unreadable_segments(logs_)) lifecycle_.handle_copy_confirmation(source);
  } else if (body.has_sync_notice()) {
    logs_[message.log_number()]->handle_sync_notice(source, body.sync_notice(),
                                                    config_.membership());
  } else if (body.has_copy_request()) {
    logs_[message.log_number()]->handle_copy_request(source, body.copy_request());
  } else if (body.has_copy_reply() && lifecycle_.accepts_copies()) {
    logs_[message.log_number()]->handle_copy_reply(source, body.copy_reply());
  }
}

void ChannelReplica::advance_archive() {
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    logs_[number]->apply_proven_records();
  }
  if (context_.get_time() - status_time_ >= kStatusInterval) {
    status_time_ = context_.get_time();
    send_peer_status(list_assigned_nodes(config_.membership()));
    backfill_.update_copied_peers();
  }
  if (!lifecycle_.is_former()) backfill_.handle_tick();
}

bool ChannelReplica::is_backfilling() const {
  return backfill_.is_in_progress(config_.membership()) ||
         archives_.is_backfilling_archive(/*waits_for_space=*/false);
}

void ChannelReplica::handle_writer_message(const NodeId& source, const pb::Message& message) {
  const pb::LogMessage& body = message.log();
  ReplicaLog& log = *logs_[message.log_number()];
  // Such a node receives the configuration, and then checks its publisher's key again.
  const bool has_old_key =
      message.config_version() < std::min(get_key_stamp(config_).second, config_.version());
  if (body.lease_request().has_claim() && !body.lease_request().claim().has_max_tail() &&
      !has_old_key)
    session_.record_claim();
  if (body.has_append_request()) {
    log.handle_append(source, body.append_request());
    // The acknowledgements of earlier chunks share the sync of these frames, and its notices.
    for (LogNumber number = kSourceLog; message.log_number() == kFrameLog && number < logs_.size();
         ++number) {
      logs_[number]->send_held_reply();
    }
    if (std::ranges::any_of(body.append_request().records(), is_commit_record)) {
      send_due_status(/*has_notices=*/true);
    }
  } else if (body.has_lease_request() &&
             !(body.lease_request().has_claim() &&
               (session_.must_end_session() || has_old_key || config_.suspended())) &&
             (message.log_number() != kFrameLog ||
              !backfill_.is_ahead_of_full_quorum(config_.membership()))) {
    const BroadcastAdmission::Decision decision =
        admission_.handle_request(source, message, config_);
    if (decision == BroadcastAdmission::Decision::kPending) return;
    log.handle_lease_request(source, body.lease_request(),
                             decision == BroadcastAdmission::Decision::kRefused);
  } else if (body.has_tail_request()) {
    publishers_.handle_tail_request(source, body.tail_request(), log);
  }
}

void ChannelReplica::handle_reconcile_request(const NodeId& source,
                                              const pb::ReconcileRequest& request) {
  lifecycle_.handle_reconcile_request(source, request);
  pb::Message reply = context_.create_message({config_.id(), kFrameLog});
  *reply.mutable_log()->mutable_reconcile_reply() = create_status(request.incarnation());
  environment_.wal.send_after_sync(source, std::move(reply));
}

void ChannelReplica::handle_peer_status(const NodeId& source, const pb::ReplicaStatus& status) {
  backfill_.handle_peer_status(source, status);
  if (!status.steady()) unsteady_peer_time_ = context_.get_time();
  if (backfill_.are_peers_active(config_.membership()))
    environment_.active_peers_time = context_.get_time();
  session_.handle_peer_status(status);
  std::vector<Position>& earlier_tails = earlier_tails_[source];
  earlier_tails.resize(logs_.size());
  for (std::size_t number = 0; number < logs_.size(); ++number) {
    const pb::LogStatus& log_status = status.logs(static_cast<int>(number));
    logs_[number]->handle_peer_status(log_status);
    // The peer's current tail may only be ahead by appends that are in flight.
    if (is_active() && earlier_tails[number] > logs_[number]->get_records().get_tail()) {
      logs_[number]->request_copy(source);
    }
    earlier_tails[number] = get_position(log_status.tail());
  }
  lifecycle_.handle_peer_status(status);
  is_idle_ = is_idle_ && can_idle();
  if (is_idle_ && !status.idle()) send_peer_status({source});
}

void ChannelReplica::handle_heartbeat(const NodeId& source, MonotonicTime renewal_time,
                                      pb::Heartbeat::Lease& lease) {
  if (lease.log_number() >= logs_.size()) return;
  renew_lease(source, renewal_time, lease);
  schedule_tick();
}

void ChannelReplica::renew_lease(const NodeId& source, MonotonicTime renewal_time,
                                 pb::Heartbeat::Lease& lease) {
  is_idle_ = false;
  if (is_active()) logs_[lease.log_number()]->handle_heartbeat(source, renewal_time, lease);
  if (lease.has_release()) {
    return handle_release(source, lease.log_number(), lease.release(), /*is_withdrawal=*/false);
  }
  if (!is_active()) return;
  const Position frame_commit = logs_[kFrameLog]->get_records().get_commit();
  if (lease.needs_single_frames()) single_frame_request_time_ = context_.get_time();
  lease.set_needs_single_frames(context_.get_time() - single_frame_request_time_ <
                                2 * context_.get_settings().lease_duration);
  lease.set_is_ladder_idle(is_ladder_idle(logs_));
  lease.set_frame_commit_epoch(frame_commit.epoch);
  lease.set_frame_commit_index(frame_commit.index);
  if (lease.log_number() != kFrameLog &&
      logs_[lease.log_number()]->get_store().get_live_edge().paused()) {
    const RecordLog& frames = logs_[kFrameLog]->get_records();
    const pb::FrameState& input = frames.get_state(frames.get_tail().index).frames();
    const bool has_video = !input.has_media() || input.media().config().has_video();
    lease.set_picture_rate(has_video ? input.fps() : 0);
  }
  lease.set_off_air(lease.log_number() != kFrameLog &&
                    !supervisors_.at(lease.log_number()).needs_primary(config_));
  for (const NodeId& peer : config_.membership().replicas()) {
    if (peer == source || peer == context_.get_node_id()) continue;
    const auto delay_ms = static_cast<std::uint32_t>(get_link_delay(context_, peer) / 1ms);
    if (!lease.has_best_link_delay_ms() || delay_ms < lease.best_link_delay_ms()) {
      lease.set_best_link_delay_ms(delay_ms);
    }
  }
}

void ChannelReplica::handle_segment_loaded(const SegmentLoaded& loaded) {
  const auto& [log_id, sequence] = loaded.key;
  RenditionStore* store = find_store(log_id.number);
  if (store == nullptr) return;
  SegmentArchive& archive = store->get_archive();
  const bool was_readable = archive.is_readable(sequence);
  // A power loss can undo the deletion of a segment whose number a merge gave to a later name.
  const bool is_void =
      loaded.segment &&
      is_renamed_segment(config_, log_id.number, loaded.segment->info().generation(), sequence);
  archive.handle_loaded(is_void ? SegmentLoaded{loaded.key} : loaded);
  if (archive.is_readable(sequence) == was_readable) return;
  is_idle_ = false;
  status_time_ = kDistantPast;
  needs_tick_ = true;
  schedule_tick();
}

void ChannelReplica::handle_tick() {
  tick_time_ = context_.get_time();
  needs_tick_ = false;
  run_periodic_work();
  schedule_tick();
}

void ChannelReplica::schedule_tick() {
  if (needs_tick_) return timer_.schedule_by(context_.get_time(), kBusyTickInterval);
  if (is_idle_) return timer_.schedule(tick_time_ + kIdleTickInterval, kIdleTickInterval / 4);
  if (backfill_.is_busy()) return timer_.schedule(tick_time_ + kBusyTickInterval);
  if (lifecycle_.is_stopped() || lifecycle_.is_former() || archives_.is_archive_holder()) {
    return timer_.schedule(tick_time_ + kVacantTickInterval, kVacantTickInterval);
  }
  if (!is_active()) return timer_.schedule(tick_time_ + kBusyTickInterval);
  // The frame log may need a finalizer from its vacancy on.
  MonotonicTime deadline =
      std::clamp(logs_[kFrameLog]->get_lease().get_vacancy_time(), tick_time_ + kVacantTickInterval,
                 tick_time_ + kMaxTickInterval);
  // A peer that lags catches up from its second status.
  if (status_interval_ == kStatusInterval) {
    deadline =
        std::min(deadline, std::max(status_time_ + kStatusInterval, tick_time_ + kMinTickInterval));
  }
  for (auto& [number, supervisor] : supervisors_) {
    supervisor.check_progress();
    if (config_.initialized()) deadline = std::min(deadline, supervisor.get_deadline(config_));
  }
  const MonotonicTime time = std::min(deadline, tick_time_ + kMinTickInterval);
  timer_.schedule(time, deadline - time);
}

void ChannelReplica::run_periodic_work() {
  advance_lifecycle();
  if (lifecycle_.is_stopped()) return;
  for (const auto& log : logs_) log->handle_tick();
  if (archives_.is_archive_holder()) return advance_archive();
  if (is_idle_) return;
  send_due_status(/*has_notices=*/false);
  if (lifecycle_.is_former() || !is_active()) return;
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) supervise_primary(number);
  trim_frames(logs_, supervisors_, context_.get_settings().max_backfill_lag);
  if (is_retired_generation(config_)) persist_retirement();
  session_.track_tail();
  delay_tracker_.observe_logs();
  backfill_.handle_tick();
  needs_initial_backfill_ = needs_initial_backfill_ && is_backfilling();
  is_idle_ = can_idle();
}

// A restart forgets the commit index, and no later record or vote will prove the last commit.
void ChannelReplica::persist_retirement() {
  const auto is_trimmed = [](const auto& log) { return log->get_records().get_records().empty(); };
  if (retirement_entry_number_ != 0 || get_committed_end_count(logs_) < config_.end_count() ||
      !std::all_of(logs_.begin() + kSourceLog, logs_.end(), is_trimmed)) {
    return;
  }
  write_snapshot();
  retirement_entry_number_ = environment_.wal.get_last_entry_number();
}

bool ChannelReplica::is_recovering() const {
  if (lifecycle_.is_stopped() || !config_.initialized() || is_merge_archive(config_) ||
      !contains_node(config_.membership().replicas(), context_.get_node_id())) {
    return false;
  }
  // A backfill that lacks disk space does not end, and must not keep viewers from the node.
  const DiskShare& share = environment_.disk_share;
  return !is_active() || (needs_initial_backfill_ && share.allows_backfill &&
                          !share.is_exhausted() && is_backfilling());
}

bool ChannelReplica::can_idle() const {
  const pb::Membership& membership = config_.membership();
  // A log is trimmed only once its records are committed, and consumed or archived.
  const auto is_finished = [](const auto& log) {
    return log->get_records().get_records().empty() && !log->get_lease().is_live();
  };
  const auto needs_primary = [&](const auto& entry) { return entry.second.needs_primary(config_); };
  return is_active() && config_.initialized() && membership.next_replicas().empty() &&
         membership.retiring_replicas().empty() && std::ranges::all_of(logs_, is_finished) &&
         std::ranges::none_of(supervisors_, needs_primary) && !session_.must_end_session() &&
         backfill_.are_tails_equal(membership) && backfill_.is_complete(membership);
}

void ChannelReplica::supervise_primary(LogNumber number) {
  if (!config_.initialized()) return logs_[number]->get_lease().assume_renewed();
  supervisors_.at(number).handle_tick(config_);
}

std::optional<OrphanedFrameLog> ChannelReplica::find_orphaned_frame_log() const {
  // A replica that cannot store the records of a finalizer would start one after another.
  if (is_idle_ || !is_active() || !environment_.wal.accepts_records() ||
      (environment_.disk_share.is_exhausted() && backfill_.lacks_peer_frames())) {
    return std::nullopt;
  }
  return session_.find_orphaned_frame_log();
}

bool ChannelReplica::is_steady() const {
  const pb::Membership& membership = config_.membership();
  const auto is_live = [](const auto& log) { return !log->get_lease().is_overdue(); };
  return is_active() && !is_merge_archive(config_) && membership.next_replicas().empty() &&
         membership.retiring_replicas().empty() && std::ranges::all_of(logs_, is_live) &&
         environment_.wal.is_healthy() && !environment_.disk_share.is_exhausted() &&
         backfill_.are_peers_active(membership) && !is_backfilling();
}

void ChannelReplica::send_due_status(bool has_notices) {
  const MonotonicTime now = context_.get_time();
  if (now - status_time_ < (has_notices ? 3 * kStatusInterval : kStatusInterval)) return;
  const bool is_rare = now - unsteady_peer_time_ >= kSteadyStatusInterval && is_steady();
  if (is_rare && !has_notices && now - status_time_ < status_interval_) return;
  status_time_ = now;
  status_interval_ = is_rare ? kSteadyStatusInterval : kStatusInterval;
  send_peer_status(is_merge_archive(config_) ? list_assigned_nodes(config_.membership())
                                             : get_members(config_.membership()),
                   status_interval_, has_notices ? kMaxNoticeDelay : Duration::zero());
}

void ChannelReplica::send_peer_status(const std::vector<NodeId>& peers, Duration interval,
                                      Duration max_delay) {
  pb::Message message = context_.create_message({config_.id(), kFrameLog});
  pb::ReplicaStatus& status = *message.mutable_log()->mutable_peer_status() = create_status(0);
  status.set_steady(is_steady());
  status.set_interval_ms(interval / 1ms);
  // Peers use only the positions and the ranges, which fit into one packet.
  for (pb::LogStatus& log : *status.mutable_logs()) {
    log.clear_fence();
    log.clear_live_edge();
    log.mutable_tail()->clear_state();
    log.mutable_tail()->clear_epoch_start();
  }
  for (const NodeId& peer : peers) {
    if (peer == context_.get_node_id()) continue;
    if (max_delay == Duration::zero()) {
      context_.send(peer, message);
    } else {
      context_.send_lazily(peer, message, Lane::kStream, context_.get_time() + max_delay);
    }
  }
}

pb::ReplicaStatus ChannelReplica::create_status(std::uint64_t request_token) const {
  pb::ReplicaStatus status;
  status.set_active(is_active());
  status.set_idle(is_idle_);
  status.set_intact(lifecycle_.is_intact());
  status.set_stop_reason(environment_.stop_reason);
  status.set_request_token(request_token);
  status.set_cabinet_error(describe_cabinet_conflict(context_, config_.id()));
  status.set_disk_error(environment_.wal.describe_error());
  if (status.disk_error().empty() && environment_.disk_share.is_exhausted()) {
    status.set_disk_error(fmt::format("disk_full: the channel exceeds its share by {} bytes",
                                      -environment_.disk_share.remaining_bytes));
  }
  *status.mutable_incarnations() = environment_.incarnations;
  for (const auto& log : logs_) {
    pb::LogStatus& log_status = *status.add_logs() = log->create_status();
    if (request_token != 0)
      log_status.set_audience(environment_.listener.get_audience(log->get_id()));
  }
  if (request_token == 0) {
    for (pb::LogStatus& log : *status.mutable_logs()) {
      log.mutable_tail()->mutable_epoch_start()->clear_recent_changes();
    }
  } else if (is_active()) {
    status.set_frame_age_ms(session_.get_frame_age() / 1ms);
    // Unlike readiness and repair, an operator also waits for space or for a silent survivor.
    status.set_backfilling(is_backfilling() || archives_.has_incomplete_archive());
  }
  if (request_token != 0) {
    status.set_cabinet(context_.get_settings().self.cabinet());
    publishers_.fill_status(status);
  }
  if (request_token != 0 && config_.codec() == pb::CODEC_H264) {
    // `channel show` needs the windows, which the periodic statuses leave out.
    for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
      *status.mutable_logs(static_cast<int>(number))->mutable_live_edge() =
          logs_[number]->get_store().get_live_edge();
    }
  }
  return status;
}

bool ChannelReplica::is_leaving() const {
  const pb::Membership& membership = config_.membership();
  const auto& future_members =
      membership.next_replicas().empty() ? membership.replicas() : membership.next_replicas();
  return !contains_node(future_members, context_.get_node_id());
}

DiskUsage ChannelReplica::get_disk_usage() const {
  DiskUsage usage =
      measure_disk_usage(logs_, config_, environment_.wal.get_byte_count(config_.id()),
                         is_member(config_.membership(), context_.get_node_id()));
  usage.max_frame_bytes = environment_.max_frame_bytes;
  return usage;
}

void ChannelReplica::handle_wal_rotation() {
  for (const auto& log : logs_) log->handle_wal_rotation();
}

void ChannelReplica::write_snapshot() {
  for (const auto& log : logs_) log->write_snapshot();
  lifecycle_.write_header();  // Last, so that `intact` is never durable without the logs.
}

StoredChannel ChannelReplica::release_data() {
  StoredChannel stored{lifecycle_.create_header()};
  for (const auto& log : logs_) stored.logs[log->get_id().number] = log->release_data();
  return stored;
}

RenditionStore* ChannelReplica::find_store(LogNumber number) {
  if (lifecycle_.is_stopped()) return nullptr;
  return number >= kSourceLog && number < logs_.size() ? &logs_[number]->get_store() : nullptr;
}

std::deque<SegmentKey> ChannelReplica::list_renamed_segments(const pb::Merge& merge) const {
  std::deque<SegmentKey> keys;
  for (LogNumber number = kSourceLog; number < logs_.size(); ++number) {
    const SegmentArchive& archive = logs_[number]->get_store().get_archive();
    Sequence lower_bound = merge.logs(static_cast<int>(number)).first_renamed_sequence();
    while (const std::optional<Sequence> sequence = archive.find_first_from(lower_bound)) {
      keys.push_back({logs_[number]->get_id(), *sequence});
      lower_bound = *sequence + 1;
    }
  }
  return keys;
}

pb::ReplicaReport ChannelReplica::create_report() const {
  pb::ReplicaReport report;
  lifecycle_.fill_report(report);
  report.set_retired(is_retired_generation(config_));
  // This report releases a retiring replica, and with it a copy of each archive.
  const bool waits_for_space = !config_.membership().retiring_replicas().empty();
  report.set_backfilled(is_active() && backfill_.is_complete(config_.membership()) &&
                        !archives_.is_backfilling_archive(waits_for_space));
  for (const NodeId& holder : archives_.list_copied_archive_holders()) {
    report.add_copied_archive_holders(holder);
  }
  const DiskUsage usage = get_disk_usage();
  const DiskShare& share = environment_.disk_share;
  report.set_stored_bytes(usage.get_short_term_bytes());
  report.set_demand_bytes(usage.demand_bytes);
  // Also off air, where the replica refuses every publisher. No controller moves an archive.
  report.set_lacks_space(
      is_active() && !share.is_disk_full && !is_merge_archive(config_) &&
      (share.is_exhausted() || (!share.allows_backfill && !report.backfilled())));
  const ReplicaLog& log = *logs_[kFrameLog];
  const RecordLog& records = log.get_records();
  const pb::FrameState& state = records.get_state(records.get_tail().index).frames();
  if (state.fps() != 0 && (report.retired() || !(is_active() && log.get_lease().is_live()))) {
    report.mutable_last_session()->set_session_id(state.session_id());
    report.mutable_last_session()->set_next_frame_index(state.next_frame_index());
  }
  if (!report.retired() ||
      (retirement_entry_number_ != 0 && environment_.wal.is_synced(retirement_entry_number_))) {
    report.set_end_count(get_committed_end_count(logs_));
  }
  report.set_on_air(state.open());
  if (auto input = find_input_status(state)) *report.mutable_input() = *std::move(input);
  if (state.has_end()) *report.mutable_session_end() = state.end();
  for (const auto& entry : logs_) {
    report.set_audience(report.audience() + environment_.listener.get_audience(entry->get_id()));
  }
  return report;
}

std::size_t ChannelReplica::get_byte_count() const {
  std::size_t byte_count = 0;
  for (const auto& log : logs_) byte_count += log->get_records().get_byte_count();
  return byte_count;
}

}  // namespace vmesh::log
