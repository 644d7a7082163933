#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log/saved_segments.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::log {

// The saved segments of one rendition on one replica's disk, and their expiry. A segment is
// immutable and carries its digest, so a copy from any source is the right one.
class SegmentArchive {
 public:
  using ReadCallback = std::function<void(const SegmentRead&)>;

  SegmentArchive(Context& context, LogId log_id, const std::vector<Sequence>& stored_sequences,
                 Sequence retention_floor);

  // Stores `segment`, unless it has expired.
  void add(const SegmentPointer& segment);
  void read(Sequence sequence, ReadCallback callback);
  void handle_stored(const SegmentStored& stored);
  // Deletes nothing. A segment whose file is damaged or missing is forgotten. An unreadable one
  // stays. Backfill replaces both.
  void handle_loaded(const SegmentLoaded& loaded);
  // Retries failed writes and expires segments.
  void handle_tick();

  // Starts the retention period of the segments below `first_listed`.
  void handle_window_change(Sequence first_listed);
  // Deletes the segments below `floor`, whose retention period has ended here or on a peer.
  void expire_below(Sequence floor);
  // Deletes every segment, and answers pending reads.
  void drop();

  [[nodiscard]] Sequence get_retention_floor() const { return retention_floor_; }
  [[nodiscard]] bool contains(Sequence sequence) const { return sequences_.contains(sequence); }
  [[nodiscard]] bool is_readable(Sequence sequence) const {
    return contains(sequence) && !unreadable_.contains(sequence);
  }
  // Returns the lowest segment that is not below `sequence`.
  [[nodiscard]] std::optional<Sequence> find_first_from(Sequence sequence) const;
  // True if every added segment below `sequence` is durable.
  [[nodiscard]] bool is_synced_below(Sequence sequence) const;
  // The same for the segments that are not below `sequence`.
  [[nodiscard]] bool is_synced_from(Sequence sequence) const;
  [[nodiscard]] std::size_t get_unsynced_count() const { return unsynced_.size(); }

  // Sets retention_floor and stored_segments.
  void fill_status(pb::LogStatus& status) const;
  // Returns the newest retained segment below `limit` that `peer` holds and this archive cannot
  // read.
  [[nodiscard]] std::optional<Sequence> find_missing(const pb::LogStatus& peer,
                                                     Sequence limit) const;

 private:
  struct UnsyncedSegment {
    SegmentPointer segment;
    std::optional<MonotonicTime> retry_time;  // Set after a failed write.
  };
  struct Expiry {
    MonotonicTime time;
    Sequence floor = 0;
  };

  void complete_reads(Sequence sequence, const SegmentRead& result);

  Context& context_;
  LogId log_id_;
  Sequence retention_floor_ = 0;
  std::set<Sequence> sequences_;   // Includes the keys of unsynced_.
  std::set<Sequence> unreadable_;  // Those of sequences_ whose last load had an I/O error.
  std::map<Sequence, UnsyncedSegment> unsynced_;
  std::map<Sequence, std::vector<ReadCallback>> pending_reads_;
  std::deque<Expiry> expiries_;
};

}  // namespace vmesh::log
