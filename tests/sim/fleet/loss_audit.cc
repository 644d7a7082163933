#include "sim/fleet/loss_audit.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "control/cluster_state.h"
#include "core/channel.h"
#include "sim/fleet/publisher.h"
#include "sim/fleet/stand_in.h"
#include "sim/fleet/traffic_meter.h"

namespace vmesh::sim::fleet {
namespace {

using Json = nlohmann::ordered_json;

template <typename Map>
Json summarize_mapped_values(const Map& map) {
  std::vector<double> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) values.push_back(value);
  return summarize_percentiles(std::move(values));
}

}  // namespace

std::size_t compute_takeover_bound(std::size_t total_count, std::size_t cabinet_count) {
  const double even_share = static_cast<double>(total_count) / static_cast<double>(cabinet_count);
  return static_cast<std::size_t>(std::ceil(1.5 * even_share)) + 1;
}

LossAudit::LossAudit(const Fleet& fleet)
    : fleet_(fleet),
      loss_time_(fleet.get_time()),
      channels_(fleet.get_store().get_channels().size()) {
  for (const auto& [name, config] : fleet.get_store().get_channels()) {
    const pb::Membership& membership = config.membership();
    channels_[parse_channel_index(name)] = {
        .is_affected = has_lost_role(config),
        .is_stalled = !has_quorum(membership, [&](const NodeId& id) { return !fleet.is_lost(id); }),
        .replicas = get_members(membership)};
  }
  loss_report_ = {{"affected_channels", std::ranges::count_if(channels_, &Channel::is_affected)},
                  {"channels_without_quorum", count_stalled_channels()}};
  describe_takeovers();
}

std::size_t LossAudit::count_stalled_channels() const {
  return static_cast<std::size_t>(std::ranges::count_if(channels_, &Channel::is_stalled));
}

bool LossAudit::has_lost_role(const pb::ChannelConfig& config) const {
  return std::ranges::any_of(control::get_role_nodes(config),
                             [&](const NodeId& node_id) { return fleet_.is_lost(node_id); });
}

void LossAudit::describe_takeovers() {
  std::map<std::size_t, double> counts;  // By cabinet.
  std::map<NodeId, double> encoder_cores;
  std::size_t total_count = 0;
  std::size_t orphan_count = 0;
  for (const auto& [name, config] : fleet_.get_store().get_channels()) {
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      const auto holder = std::ranges::find_if(
          rendition.candidates(), [&](const NodeId& id) { return !fleet_.is_lost(id); });
      if (holder == rendition.candidates().end()) {
        ++orphan_count;
        continue;
      }
      if (config.transcoding() != pb::TRANSCODING_ON_DEMAND) {
        encoder_cores[*holder] += compute_encoder_cores(rendition);
      }
      if (holder == rendition.candidates().begin()) continue;
      ++counts[fleet_.get_shard(*holder).get_index()];
      ++total_count;
    }
  }
  loss_report_.update(
      Json{{"renditions_without_candidate", orphan_count},
           {"planned_takeovers", total_count},
           {"planned_takeovers_per_cabinet", summarize_mapped_values(counts)},
           {"takeover_bound", compute_takeover_bound(total_count, fleet_.count_running_cabinets())},
           {"planned_encoder_cores_per_node", summarize_mapped_values(encoder_cores)}});
}

bool LossAudit::update_repair() {
  bool is_complete = true;
  for (const auto& [name, config] : fleet_.get_store().get_channels()) {
    Channel& channel = channels_[parse_channel_index(name)];
    if (!channel.is_affected || channel.is_stalled || channel.is_repaired) continue;
    // A lost member stays among the retiring ones until its successor has backfilled.
    channel.is_repaired = !has_lost_role(config);
    if (channel.is_repaired) {
      repair_durations_s_.push_back(to_seconds(fleet_.get_time() - loss_time_));
    }
    is_complete &= channel.is_repaired;
  }
  return is_complete;
}

Json LossAudit::create_repair_report() const {
  std::map<NodeId, double> copied_gb;
  double total_gb = 0;
  for (const auto& [name, config] : fleet_.get_store().get_channels()) {
    for (const NodeId& node_id : config.membership().replicas()) {
      if (contains_node(channels_[parse_channel_index(name)].replicas, node_id)) continue;
      const double size_gb = static_cast<double>(compute_retained_bytes(config)) / 1e9;
      copied_gb[node_id] += size_gb;
      total_gb += size_gb;
    }
  }
  return {{"repaired_s", summarize_percentiles(repair_durations_s_)},
          {"production_gb", std::round(total_gb)},
          {"production_gb_per_node", summarize_mapped_values(copied_gb)}};
}

}  // namespace vmesh::sim::fleet
