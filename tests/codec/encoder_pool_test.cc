#include "encoding/encoder_pool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <ctime>

#include "encoding/cpu_probe.h"
#include "encoding/encoder_factory.h"
#include "runtime/encoder_results.h"
#include "support/blocking_queue.h"

namespace vmesh::codec {
namespace {

constexpr std::uint32_t kOneHourUs = 3'600'000'000;

EncoderJob create_job(std::uint64_t frame_index) {
  return {InputFrame{1, frame_index, 30, 0, "x"}};
}

std::vector<EncoderJob> create_jobs(std::uint64_t frame_count) {
  std::vector<EncoderJob> jobs;
  while (jobs.size() < frame_count) jobs.push_back(create_job(jobs.size()));
  return jobs;
}

// Time assertions are lower bounds, so a busy machine cannot fail them.
class EncoderPoolTest : public testing::Test {
 protected:
  void start_pool(const EncoderPoolOptions& options) {
    pool_ = std::make_unique<EncoderPool>(options, [this](EncoderFinished result) {
      handler_nice_value_ = getpriority(PRIO_PROCESS, 0);
      results_.push(std::move(result));
    });
  }

  void run_encoder(EncoderId id, std::uint32_t cpu_us_per_frame, std::uint64_t frame_count,
                   int priority_rank = 1) {
    EncoderParameters parameters{"demo", "360p", 8000, cpu_us_per_frame};
    parameters.priority_rank = priority_rank;
    pool_->execute(StartEncoder{id, parameters});
    for (std::uint64_t index = 0; index < frame_count; ++index) {
      pool_->execute(RunEncoder{id, {create_job(index)}});
    }
  }

  std::vector<EncoderId> pop_ids(std::size_t count) {
    std::vector<EncoderId> ids;
    while (ids.size() < count) ids.push_back(results_.pop().encoder_id);
    return ids;
  }

  test::BlockingQueue<EncoderFinished> results_;
  std::atomic<int> handler_nice_value_ = 0;
  std::unique_ptr<EncoderPool> pool_;
};

TEST_F(EncoderPoolTest, ReturnsOutputsOfOneEncoderInOrderAtLowerPriority) {
  start_pool({});
  run_encoder(1, 10, 50);
  const auto expected_encoder = create_encoder({"demo", "360p", 8000});
  for (std::uint64_t index = 0; index < 50; ++index) {
    EXPECT_EQ(results_.pop().outputs.at(0).payload,
              expected_encoder->encode(create_job(index)).payload);
  }
  EXPECT_EQ(handler_nice_value_, std::min(getpriority(PRIO_PROCESS, 0) + 3, 19));
}

TEST_F(EncoderPoolTest, AnswersBatchInOrderAndAtMostOncePerResultDelay) {
  for (const CostMode mode : {CostMode::kCpu, CostMode::kTimer}) {
    start_pool({4, mode});
    run_encoder(1, 100, 0);
    const MonotonicTime start = MonotonicClock::now();
    pool_->execute(RunEncoder{1, create_jobs(15)});
    const auto expected_encoder = create_encoder({"demo", "360p", 8000});
    int result_count = 0;
    for (std::uint64_t index = 0; index < 15; ++result_count) {
      for (const EncoderOutput& output : results_.pop().outputs) {
        EXPECT_EQ(output.payload, expected_encoder->encode(create_job(index++)).payload);
      }
    }
    EXPECT_LE(result_count, 1 + (MonotonicClock::now() - start) / kMaxEncoderResultDelay);
  }
}

TEST_F(EncoderPoolTest, AnswersPartOfSlowBatch) {
  start_pool({4, CostMode::kTimer});
  run_encoder(1, 160'000, 0);
  pool_->execute(RunEncoder{1, create_jobs(15)});
  EXPECT_LE(results_.pop().outputs.size(), 2);
}

TEST_F(EncoderPoolTest, ReturnsOutputsThatPrecedeFailedJob) {
  start_pool({4, CostMode::kTimer});
  run_encoder(1, 100, 0);
  pool_->execute(RunEncoder{1, {create_job(0), create_job(1), create_job(7), create_job(8)}});
  const EncoderFinished result = results_.pop();
  EXPECT_EQ(result.outputs.size(), 2);
  EXPECT_THAT(result.error, testing::HasSubstr("frame_index=7"));
}

TEST_F(EncoderPoolTest, BurnsCpuTimePerFrame) {
  start_pool({});
  const std::clock_t start = std::clock();
  run_encoder(1, 10'000, 5);
  pop_ids(5);
  EXPECT_GE(std::clock() - start, CLOCKS_PER_SEC / 20);
}

TEST_F(EncoderPoolTest, StretchesWorkToFractionalBudget) {
  start_pool({0.25, CostMode::kTimer});
  const MonotonicTime start = MonotonicClock::now();
  run_encoder(1, 10'000, 6);
  pop_ids(6);
  EXPECT_GE(MonotonicClock::now() - start, 200ms);
}

TEST_F(EncoderPoolTest, IdleTimeAddsNoBudget) {
  start_pool({0.25, CostMode::kTimer});
  run_encoder(1, 10'000, 1);
  pop_ids(1);
  EXPECT_FALSE(results_.wait_for_value(250ms));
  const MonotonicTime start = MonotonicClock::now();
  run_encoder(2, 10'000, 6);
  pop_ids(6);
  EXPECT_GE(MonotonicClock::now() - start, 200ms);
}

TEST_F(EncoderPoolTest, StartsNoJobWhileHungThenAlternatesBetweenEncoders) {
  start_pool({1, CostMode::kTimer});
  pool_->set_hung(true);
  run_encoder(1, 100, 3);
  run_encoder(2, 100, 2);
  EXPECT_FALSE(results_.wait_for_value(50ms));
  pool_->set_hung(false);
  EXPECT_THAT(pop_ids(5), testing::ElementsAre(1, 2, 1, 2, 1));
}

TEST_F(EncoderPoolTest, GivesAHigherPriorityTwiceTheTurns) {
  start_pool({1, CostMode::kTimer});
  pool_->set_hung(true);
  run_encoder(1, 100, 3);
  run_encoder(2, 100, 4, /*priority_rank=*/2);
  pool_->set_hung(false);
  EXPECT_THAT(pop_ids(7), testing::ElementsAre(1, 2, 2, 1, 2, 2, 1));
}

TEST(CpuProbeTest, ReportsAShareOfOneCoreForEachMeasurement) {
  test::BlockingQueue<EncoderCpuMeasured> results;
  CpuProbe probe([&](EncoderCpuMeasured result) { results.push(result); });
  for (int count = 0; count < 2; ++count) {
    do {
      probe.start_measurement();  // The previous thread may still be running.
    } while (!results.wait_for_value(100ms));
    EXPECT_THAT(results.pop().cores, testing::AllOf(testing::Gt(0), testing::Le(1)));
  }
}

TEST_F(EncoderPoolTest, RunsOnlyCheapEncoderUntilStopFreesCore) {
  for (const CostMode mode : {CostMode::kCpu, CostMode::kTimer}) {
    start_pool({2, mode});
    run_encoder(1, kOneHourUs, 2);
    run_encoder(2, kOneHourUs, 2);
    run_encoder(3, 100, 1);
    run_encoder(4, 0, 1);
    EXPECT_EQ(results_.pop().encoder_id, 4);
    EXPECT_FALSE(results_.wait_for_value(50ms));
    pool_->execute(StopEncoder{1});
    EXPECT_EQ(results_.pop().encoder_id, 3);
  }
}

TEST_F(EncoderPoolTest, ReportsMalformedStateOnceAndRunsNoFurtherJob) {
  start_pool({});
  pool_->execute(StartEncoder{1, {.state = "malformed"}});
  pool_->execute(RunEncoder{1, {create_job(0)}});
  pool_->execute(RunEncoder{1, {create_job(1)}});
  EXPECT_THAT(results_.pop().error, testing::HasSubstr("bad_encoder_state"));
  run_encoder(2, 0, 1);
  EXPECT_EQ(results_.pop().encoder_id, 2);
}

TEST_F(EncoderPoolTest, RejectsNonPositiveCores) { EXPECT_THROW(start_pool({0}), Error); }

}  // namespace
}  // namespace vmesh::codec
