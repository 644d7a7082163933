#pragma once

// Stamps operators' changes, and merges two copies of a record. See core/write_stamp.h.

#include <cstdint>

#include "control/store.h"
#include "core/write_stamp.h"
#include "proto/control.pb.h"

namespace vmesh::control {

[[nodiscard]] inline ChannelId get_first_id(const pb::ChannelConfig& config) {
  return config.first_id() != 0 ? config.first_id() : config.id();
}

// Each gives the record the stamps of `previous`, which is null for a new key, and a stamp of at
// least `now` for each change that only an operator makes.
void stamp_changes(const pb::ChannelRecord* previous, pb::ChannelConfig& config, Stamp now);
void stamp_changes(const pb::NodeInfo* previous, pb::NodeInfo& node, Stamp now);

// Each returns a record with the later change of each field, and with a version that the store
// completes. `stored` is in a store of `era`.
[[nodiscard]] pb::ChannelConfig merge_records(pb::ChannelConfig stored,
                                              const pb::ChannelConfig& other, StoreEra era);
[[nodiscard]] pb::NodeInfo merge_records(pb::NodeInfo stored, const pb::NodeInfo& other,
                                         StoreEra era);

}  // namespace vmesh::control
