#include "delivery/thumbnail/thumbnail_scheduler.h"

#include <gmock/gmock.h>

namespace vmesh::delivery {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct FakeReader : ThumbnailScheduler::Reader {
  void start_read(const pb::ChannelConfig& config) override {
    ++read_count;
    EXPECT_TRUE(channel_ids.insert(config.id()).second);
  }
  void release_channel(ChannelId channel_id) override {
    EXPECT_EQ(channel_ids.erase(channel_id), 1);
  }

  int read_count = 0;
  std::set<ChannelId> channel_ids;
};

class ThumbnailSchedulerTest : public testing::Test {
 protected:
  void send_request(ChannelId channel_id = 1) {
    config.set_id(channel_id);
    scheduler.handle_request({.request_id = ++request_count, .channel = "final"}, config,
                             is_overloaded);
  }

  // The job's width is `channel_id`.
  void finish_read(ChannelId channel_id = 1, Duration picture_age = 2s) {
    auto segment = std::make_shared<pb::Segment>();
    segment->mutable_info()->mutable_policy_version()->set_channel(7);
    scheduler.handle_picture(channel_id,
                             {.width = static_cast<int>(channel_id), .segments = {segment}},
                             context.get_time() - picture_age);
  }

  // Returns the job's channel, or 0.
  int take_job() { return scheduler.take_job().value_or(ThumbnailJob()).width; }

  void create_thumbnail(ChannelId channel_id = 1, std::string jpeg = "jpeg") {
    send_request(channel_id);
    finish_read(channel_id);
    EXPECT_EQ(take_job(), channel_id);
    scheduler.handle_result({.jpeg = std::move(jpeg)});
  }

  void advance_time(Duration duration) {
    context.set_time(context.get_time() + duration);
    context.get_timers().run_due_timers(context.get_time());
  }

  std::vector<ViewerResponse> take_responses() {
    std::vector<ViewerResponse> responses;
    for (const Effect& effect : context.take_effects()) {
      if (const auto* response = std::get_if<ViewerResponse>(&effect)) {
        responses.push_back(*response);
      }
    }
    return responses;
  }

  std::vector<std::string> take_bodies() {
    std::vector<std::string> bodies;
    for (const ViewerResponse& response : take_responses()) bodies.push_back(*response.body);
    return bodies;
  }

  ThumbnailSchedulerTest() { config.set_codec(pb::CODEC_H264); }

  Context context{{}, 1, {}};
  FakeReader reader;
  ThumbnailScheduler scheduler{context, reader};
  pb::ChannelConfig config;
  RequestId request_count = 0;
  bool is_overloaded = false;
};

TEST_F(ThumbnailSchedulerTest, RequestsShareOneReadAndOneJob) {
  send_request();
  finish_read();
  send_request();
  EXPECT_EQ(take_job(), 1);
  send_request();
  EXPECT_THAT(take_responses(), IsEmpty());
  scheduler.handle_result({.jpeg = "jpeg"});
  send_request();

  RequestId expected_id = 0;
  for (const ViewerResponse& response : take_responses()) {
    EXPECT_EQ(response.request_id, ++expected_id);
    EXPECT_EQ(*response.body, "jpeg");
    EXPECT_EQ(response.required_policy.channel, 7);
  }
  EXPECT_EQ(expected_id, 4);
  EXPECT_EQ(reader.read_count, 1);
  EXPECT_EQ(take_job(), 0);
}

TEST_F(ThumbnailSchedulerTest, ServesAPictureUntilItsMaximumAgeAndRenewsItOnlyOnRequest) {
  create_thumbnail();
  EXPECT_EQ(take_responses().at(0).retry_after_s, 6);
  advance_time(5999ms);
  send_request();
  EXPECT_EQ(take_responses().at(0).retry_after_s, 0);
  context.set_time(context.get_time() + 1ms);  // The timer has not run.
  create_thumbnail(1, "second");
  EXPECT_THAT(take_bodies(), ElementsAre("second"));
  advance_time(1h);
  EXPECT_EQ(reader.read_count, 2);
  EXPECT_EQ(context.get_wakeup_time(), MonotonicTime::max());
}

TEST_F(ThumbnailSchedulerTest, RefusesAPictureThatExpiredDuringItsJob) {
  send_request();
  finish_read(1, 5s);
  EXPECT_EQ(take_job(), 1);
  advance_time(3s);
  scheduler.handle_result({.jpeg = "jpeg"});
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("in time")));
}

TEST_F(ThumbnailSchedulerTest, RunsOneJobAtATimeInTheOrderOfTheirReads) {
  for (const ChannelId channel_id : {1, 2}) send_request(channel_id);
  for (const ChannelId channel_id : {2, 1}) finish_read(channel_id);
  EXPECT_EQ(take_job(), 2);
  EXPECT_EQ(take_job(), 0);
  scheduler.handle_result({.jpeg = "two"});
  EXPECT_EQ(take_responses().at(0).request_id, 2);
  EXPECT_EQ(take_job(), 1);
}

TEST_F(ThumbnailSchedulerTest, TimeoutDropsQueuedJobsAndTheLateResult) {
  for (const ChannelId channel_id : {1, 2}) {
    send_request(channel_id);
    finish_read(channel_id);
  }
  EXPECT_EQ(take_job(), 1);
  advance_time(ThumbnailScheduler::kAttemptTimeout);
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("in time"), HasSubstr("in time")));
  EXPECT_THAT(reader.channel_ids, IsEmpty());
  advance_time(ThumbnailScheduler::kJobRetryDelay);
  send_request();
  finish_read();
  EXPECT_EQ(take_job(), 0);
  scheduler.handle_result({.jpeg = "late"});
  EXPECT_EQ(take_job(), 1);
  scheduler.handle_result({.jpeg = "current"});
  EXPECT_THAT(take_bodies(), ElementsAre("current"));
}

TEST_F(ThumbnailSchedulerTest, RepeatsAFailureUntilItsRetryDelayHasPassed) {
  send_request();
  finish_read();
  EXPECT_EQ(take_job(), 1);
  scheduler.handle_result({.error = "crash"});
  advance_time(ThumbnailScheduler::kJobRetryDelay - 1ms);
  send_request();
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("crash"), HasSubstr("crash")));
  advance_time(1ms);
  send_request();
  scheduler.handle_read_error(1, 503, {"off_air", "no segment"});
  send_request();
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("off_air"), HasSubstr("off_air")));
  EXPECT_EQ(reader.read_count, 2);
}

TEST_F(ThumbnailSchedulerTest, OverloadRefusesCachedAndNewThumbnails) {
  create_thumbnail();
  is_overloaded = true;
  for (const ChannelId channel_id : {1, 2}) send_request(channel_id);
  EXPECT_THAT(take_bodies(), ElementsAre("jpeg", HasSubstr("overloaded"), HasSubstr("overloaded")));
  EXPECT_EQ(reader.read_count, 1);
}

TEST_F(ThumbnailSchedulerTest, RefusesSyntheticChannelWithoutARead) {
  config.clear_codec();
  send_request();
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("no_video")));
  EXPECT_EQ(reader.read_count, 0);
}

TEST_F(ThumbnailSchedulerTest, BoundsAttemptsAndWaiters) {
  for (ChannelId id = 1; id <= ThumbnailScheduler::kMaxAttemptCount + 1; ++id) send_request(id);
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("too many channels")));
  for (std::size_t index = 0; index < ThumbnailScheduler::kMaxWaiterCount; ++index) send_request();
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("too many requests")));
}

TEST_F(ThumbnailSchedulerTest, FullCacheRefusesOtherChannelsUntilAnEntryExpires) {
  constexpr ChannelId kLastId = ThumbnailScheduler::kMaxChannelCount;
  create_thumbnail(1, std::string(ThumbnailScheduler::kMaxCacheSize, 'x'));
  send_request(2);
  EXPECT_EQ(take_responses().at(1).status, 503);
  advance_time(ThumbnailScheduler::kMaxPictureAge);
  for (ChannelId id = 1; id <= kLastId; ++id) create_thumbnail(id);
  EXPECT_THAT(take_responses(), SizeIs(kLastId));
  send_request(kLastId + 1);
  send_request(kLastId);
  EXPECT_THAT(take_bodies(), ElementsAre(HasSubstr("too many channels"), "jpeg"));
}

}  // namespace
}  // namespace vmesh::delivery
