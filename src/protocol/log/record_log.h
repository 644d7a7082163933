#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <deque>
#include <optional>

#include "core/ids.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// Identifies a record. Two logs that hold one position agree up to it, and the log with the greater
// last position holds every committed record of the other.
struct Position {
  Epoch epoch = 0;
  LogIndex index = 0;
  auto operator<=>(const Position&) const = default;  // NOLINT(modernize-use-nullptr)
};

template <typename RecordOrSummary>
[[nodiscard]] Position get_position(const RecordOrSummary& value) {
  return {value.epoch(), value.index()};
}

// Returns the memory that `record` is charged for in queue limits.
[[nodiscard]] std::size_t get_record_size(const pb::Record& record);

// Returns the first record of the frame log that a primary needs to continue from `checkpoint`.
[[nodiscard]] inline LogIndex get_resume_index(const pb::Checkpoint& checkpoint) {
  return checkpoint.keyframe_index() != 0 ? checkpoint.keyframe_index()
                                          : checkpoint.input_index() + 1;
}

// Notes the keyframe or recovery point at `index`. The pictures that follow a recovery point may
// refer to earlier ones, so a decoder must start at the one before it. One intra refresh can
// leave errors in the picture, so there it starts at the one before that.
inline void add_random_access_point(pb::Checkpoint& checkpoint, LogIndex index,
                                    const pb::MediaState& media) {
  const LogIndex previous_index =
      std::max(checkpoint.keyframe_index(), media.starts_refresh()
                                                ? checkpoint.previous_recovery_point_index()
                                                : checkpoint.recovery_point_index());
  checkpoint.set_previous_recovery_point_index(
      media.starts_refresh() ? checkpoint.recovery_point_index() : 0);
  checkpoint.set_keyframe_index(media.needs_previous_gop() ? previous_index : index);
  checkpoint.set_recovery_point_index(index);
}

// The records that one replica holds in memory: everything after a committed base.
class RecordLog {
 public:
  enum class AppendResult : std::uint8_t {
    kAppended,
    kDuplicate,
    kMissingPredecessor,
    kConflictsWithCommitted,  // Cannot happen while the protocol's invariants hold.
  };

  explicit RecordLog(pb::LogBase base) { reset(std::move(base)); }

  // Discards all records, and continues after `base`.
  void reset(pb::LogBase base);

  // Appends `record` if its predecessor is held, after truncating a conflicting suffix.
  AppendResult append(const pb::Record& record);

  // Commits the records that this log shares with the log that ends at `committed`.
  void advance_commit(Position committed);

  // Makes `index` the base. Requires get_base_index() <= index <= get_commit_index().
  void trim(LogIndex index, pb::LiveEdge live_edge);

  [[nodiscard]] const pb::LogBase& get_base() const { return base_; }
  [[nodiscard]] LogIndex get_base_index() const { return base_.summary().index(); }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] Position get_commit() const { return {get_epoch(commit_index_), commit_index_}; }
  [[nodiscard]] Position get_tail() const;
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const std::deque<pb::Record>& get_records() const { return records_; }

  // Requires get_base_index() < index <= get_tail().index.
  [[nodiscard]] const pb::Record& get_record(LogIndex index) const;
  // Each requires get_base_index() <= index <= get_tail().index.
  [[nodiscard]] Epoch get_epoch(LogIndex index) const;
  [[nodiscard]] const pb::LogState& get_state(LogIndex index) const;
  [[nodiscard]] pb::LogSummary summarize(LogIndex index) const;
  // The same with LogSummary.cue_ids, which a writer needs to continue the log.
  [[nodiscard]] pb::LogSummary summarize_with_ids(LogIndex index) const;

  // True if the log holds `position`, as a record or as its base.
  [[nodiscard]] bool contains(Position position) const;
  // Returns the last index of `epoch`, if the base or a record has that epoch.
  [[nodiscard]] std::optional<LogIndex> find_epoch_end(Epoch epoch) const;

  // The two halves of copying from a peer. A reply holds about `max_bytes` of records.
  [[nodiscard]] pb::CopyRequest create_copy_request() const;
  [[nodiscard]] pb::CopyReply create_copy_reply(const pb::CopyRequest& request,
                                                std::size_t max_bytes) const;

 private:
  pb::LogBase base_;
  std::deque<pb::Record> records_;  // Invariant: consecutive indexes, non-decreasing epochs.
  LogIndex commit_index_ = 0;       // Invariant: between the base and the tail.
  std::size_t byte_count_ = 0;
};

}  // namespace vmesh::log
