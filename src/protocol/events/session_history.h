#pragma once

// Derives the events of sessions and broadcasts from the frame log. Every replica derives the same
// events from the same record.

#include <cstdint>

#include "proto/log.pb.h"

namespace vmesh::events {

// A history keeps this many events that no controller has confirmed.
inline constexpr int kMaxHistoryEventCount = 512;
// It keeps this many confirmed ones, which a rebuilt store gets again.
inline constexpr int kMinHistoryEventCount = 6;

// Returns the history up to the record of `summary`.
[[nodiscard]] pb::SessionHistory derive_history(const pb::LogSummary& summary);

// Stores that history in `tail`, from which the next epoch's first record copies it. Omits old
// events up to `stored_number`.
void carry_history(pb::LogSummary& tail, std::uint64_t stored_number);

}  // namespace vmesh::events
