#pragma once

#include <cstdint>
#include <functional>

#include "core/partial_segment.h"
#include "core/parts.h"
#include "proto/log.pb.h"
#include "runtime/effects.h"

namespace vmesh::log {

struct SegmentRead {
  enum class Status : std::uint8_t {
    kFound,
    kExpired,
    kUnknown,  // This replica has no valid copy. That does not prove that none exists.
  };
  Status status = Status::kUnknown;
  SegmentPointer segment;  // Set for kFound.
};

// The first and the last record that a replica has accepted, that will change a playlist, and that
// its live edge lacks. Both are 0 if there is none.
struct PendingChanges {
  LogIndex first_index = 0;
  LogIndex last_index = 0;

  friend bool operator==(const PendingChanges&, const PendingChanges&) = default;
};

class SegmentReader {
 public:
  virtual ~SegmentReader() = default;

  // Calls `callback` exactly once, unless the disk hangs.
  virtual void read_segment(SegmentKey key, std::function<void(const SegmentRead&)> callback) = 0;
};

// What a node's replicas offer to the relay tree. Callbacks may run before the call returns.
class SavedSegments : public SegmentReader {
 public:
  struct Listener {
    // `segment` is the segment or part that `live_edge` added, or null for another change.
    std::function<void(LogId, const pb::LiveEdge& live_edge, const SegmentPointer& segment)>
        on_live_edge;
    // Runs when the segment in progress has committed further chunks.
    std::function<void(LogId, const PartialSegment&)> on_chunks;
    // Returns the estimated viewers that this replica supplies.
    std::function<std::uint32_t(LogId)> get_audience = [](LogId) { return 0; };
  };

  // `listener` runs for the changes of active replicas.
  virtual void set_listener(Listener listener) = 0;

  // Returns null unless this node is an active replica of `log_id`. The live edge may be stale.
  [[nodiscard]] virtual const pb::LiveEdge* find_live_edge(LogId log_id) const = 0;

  // One replica's part of a read barrier. Calls `callback` once every record accepted so far that
  // changes the playlist is committed or truncated. Never calls it if that takes over 2 s, or this
  // node is no active replica. The highest live edge from a quorum under one membership number
  // includes every segment that was saved before the calls, if no member of the quorum knows a
  // higher incarnation of another.
  virtual void confirm_live_edge(LogId log_id,
                                 std::function<void(const pb::LiveEdge&)> callback) = 0;

  // Every lower segment is past its retention period, and is deleted within kRetentionMargin.
  [[nodiscard]] virtual Sequence get_listing_floor(LogId /*log_id*/) const { return 0; }

  // Returns none if this node has no replica of the channel.
  [[nodiscard]] virtual pb::Incarnations get_incarnations(ChannelId channel_id) const = 0;

  // Returns null unless the open segment of find_live_edge has the part.
  [[nodiscard]] virtual SegmentPointer find_open_part(LogId log_id, MediaId media_id) const = 0;
};

}  // namespace vmesh::log
