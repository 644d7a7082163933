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
// Exceeds the time for which any admin request works on a channel without writing it.
constexpr Duration kAbandonmentTimeout = 25s;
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
  const std::set<std::string> cabinets = get_owned_cabinets();
  if (query_throttle_.try_acquire(now, kQueryInterval)) query_late_nodes(cabinets);
  repair_nodes(cabinets);
  if (!state_.get_monitor().can_declare_failures()) return;

  for (const auto& [name, entry] : state_.get_mirror().get_channels()) {
    const pb::ChannelConfig& config = entry.record.config();
    if (!config.deleted() && state_.get_monitor().can_repair_channel(config.id()) &&
        state_.get_mirror().can_write_channel(name)) {
      repair_channel(entry);
    }
  }
  if (rebalance_throttle_.try_acquire(now, kRebalanceInterval)) rebalance_standbys(cabinets);
  rebalancer_.handle_tick();
}

std::set<std::string> RepairService::get_owned_cabinets() const {
  std::set<std::string> cabinets;
  for (const auto& [node_id, node] : state_.get_mirror().get_nodes()) {
    cabinets.insert(node.record.info().cabinet());
  }
  std::erase_if(cabinets, [&](const std::string& cabinet) {
    return !state_.get_monitor().owns_cabinet(cabinet);
  });
  return cabinets;
}

void RepairService::clear_suspicions() {
  const StoreMirror& mirror = state_.get_mirror();
  const MonotonicTime now = context_.get_time();
  for (const auto& [node_id, node] : mirror.get_nodes()) {
    if (!node.record.suspected() || !mirror.can_write_node(node_id)) continue;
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

void RepairService::query_late_nodes(const std::set<std::string>& cabinets) {
  pb::ControlMessage query;
  query.set_replica_query(0);
  for (const auto& [node_id, node] : state_.get_mirror().get_nodes()) {
    if (!node.record.down() && cabinets.contains(node.record.info().cabinet()) &&
        state_.get_monitor().get_report_age(node_id) >= context_.get_settings().node_timeout / 2) {
      context_.send(node_id, query);
    }
  }
}

void RepairService::repair_nodes(const std::set<std::string>& cabinets) {
  StoreMirror& mirror = state_.get_mirror();
  const ControllerSettings& settings = context_.get_settings();
  for (const auto& [node_id, node] : mirror.get_nodes()) {
    if (!cabinets.contains(node.record.info().cabinet()) || !mirror.can_write_node(node_id))
      continue;
    pb::NodeRecord record = node.record;
    std::optional<RepairStep> step = update_node_health(
        record, {.report_age = state_.get_monitor().get_report_age(node_id),
                 .record_age = context_.get_time() - node.update_time,
                 .node_timeout = settings.node_timeout,
                 .max_down_timeout = std::max(settings.replica_timeout, settings.merge_timeout)});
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

void RepairService::repair_channel(const StoreMirror::Entry<pb::ChannelRecord>& entry) {
  const pb::ChannelConfig& config = entry.record.config();
  if (!config.initialized()) {
    if (context_.get_time() - entry.update_time < kAbandonmentTimeout) return;
    if (entry.record.recovering()) return admin_.resume_recovery(config.name());
    return state_.write_tombstone(config, {"channel_creation_abandoned"});
  }
  // Only the replicas may know that a lost store replaced this membership, and a change of it would
  // outrank that one.
  const auto& replicas = config.membership().replicas();
  const auto has_uploaded = [&](const NodeId& node_id) { return state_.has_uploaded(node_id); };
  if (2 * std::ranges::count_if(replicas, has_uploaded) <= replicas.size()) return;
  pb::ChannelRecord record = entry.record;
  LoadModel& model = state_.get_load_model();
  const ChannelReports& reports = state_.get_reports();
  const Duration membership_age = state_.get_membership_age(config.name());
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
  if (!step) step = update_frame_rate(record, reports);
  if (!step) step = clear_handovers(record, reports, context_.get_time() - entry.update_time);
  const Duration archive_retention =
      std::max(settings.archive_retention, get_retention(config) + kArchiveMargin);
  if (!step && context_.get_time() - entry.update_time >= archive_retention) {
    step = expire_merge_archive(*record.mutable_config());
  }
  if (!step && !config.archives().empty() && membership_age >= archive_retention) {
    record.mutable_config()->clear_archives();
    step = RepairStep{"archives_expired"};
  }
  if (!step) {
    step = release_archive_holder(*record.mutable_config(), reports,
                                  [this](const NodeId& node_id) { return is_leaving(node_id); });
  }
  if (step) state_.write_channel(record, *std::move(step));
}

void RepairService::rebalance_standbys(const std::set<std::string>& cabinets) {
  const StoreMirror& mirror = state_.get_mirror();
  int rebalance_count = 0;
  for (const auto& [name, entry] : mirror.get_channels()) {
    const pb::ChannelConfig& config = entry.record.config();
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      const pb::RenditionConfig& rendition = get_rendition(config, number);
      const auto* primary =
          rendition.candidates().empty() ? nullptr : mirror.find_node(rendition.candidates(0));
      if (primary == nullptr || !cabinets.contains(primary->record.info().cabinet()) ||
          !mirror.can_write_channel(name)) {
        continue;
      }
      pb::ChannelRecord record = entry.record;
      std::optional<RepairStep> step =
          rebalance_standby(record, number, state_.get_load_model(), state_.get_reports());
      if (!step) continue;
      state_.write_channel(record, *std::move(step));
      if (++rebalance_count == kMaxRebalanceCount) return;
    }
  }
}

}  // namespace vmesh::control
