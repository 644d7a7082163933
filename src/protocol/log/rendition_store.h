#pragma once

#include <deque>
#include <functional>
#include <map>

#include "log/record_log.h"
#include "log/segment_archive.h"
#include "log/segment_assembler.h"

namespace vmesh::log {

// Turns the committed records of a rendition's log into archived segments, and trims the log behind
// the ones that are durable. Also answers this replica's part of a read barrier.
class RenditionStore {
 public:
  using ConfirmCallback = std::function<void(const pb::LiveEdge&)>;

  RenditionStore(Context& context, LogId log_id, RecordLog& records,
                 std::map<Sequence, std::uint64_t> stored_sizes, Sequence retention_floor);

  // Call after each change of the log. Calls the functions of `listener` that are set.
  void apply_committed(const SavedSegments::Listener& listener);
  // See SavedSegments::confirm_live_edge.
  void confirm_live_edge(ConfirmCallback callback);
  void handle_tick(Duration retention);

  // True if the archive has synced every segment that the committed records hold.
  [[nodiscard]] bool is_archived() const;

  [[nodiscard]] const pb::LiveEdge& get_live_edge() const { return assembler_.get_live_edge(); }
  // Returns the first part that the live edge would not list if every record were committed.
  [[nodiscard]] MediaId compute_tail_part() const;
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
  struct Confirmation {
    LogIndex tail_index = 0;
    MonotonicTime deadline;
    ConfirmCallback callback;
  };

  void publish_live_edge(const SavedSegments::Listener& listener, const SegmentPointer& segment);
  void complete_confirmations();

  Context& context_;
  LogId log_id_;
  RecordLog& records_;
  SegmentAssembler assembler_;
  SegmentArchive archive_;
  std::deque<Boundary> boundaries_;  // Possible bases that wait for their segments to be durable.
  std::deque<Confirmation> confirmations_;
};

}  // namespace vmesh::log
