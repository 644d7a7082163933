#include "core/merge_archive.h"

#include <fmt/core.h>

#include "core/channel.h"
#include "core/merges.h"

namespace vmesh {
namespace {

// Returns the first merge after `generation`, or null.
const pb::Merge* find_next_merge(const pb::ChannelConfig& config, LogNumber number,
                                 std::uint32_t generation) {
  for (const pb::Merge& merge : config.merges()) {
    if (generation < get_generation_offset(config, number, merge.number())) return &merge;
  }
  return nullptr;
}

ChannelId derive_archive_id(ChannelId channel_id, const pb::Merge& merge) {
  return channel_id + merge.epoch();
}

}  // namespace

ChannelId get_merge_archive_id(const pb::ChannelConfig& config, const pb::Merge& merge) {
  return derive_archive_id(config.id(), merge);
}

std::vector<ChannelId> list_archive_ids(const pb::ChannelConfig& config) {
  std::vector<ChannelId> archive_ids;
  const auto add_merge_archives = [&](const auto& owner) {
    for (const pb::Merge& merge : owner.merges()) {
      archive_ids.push_back(derive_archive_id(owner.id(), merge));
    }
  };
  add_merge_archives(config);
  for (const pb::ArchivedGeneration& archive : config.archives()) {
    archive_ids.emplace_back(archive.id());
    add_merge_archives(archive);
  }
  return archive_ids;
}

pb::ChannelConfig create_merge_archive_config(const pb::ChannelConfig& config,
                                              const pb::Merge& merge) {
  pb::ChannelConfig archive = config;
  archive.set_id(get_merge_archive_id(config, merge));
  archive.set_name(fmt::format("{}@merge{}", config.name(), merge.number()));
  archive.clear_stream_key_hash();
  archive.clear_srt_passphrase();
  archive.clear_srt_token_hash();
  archive.clear_archives();
  archive.set_end_count(config.end_count() + 1);
  archive.clear_merges();
  for (const pb::Merge& earlier : config.merges()) {
    if (earlier.number() < merge.number()) *archive.add_merges() = earlier;
  }
  archive.clear_membership();
  pb::Membership& membership = *archive.mutable_membership();
  membership.set_number(merge.membership_number());
  membership.add_replicas(merge.excluded_replica());
  membership.mutable_replicas()->MergeFrom(merge.survivors());
  for (const NodeId& node_id : list_assigned_nodes(config.membership())) {
    if (!is_member(membership, node_id)) membership.add_retiring_replicas(node_id);
  }
  int number = kFrameLog;
  for (pb::RenditionConfig& rendition : *archive.mutable_renditions()) {
    rendition.clear_handover();
    rendition.clear_candidates();
    if (merge.logs(++number).is_archived()) *rendition.mutable_candidates() = membership.replicas();
  }
  return archive;
}

bool is_merge_archive(const pb::ChannelConfig& config) {
  return config.name().find('@') != std::string::npos && config.end_count() != 0;
}

bool is_retired_generation(const pb::ChannelConfig& config) {
  return is_merge_archive(config) && config.name().find("@merge") == std::string::npos;
}

std::optional<ChannelId> find_merge_archive_id(const pb::ChannelConfig& config, LogNumber number,
                                               std::uint32_t generation,
                                               std::optional<MediaId> media_id) {
  const pb::Merge* merge = find_next_merge(config, number, generation);
  if (merge == nullptr || merge->outcome() != pb::MERGE_OUTCOME_ARCHIVED) return std::nullopt;
  const pb::MergedLog& log = merge->logs(static_cast<int>(number));
  if (!log.is_archived() ||
      (media_id && *media_id < MediaId(log.first_renamed_sequence(), log.saved_part_count()))) {
    return std::nullopt;
  }
  return get_merge_archive_id(config, *merge);
}

bool is_unverified(const pb::Merge& merge) {
  return merge.outcome() == pb::MERGE_OUTCOME_UNKNOWN ||
         merge.outcome() == pb::MERGE_OUTCOME_LOGS_LOST;
}

bool is_end_proven(const pb::ChannelConfig& config, LogNumber number, const pb::LiveEdge& ended) {
  const pb::Merge* merge = find_next_merge(config, number, ended.generation());
  if (merge == nullptr || ended.broadcast().ended()) return true;
  const pb::MergedLog& log = merge->logs(static_cast<int>(number));
  // Release 0.3.0 recorded no survivors and no outcome, and has served the end already.
  const bool is_final = merge->outcome() != pb::MERGE_OUTCOME_UNKNOWN || merge->survivors().empty();
  return (is_final && !log.is_archived() && !log.has_renamed_commit()) ||
         ended.next_sequence() < log.first_renamed_sequence();
}

bool is_renamed_by_merge(const pb::ChannelConfig& config, LogNumber number,
                         std::uint32_t generation, std::uint64_t merge_number) {
  const pb::Merge* merge = find_next_merge(config, number, generation);
  return merge != nullptr && merge->number() <= merge_number;
}

}  // namespace vmesh
