#include "delivery/overload/overload_manager.h"

#include <gtest/gtest.h>

#include "delivery/queueing_model.h"

namespace vmesh::delivery {
namespace {

struct Bottleneck {
  const char* name;
  double cores;
  double uplink_bps;
  double min_goodput;  // As a share of the capacity at the lowest rendition.
};

class OverloadManagerTest : public testing::TestWithParam<Bottleneck> {
 protected:
  static QueueingModel create_model(std::uint64_t seed) {
    return {GetParam().cores, GetParam().uplink_bps, seed};
  }

  static void expect_smooth_playback(const QueueingModel::Result& result) {
    EXPECT_GE(result.min_playing_ratio, 0.9);
    EXPECT_LT(result.stalled_s, 0.01 * result.played_s);
  }

  static void expect_full_service(const QueueingModel& model) {
    EXPECT_EQ(model.get_manager().get_status().withdrawn_count, 0U);
    EXPECT_FALSE(model.get_manager().is_refusing_rewind({}));
  }
};

INSTANTIATE_TEST_SUITE_P(, OverloadManagerTest,
                         testing::Values(Bottleneck{"Cpu", 0.05, 10e9, 0.6},
                                         Bottleneck{"Uplink", 2, 300e6, 0.65}),
                         [](const auto& info) { return info.param.name; });

TEST_P(OverloadManagerTest, KeepsViewersPlayingAtAnyOfferedLoadThroughCabinetLoss) {
  for (const int multiple : {1, 2, 3, 5}) {
    for (const std::uint64_t seed : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << "multiple=" << multiple << ", seed=" << seed);
      QueueingModel model = create_model(seed);
      const double capacity = model.compute_capacity(true);
      model.add_viewers(multiple * capacity, 60s);
      expect_smooth_playback(model.run_for(110s));
      EXPECT_GT(model.count_playing(), GetParam().min_goodput * capacity);
      model.lose_cabinet();
      const QueueingModel::Result result = model.run_for(40s);
      expect_smooth_playback(result);
      EXPECT_LT(result.max_join_delay, 2s);
      EXPECT_LT(result.handshake_s, 0.25 * 40);
      model.keep_viewers(0.65 * model.compute_capacity(false));
      model.run_for(15s);
      expect_full_service(model);
      EXPECT_EQ(model.run_for(30s).withdrawal_count, 0);
    }
  }
}

TEST_P(OverloadManagerTest, ShedsNothingForASurgeToSixtyPercent) {
  QueueingModel model = create_model(1);
  model.add_viewers(0.6 * model.compute_capacity(false), 60s);
  const QueueingModel::Result result = model.run_for(90s);
  EXPECT_EQ(result.refusal_count, 0);
  EXPECT_EQ(result.withdrawal_count, 0);
  expect_full_service(model);
}

TEST_P(OverloadManagerTest, RarelyRestoresARenditionUnderSustainedOverload) {
  for (const double multiple : {1.1, 1.4, 1.8}) {
    SCOPED_TRACE(multiple);
    QueueingModel model = create_model(1);
    model.add_viewers(multiple * model.compute_capacity(false), 30s);
    const QueueingModel::Result result = model.run_for(300s);
    expect_smooth_playback(result);
    EXPECT_LE(result.withdrawal_count, 12);
  }
}

TEST_P(OverloadManagerTest, RestoresFullServiceWithinFifteenSecondsOfAnyOverload) {
  for (const double multiple : {1.1, 1.7, 3.0, 6.0, 12.0}) {
    for (const Duration duration : {20s, 24s, 28s, 120s}) {
      SCOPED_TRACE(testing::Message() << multiple << " for " << to_seconds(duration) << " s");
      QueueingModel model = create_model(1);
      model.add_viewers(multiple * model.compute_capacity(false), 15s);
      const QueueingModel::Result result = model.run_for(duration);
      ASSERT_GT(result.withdrawal_count + result.refusal_count, 0);
      model.keep_viewers(0.65 * model.compute_capacity(false));
      model.run_for(15s);
      expect_full_service(model);
    }
  }
}

TEST(OverloadManagerCapacityTest, FollowsACpuQuotaThatChanges) {
  QueueingModel model(0.1, 10e9, 1);
  model.viewers_adapt = false;
  model.add_viewers(0.6 * model.compute_capacity(false), 30s);
  model.run_for(40s);
  model.cores = 0.04;
  model.run_for(30s);
  EXPECT_GE(model.get_manager().get_status().withdrawn_count, 2U);
  EXPECT_EQ(model.run_for(10s).stalled_s, 0);
  model.cores = 0.1;
  model.run_for(15s);
  EXPECT_EQ(model.get_manager().get_status().withdrawn_count, 0U);
}

TEST(OverloadManagerCapacityTest, WithdrawsNothingFromViewersThatStepDownForASmallerQuota) {
  QueueingModel model(0.1, 10e9, 1);
  model.add_viewers(0.6 * model.compute_capacity(false), 30s);
  model.run_for(40s);
  model.cores = 0.04;
  const QueueingModel::Result result = model.run_for(40s);
  EXPECT_EQ(result.withdrawal_count, 0);
  EXPECT_LT(result.stalled_s, 0.01 * result.played_s);
}

TEST(OverloadManagerCapacityTest, CountsEarlierJoinsAgainstACapacityThatIsMeasuredLater) {
  Context context({}, 1, MonotonicTime{});
  OverloadManager manager(context);
  pb::AdmitRequest request;
  request.set_bound(pb::AdmitRequest::BOUND_CAPACITY);
  request.add_bitrates_bps(3'000'000);
  for (int index = 0; index < 50; ++index)
    ASSERT_TRUE(manager.admit_viewer({}, request, true).admitted());
  // 40 Mbit/s take 40% of the viewer threads, so those joins alone exceed the capacity.
  ResourceSample sample;
  for (int index = 0; index < 12; ++index) {
    manager.handle_resource_sample(sample);
    context.set_time(context.get_time() + 250ms);
    sample.viewer_bytes_total += 1'250'000;
    sample.viewer_busy_time_total = sample.viewer_playing_time_total += 100ms;
  }
  EXPECT_FALSE(manager.admit_viewer({}, request, true).admitted());
}

}  // namespace
}  // namespace vmesh::delivery
