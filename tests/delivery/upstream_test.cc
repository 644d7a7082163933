#include "delivery/relay/upstream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vmesh::delivery {
namespace {

// A sort whose order changes between two comparisons reads outside its range.
TEST(UpstreamTest, RanksEachLinkOnceWhileEstimatesChangeBetweenCalls) {
  const MonotonicTime start_time(1h);
  Context context({}, 1, start_time);
  UpdateTimer timer(context, [] {});
  RetryBudget budget(context);
  Upstream upstream(context, timer, budget, 1, kSourceLog + 1);
  upstream.set_route({.sources = {{.node_id = "a"}, {.node_id = "b"}, {.node_id = "c"}}});
  upstream.set_demand({get_log_bit(kSourceLog)});
  upstream.select_sources();
  upstream.send_due_subscriptions();
  context.set_time(start_time + 1s);
  std::map<NodeId, int> call_counts;
  context.set_link_source([&](const NodeId& peer) {
    const bool has_timed_out = ++call_counts[peer] > 1 && peer == "a";
    return LinkEstimate{.processing_delay = has_timed_out ? 0s : 1s};
  });
  const std::vector<Upstream::Link>& links = upstream.get_links();
  EXPECT_THAT(upstream.rank_links(),
              testing::ElementsAre(&links.at(0), &links.at(1), &links.at(2)));
}

}  // namespace
}  // namespace vmesh::delivery
