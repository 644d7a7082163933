#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "proto/recording.pb.h"
#include "recording/recorder_context.h"

namespace vmesh::recording {

// CHANNEL/broadcasts.json, which lists a channel's recordings and the gaps between them. It tells a
// recorder which ones are unfinished.
class BroadcastIndex {
 public:
  struct Entry {
    std::uint64_t revision = 0;  // Of the recording. The higher of two entries applies.
    pb::RecordingState state = pb::RECORDING_STATE_RECORDING;
    std::uint64_t first_sequence = 0;
    std::uint64_t next_sequence = 0;  // Final unless `state` is RECORDING_STATE_RECORDING.
  };
  using Entries = std::map<std::string, Entry>;  // By the broadcast's id.

  BroadcastIndex(RecorderContext& context, std::string channel)
      : context_(context), channel_(std::move(channel)) {}

  // Starts a read or a write that is due.
  void advance_storage();

  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool is_idle() const { return is_loaded_ && !is_busy_ && updates_.empty(); }
  // As last read or written.
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  [[nodiscard]] const Entry* find_entry(const std::string& id) const;
  void update_entry(const std::string& id, const Entry& entry) { updates_[id] = entry; }

 private:
  void read_entries();
  void write_entries();
  void set_entries(Entries entries, const std::string& version);

  RecorderContext& context_;
  std::string channel_;
  Entries entries_;
  Entries updates_;  // Not yet in `entries_`.
  std::string version_;
  bool is_loaded_ = false;
  bool is_current_ = false;  // False after a write that did not succeed.
  bool is_busy_ = false;
  MonotonicTime retry_time_ = kDistantPast;
};

}  // namespace vmesh::recording
