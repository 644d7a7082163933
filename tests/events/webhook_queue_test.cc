#include "events/webhook_queue.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "events/test_log.h"

namespace vmesh::events {
namespace {

using testing::ElementsAre;

class WebhookQueueTest : public testing::Test {
 protected:
  void add_session(ChannelId channel_id) {
    log_.append_report(
        create_report(channel_id, {create_event(pb::ChannelEvent::TYPE_SESSION_STARTED, 1),
                                   create_event(pb::ChannelEvent::TYPE_SESSION_ENDED, 1)}));
  }

  // Answers each request with `status_`, or 500 for `failing_channel_`. Returns their number.
  int run_for(Duration duration) {
    int request_count = 0;
    for (const MonotonicTime end = context_.get_time() + duration; context_.get_time() < end;
         context_.set_time(context_.get_time() + 10ms)) {
      queue_->send_requests();
      for (const control::ControllerEffect& effect : context_.take_effects()) {
        const auto* request = std::get_if<WebhookRequest>(&effect);
        if (request == nullptr) continue;
        ++request_count;
        const nlohmann::json event = nlohmann::json::parse(request->body);
        const std::string channel = event["data"]["channel"];
        const int status = channel == failing_channel_ ? 500 : status_;
        if (status == 200) accepted_.push_back(channel + " " + event["type"].get<std::string>());
        EXPECT_TRUE(queue_->handle_result({request->request_id, status, "", retry_after_}));
      }
    }
    return request_count;
  }

  control::ControllerContext context_{{}, /*seed=*/1, MonotonicTime()};
  TestLog log_{40};
  std::optional<WebhookQueue> queue_{std::in_place, context_, log_.store, pb::Webhook(),
                                     pb::WebhookProgress()};
  int status_ = 200;
  Duration retry_after_{};
  std::string failing_channel_;
  std::vector<std::string> accepted_;
};

TEST_F(WebhookQueueTest, FailingEventDelaysOnlyItsChannelAlsoAtTheNextOwner) {
  failing_channel_ = "channel1";
  add_session(1);
  EXPECT_THAT(run_for(600s), testing::AllOf(testing::Ge(20), testing::Le(30)));
  add_session(2);
  run_for(1100ms);
  EXPECT_THAT(accepted_, ElementsAre("channel2 session.started", "channel2 session.ended"));
  EXPECT_EQ(queue_->create_progress().last_error(), "status=500");
  accepted_.clear();
  failing_channel_.clear();
  queue_.emplace(context_, log_.store, pb::Webhook(), queue_->create_progress());
  run_for(100ms);
  EXPECT_THAT(accepted_, ElementsAre("channel1 session.started", "channel1 session.ended"));
  EXPECT_EQ(queue_->create_progress().last_error(), "");
}

TEST_F(WebhookQueueTest, DeadReceiverHasABoundedQueueAndFewRequestsAndThenGetsEverything) {
  status_ = 503;
  for (ChannelId id = 1; id <= 2500; ++id) add_session(id);
  EXPECT_LE(run_for(100s), 210);
  EXPECT_EQ(queue_->create_progress().pending_offsets_size(), kMaxPendingEventCount);
  status_ = 200;
  run_for(3s);
  EXPECT_EQ(accepted_.size(), 5000);
  EXPECT_EQ(queue_->create_progress().expired_count(), 0);
}

TEST_F(WebhookQueueTest, CountsTheEventsThatWereOverwrittenBeforeItReadThem) {
  for (ChannelId id = 1; id <= 2600; ++id) add_session(id);
  run_for(3s);
  EXPECT_EQ(queue_->create_progress().expired_count(), kPageEventCount);
  EXPECT_EQ(accepted_.size(), 5200 - kPageEventCount);
}

TEST_F(WebhookQueueTest, WaitsForRetryAfterAndStopsAtGone) {
  add_session(1);
  status_ = 429;
  retry_after_ = 20s;
  EXPECT_EQ(run_for(19s), 1);
  status_ = 410;
  retry_after_ = {};
  EXPECT_EQ(run_for(100s), 1);
  EXPECT_TRUE(queue_->create_progress().disabled());
}

}  // namespace
}  // namespace vmesh::events
