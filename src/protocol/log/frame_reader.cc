#include "log/frame_reader.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"
#include "log/record_log.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kWindowRecordCount = 64;
constexpr std::size_t kMaxBufferedBytes = 8 << 20;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kRewindInterval = 50ms;
// Doubles while no record arrives, so that a congested link does not get every record twice.
constexpr Duration kMinSwitchTimeout = 80ms;
constexpr Duration kMaxSwitchTimeout = 320ms;
// Replaces a source that failed together with the ingest node before frames arrive again.
constexpr Duration kSilenceTimeout = 200ms;
// Replaces a source whose records arrive, but late. The reader's own link may be the cause.
constexpr Duration kSlowSourceLag = 250ms;
constexpr Duration kSlowSourceInterval = 2s;

}  // namespace

FrameReader::FrameReader(Context& context, LogId reader_log, LogIndex next_index, NodeId source)
    : context_(context),
      reader_log_(reader_log),
      source_(std::move(source)),
      next_index_(next_index),
      switch_timeout_(kMinSwitchTimeout) {
  send_request(true);
}

void FrameReader::handle_reply(pb::ReadReply reply) {
  if (reply.trimmed_index() == next_index_) {
    restart_index_ = std::max(reply.commit_index(), next_index_ + 1);
  }
  for (pb::Record& record : *reply.mutable_records()) {
    if (record.index() < next_index_) continue;
    if (record.index() > next_index_) {
      if (rewind_throttle_.try_acquire(context_.get_time(), kRewindInterval)) send_request(true);
      return;
    }
    if (record.has_frame() && record.state().frames().fps() == 0) return;  // Malformed.
    if (!commit_notices_.empty() && commit_notices_.front().first == next_index_) {
      commit_notices_.pop_front();
    }
    ++next_index_;
    byte_count_ += get_record_size(record);
    records_.push_back(std::move(record));
    restart_index_.reset();
    behind_since_.reset();
    switch_timeout_ = kMinSwitchTimeout;
  }
}

void FrameReader::handle_commit_notice(const NodeId& replica, LogIndex commit_index) {
  if (commit_index == 0) return;  // The replica is not active.
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(reader_log_.channel_id);
  if (replica != source_ && !is_member(config.membership(), source_)) return switch_source(replica);
  const MonotonicTime now = context_.get_time();
  const LogIndex due_index = std::min(commit_index, limit_index_);
  if (due_index >=
      (commit_notices_.empty() ? next_index_ : LogIndex{commit_notices_.back().first + 1})) {
    commit_notices_.emplace_back(due_index, now);
  }
  if (replica != source_ && commit_index >= next_index_ && get_lag() >= kSlowSourceLag &&
      slow_source_throttle_.try_acquire(now, kSlowSourceInterval)) {
    return switch_source(replica);
  }
  if (replica == source_) {
    silent_since_.reset();
  } else if (!silent_since_) {
    silent_since_ = now;
  } else if (now - *silent_since_ >= kSilenceTimeout) {
    return switch_source(replica);
  }
  if (commit_index < next_index_ || limit_index_ < next_index_) return;
  if (!behind_since_) behind_since_ = now;
  // Another replica is tried first. The source itself may only have lost the subscription.
  if (now - *behind_since_ < (replica == source_ ? 2 : 1) * switch_timeout_) return;
  switch_source(replica);
  behind_since_ = now;
  switch_timeout_ = std::min(2 * switch_timeout_, kMaxSwitchTimeout);
}

void FrameReader::switch_source(const NodeId& replica) {
  if (replica != source_) unsubscribe();
  source_ = replica;
  silent_since_.reset();
  behind_since_.reset();
  send_request(true);
}

void FrameReader::handle_replica_state(const NodeId& replica, bool is_impaired) {
  if (replica == source_) impaired_source_ = is_impaired ? replica : NodeId();
  if (!is_impaired && impaired_source_ == source_) switch_source(replica);
}

Duration FrameReader::get_lag() const {
  return commit_notices_.empty() ? Duration::zero()
                                 : context_.get_time() - commit_notices_.front().second;
}

std::optional<pb::Record> FrameReader::pop_record() {
  if (records_.empty()) return std::nullopt;
  pb::Record record = std::move(records_.front());
  records_.pop_front();
  byte_count_ -= get_record_size(record);
  if (limit_index_ < record.index() + kWindowRecordCount / 2 && byte_count_ < kMaxBufferedBytes) {
    send_request(false);
  }
  return record;
}

void FrameReader::handle_tick() {
  if (context_.get_time() - request_time_ >= kRenewalInterval) send_request(false);
}

void FrameReader::send_request(bool rewind) {
  if (byte_count_ < kMaxBufferedBytes) {
    limit_index_ = next_index_ - records_.size() + kWindowRecordCount - 1;
  }
  request_time_ = context_.get_time();
  pb::Message message = context_.create_message(reader_log_);
  pb::ReadRequest& request = *message.mutable_log()->mutable_read_request();
  request.set_next_index(next_index_);
  request.set_limit_index(limit_index_);
  request.set_rewind(rewind);
  context_.send(source_, std::move(message));
}

void FrameReader::unsubscribe() {
  pb::Message message = context_.create_message(reader_log_);
  message.mutable_log()->mutable_read_request();
  context_.send(source_, std::move(message));
}

}  // namespace vmesh::log
