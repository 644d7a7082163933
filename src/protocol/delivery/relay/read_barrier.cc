#include "delivery/relay/read_barrier.h"

#include <algorithm>

#include "core/channel.h"
#include "log/incarnations.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kPacingInterval = 20ms;
// Barriers that take longer than this are spaced by half of the excess, so that about two are
// outstanding. Three tiers of the longest interval must still fit into ReadBarrier::kTimeout.
constexpr Duration kUnloadedDuration = 100ms;
constexpr Duration kMaxPacingInterval = 400ms;
// Polling viewers get the pacing interval for about a second, and then this rate.
constexpr double kBarrierBurstCount = 50;
constexpr double kViewerBarriersPerSecond = 10;
constexpr double kPeerBarriersPerSecond = 16;  // Likewise, for those of peers.
// Routine polls arrive in batches, from several threads.
constexpr Duration kGatherDelay = 2ms;
constexpr Duration kGatherSlack = 1ms;
// In a steady flow of barriers, the next one makes up for a lost one as soon as a repetition would.
constexpr Duration kMaxSteadyInterval = 220ms;
constexpr int kMinSteadyStartCount = 4;
// A barrier is overdue after twice the mean duration, within these bounds.
constexpr Duration kMinOverdueDelay = 100ms;
constexpr Duration kMaxOverdueDelay = 1500ms;
constexpr Duration kRetryInterval = 250ms;
// The delays of an early barrier after the last segment. Any segment may be short, so they are only
// long enough for one barrier to serve a ladder's reloads, and those of the levels below.
constexpr Duration kLeafStartDelay = 100ms;
constexpr Duration kRootStartDelay = 250ms;
constexpr Duration kLevelStartStep = 50ms;
constexpr Duration kEarlyStartSlack = 5ms;
// Reloads that have missed that barrier share another, this much later.
constexpr Duration kSecondStartDelay = 300ms;

}  // namespace

ReadBarrier::ReadBarrier(Context& context, UpdateTimer& timer, Upstream& upstream,
                         LogNumber log_count)
    : context_(context),
      timer_(timer),
      upstream_(upstream),
      renditions_(log_count),
      viewer_barriers_(kBarrierBurstCount, kViewerBarriersPerSecond),
      peer_barriers_(kBarrierBurstCount, kPeerBarriersPerSecond) {}

ReadBarrier::Ticket ReadBarrier::issue_ticket(LogNumber number, Requester requester,
                                              bool is_routine) {
  Rendition& rendition = renditions_[number];
  const bool is_peer = requester == Requester::kPeer;
  if (rendition.pursued_number <= started_number_ || (is_peer && !has_peer_ticket_)) {
    timer_.request_update();
  }
  has_peer_ticket_ |= is_peer;
  if (std::exchange(is_routine_, is_routine_ && is_routine) && !is_routine) timer_.request_update();
  first_ticket_time_ = std::min(first_ticket_time_, context_.get_time());
  rendition.pursuit_time = context_.get_time();
  return rendition.pursued_number = rendition.issued_number = started_number_ + 1;
}

ReadBarrier::Ticket ReadBarrier::issue_early_ticket(LogNumber number, MonotonicTime advance_time,
                                                    Duration interval, bool has_children) {
  const Duration delay = has_children
                             ? std::max(kLeafStartDelay + kLevelStartStep,
                                        kRootStartDelay - kLevelStartStep * upstream_.get_depth())
                             : kLeafStartDelay;
  const auto get_time = [&](Duration offset) {
    return advance_time + std::min(offset, interval / 3);
  };
  const MonotonicTime start_time =
      get_time(start_time_ < get_time(delay) ? delay : delay + kSecondStartDelay);
  if (start_time < early_start_time_) {
    early_start_time_ = start_time;
    timer_.request_update();
  }
  early_reply_time_ = std::max(early_reply_time_, get_time(kRootStartDelay + kSecondStartDelay));
  return renditions_[number].issued_number = started_number_ + 1;
}

void ReadBarrier::pursue_tickets(LogNumber number) {
  Rendition& rendition = renditions_[number];
  if (rendition.pursued_number < rendition.issued_number || !is_waiting(number)) {
    has_peer_ticket_ = true;  // A blocked reload has waited long enough.
    is_routine_ = false;
    timer_.request_update();
  }
  rendition.pursued_number = rendition.issued_number;
  rendition.pursuit_time = context_.get_time();
}

bool ReadBarrier::is_waiting(LogNumber number) const {
  const Rendition& rendition = renditions_[number];
  return rendition.pursued_number > rendition.confirmed_number &&
         context_.get_time() - rendition.pursuit_time < kTimeout;
}

void ReadBarrier::reset_rendition(LogNumber number) {
  renditions_[number] = {};
  remove_renditions(get_log_bit(number), started_number_);
}

void ReadBarrier::handle_reply(const NodeId& source, const pb::Message& message, LogMask mask) {
  const pb::BarrierReply& reply = message.delivery().barrier_reply();
  const auto barrier = std::ranges::find(barriers_, reply.token(), &Barrier::token);
  if (barrier == barriers_.end()) return;
  const LogMask confirmed_mask =
      barrier->mask & (reply.from_origin() ? add_vote(*barrier, source, message, mask) : mask);
  if (confirmed_mask == 0) return;
  confirmation_time_ = context_.get_time();
  for (const LogNumber number : LogNumbers(confirmed_mask)) {
    renditions_[number].confirmed_number = barrier->number;
    renditions_[number].confirmed_floor = barrier->retention_floors[number];
  }
  // Later confirmations have waited for a commit.
  if (!std::exchange(barrier->is_answered, true) && !barrier->is_early) {
    mean_duration_ += (context_.get_time() - barrier->start_time - mean_duration_) / 4;
  }
  changed_mask_ |= confirmed_mask;
  remove_renditions(confirmed_mask, barrier->number);
}

void ReadBarrier::send_due_requests(bool has_new_source) {
  const MonotonicTime now = context_.get_time();
  while (!barriers_.empty() && now - barriers_.front().start_time >= kTimeout) {
    barriers_.pop_front();
  }
  LogMask outstanding_mask = 0;
  LogMask overdue_mask = 0;
  LogMask unrepeated_mask = 0;
  for (const Barrier& barrier : barriers_) {
    outstanding_mask |= barrier.mask;
    if (!has_new_source && !timer_.is_due(barrier.overdue_time)) continue;
    overdue_mask |= barrier.mask;
    if (barrier.is_early && !barrier.is_repeated) unrepeated_mask |= barrier.mask;
  }
  LogMask waiting_mask = 0;
  LogMask urgent_mask = 0;
  LogMask early_mask = 0;
  for (LogNumber number = kSourceLog; number < renditions_.size(); ++number) {
    Rendition& rendition = renditions_[number];
    const LogMask bit = get_log_bit(number);
    if (rendition.issued_number > rendition.sent_number) early_mask |= bit;
    if (rendition.pursued_number <= rendition.confirmed_number) continue;
    if (timer_.is_due(rendition.pursuit_time + kTimeout)) {
      rendition.pursued_number = 0;
      changed_mask_ |= bit;
      continue;
    }
    waiting_mask |= bit;
    if (rendition.pursued_number > rendition.urgent_number || (outstanding_mask & bit) == 0) {
      urgent_mask |= bit;
    }
  }
  const Duration retry_interval = std::max(apply_backoff(kRetryInterval), mean_duration_);
  const bool is_repeat_due =
      unrepeated_mask != 0 || ((overdue_mask & waiting_mask) != 0 &&
                               (has_new_source || timer_.is_due(repeat_time_ + retry_interval)));
  if (!is_repeat_due && !is_start_due(urgent_mask, early_mask)) return;
  start_barrier(urgent_mask | early_mask |
                    (is_repeat_due ? unrepeated_mask | (overdue_mask & waiting_mask) : 0),
                waiting_mask, is_repeat_due);
  // The barrier has changed the deadlines.
  std::ignore = timer_.is_due(barriers_.back().overdue_time);
  if (is_repeat_due) std::ignore = timer_.is_due(now + retry_interval);
}

LogMask ReadBarrier::add_vote(Barrier& barrier, const NodeId& source, const pb::Message& message,
                              LogMask mask) const {
  const pb::Incarnations& incarnations = message.delivery().barrier_reply().incarnations();
  Vote new_vote{message.membership_number(), log::get_incarnation(incarnations, source), mask};
  Vote& old_vote = barrier.votes[source];
  if (old_vote.membership_number == new_vote.membership_number &&
      old_vote.incarnation == new_vote.incarnation) {
    new_vote.mask |= old_vote.mask;
  }
  old_vote = new_vote;
  log::merge_incarnations(barrier.incarnations, incarnations);
  const pb::Membership& membership = upstream_.get_membership();
  LogMask quorum_mask = 0;
  for (const LogNumber number : LogNumbers(mask)) {
    // A superseded incarnation may lack segments that its successor helped to save.
    const auto has_answered = [&](const NodeId& node_id) {
      const auto vote = barrier.votes.find(node_id);
      return vote != barrier.votes.end() && contains_log(vote->second.mask, number) &&
             vote->second.membership_number == membership.number() &&
             vote->second.incarnation == log::get_incarnation(barrier.incarnations, node_id);
    };
    if (has_quorum(membership, has_answered)) quorum_mask |= get_log_bit(number);
  }
  return quorum_mask;
}

void ReadBarrier::remove_renditions(LogMask mask, Ticket last_number) {
  for (auto barrier = barriers_.begin();
       barrier != barriers_.end() && barrier->number <= last_number;) {
    barrier->mask &= ~mask;
    barrier = barrier->mask == 0 ? barriers_.erase(barrier) : std::next(barrier);
  }
}

// No link's estimate shows the queues further up the tree, but the barriers' own durations do.
// A takeover stalls only its own rendition, so the fastest of `mask` counts.
Duration ReadBarrier::estimate_duration(LogMask mask) const {
  for (const Barrier& barrier : barriers_) {
    if (barrier.is_early) continue;
    mask &= ~barrier.mask;
    if (mask == 0) return std::max(mean_duration_, start_time_ - barrier.start_time);
  }
  return mean_duration_;
}

// The link repairs a loss by itself, so a repetition under load would only add to the queues.
Duration ReadBarrier::apply_backoff(Duration delay) const {
  return std::max(delay * upstream_.get_backoff_factor(), delay + 3 * upstream_.get_load_delay());
}

bool ReadBarrier::is_start_due(LogMask urgent_mask, LogMask early_mask) {
  if ((urgent_mask | early_mask) == 0) return false;
  const Duration load_delay = std::max(
      upstream_.get_load_delay(), estimate_duration(urgent_mask | early_mask) - kUnloadedDuration);
  MonotonicTime time = start_time_ + std::max(kPacingInterval * upstream_.get_backoff_factor(),
                                              std::min(load_delay / 2, kMaxPacingInterval));
  if (urgent_mask != 0 && has_peer_ticket_) {
    if (!timer_.is_due(std::max(time, peer_barriers_.get_refill_time()))) return false;
    peer_barriers_.remove_tokens(1, context_.get_time());
    return true;
  }
  time = std::max(time, viewer_barriers_.get_refill_time());
  // Without an early ticket, an abandoned one is left.
  if (urgent_mask == 0 && early_start_time_ == MonotonicTime::max()) return false;
  if (urgent_mask != 0 && is_routine_ && first_ticket_time_ != MonotonicTime::max()) {
    if (!timer_.is_due(std::max(time, first_ticket_time_ + kGatherDelay), kGatherSlack)) {
      return false;
    }
  } else if (urgent_mask == 0 && early_start_time_ > time) {
    if (!timer_.is_due(early_start_time_, kEarlyStartSlack)) return false;
  } else if (!timer_.is_due(time)) {
    return false;
  }
  viewer_barriers_.remove_tokens(1, context_.get_time());
  return true;
}

void ReadBarrier::start_barrier(LogMask mask, LogMask waiting_mask, bool is_overdue) {
  const bool is_steady = context_.get_time() - start_time_ < kMaxSteadyInterval && !is_overdue;
  steady_start_count_ = is_steady ? std::min(steady_start_count_ + 1, kMinSteadyStartCount) : 0;
  is_routine_ |= steady_start_count_ == kMinSteadyStartCount;
  start_time_ = context_.get_time();
  if (is_overdue) {
    repeat_time_ = start_time_;
    for (Barrier& barrier : barriers_) barrier.is_repeated |= (barrier.mask & ~mask) == 0;
    for (const Upstream::Link& link : upstream_.get_links()) upstream_.probe_link(link.token);
  }
  const bool is_early = (mask & waiting_mask) == 0 && !is_overdue;
  const Duration delay =
      apply_backoff(std::clamp(2 * mean_duration_, kMinOverdueDelay, kMaxOverdueDelay));
  Barrier& barrier = barriers_.emplace_back(Barrier{
      .number = ++started_number_,
      .token = context_.generate_token(),
      .mask = mask,
      .is_early = is_early,
      .start_time = start_time_,
      .overdue_time = (is_early ? std::max(start_time_, early_reply_time_) : start_time_) + delay,
      .retention_floors = std::vector<Sequence>(renditions_.size())});
  has_peer_ticket_ = false;
  first_ticket_time_ = early_start_time_ = MonotonicTime::max();

  pb::BarrierRequest request;
  request.set_token(barrier.token);
  request.set_mask(mask);
  request.set_is_early(is_early);
  request.set_is_routine(std::exchange(is_routine_, true) && !is_early && !is_overdue);
  for (const LogNumber number : LogNumbers(mask)) {
    Rendition& rendition = renditions_[number];
    rendition.sent_number = barrier.number;
    if (contains_log(waiting_mask, number)) rendition.urgent_number = barrier.number;
    barrier.retention_floors[number] = rendition.retention_floor;
    pb::RenditionState& state = *request.mutable_subscription()->add_renditions();
    state.set_log_number(number);
    state.set_retention_floor(rendition.retention_floor);
  }
  for (const Upstream::Link* link : select_links(is_overdue))
    upstream_.send_barrier(*link, request);
}

std::vector<const Upstream::Link*> ReadBarrier::select_links(bool is_overdue) const {
  std::vector<const Upstream::Link*> links;
  const auto is_selected = [&](const NodeId& node_id) {
    return std::ranges::any_of(links, [&](const Upstream::Link* link) {
      return link->source.node_id == node_id && link->source.is_origin && link->is_healthy;
    });
  };
  bool is_sufficient = false;
  for (const Upstream::Link* link : upstream_.rank_links()) {
    const bool is_new = link->sent_demand.notice_mask == 0 && link->demand.notice_mask != 0;
    if (!link->is_enabled || link->source.role == Source::Role::kFeeder || link->retry_time ||
        (is_sufficient && !is_overdue && !is_new)) {
      continue;
    }
    links.push_back(link);
    is_sufficient |= link->source.is_origin ? has_quorum(upstream_.get_membership(), is_selected)
                                            : link->is_healthy;
  }
  return links;
}

}  // namespace vmesh::delivery
