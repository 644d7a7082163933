#pragma once

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/channel.h"
#include "log/retention_timers.h"
#include "log/saved_segments.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::log {

// A delivery node's playlist trails the replica's, and peers adopt the earliest expiry.
inline constexpr Duration kRetentionMargin = 10s;

// A channel from release 0.2.0 has no retention until a controller assigns one.
[[nodiscard]] inline Duration get_replica_retention(const Context& context,
                                                    const pb::ChannelConfig& config) {
  if (config.retention_ms() != 0) return get_retention(config);
  // Peers adopt the earliest expiry, so one low setting would delete all three copies.
  return std::max<Duration>(
      std::chrono::milliseconds(context.get_settings().self.default_retention_ms()),
      kDefaultRetention);
}

// The saved segments of one rendition on one replica's disk, and their expiry. A segment is
// immutable and carries its digest, so a copy from any source is the right one.
class SegmentArchive {
 public:
  using ReadCallback = std::function<void(const SegmentRead&)>;

  SegmentArchive(Context& context, LogId log_id, std::map<Sequence, std::uint64_t> stored_sizes,
                 Sequence retention_floor);

  // Stores `segment`, unless it has expired.
  void add(const SegmentPointer& segment);
  void read(Sequence sequence, ReadCallback callback);
  void handle_stored(const SegmentStored& stored);
  // Deletes nothing. A segment whose file is damaged or missing is forgotten. An unreadable one
  // stays. Backfill replaces both.
  void handle_loaded(const SegmentLoaded& loaded);
  // Retries failed writes, and expires segments after the channel's `retention`.
  void handle_tick(Duration retention);

  // Starts the retention period of the segments below `first_listed`.
  void handle_window_change(Sequence first_listed);
  // Deletes the segments below `floor`, whose retention period has ended here or on a peer.
  void expire_below(Sequence floor);
  // Answers pending reads, and returns the size of each segment. The files stay.
  [[nodiscard]] std::map<Sequence, std::uint64_t> release_segments();

  [[nodiscard]] RetentionTimers& get_timers() { return timers_; }
  [[nodiscard]] const RetentionTimers& get_timers() const { return timers_; }
  [[nodiscard]] Sequence get_retention_floor() const { return retention_floor_; }
  // Reaches the log through the primary, a few seconds before get_listing_floor rises as far.
  [[nodiscard]] Sequence get_history_floor() const {
    return std::max(history_floor_, get_listing_floor());
  }
  [[nodiscard]] Sequence get_listing_floor() const {
    return std::max(listing_floor_, retention_floor_);
  }
  [[nodiscard]] bool contains(Sequence sequence) const { return sizes_.contains(sequence); }
  [[nodiscard]] bool is_readable(Sequence sequence) const {
    return contains(sequence) && !unreadable_.contains(sequence);
  }
  [[nodiscard]] bool has_unreadable_segments() const { return !unreadable_.empty(); }
  // Returns the lowest segment that is not below `sequence`.
  [[nodiscard]] std::optional<Sequence> find_first_from(Sequence sequence) const;
  // True if every added segment below `sequence` is durable.
  [[nodiscard]] bool is_synced_below(Sequence sequence) const;
  // The same for the segments that are not below `sequence`.
  [[nodiscard]] bool is_synced_from(Sequence sequence) const;
  [[nodiscard]] std::size_t get_unsynced_count() const { return unsynced_.size(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::uint64_t get_synced_byte_count() const;

  // Sets retention_floor, and stored_segments to the readable segments.
  void fill_status(pb::LogStatus& status) const;
  // Returns the newest retained segment below `limit` that `peer` holds and this archive cannot
  // read.
  [[nodiscard]] std::optional<Sequence> find_missing(const pb::LogStatus& peer,
                                                     Sequence limit) const;

 private:
  using SequenceInterval = boost::icl::right_open_interval<Sequence>;

  struct UnsyncedSegment {
    SegmentPointer segment;
    std::optional<MonotonicTime> retry_time;  // Set after a failed write.
  };

  void erase_segment(Sequence sequence);
  void complete_reads(Sequence sequence, const SegmentRead& result);

  Context& context_;
  LogId log_id_;
  Sequence retention_floor_ = 0;
  Sequence history_floor_ = 0;
  Sequence listing_floor_ = 0;               // See SavedSegments::get_listing_floor.
  std::map<Sequence, std::uint64_t> sizes_;  // Includes the keys of unsynced_.
  std::uint64_t byte_count_ = 0;             // The sum of sizes_.
  std::set<Sequence> unreadable_;            // Those of sizes_ whose last load had an I/O error.
  // The others of sizes_. Every status lists them, so its cost must not grow with their number.
  boost::icl::interval_set<Sequence, std::less, SequenceInterval> readable_;
  std::map<Sequence, UnsyncedSegment> unsynced_;
  std::map<Sequence, std::vector<ReadCallback>> pending_reads_;
  RetentionTimers timers_;
};

}  // namespace vmesh::log
