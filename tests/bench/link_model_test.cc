#include "link_model.h"

#include <gtest/gtest.h>

namespace vmesh::bench {
namespace {

constexpr Address kSender = 1;
constexpr Address kNeighbor = 2;
constexpr Address kRemote = 3;
constexpr Address kOtherRemote = 4;
constexpr Seconds kPacketInterval = 0.0005;
constexpr int kPacketCount = 2'000'000;

LinkModel create_model(LinkSettings settings, Seconds extra_delay = 0) {
  settings.hosts = {
      {kSender, {0, extra_delay}}, {kNeighbor, {0, 0}}, {kRemote, {1, 0}}, {kOtherRemote, {2, 0}}};
  LinkModel model(1);
  model.set_settings(std::move(settings));
  return model;
}

struct Losses {
  double fraction = 0;
  Seconds mean_run = 0;
};

Losses measure_losses(LinkModel model) {
  double lost_count = 0;
  double run_count = 0;
  bool was_lost = false;
  for (int index = 0; index < kPacketCount; ++index) {
    const Address destination = index % 2 == 0 ? kRemote : kOtherRemote;
    const bool is_lost = !model.send_packet(kSender, destination, index * kPacketInterval);
    lost_count += is_lost ? 1 : 0;
    run_count += is_lost && !was_lost ? 1 : 0;
    was_lost = is_lost;
  }
  return {lost_count / kPacketCount, lost_count / run_count * kPacketInterval};
}

TEST(LinkModelTest, LosesPacketsIndependentlyWithoutMeanBurst) {
  const Losses losses = measure_losses(create_model({.hosts = {}, .loss_fraction = 0.01}));
  EXPECT_NEAR(losses.fraction, 0.01, 0.0005);
  EXPECT_NEAR(losses.mean_run, kPacketInterval / 0.99, 0.00001);
}

TEST(LinkModelTest, BurstsKeepLossFractionAndAffectAllDestinations) {
  const Losses losses =
      measure_losses(create_model({.hosts = {}, .loss_fraction = 0.01, .mean_burst = 0.01}));
  EXPECT_NEAR(losses.fraction, 0.01, 0.0015);
  EXPECT_NEAR(losses.mean_run, 0.01, 0.0015);
}

TEST(LinkModelTest, JitterSpansItsRangeWithoutReordering) {
  LinkModel model = create_model({.hosts = {}, .delay = 0.015, .jitter = 0.005});
  Seconds last_arrival = 0;
  Seconds min_delay = kNever;
  Seconds max_delay = 0;
  for (int index = 0; index < 10'000; ++index) {
    const Seconds now = index * 0.002;
    const Seconds arrival = model.send_packet(kSender, kRemote, now).value_or(0);
    ASSERT_GE(arrival, last_arrival);
    last_arrival = arrival;
    min_delay = std::min(min_delay, arrival - now);
    max_delay = std::max(max_delay, arrival - now);
  }
  EXPECT_NEAR(min_delay, 0.015, 0.0001);
  EXPECT_NEAR(max_delay, 0.020, 0.0001);
}

TEST(LinkModelTest, AppliesOnlySendersExtraDelayInsideCabinet) {
  LinkModel model = create_model({.hosts = {}, .delay = 0.015, .loss_fraction = 1}, 0.25);
  EXPECT_EQ(model.send_packet(kSender, kNeighbor, 1), 1.25);
  EXPECT_EQ(model.send_packet(kNeighbor, kSender, 1), 1);
  EXPECT_EQ(model.send_packet(kSender, kRemote, 1), std::nullopt);
}

}  // namespace
}  // namespace vmesh::bench
