#include "control/store_watcher.h"

#include <algorithm>
#include <utility>

namespace vmesh::control {
namespace {

constexpr Duration kStallTimeout = 1s;
constexpr int kMaxStallExponent = 3;
constexpr std::size_t kMaxUnconfirmedEntryCount = 65536;

}  // namespace

void StoreWatcher::start_watch(Revision after_revision) {
  state_ = State::kOpening;
  request_id_ = context_.allocate_request_id();
  revision_ = after_revision;
  progress_time_ = context_.get_time();
  context_.emit(StoreWatch{request_id_, after_revision});
}

void StoreWatcher::stop_watch() {
  state_ = State::kStopped;
  entries_.clear();
}

void StoreWatcher::handle_result(StoreWatchResult result, std::uint64_t next_read_number) {
  if (result.request_id != request_id_ || !is_started()) return;
  needs_full_read_ = result.is_compacted;
  if (!result.error.empty() || entries_.size() >= kMaxUnconfirmedEntryCount) return stop_watch();
  progress_time_ = context_.get_time();
  if (state_ == State::kOpening) {
    state_ = State::kUnconfirmed;
    confirming_read_number_ = next_read_number;
  }
  for (StoreEntry& entry : result.entries) {
    // The writes of one transaction share a revision.
    if (entry.revision < revision_ || entry.revision > revision_ + 1) {
      needs_full_read_ = true;
      return stop_watch();
    }
    revision_ = entry.revision;
    entries_.push_back(std::move(entry));
  }
}

void StoreWatcher::confirm_store(std::uint64_t read_number) {
  if (needs_confirmation() && read_number >= confirming_read_number_) state_ = State::kConfirmed;
}

void StoreWatcher::handle_full_read() {
  stop_watch();
  needs_full_read_ = false;
}

std::vector<StoreEntry> StoreWatcher::take_entries() {
  return state_ == State::kConfirmed ? std::exchange(entries_, {}) : std::vector<StoreEntry>();
}

void StoreWatcher::stop_if_stalled(MonotonicTime lag_start_time) {
  const Duration silence = context_.get_time() - std::max(lag_start_time, progress_time_);
  if (!is_started() || silence < kStallTimeout * (1 << stall_count_)) return;
  stall_count_ = std::min(stall_count_ + 1, kMaxStallExponent);
  stop_watch();
}

}  // namespace vmesh::control
