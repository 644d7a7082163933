#pragma once

// What a replica that a merge has excluded holds beyond the merged tails.

#include <deque>
#include <map>
#include <optional>

#include "log/wal_replay.h"
#include "proto/control.pb.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::log {

// Sets has_unmerged_commits and the lists of log numbers from the logs of the excluded replica.
void fill_merge_report(const StoredChannel& stored, const pb::Merge& merge,
                       pb::ReplicaReport& report);

// Returns the excluded replica's logs up to the tails of `merge`, without their segments. Those are
// the logs of a replica that lags. Returns none if any log may have diverged from the merged one.
[[nodiscard]] std::map<LogNumber, StoredLog> copy_merged_logs(const StoredChannel& stored,
                                                              const pb::Merge& merge);

// Copies segment files to another channel id, one at a time. It skips corrupt files, and retries
// after I/O errors.
class SegmentCopier {
 public:
  SegmentCopier(Context& context, std::deque<SegmentKey> keys, ChannelId target_id)
      : context_(context), keys_(std::move(keys)), target_id_(target_id) {}

  // Each ignores the results for other segments.
  void handle_loaded(const SegmentLoaded& loaded);
  void handle_stored(const SegmentStored& stored);
  void handle_tick();
  [[nodiscard]] bool is_finished() const { return keys_.empty(); }

 private:
  [[nodiscard]] SegmentKey get_target_key() const;
  void finish_attempt(bool needs_retry);

  Context& context_;
  std::deque<SegmentKey> keys_;
  ChannelId target_id_;
  std::optional<MonotonicTime> attempt_time_ = kDistantPast;  // Unset during an attempt.
};

}  // namespace vmesh::log
