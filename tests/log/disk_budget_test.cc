#include "log/disk_budget.h"

#include <gtest/gtest.h>

namespace vmesh::log {
namespace {

constexpr std::int64_t kCapacityBytes = 1200;

class DiskBudgetTest : public testing::Test {
 protected:
  static DiskUsage create_usage(std::int64_t used_bytes, std::int64_t demand_bytes) {
    return {.stored_bytes = used_bytes,
            .used_bytes = used_bytes,
            .demand_bytes = demand_bytes,
            .bytes_per_second = demand_bytes / 100,
            .is_window_full = 5 * used_bytes >= 4 * demand_bytes};
  }

  std::vector<DiskShare> assign_shares(const std::vector<DiskUsage>& usages) {
    std::uint64_t free_bytes =
        kCapacityBytes + settings.disk_reserve_bytes + settings.wal_file_bytes;
    for (const DiskUsage& usage : usages) free_bytes -= usage.stored_bytes;
    budget.handle_sample(free_bytes, usages);
    return budget.assign_shares(usages);
  }

  // Returns the sizes that channels reach if each grows in proportion to its demand.
  std::vector<std::int64_t> fill_disk(const std::vector<std::int64_t>& demands) {
    std::vector<std::int64_t> sizes(demands.size());
    for (int step = 0; step < 100'000; ++step) {
      std::vector<DiskUsage> usages;
      usages.reserve(sizes.size());
      for (std::size_t index = 0; index < sizes.size(); ++index) {
        usages.push_back(create_usage(sizes[index], demands[index]));
      }
      const std::size_t index = step % sizes.size();
      if (!assign_shares(usages)[index].is_exhausted() &&
          sizes[index] < demands[index] * step / 50'000 && sizes[index] < demands[index]) {
        ++sizes[index];
      }
    }
    return sizes;
  }

  Settings settings{.disk_reserve_bytes = 0};
  DiskBudget budget{settings};
};

using Sizes = std::vector<std::int64_t>;

TEST_F(DiskBudgetTest, ChannelMayExceedAnEqualShareWhileTheOthersNeedLess) {
  EXPECT_EQ(fill_disk({900, 150, 150}), (Sizes{900, 150, 150}));
}

TEST_F(DiskBudgetTest, FastChannelLeavesTheOthersTheirDemand) {
  EXPECT_EQ(fill_disk({20'000, 450, 150}), (Sizes{600, 450, 150}));
}

TEST_F(DiskBudgetTest, FastChannelLeavesSpaceForChannelThatIsOffAir) {
  EXPECT_EQ(fill_disk({20'000, 0}), (Sizes{1050, 0}));
}

TEST_F(DiskBudgetTest, BackfillStopsBeforeLiveFramesDo) {
  const std::vector<DiskShare> shares =
      assign_shares({create_usage(600, 800), create_usage(450, 450)});
  EXPECT_FALSE(shares[0].is_exhausted() || shares[1].is_exhausted());
  EXPECT_FALSE(shares[1].allows_backfill);
  EXPECT_EQ(budget.get_offer().spare_bytes(), -10);
  EXPECT_EQ(budget.get_offer().unreserved_bytes(), -50);
}

TEST_F(DiskBudgetTest, OvershootOfFastChannelDoesNotStopAnotherOne) {
  settings.disk_reserve_bytes = 200;
  const std::vector<DiskShare> shares =
      assign_shares({create_usage(950, 20'000), create_usage(300, 300)});
  EXPECT_TRUE(shares[0].is_exhausted());
  EXPECT_FALSE(shares[1].is_exhausted());
}

TEST_F(DiskBudgetTest, ShareIsExhaustedOnceTheLargestFrameNoLongerFits) {
  DiskUsage usage = create_usage(800, 20'000);
  usage.max_frame_bytes = 90;
  EXPECT_EQ(assign_shares({usage, create_usage(300, 300)})[0].remaining_bytes, 10);
  usage.max_frame_bytes = 100;
  EXPECT_TRUE(assign_shares({usage, create_usage(300, 300)})[0].is_exhausted());
}

TEST_F(DiskBudgetTest, FullRetentionWindowContinuesWhileALogFileWaitsToBeFreed) {
  const std::vector<DiskUsage> usages{create_usage(900, 20'000), create_usage(300, 300)};
  budget.handle_sample(/*free_bytes=*/1, usages);
  const std::vector<DiskShare> shares = budget.assign_shares(usages);
  EXPECT_TRUE(shares[0].is_exhausted());
  EXPECT_FALSE(shares[1].is_exhausted());
}

TEST_F(DiskBudgetTest, NewChannelLeavesAFullRetentionWindowItsPeak) {
  EXPECT_TRUE(assign_shares({create_usage(300, 20'000), create_usage(800, 900)})[0].is_exhausted());
}

TEST_F(DiskBudgetTest, BurstOfSmallChannelLeavesTheOthersTheirDemand) {
  EXPECT_EQ(assign_shares({create_usage(0, 0), create_usage(300, 500)})[0].remaining_bytes, 700);
}

}  // namespace
}  // namespace vmesh::log
