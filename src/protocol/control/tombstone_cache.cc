#include "control/tombstone_cache.h"

#include "control/record_merge.h"
#include "control/store_mirror.h"
#include "core/write_stamp.h"

namespace vmesh::control {

void TombstoneCache::record_channel() {
  if (!has_seen_channel()) ++change_count_;
}

void TombstoneCache::add_tombstone(const pb::ChannelConfig& config) {
  if (!config.deleted()) return record_channel();
  const auto known = tombstones_.find(config.name());
  if (known == tombstones_.end() ? tombstones_.size() >= kMaxChannelNameCount
                                 : !has_later_identity(config, known->second)) {
    return;
  }
  tombstones_[config.name()] = config;
  ++change_count_;
}

const pb::ChannelConfig* TombstoneCache::find_tombstone(const pb::ChannelConfig& config) const {
  const auto known = tombstones_.find(config.name());
  if (config.deleted() || known == tombstones_.end()) return nullptr;
  const pb::ChannelConfig& tombstone = known->second;
  // The name and the stamps prove nothing, since the tombstone may be another cluster's.
  const bool is_related =
      tombstone.id() == config.id() || (get_first_id(tombstone) == get_first_id(config) &&
                                        tombstone.generation() > config.generation());
  return is_related && has_later_identity(tombstone, config) ? &tombstone : nullptr;
}

pb::DirectoryEntries TombstoneCache::create_entries() const {
  pb::DirectoryEntries entries;
  for (const auto& [name, tombstone] : tombstones_) *entries.add_channels() = tombstone;
  return entries;
}

}  // namespace vmesh::control
