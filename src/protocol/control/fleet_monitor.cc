#include "control/fleet_monitor.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>

#include "runtime/host_delay.h"

namespace vmesh::control {
namespace {

constexpr Duration kSummaryInterval = 500ms;
constexpr Duration kUrgentIntervalPerController = 5ms;
constexpr Duration kControllerTimeout = 2s;
// Well below kControllerTimeout, so that no summary vouches for a controller that has failed.
constexpr Duration kRecentSummaryAge = 1s;
// Every second summary lists the heard controllers. Below kControllerTimeout by a whole summary.
constexpr Duration kHeardIdsInterval = 900ms;
constexpr Duration kReportTimeout = 3s;
// A longer interval between two inputs means that the process was paused.
constexpr Duration kPauseThreshold = 1s;
// Time for nodes to fail over to a new owner, and for its summary to arrive.
constexpr Duration kTakeoverDelay = 2s;
// A controller on a lossy link is heard now and then. It must not keep the others from repairing.
constexpr Duration kFlapTimeout = 10s;
constexpr Duration kMinHeardDuration = 3s;

auto get_disk_state(const pb::NodeSummary& summary) {
  return std::tuple(summary.disk_unavailable(), summary.disk_offer().spare_bytes(),
                    summary.disk_offer().unreserved_bytes(), summary.process_token());
}

}  // namespace

FleetMonitor::FleetMonitor(ControllerContext& context, const StoreMirror& mirror)
    : context_(context),
      mirror_(mirror),
      input_time_(context.get_time()),
      observation_start_time_(context.get_time()),
      owners_change_time_(context.get_time()),
      shard_owners_(kShardCount),
      shard_change_times_(kShardCount),
      first_change_time_(context.get_time()) {}

void FleetMonitor::inherit_history(const FleetMonitor& predecessor) {
  record_version(predecessor.get_highest_version());
  replaced_store_ids_ = predecessor.replaced_store_ids_;
}

void FleetMonitor::detect_pause() {
  const MonotonicTime now = context_.get_time();
  if (now - std::exchange(input_time_, now) > kPauseThreshold) observation_start_time_ = now;
}

void FleetMonitor::handle_tick() {
  count_cabinets();
  // While a large fleet starts, every tick has such a node, and each summary goes to all.
  const Duration urgent_interval = std::min<Duration>(
      kSummaryInterval, kUrgentIntervalPerController * mirror_.get_controllers().size());
  if (summary_throttle_.try_acquire(context_.get_time(),
                                    is_summary_urgent_ ? urgent_interval : kSummaryInterval)) {
    is_summary_urgent_ = false;
    summary_time_ = context_.get_time();
    send_summary();
  }
  if (!hears_majority_) observation_start_time_ = context_.get_time();
  update_owners();
}

void FleetMonitor::handle_report(const NodeId& node_id, const pb::NodeReport& report) {
  has_heard_node_ = true;
  last_report_time_ = context_.get_time();
  record_version(report.highest_version());
  record_replaced_stores(report.replaced_store_ids());
  if (mirror_.find_node(node_id) == nullptr) {
    if (report.store_era() != mirror_.get_era()) other_era_time_ = context_.get_time();
    return;
  }
  pb::NodeSummary summary;
  summary.set_id(node_id);
  for (const pb::PrimaryReport& primary : report.primaries()) {
    summary.set_encoder_cores(summary.encoder_cores() + primary.cores());
  }
  summary.set_primary_count(static_cast<std::uint32_t>(report.primaries_size()));
  summary.set_replica_count(static_cast<std::uint32_t>(report.replicas_size()));
  summary.set_egress_bps(report.egress_bps());
  summary.set_viewer_connection_count(report.viewer_connection_count());
  summary.set_disk_unavailable(report.disk_unavailable());
  *summary.mutable_disk_offer() = report.disk_offer();
  summary.set_cpu_overloaded(report.cpu_overloaded());
  summary.set_delivery_unavailable(report.delivery_unavailable());
  summary.set_process_token(report.process_token());
  summary.set_host_delay_ms(report.host_delay_ms());
  summary.set_drained(report.drained());
  summary.set_store_era(report.store_era());
  // The other controllers learn at the next tick that a node has appeared.
  if (!direct_ids_.contains(node_id)) {
    is_summary_urgent_ = true;
  }
  NodeState& state = *update_node(summary, context_.get_time());
  state.direct_report_time = context_.get_time();
  state.is_announced = false;
  direct_ids_.insert(node_id);
}

void FleetMonitor::handle_summary(const NodeId& controller_id, const pb::FleetSummary& summary) {
  record_replaced_stores(summary.replaced_store_ids());
  if (!mirror_.get_controllers().contains(controller_id)) {
    // It may read a former store. It gets no summary, and may get no node's report.
    if (replaced_store_ids_.empty()) return;
    pb::ControlMessage message;
    message.mutable_probe()->mutable_replaced_store_ids()->Add(replaced_store_ids_.begin(),
                                                               replaced_store_ids_.end());
    return context_.send(controller_id, std::move(message));
  }
  const MonotonicTime now = context_.get_time();
  ControllerState& state = controllers_[controller_id];
  if (!is_controller_up(controller_id)) {
    state.is_flapping =
        state.return_time != kDistantPast && state.summary_time - state.return_time < kFlapTimeout;
    state.return_time = now;
  }
  if (now - state.return_time >= kFlapTimeout) state.is_flapping = false;
  state.summary_time = now;
  state.accepts_ownership = summary.accepts_ownership();
  state.has_verified_store =
      summary.has_verified_era() && summary.verified_era() == mirror_.get_era();
  if (state.has_verified_store && summary.is_empty_store_accepted()) accept_store();
  has_heard_of_lost_channels_ |= summary.has_lost_channels();
  record_version(summary.highest_version());
  if (!std::ranges::all_of(summary.heard_controller_ids(), [&](const NodeId& id) {
        return is_controller_up(id) || is_flapping(id);
      })) {
    partial_view_time_ = now;
  }
  for (const pb::NodeSummary& node : summary.nodes()) {
    update_node(node, now - std::chrono::milliseconds(node.report_age_ms()));
  }
}

bool FleetMonitor::has_lost_channels() const {
  return mirror_.get_channels().empty() &&
         (has_heard_of_lost_channels_ || context_.get_tombstones().has_seen_channel());
}

void FleetMonitor::accept_store() {
  if (!std::exchange(is_store_accepted_, true)) summary_throttle_.reset();
}

void FleetMonitor::handle_registration(const NodeId& node_id) {
  // An unverified store may be receiving the records of nodes that are down.
  if (nodes_.contains(node_id) || !mirror_.is_verified()) return;
  pb::NodeSummary summary;
  summary.set_id(node_id);
  update_node(summary, context_.get_time());
}

FleetMonitor::NodeState* FleetMonitor::update_node(const pb::NodeSummary& summary,
                                                   MonotonicTime report_time) {
  auto entry = nodes_.find(summary.id());
  if (entry == nodes_.end()) {
    if (mirror_.find_node(summary.id()) == nullptr) return nullptr;
    entry = nodes_.try_emplace(summary.id()).first;
  }
  NodeState& state = entry->second;
  if (report_time < state.report_time) return &state;
  if (!state.is_heard || get_disk_state(state.summary) != get_disk_state(summary)) {
    changed_ids_.insert(summary.id());
  }
  if (!std::exchange(state.is_heard, true)) ++hearing_change_count_;
  next_expiry_time_ = std::min(next_expiry_time_, report_time + kReportTimeout);
  state.report_time = report_time;
  last_report_time_ = std::max(last_report_time_, report_time);
  if (!summary.disk_unavailable()) {
    state.disk_failure_time.reset();
  } else if (!state.disk_failure_time) {
    state.disk_failure_time = report_time;
  }
  state.summary = summary;
  return &state;
}

// In a healthy fleet, this scans the nodes about once in 1.5 s.
void FleetMonitor::expire_reports() {
  const MonotonicTime now = context_.get_time();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = MonotonicTime::max();
  for (auto& [node_id, state] : nodes_) {
    if (now - state.report_time < kReportTimeout) {
      next_expiry_time_ = std::min(next_expiry_time_, state.report_time + kReportTimeout);
    } else if (std::exchange(state.is_heard, false)) {
      ++hearing_change_count_;
      changed_ids_.insert(node_id);
    }
  }
  update_slow_nodes();
}

void FleetMonitor::update_slow_nodes() {
  const auto get_delay = [](const NodeState& state) {
    return std::chrono::milliseconds(state.summary.host_delay_ms());
  };
  std::vector<Duration> delays;
  for (const auto& [node_id, state] : nodes_) {
    if (state.is_heard) delays.emplace_back(get_delay(state));
  }
  if (delays.empty()) return;
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  for (auto& [node_id, state] : nodes_) {
    const bool is_slow = is_slower_host(get_delay(state), *median);
    if (std::exchange(state.is_slow, is_slow) != is_slow) changed_ids_.insert(node_id);
  }
}

std::set<NodeId> FleetMonitor::take_changed_nodes() {
  expire_reports();
  return std::exchange(changed_ids_, {});
}

const FleetMonitor::NodeState& FleetMonitor::get_node_state(const NodeId& node_id) const {
  static const NodeState unknown_state;
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? unknown_state : node->second;
}

Duration FleetMonitor::get_report_age(const NodeId& node_id) const {
  return context_.get_time() - get_node_state(node_id).report_time;
}

bool FleetMonitor::is_up(const NodeId& node_id) const {
  const auto* node = mirror_.find_node(node_id);
  return node != nullptr && !node->record.down() && get_report_age(node_id) < kReportTimeout;
}

bool FleetMonitor::is_controller_up(const NodeId& controller_id) const {
  const auto controller = controllers_.find(controller_id);
  return controller_id == context_.get_id() ||
         (controller != controllers_.end() &&
          context_.get_time() - controller->second.summary_time < kControllerTimeout);
}

bool FleetMonitor::is_flapping(const NodeId& controller_id) const {
  const auto controller = controllers_.find(controller_id);
  return controller != controllers_.end() && controller->second.is_flapping &&
         context_.get_time() - controller->second.summary_time < kFlapTimeout;
}

void FleetMonitor::count_cabinets() {
  expire_reports();
  const std::uint64_t change_count = hearing_change_count_ + mirror_.get_node_change_count();
  if (std::exchange(counted_change_count_, change_count) == change_count) return;
  std::set<std::string_view> expected_cabinets;
  std::set<std::string_view> heard_cabinets;
  std::set<std::string_view> up_cabinets;
  for (const auto& [node_id, node] : mirror_.get_nodes()) {
    const std::string& cabinet = node.record.info().cabinet();
    const bool is_heard = get_report_age(node_id) < kReportTimeout;
    if (is_heard || !node.record.down()) expected_cabinets.insert(cabinet);
    if (is_heard) heard_cabinets.insert(cabinet);
    if (is_heard && !node.record.down()) up_cabinets.insert(cabinet);
  }
  up_cabinet_count_ = up_cabinets.size();
  // Exactly half suffices if those cabinets can hold a channel's three replicas.
  const std::size_t tie_breaker = heard_cabinets.size() >= 3 ? 1 : 0;
  hears_majority_ = 2 * heard_cabinets.size() + tie_breaker > expected_cabinets.size();
}

bool FleetMonitor::has_observed_majority() const {
  return hears_majority_ &&
         context_.get_time() - observation_start_time_ >= context_.get_settings().node_timeout;
}

bool FleetMonitor::hears_any_node() const {
  return context_.get_time() - last_report_time_ < kReportTimeout;
}

bool FleetMonitor::hears_all_nodes() const {
  return hears_majority_ && std::ranges::all_of(mirror_.get_nodes(), [&](const auto& entry) {
           return entry.second.record.down() || get_report_age(entry.first) < kReportTimeout;
         });
}

bool FleetMonitor::hears_other_era() const {
  const MonotonicTime now = context_.get_time();
  return now - other_era_time_ < kReportTimeout ||
         std::ranges::any_of(nodes_, [&](const auto& entry) {
           return now - entry.second.report_time < kReportTimeout &&
                  entry.second.summary.store_era() != mirror_.get_era();
         });
}

bool FleetMonitor::hears_verified_controller() const {
  return std::ranges::any_of(controllers_, [&](const auto& entry) {
    return entry.second.has_verified_store &&
           context_.get_time() - entry.second.summary_time < kRecentSummaryAge;
  });
}

bool FleetMonitor::accepts_ownership() const {
  return mirror_.is_fresh() && has_observed_majority() &&
         context_.get_time() - partial_view_time_ >= kControllerTimeout;
}

bool FleetMonitor::can_declare_failures() const {
  return accepts_ownership() && (context_.get_time() - owners_change_time_ >= kTakeoverDelay ||
                                 owners_change_time_ - first_change_time_ >= kFlapTimeout);
}

void FleetMonitor::update_owners() {
  std::set<NodeId> owners;
  if (accepts_ownership()) owners.insert(context_.get_id());
  for (const auto& [controller_id, state] : controllers_) {
    if (state.accepts_ownership && is_controller_up(controller_id)) owners.insert(controller_id);
  }
  if (std::ranges::equal(owners, owners_)) return;
  owners_.assign(owners.begin(), owners.end());
  ++owner_change_count_;
  const MonotonicTime now = context_.get_time();
  if (now - std::exchange(owners_change_time_, now) >= kFlapTimeout) first_change_time_ = now;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const NodeId owner = select_owner(std::to_string(shard));
    if (std::exchange(shard_owners_[shard], owner) != owner) shard_change_times_[shard] = now;
  }
}

NodeId FleetMonitor::select_owner(const std::string& key) const {
  const auto owner = std::ranges::max_element(
      owners_, {}, [&](const NodeId& id) { return get_owner_weight(id, key); });
  return owner == owners_.end() ? NodeId() : *owner;
}

const NodeId& FleetMonitor::get_channel_owner(ChannelId channel_id) const {
  return shard_owners_[get_shard(channel_id)];
}

bool FleetMonitor::can_repair_channel(ChannelId channel_id) const {
  return get_channel_owner(channel_id) == context_.get_id() &&
         context_.get_time() - shard_change_times_[get_shard(channel_id)] >= kTakeoverDelay;
}

bool FleetMonitor::owns_cabinet(const std::string& cabinet) const {
  return select_owner(cabinet) == context_.get_id();
}

void FleetMonitor::send_summary() {
  const MonotonicTime now = context_.get_time();
  pb::ControlMessage message;
  pb::FleetSummary* summary = message.mutable_fleet_summary();
  summary->set_accepts_ownership(accepts_ownership());
  summary->set_highest_version(get_highest_version());
  summary->mutable_replaced_store_ids()->Add(replaced_store_ids_.begin(),
                                             replaced_store_ids_.end());
  if (mirror_.is_fresh() && mirror_.is_verified()) summary->set_verified_era(mirror_.get_era());
  // An acceptance must not outlive the first channel: the receiver may read an emptied store.
  summary->set_is_empty_store_accepted(is_store_accepted_ && mirror_.get_channels().empty());
  summary->set_has_lost_channels(has_lost_channels());
  const bool lists_controllers = heard_ids_throttle_.try_acquire(now, kHeardIdsInterval);
  for (const auto& [controller_id, state] : controllers_) {
    if (lists_controllers && now - state.summary_time < kRecentSummaryAge && !state.is_flapping &&
        state.summary_time - state.return_time >= kMinHeardDuration) {
      summary->add_heard_controller_ids(controller_id);
    }
  }
  std::erase_if(direct_ids_, [&](const NodeId& node_id) {
    return now - nodes_.at(node_id).direct_report_time >= kReportTimeout;
  });
  for (const NodeId& node_id : direct_ids_) {
    NodeState& state = nodes_.at(node_id);
    if (std::exchange(state.is_announced, true)) continue;
    pb::NodeSummary* node = summary->add_nodes();
    *node = state.summary;
    node->set_report_age_ms(static_cast<std::uint32_t>((now - state.direct_report_time) / 1ms));
  }
  for (const auto& [controller_id, entry] : mirror_.get_controllers()) {
    if (controller_id != context_.get_id()) context_.send(controller_id, message);
  }
}

}  // namespace vmesh::control
