#include "control/repair_service.h"

#include <algorithm>
#include <utility>

#include "control/archive_release.h"
#include "control/tail_merge.h"
#include "core/channel.h"
#include "runtime/cabinet_conflict.h"

namespace vmesh::control {
namespace {

constexpr Duration kRepairInterval = 250ms;
constexpr Duration kQueryInterval = 500ms;
constexpr Duration kRebalanceInterval = 1s;
constexpr int kMaxRebalanceCount = 16;  // Per interval.
// Per kRepairInterval. Off-air channels leave most of the store's capacity to other writes.
constexpr std::size_t kMaxOnAirRepairCount = 4096;
constexpr std::size_t kMaxOffAirRepairCount = 1024;
constexpr std::size_t kMaxOffAirWriteCount = 32;
constexpr std::size_t kMaxBusyWriteCount = 128;  // With this many pending, those wait.
// Exceeds the time for which any admin request works on a channel without writing it.
constexpr Duration kAbandonmentTimeout = 25s;
// The channel is unavailable meanwhile, and two controllers may continue one change of the ladder.
constexpr Duration kLadderTakeoverTimeout = 3s;
// Controllers start replacing replicas this far apart, so each sees the targets of the others.
constexpr Duration kRepairStagger = 500ms;
constexpr std::ptrdiff_t kMaxStaggerCount = 16;
// By then every controller has stopped placing roles on the node, and its clients have left.
constexpr Duration kMinRemovalDuration = 4s;
constexpr Duration kArchiveMargin = 60s;

bool shares_cabinet(const StoreMirror& mirror, const pb::Membership& membership,
                    const NodeId& node_id) {
  const auto find_node = [&](const NodeId& id) {
    const auto* node = mirror.find_node(id);
    return node == nullptr ? nullptr : &node->record.info();
  };
  const pb::NodeInfo* node = find_node(node_id);
  return node != nullptr && find_cabinet_conflict(membership, *node, find_node) != nullptr;
}

}  // namespace

void RepairService::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (!repair_throttle_.try_acquire(now, kRepairInterval)) return;
  state_.get_reports().remove_expired(now);
  clear_suspicions();
  update_owned_nodes();
  if (query_throttle_.try_acquire(now, kQueryInterval)) query_late_nodes();
  repair_nodes();
  queue_.collect_changes();
  if (!state_.get_monitor().can_declare_failures()) return;
  repair_channels(Basis::kOnAir, kMaxOnAirRepairCount, kMaxOnAirRepairCount);
  if (state_.get_mirror().get_pending_write_count() < kMaxBusyWriteCount) {
    evacuator_.handle_tick();
    repair_channels(Basis::kAll, kMaxOffAirRepairCount, kMaxOffAirWriteCount);
  }
  if (rebalance_throttle_.try_acquire(now, kRebalanceInterval)) rebalance_primaries();
  rebalancer_.handle_tick();
}

void RepairService::repair_channels(Basis basis, std::size_t max_count,
                                    std::size_t max_write_count) {
  const StoreMirror& mirror = state_.get_mirror();
  const std::size_t max_pending_count = mirror.get_pending_write_count() + max_write_count;
  for (std::size_t count = std::min(max_count, queue_.get_size(basis));
       count > 0 && mirror.get_pending_write_count() < max_pending_count; --count) {
    const StoreIndex::Channel* channel = queue_.take_channel(basis);
    if (channel == nullptr) continue;
    const pb::ChannelConfig& config = channel->entry->record.config();
    if (!state_.get_monitor().can_repair_channel(config.id()) ||
        !mirror.can_write_channel(config.name()) || !repair_channel(*channel->entry)) {
      queue_.add_channel(config.id());
    }
  }
}

void RepairService::update_owned_nodes() {
  const FleetMonitor& monitor = state_.get_monitor();
  const std::uint64_t change_count =
      monitor.get_owner_change_count() + state_.get_mirror().get_node_change_count();
  if (std::exchange(change_count_, change_count) == change_count) return;
  owned_node_ids_.clear();
  for (const auto& [cabinet, node_ids] : state_.get_index().get_cabinets()) {
    if (monitor.owns_cabinet(cabinet)) owned_node_ids_.insert(node_ids.begin(), node_ids.end());
  }
}

void RepairService::clear_suspicions() {
  const StoreMirror& mirror = state_.get_mirror();
  const MonotonicTime now = context_.get_time();
  for (const NodeId& node_id : state_.get_index().get_suspected_ids()) {
    if (!mirror.can_write_node(node_id)) continue;
    const auto& node = *mirror.find_node(node_id);
    pb::NodeRecord record = node.record;
    // A summary that was delayed would understate the age.
    const MonotonicTime report_time =
        state_.get_monitor().get_node_state(node_id).direct_report_time;
    if (auto step = clear_suspicion(record, {now - report_time, now - node.update_time,
                                             context_.get_settings().node_timeout})) {
      state_.write_node(std::move(record), *std::move(step));
    }
  }
}

void RepairService::query_late_nodes() {
  pb::ControlMessage query;
  query.set_replica_query(0);
  for (const NodeId& node_id : owned_node_ids_) {
    if (!state_.get_mirror().find_node(node_id)->record.down() &&
        state_.get_monitor().get_report_age(node_id) >= context_.get_settings().node_timeout / 2) {
      context_.send(node_id, query);
    }
  }
}

void RepairService::repair_nodes() {
  StoreMirror& mirror = state_.get_mirror();
  const ControllerSettings& settings = context_.get_settings();
  for (const NodeId& node_id : owned_node_ids_) {
    if (!mirror.can_write_node(node_id)) continue;
    const auto& node = *mirror.find_node(node_id);
    pb::NodeRecord record = node.record;
    std::optional<RepairStep> step = update_node_health(
        record, {.report_age = state_.get_monitor().get_report_age(node_id),
                 .record_age = context_.get_time() - node.update_time,
                 .node_timeout = settings.node_timeout,
                 .max_down_timeout = std::max(settings.replica_timeout, settings.merge_timeout),
                 .delivery_unavailable =
                     state_.get_monitor().get_node_state(node_id).summary.delivery_unavailable()});
    if (!step && is_leaving(node_id) &&
        context_.get_time() - node.update_time >= kMinRemovalDuration &&
        !state_.has_role(node_id)) {
      step = set_lifecycle(record, pb::LIFECYCLE_REMOVED);
    }
    if (step) state_.write_node(std::move(record), *std::move(step));
  }
}

bool RepairService::is_leaving(const NodeId& node_id) const {
  const auto* node = state_.get_mirror().find_node(node_id);
  return node != nullptr && node->record.info().lifecycle() == pb::LIFECYCLE_REMOVING;
}

bool RepairService::is_lost(const NodeId& node_id, Duration timeout) const {
  const auto* node = state_.get_mirror().find_node(node_id);
  if (node == nullptr) return false;
  if (node->record.info().lifecycle() == pb::LIFECYCLE_REMOVED) return true;
  const FleetMonitor& monitor = state_.get_monitor();
  const ControllerSettings& settings = context_.get_settings();
  const std::vector<NodeId>& owners = monitor.get_owners();
  const std::ptrdiff_t rank = std::ranges::find(owners, context_.get_id()) - owners.begin();
  const Duration min_duration = timeout + (rank % kMaxStaggerCount) * kRepairStagger;
  const MonotonicTime now = context_.get_time();
  if (node->record.down()) {
    return get_down_duration(node->record, now - node->update_time) >= min_duration &&
           monitor.get_report_age(node_id) >= settings.node_timeout;
  }
  const std::optional<MonotonicTime>& disk_failure_time =
      monitor.get_node_state(node_id).disk_failure_time;
  return disk_failure_time && now - *disk_failure_time >= min_duration;
}

bool RepairService::repair_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry) {
  const pb::ChannelConfig& config = entry.record.config();
  if (!config.initialized()) {
    const Duration timeout =
        is_changing_ladder(config) ? kLadderTakeoverTimeout : kAbandonmentTimeout;
    if (context_.get_time() - entry.update_time < timeout) return false;
    if (entry.record.recovering()) {
      admin_.resume_recovery(config.name());
    } else {
      state_.write_tombstone(config, {"channel_creation_abandoned"});
    }
    return false;
  }
  // Only the replicas may know that a lost store replaced this membership, and a change of it would
  // outrank that one.
  const auto& replicas = config.membership().replicas();
  const auto has_uploaded = [&](const NodeId& node_id) { return state_.has_uploaded(node_id); };
  if (2 * std::ranges::count_if(replicas, has_uploaded) <= replicas.size()) return false;
  pb::ChannelRecord record = entry.record;
  LoadModel& model = state_.get_load_model();
  const ChannelReports& reports = state_.get_reports();
  const Duration membership_age = state_.get_membership_age(config.id());
  const ControllerSettings& settings = context_.get_settings();
  std::optional<RepairStep> step =
      update_merge(*record.mutable_config(), reports, [&](const NodeId& node_id) {
        const bool is_silent = get_silence_duration(config, reports, node_id) >=
                               settings.node_timeout + settings.merge_timeout;
        return is_lost(node_id, is_silent ? Duration::zero() : settings.merge_timeout);
      });
  if (!step)
    step = update_membership(
        record, model, reports,
        {.is_lost =
             [&](const NodeId& node_id) {
               return is_lost(node_id, settings.replica_timeout) ||
                      shares_cabinet(state_.get_mirror(), config.membership(), node_id);
             },
         .membership_age = membership_age,
         .is_leaving = [this](const NodeId& node_id) { return is_leaving(node_id); }});
  if (!step) step = update_candidates(record, model, reports);
  if (!step) step = regroup_vacant_ladder(record, model, reports);
  if (!step) step = replace_full_standby(record, model, reports);
  if (!step) step = assign_retention(*record.mutable_config(), model);
  if (!step) step = update_on_air(record, reports, context_.get_time() - entry.update_time);
  if (!step) step = update_live(record, reports);
  if (!step) step = update_frame_rate(record, reports);
  if (!step) step = update_idle_renditions(record, reports);
  if (!step) step = clear_handovers(record, reports, context_.get_time() - entry.update_time);
  const Duration archive_retention =
      std::max(settings.archive_retention, get_retention(config) + kArchiveMargin);
  if (!step && context_.get_time() - entry.update_time >= archive_retention) {
    step = expire_merge_archive(*record.mutable_config());
  }
  // After a change of the ladder, no lost replica can return with segments.
  const bool has_recovery = !std::ranges::all_of(config.archives(), is_retired);
  if (!step && !config.archives().empty() &&
      membership_age >=
          (has_recovery ? archive_retention : get_retention(config) + kArchiveMargin)) {
    record.mutable_config()->clear_archives();
    step = RepairStep{"archives_expired"};
  }
  if (!step) {
    step = release_archive_holder(*record.mutable_config(), reports,
                                  [this](const NodeId& node_id) { return is_leaving(node_id); });
  }
  if (!step && !record.on_air() && !is_on_air(config, reports) && can_change_ladder(record)) {
    admin_.start_ladder_change(config.name());
    return false;
  }
  if (!step) return is_settled(record, model, reports);
  state_.write_channel(record, *std::move(step));
  return false;
}

void RepairService::rebalance_primaries() {
  const ChannelReports& reports = state_.get_reports();
  int rebalance_count = 0;
  std::set<NodeId> relieved_ids;
  for (const auto& [log_id, primary] : reports.get_primaries()) {
    if (!owned_node_ids_.contains(primary.node_id)) continue;
    const StoreIndex::Channel* channel = state_.get_index().find_channel(log_id.channel_id);
    if (channel == nullptr) continue;
    const pb::ChannelRecord& stored = channel->entry->record;
    if (!stored.on_air() || log_id.number < kSourceLog ||
        log_id.number >= get_log_count(stored.config()) ||
        !state_.get_mirror().can_write_channel(stored.config().name())) {
      continue;
    }
    if (!relieved_ids.contains(primary.node_id) && rebalancer_.correct_start(*channel, log_id)) {
      relieved_ids.insert(primary.node_id);
    } else if (find_better_standby(stored, log_id.number, state_.get_load_model(), reports)) {
      pb::ChannelRecord record = stored;
      if (auto step = rebalance_standby(record, log_id.number, state_.get_load_model(), reports)) {
        state_.write_channel(record, *std::move(step));
      }
      if (++rebalance_count == kMaxRebalanceCount) return;
    }
  }
}

}  // namespace vmesh::control
