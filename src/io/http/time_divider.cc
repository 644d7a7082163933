#include "http/time_divider.h"

#include <algorithm>

namespace vmesh::http {
namespace {

constexpr Duration kPriorityCredit = 4ms;
constexpr Duration kMaxCredit = 25ms;

}  // namespace

void TimeDivider::record_iteration(const Iteration& iteration) {
  const Duration join_time = iteration.active_time - iteration.playing_time;
  credit_ += from_seconds(iteration.join_share * to_seconds(iteration.active_time)) - join_time;
  credit_ = std::min(credit_, kMaxCredit);
  if (!iteration.has_playing_work) credit_ = std::max(credit_, Duration::zero());
}

bool TimeDivider::are_joins_behind() const { return credit_ > kPriorityCredit; }

}  // namespace vmesh::http
