#include "http/egress_scheduler.h"

#include <algorithm>
#include <functional>

namespace vmesh::http {
namespace {

// The headers of a short packet, and of the acknowledgement of a request.
constexpr std::size_t kWriteOverheadSize = 132;
// While small segments are preferred, one turn in this many keeps a flow with few viewers prompt.
constexpr std::uint64_t kRoundRobinInterval = 4;
// One turn in this many goes to the rank of the oldest waiter.
constexpr std::uint64_t kLowerRankInterval = 8;

}  // namespace

void EgressScheduler::add_waiter(WaiterId waiter_id, FlowKey flow_key, MonotonicTime now) {
  if (positions_.contains(waiter_id)) return;
  FlowQueue& queue = get_queue(flow_key);
  const auto [entry, is_new_flow] = queue.flows_by_body.try_emplace(flow_key.body);
  if (is_new_flow) {
    entry->second = queue.flows.insert(queue.flows.end(), {flow_key});
    queue.flows_by_size.emplace(std::pair(flow_key.body_size, flow_key.body), entry->second);
  }
  std::list<WaiterId>& waiter_ids = entry->second->waiter_ids;
  positions_[waiter_id] = {entry->second, waiter_ids.insert(waiter_ids.end(), waiter_id),
                           arrivals_.insert(arrivals_.end(), {waiter_id, now}),
                           grants_.insert(grants_.end(), {waiter_id, now})};
}

void EgressScheduler::remove_waiter(WaiterId waiter_id) {
  if (positions_.empty()) return;
  const auto entry = positions_.extract(waiter_id);
  if (!entry) return;
  const Positions& positions = entry.mapped();
  arrivals_.erase(positions.in_arrivals);
  grants_.erase(positions.in_grants);
  positions.flow->waiter_ids.erase(positions.in_flow);
  if (!positions.flow->waiter_ids.empty()) return;
  FlowQueue& queue = get_queue(positions.flow->key);
  queue.flows_by_body.erase(positions.flow->key.body);
  queue.flows_by_size.erase({positions.flow->key.body_size, positions.flow->key.body});
  queue.flows.erase(positions.flow);
}

std::optional<EgressScheduler::Grant> EgressScheduler::take_grant(MonotonicTime now) {
  if (positions_.empty()) return std::nullopt;
  const Duration pause = now - grants_.front().time;
  if (!acquire_credit(now)) {
    if (pause < kProgressInterval) return std::nullopt;
    return create_grant(grants_.front().id, kProgressSize, now);
  }
  const std::size_t quantum_size = pacer_.get_quantum_size();
  // With credit left, the CPU is the limit. Small writes would then lengthen the queue that causes
  // them, so progress is less frequent, and a write of full size.
  if (pause >= 2 * kProgressInterval) {
    return create_grant(grants_.front().id, std::min(quantum_size, kBusyProgressSize), now);
  }
  RankQueues& rank = select_rank();
  if (!rank.get_queue(!was_turn_urgent_).flows.empty()) was_turn_urgent_ = !was_turn_urgent_;
  if (!was_turn_urgent_) {
    was_turn_overdue_ =
        !was_turn_overdue_ && get_queue_delay(now) >= kOverdueDelay &&
        &ranks_.at(positions_.at(arrivals_.front().id).flow->key.priority_rank) >= &rank;
    if (was_turn_overdue_) return create_grant(arrivals_.front().id, quantum_size, now);
  }
  FlowQueue& queue = rank.get_queue(was_turn_urgent_);
  if (prefers_small_segments_ && ++queue.turn_count % kRoundRobinInterval != 0) {
    return create_grant(queue.flows_by_size.begin()->second->waiter_ids.front(), quantum_size, now);
  }
  std::list<Flow>& flows = queue.flows;
  flows.splice(flows.end(), flows, flows.begin());
  return create_grant(flows.back().waiter_ids.front(), quantum_size, now);
}

void EgressScheduler::charge_write(std::size_t size, MonotonicTime now) {
  credit_size_ -= static_cast<std::int64_t>(size + kWriteOverheadSize);
  static_cast<void>(acquire_credit(now));  // Otherwise small responses would accumulate a debt.
}

MonotonicTime EgressScheduler::get_next_grant_time() const {
  if (positions_.empty()) return MonotonicTime::max();
  return std::min(credit_time_, grants_.front().time + kProgressInterval);
}

Duration EgressScheduler::get_queue_delay(MonotonicTime now) const {
  return arrivals_.empty() ? Duration::zero() : now - arrivals_.front().time;
}

EgressScheduler::RankQueues& EgressScheduler::select_rank() {
  if (++turn_count_ % kLowerRankInterval == 0) {
    return ranks_.at(positions_.at(arrivals_.front().id).flow->key.priority_rank);
  }
  return *std::find_if_not(ranks_.rbegin(), ranks_.rend(), std::mem_fn(&RankQueues::is_empty));
}

bool EgressScheduler::acquire_credit(MonotonicTime now) {
  const std::size_t quantum_size = pacer_.get_quantum_size();
  // Credit from before a decrease of the rate could be seconds of the new one.
  credit_size_ = std::min(credit_size_, static_cast<std::int64_t>(quantum_size));
  if (credit_size_ <= 0 && now >= credit_time_) {
    credit_time_ =
        pacer_.reserve_bytes(quantum_size + static_cast<std::size_t>(-credit_size_), now);
    credit_size_ = static_cast<std::int64_t>(quantum_size);
  }
  return now >= credit_time_;
}

EgressScheduler::Grant EgressScheduler::create_grant(WaiterId waiter_id, std::size_t size,
                                                     MonotonicTime now) {
  const auto position = positions_.at(waiter_id).in_grants;
  position->time = now;
  grants_.splice(grants_.end(), grants_, position);
  return {waiter_id, size};
}

}  // namespace vmesh::http
