#include "ingest/tail_watcher.h"

#include <algorithm>

#include "core/channel.h"
#include "log/candidate.h"
#include "log/sessions.h"

namespace vmesh::ingest {

void TailWatcher::poll_replicas(bool is_waiting, bool has_same_bitstream) {
  pb::TailRequest request;
  request.set_is_waiting(is_waiting);
  request.set_has_same_bitstream(has_same_bitstream);
  send_request(std::move(request));
}

void TailWatcher::poll_as_successor() {
  pb::TailRequest request;
  request.set_is_successor(true);
  send_request(std::move(request));
}

void TailWatcher::poll_backlog(std::uint64_t session_id) {
  pb::TailRequest request;
  request.set_backlog_session_id(session_id);
  send_request(std::move(request));
}

void TailWatcher::send_request(pb::TailRequest request) {
  const bool is_due = context_.get_time() >= next_poll_time_;
  if (is_due) next_poll_time_ = context_.get_time() + context_.get_settings().heartbeat_interval;
  timer_.schedule_by(next_poll_time_);
  if (!is_due) return;
  request.set_token(token_);
  request.set_needs_history(!vmesh::has_quorum(
      get_membership(), [&](const NodeId& id) { return history_sources_.contains(id); }));
  pb::LogMessage body;
  *body.mutable_tail_request() = std::move(request);
  log::send_to_replicas(context_, {channel_id_, kFrameLog}, body);
}

bool TailWatcher::handle_reply(const NodeId& source, const pb::TailReply& reply) {
  if (!is_own_reply(reply)) return false;
  if (!reply.history().empty()) history_sources_.insert(source);
  if (reply.tail().epoch() > tail_.epoch() && reply.lease_live()) {
    // The other replies may describe the vacancy before this epoch.
    for (auto& [replica, earlier] : replies_) earlier.is_lease_live = true;
  }
  replies_[source] = {context_.get_time(),
                      reply.lease_live(),
                      reply.has_waiting_publisher(),
                      reply.has_same_bitstream(),
                      reply.refuses_waiting(),
                      std::chrono::milliseconds(reply.frame_age_ms()),
                      reply.has_backlog(),
                      reply.has_successor(),
                      log::get_main_session_id(reply.tail().state().frames())};
  if (reply.has_connection_age_ms()) {
    replies_[source].connect_time =
        context_.get_time() - std::chrono::milliseconds(reply.connection_age_ms());
  }
  if (log::get_position(reply.tail()) <= log::get_position(tail_)) return false;
  const auto get_last_frame = [](const pb::LogSummary& tail) {
    return std::pair(tail.state().frames().session_id(), tail.state().frames().next_frame_index());
  };
  return get_last_frame(std::exchange(tail_, reply.tail())) != get_last_frame(reply.tail());
}

const pb::Membership& TailWatcher::get_membership() const {
  return context_.get_directory().find_channel(channel_id_)->membership();
}

const TailWatcher::Reply* TailWatcher::find_reply(const NodeId& replica) const {
  const auto entry = replies_.find(replica);
  const bool is_recent = entry != replies_.end() && context_.get_time() - entry->second.time <
                                                        context_.get_settings().lease_duration / 2;
  return is_recent ? &entry->second : nullptr;
}

bool TailWatcher::has_quorum() const {
  return vmesh::has_quorum(get_membership(),
                           [&](const NodeId& id) { return find_reply(id) != nullptr; });
}

bool TailWatcher::is_lease_vacant() const {
  return vmesh::has_quorum(get_membership(), [&](const NodeId& id) {
    return find_reply(id) != nullptr && !find_reply(id)->is_lease_live;
  });
}

bool TailWatcher::is_waiting_refused() const {
  return vmesh::has_quorum(get_membership(), [&](const NodeId& id) {
    return find_reply(id) != nullptr && find_reply(id)->refuses_waiting;
  });
}

bool TailWatcher::is_silent_for(Duration duration) const {
  return vmesh::has_quorum(get_membership(), [&](const NodeId& id) {
    return find_reply(id) != nullptr && find_reply(id)->frame_age >= duration;
  });
}

// A replica that has caught up late reports too late a time, but a quorum has one that has not.
bool TailWatcher::has_connected_after(MonotonicTime time) const {
  std::optional<MonotonicTime> connect_time;
  for (const auto& [replica, reply] : replies_) {
    if (reply.main_session_id == log::get_main_session_id(tail_.state().frames()))
      connect_time = std::min(connect_time.value_or(reply.connect_time), reply.connect_time);
  }
  return connect_time > time;
}

bool TailWatcher::has_reply_with(bool Reply::*flag) const {
  return std::ranges::any_of(get_members(get_membership()), [&](const NodeId& id) {
    return find_reply(id) != nullptr && find_reply(id)->*flag;
  });
}

}  // namespace vmesh::ingest
