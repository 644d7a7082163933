#pragma once

#include <cstdint>

#include "proto/log.pb.h"
#include "runtime/inputs.h"

namespace vmesh::log {

// Decides whether the write-ahead log holds everything that earlier processes have replied about.
//
// Each entry carries a stamp, and the host keeps the stamp of the last synced one as evidence,
// outside the data directory. Successive processes whose log matches the evidence share a lineage
// id, and any other process draws a new one. State that was current in this lineage still is.
class DiskLineage {
 public:
  // `process_token` is random and not 0.
  DiskLineage(const RecoveredState& recovered, std::uint64_t process_token);

  [[nodiscard]] std::uint64_t get_id() const { return id_; }

  // Each `entry_number` is that of an AppendWal of this process.
  [[nodiscard]] pb::WalStamp create_stamp(std::uint64_t entry_number) const;
  [[nodiscard]] DiskEvidence create_evidence(std::uint64_t entry_number) const;
  // The entries from `entry_number` on hold the whole state.
  void set_first_required_entry(std::uint64_t entry_number);

 private:
  std::uint64_t process_token_;
  std::uint64_t id_;
  std::uint64_t recovered_index_ = 0;  // Of the last entry of an earlier process.
  std::uint64_t first_required_index_ = 1;
};

}  // namespace vmesh::log
