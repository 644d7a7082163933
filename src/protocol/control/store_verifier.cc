#include "control/store_verifier.h"

#include <fmt/core.h>

#include <utility>

namespace vmesh::control {
namespace {

// The low bits of an era are random, so that two restores of one copy start different eras.
constexpr int kRandomEraBitCount = 16;
constexpr StoreEra kMaxEra = get_version_era(~Version{0});
// A restore needs one era, and another whenever a node that is heard late knows a higher one.
constexpr int kMaxStartedEraCount = 4;

}  // namespace

void StoreVerifier::inherit_history(const StoreVerifier& predecessor) {
  if (predecessor.state_.get_mirror().has_lost_write()) return;
  started_era_count_ = predecessor.started_era_count_ + 1;
}

void StoreVerifier::update_verification() {
  StoreMirror& mirror = state_.get_mirror();
  if (mirror.is_fenced()) return;
  if (state_.get_monitor().is_store_replaced()) {
    return fence_store("the nodes have replaced this etcd cluster with another");
  }
  if (!mirror.is_fresh() || (check_ && !mirror.has_passed(check_->barrier))) return;
  if (check_ && check_->version > mirror.get_version()) return start_era(check_->version);
  const Version fleet_version = state_.get_monitor().get_highest_version();
  check_.reset();
  if (fleet_version > mirror.get_version()) {
    check_ = {fleet_version, mirror.get_next_barrier()};
  } else if (!mirror.is_verified() && has_heard_fleet()) {
    mirror.set_verified(true);
    is_majority_waived_ = false;
    context_.emit(Event{
        .name = "store_verified",
        .detail = fmt::format("era={}, revision={}", mirror.get_era(), mirror.get_revision())});
  }
}

bool StoreVerifier::has_heard_fleet() const {
  const StoreMirror& mirror = state_.get_mirror();
  const FleetMonitor& monitor = state_.get_monitor();
  if (monitor.hears_verified_controller()) return true;
  if (monitor.hears_other_era()) return false;
  const bool is_empty = mirror.get_nodes().empty();
  if (is_empty && !monitor.has_heard_node()) return false;
  if (is_empty && mirror.get_era() == 0) return true;  // A new cluster.
  if (is_empty || is_majority_waived_) {
    return context_.get_time() - start_time_ >= context_.get_settings().node_timeout;
  }
  return monitor.hears_all_nodes() || monitor.has_observed_majority();
}

void StoreVerifier::fence_store(std::string_view cause) {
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
  if (started_era_count_ >= kMaxStartedEraCount) {
    return fence_store("another etcd cluster keeps starting higher eras");
  }
  StoreMirror& mirror = state_.get_mirror();
  if (!std::exchange(has_found_rollback_, true)) {
    context_.emit(Event{.severity = Severity::kWarning,
                        .name = "store_rolled_back",
                        .detail = fmt::format(
                            "era={}, revision={}, expected at least era={}, revision={}",
                            mirror.get_era(), get_version_revision(mirror.get_version()),
                            get_version_era(fleet_version), get_version_revision(fleet_version))});
  }
  mirror.set_verified(false);
  const StoreEra era_count = (get_version_era(fleet_version) >> kRandomEraBitCount) + 1;
  const auto random_bits =
      static_cast<StoreEra>(context_.generate_token() >> (64 - kRandomEraBitCount));
  const StoreEra era = (era_count << kRandomEraBitCount) | random_bits;
  if (era <= kMaxEra) mirror.write_era(era);
}

}  // namespace vmesh::control
