#include "log/publisher_registry.h"

#include <algorithm>
#include <utility>

#include "log/sessions.h"

namespace vmesh::log {
namespace {

constexpr Duration kReplacementWindow = 60s;
constexpr std::size_t kMaxReplacementCount = 100;
constexpr std::size_t kMaxWaitingNodeCount = 16;

}  // namespace

void PublisherRegistry::track_tail(const pb::FrameState& state, MonotonicTime frame_time) {
  frame_time_ = frame_time;
  history_.add_tail(state, frame_time);
  const std::uint64_t session_id = get_main_session_id(state);
  if (std::exchange(main_session_id_, session_id).value_or(session_id) != session_id) {
    connect_time_ =
        context_.get_time() - std::chrono::milliseconds(state.takeover().start_delay_ms());
  }
}

void PublisherRegistry::exchange_backlog(const pb::TailRequest& request, pb::TailReply& reply) {
  const MonotonicTime now = context_.get_time();
  const MonotonicTime expiry_time = now + context_.get_settings().lease_duration;
  const pb::FrameState& state = reply.tail().state().frames();
  if (!state.open()) return;
  if (request.backlog_session_id() != 0 && request.backlog_session_id() == state.session_id()) {
    if (std::exchange(backlog_session_id_, state.session_id()) != state.session_id())
      successor_until_ = kDistantPast;
    backlog_until_ = expiry_time;
  }
  if (backlog_session_id_ != state.session_id() || now >= backlog_until_) return;
  if (request.is_successor()) successor_until_ = expiry_time;
  reply.set_has_backlog(true);
  reply.set_has_successor(now < successor_until_);
}

void PublisherRegistry::handle_refusal(const pb::IngestRefusal& refusal) {
  last_refusal_ = refusal;
  if (refusal.code() != "fenced") return;
  replacement_times_.push_back(context_.get_time());
  if (replacement_times_.size() > kMaxReplacementCount) replacement_times_.pop_front();
}

void PublisherRegistry::handle_tail_request(const NodeId& source, const pb::TailRequest& request,
                                            ReplicaLog& frames) {
  const MonotonicTime now = context_.get_time();
  std::erase_if(waiting_until_, [&](const auto& entry) { return entry.second <= now; });
  pb::Message message = context_.create_message(frames.get_id());
  pb::TailReply& reply = *message.mutable_log()->mutable_tail_reply();
  reply.set_token(request.token());
  if (request.is_waiting() && !waiting_until_.contains(source) &&
      waiting_until_.size() >= kMaxWaitingNodeCount) {
    reply.set_refuses_waiting(true);
  } else if (request.is_waiting()) {
    waiting_until_[source] = now + context_.get_settings().lease_duration;
    if (request.has_same_bitstream()) same_bitstream_until_ = waiting_until_[source];
    if (request.needs_history()) history_.fill_reply(reply, now);
  }
  *reply.mutable_tail() = frames.get_records().summarize(frames.get_records().get_tail().index);
  reply.mutable_tail()->clear_epoch_start();
  reply.set_lease_live(frames.get_lease().is_live());
  reply.set_has_waiting_publisher(!waiting_until_.empty());
  reply.set_has_same_bitstream(now < same_bitstream_until_);
  reply.set_frame_age_ms((now - frame_time_.value_or(now)) / 1ms);
  exchange_backlog(request, reply);
  if (connect_time_ && main_session_id_ == get_main_session_id(reply.tail().state().frames()))
    reply.set_connection_age_ms((now - *connect_time_) / 1ms);
  context_.send(source, std::move(message));
}

void PublisherRegistry::fill_status(pb::ReplicaStatus& status) const {
  const MonotonicTime now = context_.get_time();
  if (last_refusal_) *status.mutable_last_refusal() = *last_refusal_;
  status.set_recent_replacement_count(std::ranges::count_if(
      replacement_times_, [&](MonotonicTime time) { return now - time < kReplacementWindow; }));
  for (const auto& [node_id, time] : waiting_until_) {
    if (time > now) status.add_waiting_publisher_nodes(node_id);
  }
}

}  // namespace vmesh::log
