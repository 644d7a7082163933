#pragma once

#include <vector>

#include "core/partial_segment.h"
#include "core/parts.h"
#include "log/record_log.h"
#include "runtime/directory.h"
#include "runtime/effects.h"

namespace vmesh::log {

// Folds the committed records of a rendition's log into its live edge and its saved segments. Every
// replica derives the same values from the same records and ChannelConfig.merges, except for
// SegmentInfo.policy_version.
class SegmentAssembler {
 public:
  struct Step {
    bool live_edge_changed = false;
    SegmentPointer segment;  // Or a part of the open segment.
  };

  // Continues after `base`, which is never inside a segment.
  SegmentAssembler(const Directory& directory, LogId log_id, const pb::LogBase& base);

  // Applies the record after get_applied_index(), which must be committed.
  Step apply_next(const RecordLog& records);

  // A peer's live edge replaces the commit records that this replica lacks.
  void observe_live_edge(const pb::LiveEdge& live_edge);

  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  [[nodiscard]] const pb::LiveEdge& get_live_edge() const { return live_edge_; }
  // True if no segment is in progress, so that the log may be trimmed to get_applied_index().
  [[nodiscard]] bool is_at_boundary() const { return boundary_index_ == applied_index_; }
  // Requires that is_at_boundary() is false. Valid until `records` changes. Returns nothing if the
  // segment has parts.
  [[nodiscard]] std::optional<PartialSegment> get_partial_segment(const RecordLog& records) const;
  // Returns null unless the live edge's open segment has the part.
  [[nodiscard]] SegmentPointer find_part(MediaId media_id) const;

  // True if committing `record` would change a playlist.
  [[nodiscard]] bool changes_playlist(const pb::Record& record) const;

 private:
  [[nodiscard]] const pb::ChannelConfig& get_config() const;
  // Returns `prefix`, then the payloads and the trailing payloads of the chunks after
  // `start_index`.
  [[nodiscard]] std::string join_chunks(const RecordLog& records, LogIndex start_index,
                                        std::string_view prefix) const;
  // Returns null if the part has no bytes.
  SegmentPointer add_part(const RecordLog& records);
  [[nodiscard]] SegmentPointer assemble_segment(const RecordLog& records) const;
  [[nodiscard]] std::uint32_t get_merge_number(const pb::Record& record) const;
  [[nodiscard]] std::uint32_t get_generation(const pb::Record& record) const;
  // Sets the policy version of the segment or part that the last applied record ends.
  void set_policy_version(const RecordLog& records, pb::SegmentInfo& info) const;
  void begin_generation(const pb::Record& record);
  void add_skipped_range(Sequence end);
  void add_ended_playlist(bool is_paused);
  void end_paused_playlists();
  // `sequence` is of the newest segment.
  void remove_expired_playlists(Sequence sequence, Sequence retention_floor);
  void add_to_window(const pb::SegmentInfo& info);

  const Directory* directory_;
  LogId log_id_;
  pb::LiveEdge live_edge_;
  pb::PolicyVersion peer_policy_version_;
  LogIndex applied_index_;
  LogIndex boundary_index_;            // The chunks of the segment in progress follow this record.
  LogIndex part_boundary_index_;       // Likewise for the part in progress.
  std::vector<SegmentPointer> parts_;  // Of live_edge_.open_segment.
};

}  // namespace vmesh::log
