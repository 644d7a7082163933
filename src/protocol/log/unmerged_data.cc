#include "log/unmerged_data.h"

#include <utility>

#include "core/channel.h"
#include "log/commit_record.h"

namespace vmesh::log {
namespace {

constexpr Duration kRetryDelay = 1s;

// True if `state`, which follows the merged tail of log `number`, may have further media.
bool has_unmerged_media(const pb::LogState& state, const pb::Merge& merge, LogNumber number) {
  if (number == kFrameLog) {
    return state.frames().next_frame_index() >
           (state.frames().session_id() == merge.session().session_id()
                ? merge.session().next_frame_index()
                : 0);
  }
  return state.checkpoint().parts().count() > 0 ||
         state.checkpoint().next_sequence() >
             merge.logs(static_cast<int>(number)).first_renamed_sequence();
}

// True if the records up to `last_index` finish a segment or a part that `merged` has renamed.
bool has_renamed_media(const RecordLog& records, LogIndex last_index, const pb::MergedLog& merged) {
  const Sequence next_sequence = records.get_state(last_index).checkpoint().next_sequence();
  if (next_sequence != merged.first_renamed_sequence()) {
    return next_sequence > merged.first_renamed_sequence();
  }
  std::uint32_t part_count = 0;
  bool has_bytes = false;  // A part without bytes gets no index.
  for (LogIndex index = records.get_base_index() + 1; index <= last_index; ++index) {
    const pb::Chunk& chunk = records.get_record(index).chunk();
    has_bytes |= !chunk.payload().empty() || !chunk.trailing_payload().empty() ||
                 !chunk.part_end().prefix().empty();
    if (chunk.has_part_end() && std::exchange(has_bytes, false)) ++part_count;
    if (chunk.ends_segment()) part_count = 0;
  }
  return part_count > merged.saved_part_count();
}

}  // namespace

void fill_merge_report(const StoredChannel& stored, const pb::Merge& merge,
                       pb::ReplicaReport& report) {
  for (const auto& [number, log] : stored.logs) {
    if (!log.header) continue;
    RecordLog records(log.header->base());
    for (const auto& [index, record] : log.records) records.append(record);
    const pb::MergedLog& merged = merge.logs(static_cast<int>(number));
    const Position merged_tail = get_position(merged.tail());
    if (records.get_tail() >= merged_tail) report.add_current_log_numbers(number);
    const LogIndex commit_index = get_durable_commit_index(records, records.get_tail().index);
    if (number != kFrameLog && has_renamed_media(records, commit_index, merged)) {
      report.add_renamed_commit_log_numbers(number);
      // Only this replica can continue the old playlist.
      if (records.get_tail() >= merged_tail) report.set_has_unmerged_commits(true);
    }
    if (Position{records.get_epoch(commit_index), commit_index} > merged_tail &&
        has_unmerged_media(records.get_state(commit_index), merge, number)) {
      report.set_has_unmerged_commits(true);
    }
  }
}

std::map<LogNumber, StoredLog> copy_merged_logs(const StoredChannel& stored,
                                                const pb::Merge& merge) {
  std::map<LogNumber, StoredLog> logs;
  for (const auto& [number, log] : stored.logs) {
    if (!log.header) return {};
    const pb::MergedLog& merged = merge.logs(static_cast<int>(number));
    const pb::LogSummary& base = log.header->base().summary();
    // Trimmed records cannot be applied again under a new name.
    const Sequence base_sequence = base.state().checkpoint().next_sequence();
    if (number != kFrameLog && base_sequence > merged.first_renamed_sequence()) return {};
    StoredLog& copy = logs[number] = {log.header, log.records};
    const auto get_tail = [&] {
      return copy.records.empty() ? get_position(base)
                                  : get_position(copy.records.rbegin()->second);
    };
    const Position merged_tail = get_position(merged.tail());
    if (get_tail() <= merged_tail) continue;
    copy.records.erase(copy.records.upper_bound(merged_tail.index), copy.records.end());
    if (get_tail() != merged_tail) return {};
  }
  return logs;
}

SegmentKey SegmentCopier::get_target_key() const {
  return {{target_id_, keys_.front().log_id.number}, keys_.front().sequence};
}

void SegmentCopier::handle_tick() {
  if (is_finished() || !attempt_time_ || context_.get_time() < *attempt_time_) return;
  attempt_time_.reset();
  context_.emit(LoadSegment{keys_.front()});
}

void SegmentCopier::handle_loaded(const SegmentLoaded& loaded) {
  if (attempt_time_ || loaded.key != keys_.front()) return;
  if (!loaded.segment) return finish_attempt(loaded.may_be_intact);
  context_.emit(StoreSegment{get_target_key(), loaded.segment});
}

void SegmentCopier::handle_stored(const SegmentStored& stored) {
  if (!attempt_time_ && stored.key == get_target_key()) finish_attempt(!stored.error.empty());
}

void SegmentCopier::finish_attempt(bool needs_retry) {
  if (!needs_retry) keys_.pop_front();
  attempt_time_ = needs_retry ? context_.get_time() + kRetryDelay : kDistantPast;
  handle_tick();
}

}  // namespace vmesh::log
