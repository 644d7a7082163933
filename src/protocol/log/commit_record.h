#pragma once

// A restart forgets the commit index, and a merge keeps only the names of provable commits. So a
// segment or part is listed only after a later record that carries its commit has been committed.

#include "log/record_log.h"

namespace vmesh::log {

// The writers of 0.3.0 and earlier listed their records at the commit, and appended no proof.
[[nodiscard]] inline bool needs_commit_record(const pb::Record& record) {
  return record.has_commit_index() &&
         (record.chunk().ends_segment() || record.chunk().has_part_end());
}

[[nodiscard]] inline bool is_commit_record(const pb::Record& record) {
  return record.state().has_checkpoint() && record.body_case() == pb::Record::BODY_NOT_SET;
}

// Returns the highest index whose commit the base or a record up to `last_index` proves.
[[nodiscard]] inline LogIndex get_durable_commit_index(const RecordLog& records,
                                                       LogIndex last_index) {
  // Within an epoch the value rises. It is 0 until the epoch-start record is committed.
  for (LogIndex index = last_index; index > records.get_base_index(); --index) {
    if (const LogIndex commit_index = records.get_record(index).commit_index(); commit_index != 0) {
      return std::max(commit_index, records.get_base_index());
    }
  }
  return records.get_base_index();
}

}  // namespace vmesh::log
