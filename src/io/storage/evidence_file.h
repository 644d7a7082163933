#pragma once

#include <filesystem>

#include "runtime/effects.h"
#include "storage/file.h"

namespace vmesh::storage {

// Returns a path in shared memory, which outlives the process but not the boot. It depends only on
// the user and on the canonical path of `data_directory`.
[[nodiscard]] std::filesystem::path get_evidence_path(const std::filesystem::path& data_directory);

// Deletes this user's evidence for data directories that no longer exist.
void remove_orphaned_evidence();

// Holds the DiskEvidence of one data directory. Every method throws Error.
class EvidenceFile {
 public:
  explicit EvidenceFile(const std::filesystem::path& data_directory);

  // Returns what the previous process saved last, or zeros.
  [[nodiscard]] const DiskEvidence& get_recovered_evidence() const { return recovered_evidence_; }
  // Atomic, and does not wait for a disk.
  void save_evidence(const DiskEvidence& evidence) const;

 private:
  File file_;
  DiskEvidence recovered_evidence_;
};

}  // namespace vmesh::storage
