#pragma once

// Balances channels over slots. A channel's replicas and relays are on its slot, so a slot's
// traffic follows its number of channels. See journal/slot-balance.md.

#include "control/load_model.h"

namespace vmesh::control {

// Returns a slot with no more replicas per node than the mean. Prefers slots that have three
// healthy nodes with a disk.
[[nodiscard]] std::uint32_t choose_slot(const LoadModel& model, ChannelId channel_id);

// True if concurrent creations have put too many channels on the slot of `config`, which is in
// `model` and not yet initialized, and `config` is one of the excess.
[[nodiscard]] bool exceeds_slot_share(const LoadModel& model, const pb::ChannelConfig& config);

}  // namespace vmesh::control
