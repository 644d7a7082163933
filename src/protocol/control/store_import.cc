#include "control/store_import.h"

#include <algorithm>
#include <set>
#include <utility>

#include "control/channel_request.h"
#include "control/cluster_state.h"
#include "control/key_request.h"
#include "control/placement.h"
#include "control/playback_records.h"
#include "control/record_merge.h"
#include "core/channel.h"
#include "core/host.h"

namespace vmesh::control {
namespace {

constexpr double kMaxCores = 1e6;
constexpr std::uint32_t kMaxGeneration = 9'000'000;  // Segment numbers stay below 2^53.

bool has_valid_merges(const Ladder& ladder,
                      const google::protobuf::RepeatedPtrField<pb::Merge>& merges) {
  std::uint32_t previous_number = 0;
  return std::ranges::all_of(merges, [&](const pb::Merge& merge) {
    return merge.logs_size() == ladder.size() + 1 &&
           std::exchange(previous_number, merge.number()) < merge.number();
  });
}

bool has_valid_voters(const pb::ArchivedGeneration& archive) {
  const std::vector<NodeId> voters = get_members(archive.voters());
  const auto is_holder = [&](const NodeId& id) {
    return contains_node(archive.membership().retiring_replicas(), id);
  };
  return !archive.has_voters() || (std::set(voters.begin(), voters.end()).size() == kReplicaCount &&
                                   archive.voters().replicas_size() == kReplicaCount &&
                                   std::ranges::all_of(voters, is_holder));
}

bool has_valid_archives(const pb::ChannelConfig& config) {
  std::set<ChannelId> ids{0, config.id()};
  std::set<std::uint32_t> generations;
  return std::ranges::all_of(config.archives(), [&](const pb::ArchivedGeneration& archive) {
    return ids.insert(archive.id()).second && generations.insert(archive.generation()).second &&
           has_valid_merges(
               archive.renditions().empty() ? config.renditions() : archive.renditions(),
               archive.merges()) &&
           is_valid_ladder(archive.renditions(), config.codec()) && has_valid_voters(archive) &&
           archive.generation() < config.generation() && get_members(archive.membership()).empty();
  });
}

bool has_valid_survivors(const pb::Membership& membership) {
  const auto is_survivor = [&](const NodeId& id) {
    return contains_node(membership.survivors(), id);
  };
  return membership.survivors().empty() ||
         (membership.survivors_size() == kReplicaCount - 1 &&
          std::ranges::count_if(membership.replicas(), is_survivor) == kReplicaCount - 1);
}

// True if a field differs that is constant for a channel's id.
bool contradicts_record(const pb::ChannelConfig& config, const pb::ChannelConfig& stored) {
  return stored.id() == config.id() && !stored.deleted() &&
         (stored.generation() != config.generation() || stored.codec() != config.codec() ||
          get_log_count(stored) != get_log_count(config));
}

// True if the holder of `right` replaces it with `left`, or already has `left`.
template <typename Message>
bool supersedes_entry(const Message& left, const Message& right) {
  return left.version() >= right.version() && !has_later_change(right, left) &&
         (left.version() > right.version() || !has_later_change(left, right));
}

}  // namespace

std::optional<Error> find_entry_error(const pb::NodeInfo& node) {
  if (!pb::Lifecycle_IsValid(node.lifecycle())) {
    return Error("bad_node", "id={:?} has the unknown lifecycle={}", node.id(),
                 static_cast<int>(node.lifecycle()));
  }
  for (const std::string& name : {node.zone(), node.region()}) {
    if (name.empty() || is_valid_name(name)) continue;
    return Error("bad_node", "id={:?} has the invalid zone or region {:?}", node.id(), name);
  }
  if (is_valid_name(node.id()) && is_valid_name(node.cabinet()) &&
      (node.public_host().empty() || is_valid_host(node.public_host())) && node.cores() >= 0 &&
      node.cores() <= kMaxCores) {
    return std::nullopt;
  }
  return Error("bad_node", "one of id={:?}, cabinet={:?}, public_host={:?} and cores={} is invalid",
               node.id(), node.cabinet(), node.public_host(), node.cores());
}

std::optional<Error> find_entry_error(const pb::ChannelConfig& config, const StoreMirror& mirror) {
  const pb::ChannelRecord* record = mirror.find_channel(config.name());
  return find_entry_error(config, record == nullptr ? nullptr : &record->config(),
                          [&](const NodeId& id) { return mirror.find_node(id) != nullptr; });
}

std::optional<Error> find_entry_error(const pb::ChannelConfig& config,
                                      const pb::ChannelConfig* stored,
                                      const std::function<bool(const NodeId&)>& is_known_node) {
  if (!is_valid_name(config.name()) || config.id() == 0) {
    return Error("bad_channel", "name={:?} or id={} is invalid", config.name(), config.id());
  }
  if (std::max(config.generation(), config.min_next_generation()) > kMaxGeneration) {
    return Error("bad_channel", "channel={} has a generation above {}", config.name(),
                 kMaxGeneration);
  }
  if (config.deleted()) {
    if (get_role_nodes(config).empty() && config.archives().empty() && config.renditions().empty())
      return std::nullopt;
    return Error("bad_channel", "channel={} is deleted, but has replicas, archives or renditions",
                 config.name());
  }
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
  const std::set<NodeId> replicas(membership.replicas().begin(), membership.replicas().end());
  if (stored != nullptr && contradicts_record(config, *stored)) {
    return Error(
        "bad_channel",
        "channel={} has the stored id, but another generation, codec or number of renditions",
        config.name());
  }
  for (const auto& [is_valid, field] :
       {std::pair(replicas.size() == kReplicaCount, "replicas"),
        std::pair(
            membership.next_replicas().empty() || membership.next_replicas_size() == kReplicaCount,
            "next_replicas"),
        std::pair(membership.same_zone_replicas_size() < std::ssize(get_members(membership)),
                  "same_zone_replicas"),
        std::pair(has_valid_survivors(membership), "survivors"),
        std::pair(has_valid_merges(config.renditions(), config.merges()), "merges"),
        std::pair(has_valid_archives(config), "archives"),
        std::pair(has_valid_revocations(config), "revocation_logs"),
        std::pair(has_valid_settings(config), "renditions, codec, retention_ms or settings")}) {
    if (!is_valid) return Error("bad_channel", "channel={} has invalid {}", config.name(), field);
  }
  for (const NodeId& node_id : get_role_nodes(config)) {
    if (is_known_node(node_id)) continue;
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

pb::NodeRecord create_merged_record(const pb::NodeInfo& node, const StoreMirror& mirror) {
  const auto* stored = mirror.find_node(node.id());
  pb::NodeRecord record = stored == nullptr ? create_record(node) : stored->record;
  *record.mutable_info() = merge_records(record.info(), node, mirror.get_era());
  if (record.info().lifecycle() == pb::LIFECYCLE_REMOVED) record.set_down(true);
  return record;
}

pb::ChannelRecord create_merged_record(const pb::ChannelConfig& config, const StoreMirror& mirror) {
  const pb::ChannelRecord* stored = mirror.find_channel(config.name());
  pb::ChannelRecord record = create_record(
      merge_records(stored == nullptr ? config : stored->config(), config, mirror.get_era()));
  if (stored != nullptr && !stored->config().deleted() &&
      (stored->config().initialized() || stored->recovering())) {
    // A running request identifies its channel by this hash. An unfinished creation has lost its
    // own.
    record.set_first_stream_key_hash(get_first_key_hash(*stored));
  }
  return record;
}

bool import_entries(const pb::DirectoryEntries& entries, StoreMirror& mirror) {
  bool is_complete = true;
  // A merged record must get a version above the entry's. An entry that is ahead of the store
  // therefore waits for the next read, or the next era.
  for (const pb::NodeInfo& node : entries.nodes()) {
    const auto* stored = mirror.find_node(node.id());
    if (stored == nullptr ? mirror.get_nodes().size() >= kMaxNodeCount
                          : supersedes_entry(stored->record.info(), node)) {
      continue;
    }
    if (find_entry_error(node)) continue;
    is_complete = false;
    if (stored == nullptr || supersedes_entry(node, stored->record.info())) {
      mirror.import_node(create_record(node));
    } else if (node.version() <= mirror.get_version()) {
      mirror.import_node(create_merged_record(node, mirror));
    }
  }
  for (const pb::ChannelConfig& config : entries.channels()) {
    const pb::ChannelRecord* stored = mirror.find_channel(config.name());
    if (stored == nullptr ? mirror.get_channels().size() >= kMaxChannelNameCount
                          : supersedes_entry(stored->config(), config)) {
      continue;
    }
    if (find_entry_error(config, mirror)) continue;
    is_complete = false;
    if (stored == nullptr || supersedes_entry(config, stored->config())) {
      mirror.import_channel(create_record(config));
    } else if (config.version() <= mirror.get_version()) {
      mirror.import_channel(create_merged_record(config, mirror));
    }
  }
  if (entries.has_policy() && !find_entry_error(entries.policy())) {
    is_complete &= import_key_set(entries.policy().playback_keys(), mirror);
    is_complete &= import_pages(entries.policy(), mirror);
  }
  return is_complete;
}

}  // namespace vmesh::control
