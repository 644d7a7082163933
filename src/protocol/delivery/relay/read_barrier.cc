#include "delivery/relay/read_barrier.h"

#include <algorithm>

#include "core/channel.h"
#include "log/incarnations.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kPacingInterval = 20ms;
constexpr Duration kProbeDelay = 100ms;
constexpr Duration kRetryInterval = 250ms;
// Responsive relays are usually waiting for a commit, and bypassing them at once would send every
// edge of a hot channel to the replicas.
constexpr Duration kBypassDelay = 750ms;

}  // namespace

ReadBarrier::Ticket ReadBarrier::issue_ticket() {
  issued_number_ = started_number_ + 1;
  pursue_tickets();
  return issued_number_;
}

ReadBarrier::Ticket ReadBarrier::issue_early_ticket() {
  issued_number_ = started_number_ + 1;
  send_due_requests();
  return issued_number_;
}

void ReadBarrier::pursue_tickets() {
  pursued_number_ = issued_number_;
  issue_time_ = context_.get_time();
  send_due_requests();
}

bool ReadBarrier::is_outstanding(std::uint64_t token) const {
  return std::any_of(barriers_.begin(), barriers_.end(),
                     [&](const Barrier& barrier) { return barrier.token == token; });
}

bool ReadBarrier::is_waiting() const {
  return pursued_number_ > confirmed_number_ && context_.get_time() - issue_time_ < kTimeout;
}

void ReadBarrier::handle_reply(const NodeId& source, const pb::Message& message,
                               const pb::Membership& membership) {
  const pb::BarrierReply& reply = message.delivery().barrier_reply();
  const auto barrier = std::find_if(barriers_.begin(), barriers_.end(), [&](const Barrier& entry) {
    return entry.token == reply.token();
  });
  if (barrier == barriers_.end()) return;
  if (reply.from_origin()) {
    barrier->votes[source] = {message.membership_number(),
                              log::get_incarnation(reply.incarnations(), source)};
    log::merge_incarnations(barrier->incarnations, reply.incarnations());
    // A superseded incarnation may lack segments that its successor helped to save.
    const auto has_answered = [&](const NodeId& node_id) {
      const auto vote = barrier->votes.find(node_id);
      return vote != barrier->votes.end() &&
             vote->second.membership_number == membership.number() &&
             vote->second.incarnation == log::get_incarnation(barrier->incarnations, node_id);
    };
    if (!has_quorum(membership, has_answered)) return;
  }
  confirmed_number_ = barrier->number;
  confirmed_floor_ = barrier->retention_floor;
  barriers_.erase(barriers_.begin(), std::next(barrier));
}

void ReadBarrier::send_due_requests() {
  const MonotonicTime now = context_.get_time();
  while (!barriers_.empty() && now - barriers_.front().start_time >= kTimeout) {
    barriers_.pop_front();
  }
  if (!is_waiting() && !has_deferred_barrier()) return;
  const Duration interval = has_deferred_barrier() ? kPacingInterval : kRetryInterval;
  if (now - start_time_ >= interval * upstream_.get_backoff_factor()) start_barrier();
  if (is_waiting() && !barriers_.empty() && now - barriers_.front().start_time >= kProbeDelay) {
    for (const Upstream::Link& link : upstream_.get_links()) upstream_.probe_link(link.token);
  }
}

void ReadBarrier::start_barrier() {
  start_time_ = context_.get_time();
  barriers_.push_back(
      {++started_number_, context_.generate_token(), start_time_, retention_floor_});
  const Duration age = start_time_ - barriers_.front().start_time;
  const bool bypass = upstream_.is_using_fallback() ||
                      (is_waiting() && age >= kBypassDelay * upstream_.get_backoff_factor());
  pb::DeliveryMessage request;
  request.set_retention_floor(retention_floor_);
  request.mutable_barrier_request()->set_token(barriers_.back().token);
  request.mutable_barrier_request()->set_next_log_index(upstream_.get_next_log_index());
  for (const Upstream::Link& link : upstream_.get_links()) {
    const Source::Role role = link.source.role;
    if (role == Source::Role::kRegular || (role == Source::Role::kFallback && bypass)) {
      upstream_.send_request(link, request);
    }
  }
}

}  // namespace vmesh::delivery
