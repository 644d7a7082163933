#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "core/settings.h"
#include "proto/control.pb.h"
#include "proto/log.pb.h"

namespace vmesh::log {

// What one replica takes of its node's disk, in bytes.
struct DiskUsage {
  std::int64_t stored_bytes = 0;      // Its synced segment files and write-ahead log entries.
  std::int64_t used_bytes = 0;        // Also the output of the frames that it has accepted.
  std::int64_t demand_bytes = 0;      // The peak of used_bytes at the current bitrate. Never lower.
  std::int64_t bytes_per_second = 0;  // Of all renditions. 0 while off air.
  std::int64_t ladder_bytes_per_second = 0;  // The configured rate of the transcoded ones.
  std::int64_t max_frame_bytes = 0;          // The highest DiskShare::charge_frame so far.
  bool is_archive = false;                   // Of a recovery. It never goes on air.
  bool is_window_full = false;  // It retains a whole period at its bitrate, so it grows no more.

  // Returns the part of demand_bytes that live frames reach soon. Repair leaves that much to them.
  [[nodiscard]] std::int64_t get_short_term_bytes() const;
};

// What one replica may add to the disk.
struct DiskShare {
  std::int64_t remaining_bytes = std::numeric_limits<std::int64_t>::max();
  std::int64_t ladder_bytes_per_second = 0;
  bool allows_backfill = true;
  // What the archive of a recovery may still copy, beside the demands of all channels.
  std::int64_t archive_copy_bytes = std::numeric_limits<std::int64_t>::max();
  bool is_disk_full = false;

  [[nodiscard]] bool is_exhausted() const { return remaining_bytes <= 0; }
  // Deducts a frame record and its output, until the next DiskBudget::assign_shares. Returns that
  // number of bytes.
  std::int64_t charge_frame(const pb::Record& record);
};

// Output is first a record in the write-ahead log, and then part of a segment file.
inline constexpr std::int64_t kOutputCopyCount = 2;

// Divides a node's disk among its replicas, with max-min fairness. Saved data cannot be taken back,
// so a replica stops growing while the rest of the disk still brings each smaller one up to its
// demand, or to the same size. One with a full retention window keeps its whole demand. Live frames
// precede repair. Performs no I/O.
class DiskBudget {
 public:
  explicit DiskBudget(const Settings& settings) : settings_(settings) {}

  // `usages` describe the moment at which `free_bytes` was measured.
  void handle_sample(std::uint64_t free_bytes, std::span<const DiskUsage> usages);
  // Returns the share of each of `usages`, and updates the offer.
  [[nodiscard]] std::vector<DiskShare> assign_shares(std::span<const DiskUsage> usages);

  [[nodiscard]] const pb::DiskOffer& get_offer() const { return offer_; }
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }
  // The shares leave half of the reserve free, so something else has filled the disk.
  [[nodiscard]] bool is_full() const { return free_bytes_ < settings_.disk_reserve_bytes / 4; }

 private:
  static constexpr std::int64_t kUnlimitedBytes = std::int64_t{1} << 60U;

  [[nodiscard]] std::int64_t compute_remaining_bytes(std::span<const DiskUsage> usages,
                                                     const DiskUsage& usage,
                                                     std::int64_t unused_bytes) const;

  const Settings& settings_;
  std::uint64_t free_bytes_ = kUnlimitedBytes;
  std::int64_t capacity_bytes_ = kUnlimitedBytes;  // For all replicas together.
  pb::DiskOffer offer_;
};

}  // namespace vmesh::log
