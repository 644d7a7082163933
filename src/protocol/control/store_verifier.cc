#include "control/store_verifier.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "control/placement.h"

namespace vmesh::control {
namespace {

// The pages of a backup have versions of several eras, which one new era should exceed.
constexpr StoreEra kBackupEraMargin = 16;
// A restore needs one era, and another whenever a node that is heard late knows a higher one.
constexpr int kMaxStartedEraCount = 4;
constexpr Duration kStableEraDuration = 1h;  // An era that lasts this long restarts that count.
// After this long, `cluster accept-store` no longer waits for a node that reports but does not
// upload.
constexpr Duration kUploadTimeout = 20s;
constexpr Duration kBootstrapInterval = 100ms;
constexpr Duration kUploadScanInterval = 100ms;

}  // namespace

void StoreVerifier::inherit_history(const StoreVerifier& predecessor) {
  if (predecessor.state_.get_mirror().has_lost_write() ||
      start_time_ - predecessor.start_time_ >= kStableEraDuration) {
    return;
  }
  started_era_count_ = predecessor.started_era_count_ + 1;
}

void StoreVerifier::update_verification() {
  StoreMirror& mirror = state_.get_mirror();
  if (mirror.is_fenced()) return fence_store("another etcd cluster keeps starting higher eras");
  if (state_.get_monitor().is_store_replaced()) {
    return fence_store("the nodes have replaced this etcd cluster with another");
  }
  if (!mirror.is_fresh() || (check_ && !mirror.has_passed(check_->barrier))) return;
  if (check_ && is_store_behind(*check_)) return start_era(check_->version);
  check_ = {state_.get_monitor().get_highest_version(), std::exchange(missing_node_, {}),
            mirror.get_next_barrier()};
  if (is_store_behind(*check_)) return;
  check_.reset();
  if (!mirror.is_verified() && has_heard_fleet()) {
    mirror.set_verified(true);
    is_majority_waived_ = false;
    context_.emit(Event{
        .name = "store_verified",
        .detail = fmt::format("era={}, revision={}", mirror.get_era(), mirror.get_revision())});
  }
  if (is_bootstrapping_) update_bootstrap();
  if (mirror.is_verified() && !is_bootstrapping_ && !mirror.is_marked_complete() &&
      upload_scan_throttle_.try_acquire(context_.get_time(), kUploadScanInterval) &&
      state_.has_enough_uploads()) {
    mirror.mark_complete("uploads");
  }
}

bool StoreVerifier::is_store_complete() const {
  const StoreMirror& mirror = state_.get_mirror();
  return mirror.is_verified() && !is_bootstrapping_ && mirror.is_marked_complete();
}

bool StoreVerifier::is_store_behind(const Check& check) const {
  const StoreMirror& mirror = state_.get_mirror();
  return check.version > mirror.get_version() ||
         (!check.node.id.empty() && check.node.era == mirror.get_era() &&
          mirror.find_node(check.node.id) == nullptr);
}

// The settings survive the loss of the data, and each controller in them stands for a cabinet.
bool StoreVerifier::has_expected_cabinets() const {
  const StoreMirror& mirror = state_.get_mirror();
  std::set<std::string_view> cabinets;
  for (const auto& [id, node] : mirror.get_nodes()) {
    cabinets.insert(node.record.info().cabinet());
    for (const NodeId& controller_id : node.record.awaited_controller_ids()) {
      if (!mirror.get_controllers().contains(controller_id)) return false;
    }
  }
  return cabinets.size() >= kReplicaCount;
}

bool StoreVerifier::has_node_beside_each_controller() const {
  const StoreMirror& mirror = state_.get_mirror();
  std::set<std::string_view> cabinets;
  for (const auto& [id, node] : mirror.get_nodes()) cabinets.insert(node.record.info().cabinet());
  return std::ranges::all_of(mirror.get_controllers(), [&](const auto& entry) {
    return cabinets.contains(entry.second.record.cabinet());
  });
}

void StoreVerifier::update_bootstrap() {
  const StoreMirror& mirror = state_.get_mirror();
  const MonotonicTime now = context_.get_time();
  // The rest scans the nodes, and each registration of a new fleet leads here.
  const bool may_end = !mirror.get_channels().empty() || state_.get_monitor().is_store_accepted() ||
                       now >= bootstrap_deadline_.value_or(MonotonicTime::max());
  if (!may_end && !bootstrap_throttle_.try_acquire(now, kBootstrapInterval)) return;
  // If the cluster is known not to be new, the silent nodes may have its channels.
  const bool awaits_nodes =
      state_.get_monitor().has_lost_channels() && !has_node_beside_each_controller();
  if (mirror.get_channels().empty() && (awaits_nodes || !has_expected_cabinets())) {
    bootstrap_deadline_.reset();
  } else {
    // A cabinet's nodes start with its controller, unless they are lost.
    const ControllerSettings& settings = context_.get_settings();
    const Duration timeout =
        settings.node_timeout +
        (has_node_beside_each_controller() ? Duration::zero() : settings.replica_timeout);
    bootstrap_deadline_ =
        std::min(bootstrap_deadline_.value_or(MonotonicTime::max()), now + timeout);
  }
  is_bootstrapping_ = mirror.get_channels().empty() && !state_.get_monitor().is_store_accepted() &&
                      (!bootstrap_deadline_ || now < *bootstrap_deadline_);
}

void StoreVerifier::accept_store() {
  is_majority_waived_ = !state_.get_mirror().is_verified();
  is_bootstrapping_ = false;
  state_.get_monitor().accept_store();
}

bool StoreVerifier::has_heard_fleet() const {
  const StoreMirror& mirror = state_.get_mirror();
  const FleetMonitor& monitor = state_.get_monitor();
  if (monitor.hears_verified_controller()) return true;
  const bool is_empty = mirror.get_nodes().empty();
  const Duration age = context_.get_time() - start_time_;
  if (monitor.hears_other_era()) return is_majority_waived_ && age >= kUploadTimeout;
  if (is_empty && !monitor.has_heard_node()) return false;
  if (is_empty && mirror.get_era() == 0) return true;  // See is_bootstrapping.
  if (is_empty || is_majority_waived_) return age >= context_.get_settings().node_timeout;
  // One node does not speak for its cabinet: it may have been off during the last changes.
  return monitor.hears_all_nodes() || (monitor.has_observed_majority() && hears_enough_nodes());
}

bool StoreVerifier::hears_enough_nodes() const {
  int up_count = 0;
  int silent_count = 0;
  std::set<std::string_view> silent_cabinets;
  for (const auto& [node_id, node] : state_.get_mirror().get_nodes()) {
    if (node.record.down()) continue;
    const bool is_up = state_.get_monitor().is_up(node_id);
    ++(is_up ? up_count : silent_count);
    if (!is_up) silent_cabinets.insert(node.record.info().cabinet());
  }
  return up_count >= silent_count || silent_cabinets.size() < kSyncCabinetCount;
}

void StoreVerifier::fence_store(std::string_view cause) {
  if (std::exchange(has_reported_fence_, true)) return;
  StoreMirror& mirror = state_.get_mirror();
  mirror.fence_store();
  context_.emit(Event{
      .severity = Severity::kWarning,
      .name = "store_fenced",
      .detail = fmt::format("cluster_id={:x}, era={}, fleet_era={}: {}; check etcd_endpoints",
                            mirror.get_store_id(), mirror.get_era(),
                            get_version_era(state_.get_monitor().get_highest_version()), cause)});
}

void StoreVerifier::start_era(Version fleet_version) {
  StoreMirror& mirror = state_.get_mirror();
  mirror.set_verified(false);
  const bool is_stable = context_.get_time() - start_time_ >= kStableEraDuration;
  if (started_era_count_ >= kMaxStartedEraCount && !is_stable) return mirror.write_fence();
  if (!std::exchange(has_found_rollback_, true)) {
    context_.emit(Event{.severity = Severity::kWarning,
                        .name = "store_rolled_back",
                        .detail = fmt::format(
                            "era={}, revision={}, expected at least era={}, revision={}",
                            mirror.get_era(), get_version_revision(mirror.get_version()),
                            get_version_era(fleet_version), get_version_revision(fleet_version))});
  }
  write_era(get_era_count(get_version_era(fleet_version)) + 1);
}

bool StoreVerifier::ensure_era_above(Version version) {
  const StoreEra era_count = get_era_count(get_version_era(version));
  if (get_era_count(state_.get_mirror().get_era()) > era_count) return true;
  write_era(era_count + kBackupEraMargin);
  return false;
}

void StoreVerifier::write_era(StoreEra era_count) {
  if (era_count > kMaxEraCount) return fence_store("a process knows the last possible era");
  const auto random_bits =
      static_cast<StoreEra>(context_.generate_token() >> (64 - kRandomEraBitCount));
  state_.get_mirror().write_era((era_count << kRandomEraBitCount) | random_bits);
}

}  // namespace vmesh::control
