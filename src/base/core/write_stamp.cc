#include "core/write_stamp.h"

#include <algorithm>
#include <tuple>

#include "core/digest.h"
#include "core/playback.h"

namespace vmesh {
namespace {

Stamp convert_stamp(const pb::WriteStamp& stamp) { return {stamp.time_ms(), stamp.version()}; }

}  // namespace

Stamp get_identity_stamp(const pb::ChannelConfig& config) {
  return config.has_identity_stamp() ? convert_stamp(config.identity_stamp())
                                     : Stamp(0, config.version());
}

Stamp get_key_stamp(const pb::ChannelConfig& config) {
  return config.has_key_stamp() ? convert_stamp(config.key_stamp()) : Stamp(0, config.version());
}

Stamp get_lifecycle_stamp(const pb::NodeInfo& node) {
  return node.has_lifecycle_stamp() ? convert_stamp(node.lifecycle_stamp())
                                    : Stamp(0, node.version());
}

void set_stamp(pb::WriteStamp& destination, Stamp stamp) {
  destination.set_time_ms(stamp.first);
  destination.set_version(stamp.second);
}

Stamp get_setting_stamp(const pb::ChannelConfig& config, Setting setting) {
  const auto& stamps = config.setting_stamps();
  const auto entry = std::ranges::find(stamps, setting, &pb::SettingStamp::setting);
  return convert_stamp(entry != stamps.end() ? entry->stamp() : config.settings_stamp());
}

Stamp get_last_setting_stamp(const pb::ChannelConfig& config) {
  Stamp last = convert_stamp(config.settings_stamp());
  for (const pb::SettingStamp& entry : config.setting_stamps())
    last = std::max(last, convert_stamp(entry.stamp()));
  return last;
}

pb::SettingStamp& find_or_add_stamp(pb::ChannelConfig& config, Setting setting) {
  for (pb::SettingStamp& entry : *config.mutable_setting_stamps()) {
    if (entry.setting() == setting) return entry;
  }
  pb::SettingStamp& entry = *config.add_setting_stamps();
  entry.set_setting(setting);
  return entry;
}

std::uint32_t get_unused_generation(const pb::ChannelConfig& config) {
  // A generation that was never initialized issued no epoch and no segment number.
  return std::max(config.min_next_generation(),
                  config.generation() + (config.initialized() ? 1 : 0));
}

bool has_later_identity(const pb::ChannelConfig& left, const pb::ChannelConfig& right) {
  const auto get_order = [&](const pb::ChannelConfig& config) {
    // An id that an operator deleted never returns. Tombstones of abandoned creations prove
    // nothing.
    const bool is_final = left.id() == right.id() && config.deleted() && config.initialized();
    return std::tuple(is_final, get_identity_stamp(config), config.generation(),
                      config.initialized());
  };
  return get_order(left) > get_order(right);
}

bool has_later_change(const pb::ChannelConfig& left, const pb::ChannelConfig& right) {
  if (has_later_identity(left, right) ||
      get_unused_generation(left) > get_unused_generation(right)) {
    return true;
  }
  if (left.deleted() || right.deleted()) return false;
  if (left.creation_id() == right.creation_id() &&
      (left.policy_version() > right.policy_version() || has_later_revocation(left, right))) {
    return true;
  }
  const auto has_later_value = [&](Setting setting) {
    return get_setting_stamp(left, setting) > get_setting_stamp(right, setting);
  };
  return get_key_stamp(left) > get_key_stamp(right) ||
         std::ranges::any_of(kSettings, has_later_value) ||
         (left.id() == right.id() && (left.membership().number() > right.membership().number() ||
                                      left.end_count() > right.end_count()));
}

bool has_later_change(const pb::NodeInfo& left, const pb::NodeInfo& right) {
  // Controllers complete a removal under the stamp of its request.
  return std::pair(get_lifecycle_stamp(left), left.lifecycle()) >
         std::pair(get_lifecycle_stamp(right), right.lifecycle());
}

std::uint64_t compute_checksum(const pb::ChannelConfig& config) {
  std::uint64_t sum = config.version() + config.id() + get_identity_stamp(config).first +
                      get_key_stamp(config).first;
  for (const Setting setting : kSettings) sum += get_setting_stamp(config, setting).first;
  return compute_hash(config.name(), sum);
}

std::uint64_t compute_checksum(const pb::NodeInfo& node) {
  return compute_hash(node.id(), node.version() + get_lifecycle_stamp(node).first);
}

}  // namespace vmesh
