#include "control/takeover_spread.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace vmesh::control {
namespace {

// A successor encodes its backlog at several times its cost, so a node that is merely within its
// budget after a takeover catches up slowly. Above this share, first standbys go by load.
constexpr double kCatchUpUtilization = 0.5;
constexpr double kUtilizationStep = 0.1;  // Nodes within one step tie, so that the slot can decide.
// Above this many steps, a first standby is replaced, if necessary by a suppressed node.
constexpr int kMaxPressure = 2;
constexpr double kMaxShareFactor = 1.5;

}  // namespace

TakeoverSpread::TakeoverSpread(const LoadModel& model, const pb::ChannelRecord& record,
                               const pb::RenditionConfig& rendition, const Node& primary,
                               int added_count)
    : basis_(get_basis(record)),
      is_oversubscribed_(model.is_oversubscribed(basis_)),
      zone_index_(primary.zone_index),
      cost_(rendition.cpu_us_per_frame() == 0 ? 0 : get_rendition_cost(record, rendition)),
      counts_(model.get_takeover_counts(primary.cabinet_index, basis_, LoadModel::Scope::kAll)),
      encoder_counts_(
          model.get_takeover_counts(primary.cabinet_index, basis_, LoadModel::Scope::kEncoders)) {
  const auto compute_limit = [&](const std::vector<int>& counts, double factor, int cabinet_count) {
    const int total_count = std::accumulate(counts.begin(), counts.end(), added_count);
    return static_cast<int>(std::ceil(factor * total_count / std::max(1, cabinet_count))) + 1;
  };
  // Standbys are outside the primary's zone, if any cabinet there is up.
  const auto count_eligible_cabinets = [&](NodeHealth worst_health) {
    const int count = model.count_other_cabinets(primary, worst_health, /*excludes_zone=*/true);
    return count != 0 ? count : model.count_other_cabinets(primary, worst_health, false);
  };
  const int other_count = model.count_other_cabinets(primary, NodeHealth::kSuppressed, false);
  const int eligible_count = count_eligible_cabinets(NodeHealth::kSuppressed);
  // The second limit applies only if the primary's zone has over a third of the cabinets.
  const auto compute_bound = [&](const std::vector<int>& counts) {
    return std::max(compute_limit(counts, kMaxShareFactor, other_count),
                    compute_limit(counts, 1, eligible_count));
  };
  max_count_ = compute_bound(counts_);
  max_encoder_count_ = compute_bound(encoder_counts_);
  target_count_ = std::min(
      max_count_, compute_limit(counts_, 1, count_eligible_cabinets(NodeHealth::kHealthy)));
}

bool TakeoverSpread::exceeds_bound(const Node& node) const {
  return get_count(node) > max_count_ ||
         (cost_ != 0 && encoder_counts_[node.cabinet_index] > max_encoder_count_);
}

void TakeoverSpread::remove_standby(const Node& node) {
  --counts_[node.cabinet_index];
  if (cost_ != 0) --encoder_counts_[node.cabinet_index];
}

int TakeoverSpread::get_pressure(const Node& node, bool includes_rendition) const {
  if (cost_ == 0 || is_oversubscribed_) return 0;
  const Microcores load = get_takeover(node).load + (includes_rendition ? 0 : cost_);
  const double excess = get_utilization(node, basis_, load) - kCatchUpUtilization;
  return excess <= 0 ? 0 : static_cast<int>(std::ceil(excess / kUtilizationStep));
}

bool TakeoverSpread::lacks_cpu(const Node& node, bool includes_rendition) const {
  return get_pressure(node, includes_rendition) > kMaxPressure;
}

}  // namespace vmesh::control
