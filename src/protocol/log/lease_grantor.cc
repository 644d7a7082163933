#include "log/lease_grantor.h"

#include <algorithm>

#include "core/cause.h"
#include "log/sessions.h"
#include "runtime/congestion.h"

namespace vmesh::log {

pb::LeaseReply::Result LeaseGrantor::check_eligibility(const NodeId& source,
                                                       const pb::LeaseRequest& request,
                                                       const RecordLog& records) const {
  // A holder_token of 0 means that the holder's token is unknown, and must match no request.
  if (request.token() == 0) return pb::LeaseReply::RESULT_HELD;
  if (request.token() == fence_.holder_token()) return pb::LeaseReply::RESULT_AVAILABLE;
  bool preempts = false;
  if (request.claim().has_max_tail()) {
    const Position max_tail = get_position(request.claim().max_tail());
    if (records.get_tail() > max_tail) return pb::LeaseReply::RESULT_STALE_CLAIM;
    preempts = get_promised_epoch() <= max_tail.epoch;  // A later holder may be about to append.
  } else if (request.has_claim()) {
    for (const pb::SessionClaim& claim : fence_.claims()) {
      if (claim.session_id() == request.claim().session_id() &&
          claim.attempt() >= request.claim().attempt()) {
        return pb::LeaseReply::RESULT_STALE_CLAIM;
      }
    }
    preempts = !find_session_end(records.summarize(records.get_tail().index),
                                 request.claim().session_id());
  } else {
    // A primary replaces its own lease when a failed candidate has fenced one of its replicas.
    preempts = source == fence_.holder() && records.get_base().summary().state().has_checkpoint();
  }
  return preempts || request.has_quorum() || context_.get_time() >= get_offer_time(source)
             ? pb::LeaseReply::RESULT_AVAILABLE
             : pb::LeaseReply::RESULT_HELD;
}

// A probe that resumes the session of a silent holder asks for the epoch after the tail's. Every
// successor has at least that epoch, so a grant at one cut-off replica deposes none of them.
Epoch LeaseGrantor::get_requested_epoch(const pb::LeaseRequest& request,
                                        const RecordLog& records) const {
  if (request.epoch() != 0 || !request.has_claim()) return request.epoch();
  const Position tail = records.get_tail();
  const pb::FrameState& state = records.get_state(tail.index).frames();
  const bool resumes = state.open() && state.session_id() == request.claim().session_id();
  const bool is_granted_at_once = request.token() == fence_.holder_token()
                                      ? get_promised_epoch() == tail.epoch + 1
                                      : get_promised_epoch() == tail.epoch && is_overdue();
  return resumes && is_granted_at_once ? tail.epoch + 1 : 0;
}

pb::LeaseReply LeaseGrantor::handle_request(const NodeId& source, const pb::LeaseRequest& request,
                                            const RecordLog& records, bool is_refused) {
  pb::LeaseReply reply = create_vacancy_notice(source);
  reply.set_token(request.token());
  const bool has_new_attempt = request.has_claim() && !request.claim().has_max_tail();
  if (has_new_attempt) {
    if (const auto end = find_session_end(records.summarize(records.get_commit_index()),
                                          request.claim().session_id())) {
      reply.set_result(pb::LeaseReply::RESULT_SESSION_CLOSED);
      reply.set_final_frame_index(*end);
      return reply;
    }
  }
  reply.set_result(is_refused ? pb::LeaseReply::RESULT_SATURATED
                              : check_eligibility(source, request, records));
  if (reply.result() != pb::LeaseReply::RESULT_AVAILABLE) return reply;

  const Epoch epoch = get_requested_epoch(request, records);
  if (epoch > get_promised_epoch()) {
    begin_epoch(epoch, source, request.token());
    if (has_new_attempt) record_claim(request.claim());
  }
  if (epoch != 0 && request.token() == fence_.holder_token() &&
      renew(epoch, context_.get_time() + context_.get_link(source).processing_delay)) {
    reply.set_result(pb::LeaseReply::RESULT_GRANTED);
    reply.set_promised_epoch(epoch);
  }
  return reply;
}

void LeaseGrantor::handle_release(const NodeId& source, const pb::LeaseRelease& release,
                                  bool is_withdrawal) {
  if (release.epoch() != get_promised_epoch() || source != fence_.holder() || release_) return;
  if (fence_.holder_token() != 0 && release.token() != fence_.holder_token()) return;
  release_ = release;
  is_withdrawn_ = is_withdrawal;
  if (!is_withdrawal) update_holder_time();
  expiry_time_ = std::min(expiry_time_, context_.get_time());
}

void LeaseGrantor::begin_epoch(Epoch epoch, const NodeId& holder, std::uint64_t token) {
  fence_.set_promised_epoch(epoch);
  fence_.set_holder(holder);
  fence_.set_holder_token(token);
  fence_changed_ = true;
  release_.reset();
  is_withdrawn_ = false;
  stall_time_.reset();
  grant_time_ = context_.get_time();
  lapse_time_ = kDistantPast;
  assume_renewed();
}

void LeaseGrantor::observe_epoch(Epoch epoch, const NodeId& holder) {
  // At an equal epoch, this replica may have granted a candidate that lost to `holder`, even one
  // on the same node.
  if (epoch > get_promised_epoch() || (epoch == get_promised_epoch() && !holder.empty() &&
                                       (holder != fence_.holder() || is_withdrawn_))) {
    begin_epoch(epoch, holder, 0);
  }
}

void LeaseGrantor::merge_fence(const pb::Fence& fence) {
  // An outdated incarnation may have granted an epoch a second time. Repeating that grant under
  // the new incarnation would make it count.
  fence_changed_ |= fence_.holder_token() != 0;
  fence_.clear_holder_token();
  if (fence.promised_epoch() > get_promised_epoch()) {
    begin_epoch(fence.promised_epoch(), fence.holder(), 0);
  }
  for (const pb::SessionClaim& claim : fence.claims()) record_claim(claim);
}

void LeaseGrantor::record_claim(const pb::SessionClaim& claim) {
  auto& claims = *fence_.mutable_claims();
  const auto known = std::ranges::find(claims, claim.session_id(), &pb::SessionClaim::session_id);
  if (known != claims.end()) {
    if (known->attempt() >= claim.attempt()) return;
    claims.erase(known);
  } else if (claims.size() >= kRememberedSessionCount) {
    claims.DeleteSubrange(0, 1);
  }
  *claims.Add() = claim;
  fence_changed_ = true;
}

bool LeaseGrantor::renew(Epoch epoch, MonotonicTime renewal_time) {
  if (epoch != get_promised_epoch() || stall_time_) return false;
  // The holder's own release has its epoch. After mark_off_air, the other replicas may have kept
  // the holder in place for the next broadcast.
  if (release_ && release_->epoch() != 0) return false;
  release_.reset();
  update_holder_time();
  expiry_time_ = std::max(expiry_time_, renewal_time + context_.get_settings().lease_duration);
  return true;
}

// After an outage, the holder's queued messages arrive at once. They do not show that it works.
void LeaseGrantor::update_holder_time() {
  const MonotonicTime now = context_.get_time();
  if (holder_time_ && now > expiry_time_) lapse_time_ = now;
  if (lapse_time_ + context_.get_settings().lease_duration <= now) holder_time_ = now;
}

void LeaseGrantor::assume_renewed() {
  if (release_) return;
  expiry_time_ = context_.get_time();
  if (!fence_.holder().empty() || grant_time_ != kDistantPast) {
    expiry_time_ += context_.get_settings().lease_duration;
  }
}

void LeaseGrantor::mark_off_air() {
  if (is_live() || is_unassigned()) return;
  const Epoch released_epoch = release_ ? release_->epoch() : 0;
  release_.emplace().set_cause(pb::CAUSE_OFF_AIR);
  release_->set_epoch(released_epoch);
}

void LeaseGrantor::set_stalled(bool stalled) {
  if (!stalled) {
    stall_time_.reset();
  } else if (!stall_time_) {
    stall_time_ = context_.get_time();
  }
}

MonotonicTime LeaseGrantor::get_vacancy_time() const {
  MonotonicTime time = expiry_time_;
  // The renewal may be in a queue that has grown since the last one. A new lease needs no lookup.
  if (!release_ && !fence_.holder().empty() &&
      context_.get_time() >= time - context_.get_settings().lease_duration / 2) {
    time += get_congestion_grace(get_replica_congestion(context_.get_link(fence_.holder())));
  }
  return std::min(time, stall_time_.value_or(time));
}

bool LeaseGrantor::is_unassigned() const {
  return fence_.holder().empty() || (release_ && release_->cause() == pb::CAUSE_OFF_AIR);
}

MonotonicTime LeaseGrantor::get_overdue_time() const {
  return get_vacancy_time() - context_.get_settings().lease_duration / 2;
}

MonotonicTime LeaseGrantor::get_offer_time(const NodeId& candidate) const {
  // The bound keeps an outdated estimate from shortening the lease by much.
  return get_vacancy_time() - std::min(context_.get_link(candidate).round_trip,
                                       context_.get_settings().heartbeat_interval);
}

std::vector<NodeId> LeaseGrantor::rank_candidates(const pb::RenditionConfig& rendition) const {
  std::vector<NodeId> candidates(rendition.candidates().begin(), rendition.candidates().end());
  const auto get_rank = [&](const NodeId& node_id) {
    if (release_ && node_id == release_->successor()) return 0;
    if (node_id != fence_.holder()) return 1;
    return is_unassigned() ? 0 : 2;
  };
  std::ranges::stable_sort(candidates, {}, get_rank);
  std::span<NodeId> standbys = candidates;
  if (!is_unassigned()) {
    standbys = {std::ranges::lower_bound(candidates, 1, {}, get_rank),
                std::ranges::upper_bound(candidates, 1, {}, get_rank)};
    ranking_.sort_standbys(standbys, context_.get_time());
  }
  ranking_.sort_by_shortage(standbys, context_.get_time());
  return candidates;
}

pb::LeaseReply LeaseGrantor::create_vacancy_notice(const NodeId& candidate) const {
  pb::LeaseReply notice;
  notice.set_result(pb::LeaseReply::RESULT_AVAILABLE);
  notice.set_promised_epoch(get_promised_epoch());
  if (context_.get_time() < get_offer_time(candidate)) {
    notice.set_vacancy_cause(pb::CAUSE_PREEMPTED);
  } else if (stall_time_ && *stall_time_ <= expiry_time_ && !is_unassigned()) {
    notice.set_vacancy_cause(pb::CAUSE_NO_PROGRESS);
  } else if (release_) {
    notice.set_vacancy_cause(release_->cause());
    notice.set_move_penalty_ms(release_->move_penalty_ms());
  } else {
    notice.set_vacancy_cause(fence_.holder().empty() ? pb::CAUSE_FIRST_LEASE
                                                     : pb::CAUSE_LEASE_EXPIRED);
  }
  if (holder_time_ && is_failover_cause(notice.vacancy_cause())) {
    notice.set_vacancy_age_ms((context_.get_time() - *holder_time_) / 1ms);
  }
  return notice;
}

}  // namespace vmesh::log
