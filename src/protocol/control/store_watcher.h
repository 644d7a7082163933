#pragma once

#include <vector>

#include "control/controller_context.h"
#include "control/store.h"

namespace vmesh::control {

// The state of a StoreMirror's watch. The store may have been restored between the mirror's last
// read and the start of the watch, so its entries are held until a read that started later has
// confirmed the store.
class StoreWatcher {
 public:
  explicit StoreWatcher(ControllerContext& context) : context_(context) {}

  [[nodiscard]] bool is_started() const { return state_ != State::kStopped; }
  // True if the watch is open, and waits for confirm_store.
  [[nodiscard]] bool needs_confirmation() const { return state_ == State::kUnconfirmed; }
  // True if the next watch must follow a full read, because the store's history has a gap.
  [[nodiscard]] bool needs_full_read() const { return needs_full_read_; }

  // The mirror must have every write up to `after_revision`.
  void start_watch(Revision after_revision);
  // `next_read_number` is that of the mirror's next read.
  void handle_result(StoreWatchResult result, std::uint64_t next_read_number);
  // The read with `read_number` has shown no restore.
  void confirm_store(std::uint64_t read_number);
  // The mirror has applied a full read.
  void handle_full_read();
  // Returns the confirmed writes since the last call, in order.
  [[nodiscard]] std::vector<StoreEntry> take_entries();

  // Stops a watch that has delivered nothing for too long, although a read showed a later revision
  // at `lag_start_time`. The timeout doubles until reset_timeout.
  void stop_if_stalled(MonotonicTime lag_start_time);
  void reset_timeout() { stall_count_ = 0; }

 private:
  enum class State : std::uint8_t { kStopped, kOpening, kUnconfirmed, kConfirmed };

  void stop_watch();

  ControllerContext& context_;
  State state_ = State::kStopped;
  RequestId request_id_ = 0;
  Revision revision_ = 0;  // Of the last received write.
  std::uint64_t confirming_read_number_ = 0;
  std::vector<StoreEntry> entries_;
  MonotonicTime progress_time_;
  int stall_count_ = 0;
  bool needs_full_read_ = true;
};

}  // namespace vmesh::control
