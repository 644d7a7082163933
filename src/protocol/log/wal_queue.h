#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "log/disk_lineage.h"
#include "log/segment_write_monitor.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::log {

// By this time after a rotation, live logs have trimmed the records of the older files, so the
// snapshot repeats only headers.
inline constexpr Duration kSnapshotDelay = 3s;

// The state machines' view of the node's write-ahead log. Replicas change their state in memory,
// append the change here, and pass the replies that depend on it to send_after_sync. All logs of
// the node thus share each sync.
class WalQueue {
 public:
  explicit WalQueue(Context& context, const RecoveredState& recovered = {})
      : context_(context), lineage_(recovered, context.get_process_token()) {}

  // Does nothing while the disk has failed: recovery writes the whole state again.
  void append(LogId log_id, pb::WalEntry entry);
  // The same, but `entry` waits up to a second for the sync of another entry or of a message.
  void append_lazily(LogId log_id, pb::WalEntry entry);

  // Sends `message` once every entry appended so far is durable, or drops it if the disk fails.
  void send_after_sync(const NodeId& destination, pb::Message message, Lane lane = Lane::kStream);

  // Reports `event` once the entry appended last is durable, or drops it if the disk fails.
  void report_after_sync(Event event);

  void rotate();
  // Deletes the files before the last rotation. Requires that their state was appended again.
  void trim();

  // After a failure, the caller appends its whole state between these two calls. The failure ends
  // when that state is durable.
  void begin_recovery();
  void end_recovery();

  void handle_synced(const WalSynced& synced);
  void handle_failed(const WalFailed& failed);

  [[nodiscard]] std::uint64_t get_lineage_id() const { return lineage_.get_id(); }
  [[nodiscard]] std::uint64_t get_last_entry_number() const { return last_entry_number_; }
  [[nodiscard]] bool is_synced(std::uint64_t entry_number) const {
    return state_ == State::kHealthy && entry_number <= synced_entry_number_;
  }
  [[nodiscard]] bool is_healthy() const { return state_ == State::kHealthy; }
  // True if entries have waited for a sync for many seconds. It ends with the next sync.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool needs_recovery() const { return state_ == State::kFailed; }
  // False while the disk has failed, or lags so far that more records would exhaust memory.
  [[nodiscard]] bool accepts_records() const;
  [[nodiscard]] std::uint64_t get_file_byte_count() const { return file_byte_count_; }
  // Of all files that this process has written and not trimmed.
  [[nodiscard]] std::uint64_t get_byte_count(ChannelId channel_id) const;
  // Lets describe_error cover the segment files as well.
  void handle_segment_stored(const SegmentStored& stored) {
    segment_writes_.record_result(stored.error, context_.get_time());
  }
  // Returns why the disk has failed or stalled, or an empty string.
  [[nodiscard]] std::string describe_error() const;

 private:
  enum class State : std::uint8_t { kHealthy, kFailed, kRecovering };

  struct ChannelBytes {
    std::uint64_t total = 0;
    std::uint64_t in_file = 0;  // The current one.
  };

  void submit_entries();

  Context& context_;
  DiskLineage lineage_;
  State state_ = State::kHealthy;
  std::string failure_reason_;
  std::uint64_t last_entry_number_ = 0;
  std::uint64_t synced_entry_number_ = 0;
  std::uint64_t recovery_entry_number_ = 0;
  std::uint64_t file_entry_number_ = 1;     // The first one of the current file.
  std::deque<std::size_t> unsynced_sizes_;  // Of the entries after synced_entry_number_.
  std::uint64_t unsynced_byte_count_ = 0;
  MonotonicTime progress_time_;  // Of the last sync, or when no entry last waited for one.
  SegmentWriteMonitor segment_writes_;
  std::uint64_t file_byte_count_ = 0;
  std::map<ChannelId, ChannelBytes> channel_bytes_;
  std::deque<std::pair<std::uint64_t, SendMessage>> waiting_messages_;
  std::deque<std::pair<std::uint64_t, Event>> waiting_events_;
  std::vector<AppendWal> lazy_entries_;  // The newest entries, which the host does not have yet.
  std::size_t lazy_byte_count_ = 0;
  Timer submit_timer_{context_.get_timers(), [this] { submit_entries(); }};
};

}  // namespace vmesh::log
