#include "log/candidate.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/channel.h"
#include "core/channel_settings.h"
#include "log/incarnations.h"
#include "log/link_delay.h"

namespace vmesh::log {
void send_to_replicas(Context& context, LogId log_id, const pb::LogMessage& body) {
  const pb::ChannelConfig* config = context.get_directory().find_channel(log_id.channel_id);
  if (config == nullptr) return;
  pb::Message message = context.create_message(log_id);
  *message.mutable_log() = body;
  for (const NodeId& replica : get_members(config->membership())) {
    context.send(replica, message);
  }
}

Candidate::Candidate(Context& context, LogId log_id, std::optional<pb::SessionClaim> claim,
                     std::uint32_t fps)
    : context_(context),
      log_id_(log_id),
      claim_(std::move(claim)),
      fps_(fps),
      token_(context.generate_token()) {}

const pb::Membership& Candidate::get_membership() const {
  return context_.get_directory().find_channel(log_id_.channel_id)->membership();
}

void Candidate::probe_until(MonotonicTime deadline) {
  probe_start_time_ = context_.get_time();
  probe_deadline_ = deadline;
  send_request();
}

const Candidate::Reply* Candidate::find_reply(const NodeId& replica,
                                              pb::LeaseReply::Result result) const {
  const auto entry = replies_.find(replica);
  const bool matches = entry != replies_.end() && entry->second.reply.result() == result &&
                       entry->second.membership_number == get_membership().number();
  return matches ? &entry->second : nullptr;
}

std::optional<Grant> Candidate::handle_reply(const NodeId& source, const pb::Message& message) {
  const pb::LeaseReply& reply = message.log().lease_reply();
  if (reply.token() != token_ && (reply.token() != 0 || request_)) return std::nullopt;
  highest_epoch_ = std::max<Epoch>(highest_epoch_, reply.promised_epoch());
  merge_incarnations(incarnations_, reply.incarnations());
  if (reply.result() == pb::LeaseReply::RESULT_SESSION_CLOSED) {
    session_end_ = reply.final_frame_index();
  }
  const bool granted = reply.result() == pb::LeaseReply::RESULT_GRANTED;
  if (granted && claim_ && !request_ && reply.promised_epoch() > withdrawn_epoch_ &&
      reply.promised_epoch() == highest_epoch_) {
    begin_request(highest_epoch_, reply, probe_start_time_);
  }
  if (request_ && !granted) {
    // An answer to an earlier probe is no refusal.
    request_->refused |= reply.result() != pb::LeaseReply::RESULT_AVAILABLE ||
                         reply.promised_epoch() >= request_->epoch;
    schedule_timeout();
    if (find_reply(source, pb::LeaseReply::RESULT_GRANTED) != nullptr) return std::nullopt;
  }
  if (granted && (!request_ || reply.promised_epoch() != request_->epoch)) return std::nullopt;
  replies_[source] = {reply, message.membership_number(), context_.get_time()};
  if (request_) return collect_grant();

  if (has_quorum(get_membership(), [&](const NodeId& replica) {
        const Reply* notice = find_reply(replica, pb::LeaseReply::RESULT_AVAILABLE);
        return notice != nullptr &&
               context_.get_time() - notice->time < context_.get_settings().lease_duration / 2 +
                                                        context_.get_link(replica).get_load_delay();
      })) {
    begin_request(highest_epoch_ + 1, reply, context_.get_time());
  }
  return std::nullopt;
}

void Candidate::begin_request(Epoch epoch, const pb::LeaseReply& notice, MonotonicTime start_time) {
  // After a refusal, the other replicas get this long to complete a quorum. Each attempt adds a
  // random part of it again, so that two candidates do not retry together.
  const Duration refusal_timeout = 2 * get_resend_interval();
  const Duration jitter(context_.generate_token() % refusal_timeout.count());
  request_ = Request{epoch, start_time, refusal_timeout + jitter, notice.vacancy_cause(),
                     std::chrono::milliseconds(notice.move_penalty_ms())};
  if (notice.has_vacancy_age_ms()) {
    request_->holder_time =
        context_.get_time() - std::chrono::milliseconds(notice.vacancy_age_ms());
  }
  highest_epoch_ = epoch;
  context_.report(
      {.severity = Severity::kDebug, .name = "lease_requested", .log_id = log_id_, .epoch = epoch});
  replies_.clear();
  send_request();
}

Duration Candidate::get_resend_interval() const {
  return get_quorum_delay(context_, get_membership(), get_retry_interval);
}

const pb::LeaseReply* Candidate::find_grant(const NodeId& replica) const {
  const Reply* entry = find_reply(replica, pb::LeaseReply::RESULT_GRANTED);
  // A replica that has restarted since may have forgotten its grant.
  const bool current = entry != nullptr && get_incarnation(entry->reply.incarnations(), replica) ==
                                               get_incarnation(incarnations_, replica);
  return current ? &entry->reply : nullptr;
}

// Requires a grant of `replica`. False in the candidate's own cabinet.
bool Candidate::is_in_previous_cabinet(const NodeId& replica) const {
  const Directory& directory = context_.get_directory();
  const pb::NodeInfo* node = directory.find_node(replica);
  const pb::NodeInfo* holder =
      directory.find_node(find_grant(replica)->tail().epoch_start().holder());
  return node != nullptr && holder != nullptr && node->cabinet() == holder->cabinet() &&
         node->cabinet() != context_.get_settings().self.cabinet();
}

NodeId Candidate::select_tail_source(bool includes_previous_cabinet) const {
  NodeId source;
  for (const NodeId& replica : get_members(get_membership())) {
    const pb::LeaseReply* reply = find_grant(replica);
    if (reply == nullptr || (!includes_previous_cabinet && is_in_previous_cabinet(replica)))
      continue;
    if (source.empty() || get_position(reply->tail()) > get_position(find_grant(source)->tail())) {
      source = replica;
    }
  }
  return source;
}

// The tail of any quorum is valid. A quorum outside the previous holder's cabinet is preferred,
// because the fault that ended the lease may also delay a copy of records from that cabinet.
std::optional<Grant> Candidate::collect_grant() {
  const auto has_granted = [&](const NodeId& replica) { return find_grant(replica) != nullptr; };
  if (!has_quorum(get_membership(), has_granted)) return std::nullopt;
  NodeId source = select_tail_source(false);
  if (!has_quorum(get_membership(), [&](const NodeId& replica) {
        return has_granted(replica) && !is_in_previous_cabinet(replica);
      })) {
    const NodeId newest = select_tail_source(true);
    if (source.empty() ||
        get_position(find_grant(newest)->tail()) > get_position(find_grant(source)->tail())) {
      if (!request_->quorum_time) {
        request_->quorum_time = context_.get_time();
        send_request();
      }
      // The reply to a later request ends the wait.
      if (context_.get_time() - *request_->quorum_time < get_resend_interval()) return std::nullopt;
      source = newest;
    }
  }
  return Grant{.epoch = request_->epoch,
               .token = token_,
               .tail = find_grant(source)->tail(),
               .tail_source = source,
               .cause = request_->cause,
               .move_penalty = request_->move_penalty,
               .request_time = request_->start_time,
               .incarnations = incarnations_,
               .takeover_duration = request_->holder_time ? std::optional(context_.get_time() -
                                                                          *request_->holder_time)
                                                          : std::nullopt};
}

MonotonicTime Candidate::get_withdrawal_time() const {
  const Duration timeout =
      context_.get_settings().lease_duration + get_quorum_allowance(context_, get_membership());
  return request_->start_time + (request_->refused && !request_->quorum_time
                                     ? std::min(timeout, request_->refusal_timeout)
                                     : timeout);
}

void Candidate::schedule_timeout() {
  if (!request_ && !is_probing()) return;
  timer_.schedule(std::min(send_time_ + get_resend_interval(),
                           request_ ? get_withdrawal_time() : probe_deadline_));
}

void Candidate::handle_timeout() {
  const MonotonicTime now = context_.get_time();
  if (request_ && now >= get_withdrawal_time()) withdraw();
  if ((request_ || is_probing()) && now >= send_time_ + get_resend_interval()) send_request();
  schedule_timeout();
  if (const std::function<void()> listener = listener_) listener();
}

void Candidate::send_request() {
  pb::LogMessage body;
  pb::LeaseRequest& request = *body.mutable_lease_request();
  request.set_epoch(request_ ? request_->epoch : Epoch{});
  request.set_token(token_);
  request.set_has_quorum(request_ && request_->quorum_time);
  if (claim_) {
    *request.mutable_claim() = *claim_;
    request.set_fps(fps_);
    request.set_is_saturated(context_.refuses_broadcast(
        get_priority_rank(context_.get_directory().find_channel(log_id_.channel_id)->priority())));
  }
  send_to_replicas(context_, log_id_, body);
  send_time_ = context_.get_time();
  schedule_timeout();
}

void Candidate::withdraw() {
  if (!request_) return;
  pb::LogMessage body;
  body.mutable_lease_release()->set_epoch(request_->epoch);
  body.mutable_lease_release()->set_token(token_);
  body.mutable_lease_release()->set_cause(request_->cause);
  body.mutable_lease_release()->set_move_penalty_ms(request_->move_penalty / 1ms);
  send_to_replicas(context_, log_id_, body);
  withdrawn_epoch_ = request_->epoch;
  request_.reset();
  // The refusals still explain why there is no quorum.
  std::erase_if(replies_, [](const auto& entry) {
    const pb::LeaseReply::Result result = entry.second.reply.result();
    return result == pb::LeaseReply::RESULT_GRANTED || result == pb::LeaseReply::RESULT_AVAILABLE;
  });
}

bool Candidate::is_refused(pb::LeaseReply::Result result) const {
  return !has_quorum(get_membership(), [&](const NodeId& replica) {
    const auto entry = replies_.find(replica);
    return entry == replies_.end() || entry->second.reply.result() != result;
  });
}

bool Candidate::is_quorum_full() const {
  return is_refused(pb::LeaseReply::RESULT_DISK_UNAVAILABLE);
}

std::string Candidate::describe_replies() const {
  std::vector<std::string> parts;
  for (const NodeId& replica : get_members(get_membership())) {
    const auto entry = replies_.find(replica);
    parts.push_back(fmt::format("{}={}", replica,
                                entry == replies_.end()
                                    ? "NO_REPLY"
                                    : pb::LeaseReply::Result_Name(entry->second.reply.result())));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace vmesh::log
