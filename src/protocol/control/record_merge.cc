#include "control/record_merge.h"

#include <algorithm>
#include <tuple>

#include "control/channel_update.h"
#include "core/playback.h"
#include "core/stream_key.h"

namespace vmesh::control {
namespace {

Stamp raise_stamp(Stamp stamp, Stamp replaced) {
  return {std::max(stamp.first, replaced.first + 1), stamp.second};
}

// A change in the store's own era follows every change of a lost store, whatever the clocks were.
// Era 0 proves nothing, since every new store starts in it.
Stamp correct_stamp(Stamp stored, Stamp other, StoreEra era) {
  const bool is_later =
      era != 0 && get_version_era(stored.second) == era && get_version_era(other.second) != era;
  return is_later && stored.first != 0 ? raise_stamp(stored, other) : stored;
}

// `replaced` is the same channel. `version` is the store's.
void continue_policy(const pb::ChannelConfig& replaced, pb::ChannelConfig& config,
                     Version version) {
  config.set_creation_id(replaced.creation_id());
  merge_revocations(replaced, config);  // A recovery writes an earlier copy of the record.
  config.set_policy_version(has_same_policy(replaced, config)
                                ? replaced.policy_version()
                                : std::max(replaced.policy_version(), version) + 1);
}

// A node that has a policy version must have every change that a lower one stands for.
void merge_policies(const pb::ChannelConfig& stored, const pb::ChannelConfig& other,
                    pb::ChannelConfig& merged, StoreEra era) {
  merge_revocations(stored, merged);
  merge_revocations(other, merged);
  const std::uint64_t version = std::max(stored.policy_version(), other.policy_version());
  const auto is_outdated = [&](const pb::ChannelConfig& config) {
    return config.policy_version() == version && !has_same_policy(config, merged);
  };
  merged.set_policy_version(is_outdated(stored) || is_outdated(other)
                                ? std::max(version, create_version(era, 0)) + 1
                                : version);
  merged.set_key_set_version(std::max(stored.key_set_version(), other.key_set_version()));
}

// Gives `merged` the later value of each setting.
void merge_settings(const pb::ChannelConfig& stored, const pb::ChannelConfig& other, StoreEra era,
                    pb::ChannelConfig& merged) {
  for (const Setting setting : kSettings) {
    const Stamp other_stamp = get_setting_stamp(other, setting);
    const Stamp stored_stamp = correct_stamp(get_setting_stamp(stored, setting), other_stamp, era);
    if (stored_stamp == other_stamp) continue;
    copy_setting(stored_stamp > other_stamp ? stored : other, merged, setting);
    const Stamp stamp = std::max(stored_stamp, other_stamp);
    if (stamp != get_setting_stamp(merged, setting))
      set_stamp(*find_or_add_stamp(merged, setting).mutable_stamp(), stamp);
  }
}

}  // namespace

void stamp_changes(const pb::ChannelRecord* previous, pb::ChannelConfig& config, Stamp now) {
  const pb::ChannelRecord& record =
      previous != nullptr ? *previous : pb::ChannelRecord::default_instance();
  const pb::ChannelConfig& replaced = record.config();
  const Stamp identity_stamp = get_identity_stamp(replaced);
  const Stamp key_stamp = get_key_stamp(replaced);
  now = raise_stamp(now, std::max({identity_stamp, key_stamp, get_last_setting_stamp(replaced)}));

  // A placement, or its abandonment, is never confirmed, and so must outrank no lost change.
  const bool is_established = replaced.initialized() || record.recovering();
  const bool is_deletion = config.deleted() && is_established;
  const bool is_initialization = config.initialized() && !replaced.initialized();
  const bool is_rotation = is_established && config.id() == replaced.id() &&
                           config.stream_key_hash() != replaced.stream_key_hash();
  const bool changes_key = is_deletion || is_rotation || (is_initialization && !is_established);
  set_stamp(*config.mutable_identity_stamp(),
            is_deletion || is_initialization ? now : identity_stamp);
  set_stamp(*config.mutable_key_stamp(), changes_key ? now : key_stamp);
  if (is_deletion || (is_initialization && !is_established)) {
    set_stamp(*config.mutable_settings_stamp(), now);
  } else if (replaced.has_settings_stamp()) {
    *config.mutable_settings_stamp() = replaced.settings_stamp();
  }
  for (pb::SettingStamp& entry : *config.mutable_setting_stamps()) {
    if (!entry.has_stamp()) set_stamp(*entry.mutable_stamp(), now);
  }
  config.set_min_next_generation(replaced.min_next_generation());
  config.set_first_id(config.id() == get_first_id(replaced) ? 0 : get_first_id(replaced));
  if (config.deleted()) return;
  if (is_established && !replaced.deleted()) {
    continue_policy(replaced, config, now.second);
  } else {
    config.set_creation_id(config.id());
  }
}

void stamp_changes(const pb::NodeInfo* previous, pb::NodeInfo& node, Stamp now) {
  const pb::NodeInfo& replaced = previous != nullptr ? *previous : pb::NodeInfo::default_instance();
  const Stamp stamp = get_lifecycle_stamp(replaced);
  const bool is_request =
      node.lifecycle() != replaced.lifecycle() && node.lifecycle() != pb::LIFECYCLE_REMOVED;
  set_stamp(*node.mutable_lifecycle_stamp(), is_request ? raise_stamp(now, stamp) : stamp);
}

pb::ChannelConfig merge_records(pb::ChannelConfig stored, const pb::ChannelConfig& other,
                                StoreEra era) {
  const Stamp identity_stamp =
      correct_stamp(get_identity_stamp(stored), get_identity_stamp(other), era);
  const Stamp key_stamp = correct_stamp(get_key_stamp(stored), get_key_stamp(other), era);
  set_stamp(*stored.mutable_identity_stamp(), identity_stamp);
  set_stamp(*stored.mutable_key_stamp(), key_stamp);
  const bool are_live = !stored.deleted() && !other.deleted();
  const bool is_same_channel = are_live && stored.id() == other.id();
  const auto get_order = [&](const pb::ChannelConfig& left, const pb::ChannelConfig& right) {
    return std::tuple(is_same_channel ? left.initialized() : has_later_identity(left, right),
                      is_same_channel ? left.membership().number() : 0, left.version());
  };
  const bool prefers_other = get_order(other, stored) > get_order(stored, other);
  const pb::ChannelConfig& replaced = prefers_other ? stored : other;
  pb::ChannelConfig merged = prefers_other ? other : stored;
  if (are_live && get_key_stamp(replaced) > get_key_stamp(merged))
    copy_stream_key(replaced, merged);
  if (are_live) merge_settings(stored, other, era, merged);
  // The next creation then outranks every update of the deleted channel.
  if (merged.deleted() && get_last_setting_stamp(replaced) > get_last_setting_stamp(merged)) {
    set_stamp(*merged.mutable_settings_stamp(), get_last_setting_stamp(replaced));
  }
  if (is_same_channel) merged.set_end_count(std::max(stored.end_count(), other.end_count()));
  if (get_unused_generation(replaced) > get_unused_generation(merged)) {
    merged.set_min_next_generation(get_unused_generation(replaced));
  }
  set_stamp(*merged.mutable_identity_stamp(),
            std::max(get_identity_stamp(stored), get_identity_stamp(other)));
  set_stamp(*merged.mutable_key_stamp(), std::max(get_key_stamp(stored), get_key_stamp(other)));
  if (are_live && stored.creation_id() == other.creation_id()) {
    merge_policies(stored, other, merged, era);
  }
  merged.set_version(create_version(era, 0));
  return merged;
}

pb::NodeInfo merge_records(pb::NodeInfo stored, const pb::NodeInfo& other, StoreEra era) {
  const Stamp stamp = correct_stamp(get_lifecycle_stamp(stored), get_lifecycle_stamp(other), era);
  set_stamp(*stored.mutable_lifecycle_stamp(), stamp);
  if (has_later_change(other, stored)) {
    stored.set_lifecycle(other.lifecycle());
    set_stamp(*stored.mutable_lifecycle_stamp(), get_lifecycle_stamp(other));
  }
  if (stored.lifecycle() != pb::LIFECYCLE_ACTIVE) stored.set_suppressed(true);
  stored.set_version(create_version(era, 0));
  return stored;
}

}  // namespace vmesh::control
