#include "control/store_import.h"

#include <algorithm>

#include "control/cluster_state.h"
#include "control/placement.h"
#include "core/channel.h"
#include "core/host.h"

namespace vmesh::control {
namespace {

constexpr double kMaxCores = 1e6;

}  // namespace

std::optional<Error> find_entry_error(const pb::NodeInfo& node) {
  if (is_valid_name(node.id()) && is_valid_name(node.cabinet()) &&
      (node.public_host().empty() || is_valid_host(node.public_host())) && node.cores() >= 0 &&
      node.cores() <= kMaxCores) {
    return std::nullopt;
  }
  return Error("bad_node", "one of id={:?}, cabinet={:?}, public_host={:?} and cores={} is invalid",
               node.id(), node.cabinet(), node.public_host(), node.cores());
}

std::optional<Error> find_entry_error(const pb::ChannelConfig& config, const StoreMirror& mirror) {
  if (!is_valid_name(config.name()) || config.id() == 0) {
    return Error("bad_channel", "name={:?} or id={} is invalid", config.name(), config.id());
  }
  if (config.deleted()) return std::nullopt;
  const pb::Membership& membership = config.membership();
  const auto is_valid_rendition = [](const pb::RenditionConfig& rendition) {
    return is_valid_name(rendition.name()) && !rendition.candidates().empty();
  };
  const std::size_t member_count = kReplicaCount + (membership.next_replicas().empty() ? 0 : 1);
  if (membership.replicas_size() != kReplicaCount ||
      get_members(membership).size() != member_count || config.renditions().empty() ||
      !std::ranges::all_of(config.renditions(), is_valid_rendition)) {
    return Error("bad_channel", "channel={} needs {} replicas, and renditions with candidates",
                 config.name(), kReplicaCount);
  }
  for (const NodeId& node_id : get_role_nodes(config)) {
    if (mirror.find_node(node_id) != nullptr) continue;
    return Error("bad_channel", "channel={} names node={:?}, which is unknown", config.name(),
                 node_id);
  }
  return std::nullopt;
}

pb::NodeRecord create_record(const pb::NodeInfo& node) {
  pb::NodeRecord record;
  *record.mutable_info() = node;
  record.set_down(node.suppressed());  // The next report of a node that is up clears it.
  return record;
}

pb::ChannelRecord create_record(const pb::ChannelConfig& config) {
  pb::ChannelRecord record;
  *record.mutable_config() = config;
  record.set_recovering(!config.initialized() && !config.archives().empty());
  if (!config.membership().retiring_replicas().empty()) {
    *record.mutable_backfilling_replicas() = config.membership().replicas();
  }
  return record;
}

bool import_entries(const pb::DirectoryEntries& entries, StoreMirror& mirror) {
  bool is_complete = true;
  for (const pb::NodeInfo& node : entries.nodes()) {
    const auto* stored = mirror.find_node(node.id());
    if (stored == nullptr ? mirror.get_nodes().size() >= kMaxNodeCount
                          : stored->record.info().version() >= node.version()) {
      continue;
    }
    if (find_entry_error(node)) continue;
    mirror.import_node(create_record(node));
    is_complete = false;
  }
  for (const pb::ChannelConfig& config : entries.channels()) {
    const pb::ChannelRecord* stored = mirror.find_channel(config.name());
    if (stored == nullptr ? mirror.get_channels().size() >= kMaxChannelNameCount
                          : stored->config().version() >= config.version()) {
      continue;
    }
    if (find_entry_error(config, mirror)) continue;
    mirror.import_channel(create_record(config));
    is_complete = false;
  }
  return is_complete;
}

}  // namespace vmesh::control
