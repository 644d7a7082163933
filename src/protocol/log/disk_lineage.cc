#include "log/disk_lineage.h"

#include <algorithm>

#include "core/defects.h"

namespace vmesh::log {

DiskLineage::DiskLineage(const RecoveredState& recovered, std::uint64_t process_token)
    : process_token_(process_token), id_(process_token) {
  const DiskEvidence& evidence = recovered.evidence;
  std::uint64_t run_start_index = 1;  // No entry is missing between this and recovered_index_.
  for (const std::string& bytes : recovered.wal_entries) {
    pb::WalEntry entry;
    if (!entry.ParseFromString(bytes) || !entry.has_stamp()) continue;
    const pb::WalStamp& stamp = entry.stamp();
    if (stamp.index() != recovered_index_ + 1) run_start_index = stamp.index();
    recovered_index_ = stamp.index();
    first_required_index_ = std::max(stamp.first_required_index(), run_start_index);
    // A later entry also counts: the one that the evidence names may have been trimmed.
    if (stamp.process_token() == evidence.process_token &&
        (stamp.index() >= evidence.entry_index || has_defect("unchecked_evidence")) &&
        stamp.first_required_index() >= run_start_index) {
      id_ = evidence.lineage_id;
    }
  }
}

pb::WalStamp DiskLineage::create_stamp(std::uint64_t entry_number) const {
  pb::WalStamp stamp;
  stamp.set_process_token(process_token_);
  stamp.set_index(recovered_index_ + entry_number);
  stamp.set_first_required_index(first_required_index_);
  return stamp;
}

DiskEvidence DiskLineage::create_evidence(std::uint64_t entry_number) const {
  return {id_, process_token_, recovered_index_ + entry_number};
}

void DiskLineage::set_first_required_entry(std::uint64_t entry_number) {
  first_required_index_ = recovered_index_ + entry_number;
}

}  // namespace vmesh::log
