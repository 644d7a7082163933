#pragma once

// Orders two copies of a record by the operators' changes in them. A record's version cannot: after
// etcd was restored or emptied, any repair gives a stale record the highest version.

#include <array>
#include <cstdint>
#include <utility>

#include "proto/directory.pb.h"

namespace vmesh {

// WriteStamp.time_ms and WriteStamp.version. The time is the wall clock's, but always exceeds that
// of the stamp that it replaces. So clocks order only changes of which neither knew the other.
using Stamp = std::pair<std::uint64_t, std::uint64_t>;

// A record of release 0.3.0 has no stamps. Each is then time 0 and the record's version.
[[nodiscard]] Stamp get_identity_stamp(const pb::ChannelConfig& config);
[[nodiscard]] Stamp get_key_stamp(const pb::ChannelConfig& config);
[[nodiscard]] Stamp get_lifecycle_stamp(const pb::NodeInfo& node);
void set_stamp(pb::WriteStamp& destination, Stamp stamp);

using Setting = pb::SettingStamp::Setting;
inline constexpr auto kSettings = [] {
  std::array<Setting, pb::SettingStamp::Setting_ARRAYSIZE> settings{};
  for (std::size_t index = 0; index < settings.size(); ++index)
    settings[index] = static_cast<Setting>(index);
  return settings;
}();

// Of the last update of `setting`, or else of the creation. It is 0 for a channel of release 0.4.0.
[[nodiscard]] Stamp get_setting_stamp(const pb::ChannelConfig& config, Setting setting);
[[nodiscard]] Stamp get_last_setting_stamp(const pb::ChannelConfig& config);
[[nodiscard]] pb::SettingStamp& find_or_add_stamp(pb::ChannelConfig& config, Setting setting);

// Returns the lowest generation that the channel's name has not used.
[[nodiscard]] std::uint32_t get_unused_generation(const pb::ChannelConfig& config);

// True if the creation, recovery or deletion that gave `left` replaces that of `right`.
[[nodiscard]] bool has_later_identity(const pb::ChannelConfig& left,
                                      const pb::ChannelConfig& right);

// True if replacing `left` with `right` would undo a change. It can hold in both directions.
[[nodiscard]] bool has_later_change(const pb::ChannelConfig& left, const pb::ChannelConfig& right);
[[nodiscard]] bool has_later_change(const pb::NodeInfo& left, const pb::NodeInfo& right);

// Each differs between two copies of a record, unless their versions and stamps are equal.
[[nodiscard]] std::uint64_t compute_checksum(const pb::ChannelConfig& config);
[[nodiscard]] std::uint64_t compute_checksum(const pb::NodeInfo& node);

}  // namespace vmesh
