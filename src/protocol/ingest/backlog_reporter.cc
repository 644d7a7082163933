#include "ingest/backlog_reporter.h"

#include <algorithm>

namespace vmesh::ingest {
namespace {

// Input is a burst while it is over twice as fast as real time. The first value exempts the jitter
// of a live encoder, and the second bounds the wait for a burst's next frame.
constexpr Duration kBurstThreshold = 250ms;
constexpr Duration kBurstTimeout = 1s;
// Exceeds Linux's default limits of a send buffer (4 MiB) and a receive buffer (6 MiB).
constexpr std::size_t kMaxReadAheadByteCount = 16 << 20;
// Exceeds the time in which the pacer admits that many bytes. Later frames were not yet buffered.
constexpr Duration kReadAheadTimeout = 2s;
// Exceeds the time in which a successor claims the log once no backlog is reported.
constexpr Duration kRetryInterval = 3s;

}  // namespace

void BacklogReporter::handle_frame(Duration duration, std::size_t byte_count) {
  const MonotonicTime now = context_.get_time();
  burst_end_time_ = std::min(std::max(burst_end_time_, now - kBurstThreshold) + duration / 2,
                             now + kBurstTimeout);
  read_ahead_byte_count_ = has_successor_ ? read_ahead_byte_count_ + byte_count : 0;
  if (read_ahead_byte_count_ > kMaxReadAheadByteCount ||
      (has_successor_ && now >= read_ahead_start_time_ + kReadAheadTimeout))
    handle_pause(/*is_at_limit=*/true);
}

void BacklogReporter::handle_reply(const NodeId& source, const pb::TailReply& reply) {
  if (watcher_) watcher_->handle_reply(source, reply);
}

void BacklogReporter::handle_pause(bool is_at_limit) {
  burst_end_time_ = context_.get_time() + kBurstTimeout;
  if (is_at_limit && has_successor_) retry_time_ = context_.get_time() + kRetryInterval;
}

bool BacklogReporter::has_unread_input() const {
  return context_.get_time() < burst_end_time_ && context_.get_time() >= retry_time_;
}

void BacklogReporter::report_backlog(ChannelId channel_id, std::uint64_t session_id,
                                     bool is_writing) {
  if (session_id == 0) {
    // A publisher at the pacer's limit would otherwise start another burst with its next pause.
    if (has_successor_) retry_time_ = context_.get_time() + kRetryInterval;
    has_successor_ = false;
    return watcher_.reset();
  }
  if (!watcher_) watcher_.emplace(context_, timer_, channel_id);
  // A node that cannot hear the replicas cannot save its backlog, and must delay nobody.
  watcher_->poll_backlog(is_writing || watcher_->has_quorum() ? session_id : 0);
  if (!has_successor_) read_ahead_start_time_ = context_.get_time();
  has_successor_ = watcher_->has_successor();
}

}  // namespace vmesh::ingest
