#include "log/frame_reader.h"

#include <algorithm>
#include <utility>

#include "core/channel.h"
#include "core/merges.h"
#include "log/link_delay.h"

namespace vmesh::log {
namespace {

constexpr std::size_t kWindowRecordCount = 128;  // Half of it holds a batch at 120 frames/s.
constexpr std::size_t kMaxBufferedBytes = 8 << 20;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kMaxRenewalInterval = 1800ms;
constexpr Duration kLateReviewInterval = 10ms;  // While committed records are late.
constexpr int kMaxBackoffFactor = 8;

// True if the last merge has replaced `position` of the frame log.
bool is_voided(const pb::ChannelConfig& config, Position position) {
  const pb::Merge& merge = get_last_merge(config);
  return position.epoch < merge.epoch() && position > get_position(merge.logs(kFrameLog).tail());
}

}  // namespace

FrameReader::FrameReader(Context& context, LogId reader_log, LogIndex next_index,
                         const NodeId& source)
    : context_(context),
      reader_log_(reader_log),
      source_(contains_node(get_membership().replicas(), context.get_node_id())
                  ? context.get_node_id()
                  : source),
      first_index_(next_index) {
  send_request(true);
}

const pb::Membership& FrameReader::get_membership() const {
  return context_.get_directory().find_channel(reader_log_.channel_id)->membership();
}

void FrameReader::handle_reply(pb::ReadReply reply) {
  if (reply.trimmed_index() == get_next_uncommitted_index()) {
    restart_index_ = std::max(reply.commit_index(), reply.trimmed_index() + 1);
  }
  for (pb::Record& record : *reply.mutable_records()) {
    const LogIndex index = record.index();
    if (index < get_next_uncommitted_index()) continue;
    if (record.has_frame() && record.state().frames().fps() == 0) break;  // Malformed.
    if (!store_record(std::move(record))) {
      if (context_.get_time() - rewind_time_ >= get_retry_interval(context_, source_)) {
        send_request(true);
      }
      break;
    }
    if (index <= reply.commit_index()) commit_through(index);
  }
  observe_commit({reply.commit_epoch(), reply.commit_index()});
}

bool FrameReader::store_record(pb::Record record) {
  const std::size_t offset = record.index() - first_index_;
  if (offset > records_.size() ||
      (offset > committed_count_ && records_[offset - 1].epoch() != record.previous_epoch())) {
    return false;
  }
  if (offset < records_.size() && records_[offset].epoch() == record.epoch()) return true;
  for (; records_.size() > offset; records_.pop_back()) {
    byte_count_ -= get_record_size(records_.back());
  }
  byte_count_ += get_record_size(record);
  records_.push_back(std::move(record));
  return true;
}

void FrameReader::commit_through(LogIndex index) {
  committed_count_ = index + 1 - first_index_;
  while (!due_times_.empty() && due_times_.front().first <= index) due_times_.pop_front();
  progress_time_ = context_.get_time();
  if (due_times_.empty() && progress_time_ - rewind_time_ >= kRenewalInterval) backoff_factor_ = 1;
  restart_index_.reset();
}

// An epoch has one record per index, so a record of the commit's epoch is the committed one. So
// are the records that it continues. An index alone would not do: the next epoch may reuse it.
void FrameReader::observe_commit(Position commit) {
  commit_ = std::max(commit_, commit);
  for (std::size_t count = records_.size(); count > committed_count_; --count) {
    const Position position = get_position(records_[count - 1]);
    if (position.epoch == commit_.epoch && position.index <= commit_.index) {
      commit_through(position.index);
    }
  }
  const LogIndex due_index = std::min(commit_.index, limit_index_);
  if (due_index >= get_next_uncommitted_index() &&
      (due_times_.empty() || due_index > due_times_.back().first)) {
    due_times_.emplace_back(due_index, context_.get_time());
  }
  schedule_timeout();
}

void FrameReader::handle_sync_notice(const NodeId& replica, const pb::Message& message) {
  if (message.membership_number() != get_membership().number()) return;
  const pb::AppendReply& notice = message.log().sync_notice();
  replicas_[replica].index = notice.synced_index();
  commit_tracker_.add_acknowledgement(replica, notice, get_membership());
  observe_commit(commit_tracker_.get_commit());
}

void FrameReader::handle_heartbeat_reply(const NodeId& replica, const pb::Heartbeat::Lease& lease) {
  const Position commit{lease.frame_commit_epoch(), lease.frame_commit_index()};
  // The replica is not active, or has not learned that a merge has excluded it.
  if (commit.index == 0 ||
      is_voided(*context_.get_directory().find_channel(reader_log_.channel_id), commit)) {
    replicas_.erase(replica);
    return;
  }
  ReplicaState& state = replicas_[replica];
  state = {std::max(state.index, commit.index), lease.stopping()};
  observe_commit(commit);
  review_source();
}

void FrameReader::renew_early() {
  if (context_.get_time() - request_time_ >= kRenewalInterval) send_request(false);
}

void FrameReader::schedule_timeout() {
  timer_.schedule(request_time_ + kMaxRenewalInterval);
  if (due_times_.empty()) return;
  // A notice often precedes its records, and no retry interval is shorter than this.
  const MonotonicTime late_time =
      due_times_.front().second + context_.get_settings().heartbeat_interval;
  timer_.schedule_by(std::max(late_time, review_time_ + kLateReviewInterval) +
                     context_.get_link(source_).get_load_delay());
}

void FrameReader::handle_timeout() {
  review_source();
  renew_early();
  schedule_timeout();
}

const NodeId* FrameReader::find_alternative(LogIndex index) const {
  const NodeId* best = nullptr;
  for (const auto& [replica, state] : replicas_) {
    if (replica == source_ || state.is_stopping || state.index < index ||
        !is_member(get_membership(), replica)) {
      continue;
    }
    if (best == nullptr ||
        get_session_delay(context_, replica) < get_session_delay(context_, *best)) {
      best = &replica;
    }
  }
  return best;
}

void FrameReader::review_source() {
  const MonotonicTime now = review_time_ = context_.get_time();
  const bool is_behind = !due_times_.empty();
  const NodeId* alternative = find_alternative(get_next_uncommitted_index() - (is_behind ? 0 : 1));
  // The backoff keeps a congested link of this node from carrying every record several times.
  const Duration timeout =
      backoff_factor_ *
      get_retry_interval(context_, alternative == nullptr ? source_ : *alternative);
  const bool has_stalled = std::min(get_lag(), now - progress_time_) >= timeout;
  const bool is_slow = std::min(get_lag(), now - rewind_time_) >= 4 * timeout;
  if (has_stalled || is_slow) {
    backoff_factor_ = std::min(2 * backoff_factor_, kMaxBackoffFactor);
    // The source itself may only have lost the subscription.
    return switch_source(alternative == nullptr ? source_ : *alternative);
  }
  if (alternative == nullptr) return;
  const auto state = replicas_.find(source_);
  if (!is_member(get_membership(), source_) ||
      (state != replicas_.end() && state->second.is_stopping) ||
      (now - rewind_time_ >= 4 * timeout &&
       is_measurably_lower(context_, get_session_delay(context_, *alternative),
                           get_session_delay(context_, source_)))) {
    switch_source(*alternative);
  }
}

void FrameReader::switch_source(const NodeId& replica) {
  if (replica != source_) unsubscribe();
  source_ = replica;
  send_request(true);
}

Duration FrameReader::get_lag() const {
  return due_times_.empty() ? Duration::zero() : context_.get_time() - due_times_.front().second;
}

bool FrameReader::try_skip_to(LogIndex index) {
  if (index < first_index_ || index > get_next_uncommitted_index()) return false;
  while (first_index_ < index) (void)pop_record();
  return true;
}

std::optional<pb::Record> FrameReader::pop_record() {
  if (committed_count_ == 0) return std::nullopt;
  pb::Record record = std::move(records_.front());
  records_.pop_front();
  ++first_index_;
  --committed_count_;
  byte_count_ -= get_record_size(record);
  if (limit_index_ < record.index() + kWindowRecordCount / 2 && byte_count_ < kMaxBufferedBytes) {
    send_request(false);
  }
  return record;
}

void FrameReader::send_request(bool rewind) {
  if (byte_count_ < kMaxBufferedBytes) limit_index_ = first_index_ + kWindowRecordCount - 1;
  request_time_ = context_.get_time();
  if (rewind) progress_time_ = rewind_time_ = request_time_;
  pb::Message message = context_.create_message(reader_log_);
  pb::ReadRequest& request = *message.mutable_log()->mutable_read_request();
  request.set_next_index(get_next_uncommitted_index());
  request.set_limit_index(limit_index_);
  request.set_rewind(rewind);
  context_.send(source_, std::move(message), Lane::kStream,
                rewind ? Urgency::kAwaited : Urgency::kAhead);
  schedule_timeout();
}

void FrameReader::unsubscribe() {
  pb::Message message = context_.create_message(reader_log_);
  message.mutable_log()->mutable_read_request();
  context_.send(source_, std::move(message));
}

}  // namespace vmesh::log
