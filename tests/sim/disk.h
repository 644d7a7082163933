#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "runtime/inputs.h"
#include "sim/environment.h"

namespace vmesh::sim {

// What survives a power loss.
struct DiskImage {
  std::vector<std::string> wal_entries;
  std::size_t current_file_offset = 0;            // Index of the current file's first entry.
  std::map<SegmentKey, SegmentPointer> segments;  // Null for a corrupt file.
  std::string directory;
};

// Each field counts the overlapping faults of one kind.
struct DiskFaults {
  int slow_count = 0;
  int full_count = 0;
  int failing_sync_count = 0;
  int failing_read_count = 0;
  int failing_file_count = 0;  // Spares the write-ahead log.
};

// Executes the storage effects of one node, as src/protocol/runtime/effects.h specifies them.
class Disk {
 public:
  struct Callbacks {
    std::function<void(Input)> complete;
    std::function<void(const std::string&)> observe_durable_entry;
  };
  using WalOperation = std::variant<AppendWal, RotateWal, TrimWal>;
  using FileOperation = std::variant<StoreSegment, LoadSegment, DeleteSegment, SaveDirectory>;

  Disk(Environment& environment, Duration latency, Callbacks callbacks)
      : environment_(environment), latency_(latency), callbacks_(std::move(callbacks)) {}

  void submit_wal_operation(WalOperation operation);
  void submit_file_operation(FileOperation operation);

  // Keeps a random prefix of the unsynced write-ahead log, and drops or tears the pending files.
  void cut_power();
  [[nodiscard]] RecoveredState recover_state();

  void set_capacity(std::uint64_t byte_count) { capacity_bytes_ = byte_count; }
  [[nodiscard]] std::uint64_t get_free_bytes() const;
  [[nodiscard]] DiskImage& get_image() { return image_; }
  [[nodiscard]] DiskEvidence& get_evidence() { return evidence_; }
  [[nodiscard]] DiskFaults& get_faults() { return faults_; }
  [[nodiscard]] bool has_valid_segment(SegmentKey key) const;

 private:
  void schedule_completion(Task task);
  void schedule_sync();
  void complete_sync(std::size_t operation_count);
  void apply_wal_operation(WalOperation& operation);
  void complete_file_operation();

  Environment& environment_;
  Duration latency_;
  Callbacks callbacks_;
  DiskImage image_;
  DiskEvidence evidence_;  // In the host's memory.
  DiskFaults faults_;
  std::optional<std::uint64_t> capacity_bytes_;
  std::deque<WalOperation> wal_queue_;
  std::deque<FileOperation> file_queue_;
  bool has_wal_failed_ = false;  // Since the last RotateWal.
  std::uint64_t power_cut_count_ = 0;
};

}  // namespace vmesh::sim
