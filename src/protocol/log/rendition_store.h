#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "log/record_log.h"
#include "log/segment_archive.h"
#include "log/segment_assembler.h"

namespace vmesh::log {

// Turns the committed records of a rendition's log into archived segments, and trims the log behind
// the ones that are durable.
class RenditionStore {
 public:
  RenditionStore(Context& context, LogId log_id, RecordLog& records,
                 std::map<Sequence, std::uint64_t> stored_sizes, Sequence retention_floor);

  // Call after each change of the log. Calls the functions of `listener` that are set.
  void apply_committed(const SavedSegments::Listener& listener);
  // A peer has listed the records up to `index`, so they need no commit record here.
  void observe_listed_index(LogIndex index) { proven_index_ = std::max(proven_index_, index); }
  void observe_listed_base(const pb::LogBase& base) {
    observe_listed_index(base.summary().index());
    assembler_.observe_live_edge(base.live_edge());
  }
  [[nodiscard]] PendingChanges find_pending_changes() const;
  void handle_tick(Duration retention);

  // True if the archive has synced every segment that the committed records hold.
  [[nodiscard]] bool is_archived() const;

  [[nodiscard]] const pb::LiveEdge& get_live_edge() const { return assembler_.get_live_edge(); }
  // The live edge includes the records up to this one. It can be below the commit index.
  [[nodiscard]] LogIndex get_applied_index() const { return assembler_.get_applied_index(); }
  // Returns the first part that the live edge would not list after the record at `last_index`.
  [[nodiscard]] MediaId compute_next_part(LogIndex last_index) const;
  [[nodiscard]] SegmentPointer find_open_part(MediaId media_id) const {
    return assembler_.find_part(media_id);
  }
  [[nodiscard]] SegmentArchive& get_archive() { return archive_; }
  [[nodiscard]] const SegmentArchive& get_archive() const { return archive_; }

 private:
  struct Boundary {
    LogIndex index = 0;
    pb::LiveEdge live_edge;
  };

  void publish_live_edge(const SavedSegments::Listener& listener, const SegmentPointer& segment);

  Context& context_;
  LogId log_id_;
  RecordLog& records_;
  SegmentAssembler assembler_;
  SegmentArchive archive_;
  LogIndex proven_index_ = 0;        // Two replicas have synced a proof that it is committed.
  std::deque<Boundary> boundaries_;  // Possible bases that wait for their segments to be durable.
};

}  // namespace vmesh::log
