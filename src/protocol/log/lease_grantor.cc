#include "log/lease_grantor.h"

#include <algorithm>

#include "log/sessions.h"

namespace vmesh::log {
namespace {

// Exceeds a notice plus a request at a 100 ms round trip, so that standbys rarely compete.
constexpr Duration kRankDelay = 150ms;
// Nothing waits for a log's first lease, so its placed primary has longer to learn the channel.
constexpr Duration kInitialRankDelay = 1s;
constexpr Duration kNoticeInterval = 20ms;
// A lease that is vacant for this long has no reachable standby or no quorum.
constexpr Duration kLongVacancy = 3s;
constexpr Duration kLongVacancyNoticeInterval = 100ms;
// A heartbeat delay that grows by less than the inverse of this counts as clock drift.
constexpr int kDriftDivisor = 10;

}  // namespace

pb::LeaseReply::Result LeaseGrantor::check_eligibility(const NodeId& source,
                                                       const pb::LeaseRequest& request,
                                                       const RecordLog& records) const {
  // A holder_token of 0 means that the holder's token is unknown, and must match no request.
  if (request.token() == 0) return pb::LeaseReply::RESULT_HELD;
  if (request.token() == fence_.holder_token()) return pb::LeaseReply::RESULT_AVAILABLE;
  bool preempts = false;
  if (request.has_claim()) {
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
  return preempts || !is_live() ? pb::LeaseReply::RESULT_AVAILABLE : pb::LeaseReply::RESULT_HELD;
}

pb::LeaseReply LeaseGrantor::handle_request(const NodeId& source, const pb::LeaseRequest& request,
                                            const RecordLog& records) {
  pb::LeaseReply reply = create_vacancy_notice();
  reply.set_token(request.token());
  if (request.has_claim()) {
    if (const auto end = find_session_end(records.summarize(records.get_commit_index()),
                                          request.claim().session_id())) {
      reply.set_result(pb::LeaseReply::RESULT_SESSION_CLOSED);
      reply.set_final_frame_index(*end);
      return reply;
    }
  }
  reply.set_result(check_eligibility(source, request, records));
  if (reply.result() != pb::LeaseReply::RESULT_AVAILABLE) return reply;

  if (request.epoch() > get_promised_epoch()) {
    begin_epoch(request.epoch(), source, request.token());
    if (request.has_claim()) record_claim(request.claim());
  }
  if (request.epoch() != 0 && request.token() == fence_.holder_token() && renew(request.epoch())) {
    reply.set_result(pb::LeaseReply::RESULT_GRANTED);
    reply.set_promised_epoch(request.epoch());
  }
  return reply;
}

bool LeaseGrantor::handle_release(const NodeId& source, const pb::LeaseRelease& release) {
  if (release.epoch() != get_promised_epoch() || source != fence_.holder() || release_)
    return false;
  if (fence_.holder_token() != 0 && release.token() != fence_.holder_token()) return false;
  release_ = release;
  expiry_time_ = std::min(expiry_time_, context_.get_time());
  return true;
}

void LeaseGrantor::begin_epoch(Epoch epoch, const NodeId& holder, std::uint64_t token) {
  fence_.set_promised_epoch(epoch);
  fence_.set_holder(holder);
  fence_.set_holder_token(token);
  fence_changed_ = true;
  release_.reset();
  stall_time_.reset();
  clock_offset_.reset();
  grant_time_ = context_.get_time();
  assume_renewed();
}

void LeaseGrantor::observe_epoch(Epoch epoch, const NodeId& holder) {
  // At an equal epoch, this replica may have granted a candidate that lost to `holder`.
  if (epoch > get_promised_epoch() ||
      (epoch == get_promised_epoch() && !holder.empty() && holder != fence_.holder())) {
    begin_epoch(epoch, holder, 0);
  }
}

void LeaseGrantor::merge_fence(const pb::Fence& fence) {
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

bool LeaseGrantor::renew(Epoch epoch) {
  if (epoch != get_promised_epoch() || release_ || stall_time_) return false;
  assume_renewed();
  return true;
}

bool LeaseGrantor::renew(Epoch epoch, MonotonicTime send_time) {
  const MonotonicTime previous_expiry_time = expiry_time_;
  if (!renew(epoch)) return false;
  const MonotonicTime now = context_.get_time();
  const Duration offset = now - send_time;
  const Duration max_drift = (now - std::exchange(heartbeat_time_, now)) / kDriftDivisor;
  clock_offset_ = clock_offset_ ? std::min(offset, *clock_offset_ + max_drift) : offset;
  // The holder counts from send_time, so its lease still ends first.
  expiry_time_ = std::max(previous_expiry_time, expiry_time_ - (offset - *clock_offset_));
  return true;
}

void LeaseGrantor::assume_renewed() {
  if (release_) return;
  expiry_time_ = context_.get_time();
  if (!fence_.holder().empty() || grant_time_ != kDistantPast) {
    expiry_time_ += context_.get_settings().lease_duration;
  }
}

void LeaseGrantor::set_stalled(bool stalled) {
  if (!stalled) {
    stall_time_.reset();
  } else if (!stall_time_) {
    stall_time_ = context_.get_time();
  }
}

MonotonicTime LeaseGrantor::get_vacancy_time() const {
  return std::min(expiry_time_, stall_time_.value_or(expiry_time_));
}

std::vector<NodeId> LeaseGrantor::take_due_standbys(const pb::RenditionConfig& rendition) {
  const Duration vacancy = context_.get_time() - get_vacancy_time();
  const Duration interval = vacancy < kLongVacancy ? kNoticeInterval : kLongVacancyNoticeInterval;
  if (is_live() || !notice_throttle_.try_acquire(context_.get_time(), interval)) return {};

  std::vector<NodeId> standbys(rendition.candidates().begin(), rendition.candidates().end());
  std::ranges::stable_sort(standbys, {}, [&](const NodeId& node_id) {
    if (release_ && node_id == release_->successor()) return 0;
    return node_id == fence_.holder() ? 2 : 1;
  });
  const Duration rank_delay = fence_.holder().empty() ? kInitialRankDelay : kRankDelay;
  standbys.resize(std::min<std::size_t>(standbys.size(), 1 + vacancy / rank_delay));
  return standbys;
}

pb::LeaseReply LeaseGrantor::create_vacancy_notice() const {
  pb::LeaseReply notice;
  notice.set_result(pb::LeaseReply::RESULT_AVAILABLE);
  notice.set_promised_epoch(get_promised_epoch());
  if (is_live()) {
    notice.set_vacancy_cause("preempted");
  } else if (stall_time_ && *stall_time_ <= expiry_time_) {
    notice.set_vacancy_cause("no_progress");
  } else if (release_) {
    notice.set_vacancy_cause(release_->cause());
  } else {
    notice.set_vacancy_cause(fence_.holder().empty() ? "first_lease" : "lease_expired");
  }
  return notice;
}

}  // namespace vmesh::log
