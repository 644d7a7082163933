#include "log/wal_queue.h"

#include <fmt/core.h>

#include "core/defects.h"

namespace vmesh::log {
namespace {

constexpr std::uint64_t kMaxUnsyncedBytes = 64 << 20;
constexpr std::size_t kMaxWaitingMessages = 16384;
constexpr Duration kSyncTimeout = 10s;
constexpr Duration kMaxLazyDelay = 1s;
// More would lengthen the sync that takes them along.
constexpr std::size_t kMaxLazyBytes = 256 << 10;

}  // namespace

void WalQueue::append(LogId log_id, pb::WalEntry entry) {
  append_lazily(log_id, std::move(entry));
  submit_entries();
}

void WalQueue::append_lazily(LogId log_id, pb::WalEntry entry) {
  if (state_ == State::kFailed) return;
  entry.set_channel_id(log_id.channel_id);
  entry.set_log_number(log_id.number);
  *entry.mutable_stamp() = lineage_.create_stamp(last_entry_number_ + 1);
  std::string bytes = entry.SerializeAsString();
  if (unsynced_sizes_.empty()) progress_time_ = context_.get_time();
  unsynced_sizes_.push_back(bytes.size());
  unsynced_byte_count_ += bytes.size();
  file_byte_count_ += bytes.size();
  ChannelBytes& channel_bytes = channel_bytes_[log_id.channel_id];
  channel_bytes.total += bytes.size();
  channel_bytes.in_file += bytes.size();
  lazy_byte_count_ += bytes.size();
  lazy_entries_.push_back({++last_entry_number_, std::move(bytes)});
  submit_timer_.schedule_by(context_.get_time() + kMaxLazyDelay);
  if (lazy_byte_count_ >= kMaxLazyBytes) submit_entries();
}

void WalQueue::submit_entries() {
  for (AppendWal& entry : lazy_entries_) context_.emit(std::move(entry));
  lazy_entries_.clear();
  lazy_byte_count_ = 0;
  submit_timer_.cancel();
}

void WalQueue::send_after_sync(const NodeId& destination, pb::Message message, Lane lane) {
  submit_entries();
  if (is_synced(last_entry_number_) || has_defect("no_sync")) {
    context_.send(destination, std::move(message), lane);
  } else if (state_ != State::kFailed && waiting_messages_.size() < kMaxWaitingMessages) {
    waiting_messages_.emplace_back(last_entry_number_,
                                   SendMessage{destination, lane, std::move(message)});
  }
}

void WalQueue::report_after_sync(Event event) {
  if (state_ != State::kFailed && waiting_events_.size() < kMaxWaitingMessages) {
    waiting_events_.emplace_back(last_entry_number_, std::move(event));
  }
}

void WalQueue::rotate() {
  submit_entries();
  file_byte_count_ = 0;
  for (auto& [channel_id, bytes] : channel_bytes_) bytes.in_file = 0;
  file_entry_number_ = last_entry_number_ + 1;
  context_.emit(RotateWal{});
}

void WalQueue::trim() {
  for (auto& [channel_id, bytes] : channel_bytes_) bytes.total = bytes.in_file;
  std::erase_if(channel_bytes_, [](const auto& entry) { return entry.second.total == 0; });
  lineage_.set_first_required_entry(file_entry_number_);
  // Records that the older files are not required. Its sync also proves the disk of a node without
  // replicas healthy.
  append({}, {});
  context_.emit(TrimWal{});
}

void WalQueue::begin_recovery() {
  state_ = State::kRecovering;
  rotate();
}

void WalQueue::end_recovery() {
  submit_entries();
  recovery_entry_number_ = last_entry_number_;
}

void WalQueue::handle_synced(const WalSynced& synced) {
  if (state_ == State::kFailed) return;
  progress_time_ = context_.get_time();
  for (; synced_entry_number_ < synced.entry_number; ++synced_entry_number_) {
    unsynced_byte_count_ -= unsynced_sizes_.front();
    unsynced_sizes_.pop_front();
  }
  if (state_ == State::kRecovering && synced_entry_number_ >= recovery_entry_number_) {
    state_ = State::kHealthy;
    context_.report({.name = "disk_recovered"});
  }
  if (is_healthy()) context_.emit(SaveEvidence{lineage_.create_evidence(synced_entry_number_)});
  while (!waiting_events_.empty() && is_synced(waiting_events_.front().first)) {
    context_.report(std::move(waiting_events_.front().second));
    waiting_events_.pop_front();
  }
  while (!waiting_messages_.empty() && is_synced(waiting_messages_.front().first)) {
    context_.emit(std::move(waiting_messages_.front().second));
    waiting_messages_.pop_front();
  }
}

void WalQueue::handle_failed(const WalFailed& failed) {
  if (state_ == State::kHealthy) {
    context_.report(
        {.severity = Severity::kWarning, .name = "disk_failed", .detail = failed.reason});
  }
  state_ = State::kFailed;
  failure_reason_ = failed.reason;
  synced_entry_number_ = last_entry_number_;
  unsynced_sizes_.clear();
  unsynced_byte_count_ = 0;
  lazy_entries_.clear();
  lazy_byte_count_ = 0;
  waiting_messages_.clear();
  waiting_events_.clear();
}

bool WalQueue::accepts_records() const {
  return is_healthy() && unsynced_byte_count_ < kMaxUnsyncedBytes;
}

std::uint64_t WalQueue::get_byte_count(ChannelId channel_id) const {
  const auto entry = channel_bytes_.find(channel_id);
  return entry == channel_bytes_.end() ? 0 : entry->second.total;
}

bool WalQueue::is_stalled() const {
  return !unsynced_sizes_.empty() && context_.get_time() - progress_time_ >= kSyncTimeout;
}

std::string WalQueue::describe_error() const {
  if (!is_healthy()) return failure_reason_;
  if (!is_stalled()) return segment_writes_.describe_error(context_.get_time());
  return fmt::format("disk_stalled: no sync has completed for {} s, expected under {} s",
                     (context_.get_time() - progress_time_) / 1s, kSyncTimeout / 1s);
}

}  // namespace vmesh::log
