#include "log/lease_grantor.h"

#include <gtest/gtest.h>

namespace vmesh::log {
namespace {

class LeaseGrantorTest : public testing::Test {
 protected:
  static constexpr Epoch kEpoch{3};

  LeaseGrantorTest() {
    lease.observe_epoch(kEpoch, "holder");
    context.set_time(context.get_time() + 2 * context.get_settings().lease_duration);
  }

  Context context{Settings(), 1, MonotonicTime(1h)};
  LeaseGrantor lease{context, {}};
};

// The other replicas may have renewed that lease until the next session began.
TEST_F(LeaseGrantorTest, RenewsLeaseThatExpiredOffAirIfItsHolderContinues) {
  lease.mark_off_air();
  ASSERT_TRUE(lease.is_unassigned());
  EXPECT_FALSE(lease.renew(kEpoch - 1, context.get_time()));
  EXPECT_TRUE(lease.is_unassigned());
  EXPECT_TRUE(lease.renew(kEpoch, context.get_time()));
  EXPECT_TRUE(lease.is_live());
  EXPECT_FALSE(lease.is_unassigned());
}

TEST_F(LeaseGrantorTest, RenewsNoLeaseThatItsHolderHasReleased) {
  pb::LeaseRelease release;
  release.set_epoch(kEpoch);
  release.set_cause(pb::CAUSE_DEGRADED_LINK);
  lease.handle_release("holder", release, /*is_withdrawal=*/false);
  EXPECT_FALSE(lease.renew(kEpoch, context.get_time()));
  lease.mark_off_air();
  EXPECT_FALSE(lease.renew(kEpoch, context.get_time()));
  EXPECT_TRUE(lease.is_unassigned());
}

}  // namespace
}  // namespace vmesh::log
