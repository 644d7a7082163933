#include "http/join_budget.h"

#include <algorithm>

#include "http/egress_scheduler.h"

namespace vmesh::http {
namespace {

// A join that gets no answer has no Retry-After and returns at once, whereas a viewer whose segment
// is slow steps down. So joins have most of the time until segments are overdue.
constexpr double kJoinShare = 0.8;
constexpr double kOverdueJoinShare = 0.25;
constexpr Duration kPriorityCredit = 4ms;
constexpr Duration kMaxCredit = 25ms;

}  // namespace

void JoinBudget::record_iteration(const Iteration& iteration) {
  const double share =
      iteration.queue_delay >= EgressScheduler::kOverdueDelay ? kOverdueJoinShare : kJoinShare;
  const Duration join_time = iteration.active_time - iteration.playing_time;
  credit_ += from_seconds(share * to_seconds(iteration.active_time)) - join_time;
  credit_ = std::min(credit_, kMaxCredit);
  if (!iteration.has_playing_work) credit_ = std::max(credit_, Duration::zero());
}

bool JoinBudget::are_joins_behind() const { return credit_ > kPriorityCredit; }

}  // namespace vmesh::http
