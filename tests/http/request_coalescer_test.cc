#include "http/request_coalescer.h"

#include <gmock/gmock.h>

namespace vmesh::http {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::string_view kSegment = "/live/a/720p/5.seg";
constexpr std::string_view kPlaylist = "/live/a/720p/playlist.m3u8";

std::string get_reload_target(Sequence sequence) {
  return fmt::format("{}?_HLS_msn={}", kPlaylist, sequence);
}

class RequestCoalescerTest : public testing::Test {
 protected:
  // Returns the status of an immediate response, or 0.
  int submit_request(std::string_view target, WaiterId waiter = 0) {
    const auto response = coalescer_.submit_request(parse_resource(target), waiter, now_);
    return response ? response->status : 0;
  }

  void submit_poll(std::string_view target, WaiterId waiter) {
    Resource resource = parse_resource(target);
    resource.is_playing = true;
    EXPECT_EQ(coalescer_.submit_request(resource, waiter, now_), nullptr);
  }

  RequestId take_only_request() {
    const std::vector<ViewerRequest> requests = coalescer_.take_requests();
    EXPECT_EQ(requests.size(), 1);
    return requests.at(0).request_id;
  }

  // Returns the status that each answered waiter receives.
  std::map<WaiterId, int> take_statuses() {
    std::map<WaiterId, int> statuses;
    for (const auto& delivery : coalescer_.take_deliveries()) {
      for (const WaiterId waiter : delivery.waiters) statuses[waiter] = delivery.response->status;
    }
    return statuses;
  }

  std::map<WaiterId, int> send_response(RequestId id, int status, Sequence next_sequence = 0) {
    coalescer_.handle_response({.request_id = id,
                                .status = status,
                                .body = std::make_shared<std::string>("body"),
                                .next_sequence = next_sequence},
                               now_);
    return take_statuses();
  }

  // Makes waiter 1 wait for the returned request, and waiter 2 arrive after it was issued.
  RequestId submit_early_and_late(std::string_view target) {
    submit_request(target, 1);
    const RequestId id = take_only_request();
    submit_request(target, 2);
    EXPECT_THAT(coalescer_.take_requests(), IsEmpty());
    return id;
  }

  MonotonicTime now_;
  RequestCoalescer coalescer_{{}};
};

TEST_F(RequestCoalescerTest, SharesAThumbnailForOneSecond) {
  constexpr std::string_view kThumbnail = "/live/a/thumbnail.jpg";
  EXPECT_THAT(send_response(submit_early_and_late(kThumbnail), 200),
              ElementsAre(Pair(1, 200), Pair(2, 200)));
  now_ += 999ms;
  EXPECT_EQ(submit_request("/live/a/thumbnail.jpg?time=1"), 200);
  now_ += 1ms;
  EXPECT_EQ(submit_request(kThumbnail), 0);
}

TEST_F(RequestCoalescerTest, IssuesThePollsOfPlayingViewersTogetherOncePerInterval) {
  now_ += 25ms;
  submit_poll(kPlaylist, 1);
  const RequestId first_id = take_only_request();
  submit_poll(kPlaylist, 2);
  submit_poll("/live/b/360p/playlist.m3u8", 3);
  submit_poll(kPlaylist, 4);
  EXPECT_THAT(coalescer_.take_requests(), IsEmpty());
  EXPECT_EQ(coalescer_.get_next_deadline(), now_ + 175ms);

  coalescer_.expire_waiters(now_ += 175ms);
  const std::vector<ViewerRequest> requests = coalescer_.take_requests();
  ASSERT_EQ(requests.size(), 2);
  submit_poll(kPlaylist, 5);
  EXPECT_THAT(send_response(first_id, 200), ElementsAre(Pair(1, 200)));
  EXPECT_THAT(send_response(requests[0].request_id, 200), ElementsAre(Pair(2, 200), Pair(4, 200)));
  EXPECT_THAT(send_response(requests[1].request_id, 200), ElementsAre(Pair(3, 200)));
  coalescer_.expire_waiters(now_ += 200ms);
  EXPECT_THAT(send_response(take_only_request(), 200), ElementsAre(Pair(5, 200)));
  EXPECT_EQ(coalescer_.get_next_deadline(), MonotonicTime::max());
}

TEST_F(RequestCoalescerTest, IssuesAViewersFirstPlaylistAtOnceWhilePollsWait) {
  submit_poll(kPlaylist, 1);
  take_only_request();
  submit_poll(kPlaylist, 2);
  submit_request(kPlaylist, 3);
  EXPECT_THAT(send_response(take_only_request(), 200), ElementsAre(Pair(3, 200)));
}

TEST_F(RequestCoalescerTest, ReportsSharedSegmentRequestsWithNextCoreRequest) {
  for (WaiterId waiter = 0; waiter < 3; ++waiter) submit_request(kSegment, waiter);
  EXPECT_EQ(coalescer_.take_requests().at(0).request_count, 1);
  submit_request("/live/a/360p/6.seg");
  EXPECT_EQ(coalescer_.take_requests().at(0).request_count, 1);
  submit_request("/live/a/720p/6.seg");
  EXPECT_EQ(coalescer_.take_requests().at(0).request_count, 3);
}

TEST_F(RequestCoalescerTest, AnswersTheLastSegmentOfAPlaylistAndReportsThatWithTheNextReload) {
  const auto answer_playlist = [&](RequestId request_id) {
    coalescer_.handle_response(
        {.request_id = request_id,
         .status = 200,
         .next_sequence = 6,
         .last_segment = ListedSegment{std::make_shared<const std::string>("five"), "05"}},
        now_);
  };
  submit_request(kPlaylist);
  answer_playlist(take_only_request());
  const ResponsePointer segment = coalescer_.submit_request(parse_resource(kSegment), 0, now_);
  ASSERT_NE(segment, nullptr);
  EXPECT_EQ(*segment->body, "five");
  EXPECT_EQ(segment->etag, "\"05\"");
  EXPECT_EQ(submit_request(kSegment), 200);
  submit_request(kPlaylist);
  const ViewerRequest reload = coalescer_.take_requests().at(0);
  EXPECT_EQ(reload.segment_request_count, 2);
  for (const char* other : {"/live/a/720p/5.m4s", "/live/a/720p/4.seg", "/live/a/480p/5.seg"}) {
    EXPECT_EQ(submit_request(other), 0) << other;
  }

  coalescer_.set_generation(1);
  answer_playlist(reload.request_id);
  EXPECT_EQ(submit_request(kSegment), 0);
}

TEST_F(RequestCoalescerTest, NewGenerationSharesNoEarlierResponse) {
  send_response(submit_early_and_late(kSegment), 200);
  coalescer_.set_generation(0);
  EXPECT_EQ(submit_request(kSegment), 200);
  coalescer_.set_generation(1);
  const RequestId id = submit_early_and_late(kSegment);
  coalescer_.set_generation(2);
  EXPECT_THAT(send_response(id, 200), ElementsAre(Pair(1, 200)));
  EXPECT_EQ(submit_request(kSegment, 3), 0);
  EXPECT_THAT(send_response(take_only_request(), 404), ElementsAre(Pair(2, 404), Pair(3, 404)));
}

TEST_F(RequestCoalescerTest, SharesSegmentAndCachesItForOneSecond) {
  EXPECT_THAT(send_response(submit_early_and_late(kSegment), 200),
              ElementsAre(Pair(1, 200), Pair(2, 200)));
  now_ += 999ms;
  EXPECT_EQ(submit_request(kSegment), 200);
  for (const char* other : {"/live/b/720p/5.seg", "/live/a/480p/5.seg", "/live/a/720p/6.seg"}) {
    EXPECT_EQ(submit_request(other), 0);
  }
  now_ += 1ms;
  EXPECT_EQ(submit_request(kSegment), 0);
}

TEST_F(RequestCoalescerTest, RepeatsRequestForLateWaitersAfter404Or400) {
  for (const int status : {404, 400}) {
    for (const std::string& target : {std::string(kSegment), get_reload_target(5)}) {
      now_ += 2s;
      EXPECT_THAT(send_response(submit_early_and_late(target), status),
                  ElementsAre(Pair(1, status)));
      EXPECT_THAT(send_response(take_only_request(), 200, 6), ElementsAre(Pair(2, 200)));
    }
  }
}

TEST_F(RequestCoalescerTest, SharesButDoesNotCacheOtherErrors) {
  EXPECT_THAT(send_response(submit_early_and_late(kSegment), 503),
              ElementsAre(Pair(1, 503), Pair(2, 503)));
  EXPECT_EQ(submit_request(kSegment), 0);
}

TEST_F(RequestCoalescerTest, AnswersPlainPlaylistOnlyFromRequestIssuedAfterArrival) {
  const RequestId first = submit_early_and_late(kPlaylist);
  submit_request(kPlaylist, 3);
  EXPECT_THAT(send_response(first, 200, 6), ElementsAre(Pair(1, 200)));
  EXPECT_EQ(submit_request(kPlaylist, 4), 0);
  const RequestId second = take_only_request();
  submit_request(kPlaylist, 5);
  EXPECT_THAT(send_response(second, 200, 6), ElementsAre(Pair(2, 200), Pair(3, 200), Pair(4, 200)));
}

TEST_F(RequestCoalescerTest, AnswersBlockingReloadOnlyFromRequestIssuedAfterArrival) {
  EXPECT_THAT(send_response(submit_early_and_late(get_reload_target(5)), 200, 6),
              ElementsAre(Pair(1, 200)));
  EXPECT_THAT(send_response(take_only_request(), 200, 7), ElementsAre(Pair(2, 200)));
  submit_request(kPlaylist);
  send_response(take_only_request(), 200, 8);
  EXPECT_EQ(submit_request(get_reload_target(5)), 0);
}

TEST_F(RequestCoalescerTest, LateWaitersOfABlockingReloadShareOneRequestPer100Ms) {
  const RequestId first = submit_early_and_late(get_reload_target(5));
  coalescer_.expire_waiters(now_ += 99ms);
  submit_request(get_reload_target(5), 3);
  EXPECT_THAT(coalescer_.take_requests(), IsEmpty());
  coalescer_.expire_waiters(now_ += 1ms);
  const RequestId second = take_only_request();
  coalescer_.handle_tick(now_ += 1s);
  EXPECT_THAT(send_response(first, 200, 6), ElementsAre(Pair(1, 200)));
  submit_request(get_reload_target(5), 4);
  EXPECT_THAT(coalescer_.take_requests(), IsEmpty());
  EXPECT_THAT(send_response(second, 200, 6), ElementsAre(Pair(2, 200), Pair(3, 200)));
  EXPECT_THAT(send_response(take_only_request(), 200, 6), ElementsAre(Pair(4, 200)));
  EXPECT_TRUE(coalescer_.is_idle());
}

TEST_F(RequestCoalescerTest, SeparatesReloadsOfDifferentParts) {
  for (const char* query : {"", "&_HLS_part=5", "&_HLS_part=6", "&_HLS_part=6", "&parts=0"}) {
    submit_request(get_reload_target(5) + query);
  }
  EXPECT_EQ(coalescer_.take_requests().size(), 4);
}

TEST_F(RequestCoalescerTest, KeepsPartsApartAndCountsOnlyTheFirstAsASegmentRequest) {
  for (const char* name : {"5.1.seg", "5.2.seg", "5.0.seg", "5.seg", "5.2.seg"}) {
    submit_request(fmt::format("/live/a/720p/{}", name));
  }
  std::vector<std::uint32_t> counts;
  for (const ViewerRequest& request : coalescer_.take_requests())
    counts.push_back(request.request_count);
  EXPECT_THAT(counts, ElementsAre(0, 0, 1, 1));
}

TEST_F(RequestCoalescerTest, GivesEachLateWaiterItsOwnTimeout) {
  submit_request(get_reload_target(5), 1);
  const RequestId first = take_only_request();
  now_ += 1s;
  submit_request(get_reload_target(5), 2);
  now_ += 4s;
  submit_request(get_reload_target(5), 3);
  now_ += 1s;
  ASSERT_THAT(send_response(first, 503), ElementsAre(Pair(1, 503)));
  const RequestId second = take_only_request();
  coalescer_.handle_tick(now_ += 999ms);
  EXPECT_THAT(take_statuses(), IsEmpty());
  coalescer_.handle_tick(now_ += 1ms);
  EXPECT_THAT(take_statuses(), ElementsAre(Pair(2, 503)));
  EXPECT_THAT(send_response(second, 200, 6), ElementsAre(Pair(3, 200)));
}

TEST_F(RequestCoalescerTest, LatePlainReloadWaitsForOnlyOneTimeout) {
  const RequestId first = submit_early_and_late(kPlaylist);
  now_ += 2s;
  EXPECT_THAT(send_response(first, 503), ElementsAre(Pair(1, 503)));
  coalescer_.handle_tick(now_);
  EXPECT_THAT(take_statuses(), ElementsAre(Pair(2, 503)));
}

TEST_F(RequestCoalescerTest, SeparatesSequenceFromOtherParameters) {
  submit_request(get_reload_target(3472328296227680626));  // Its bytes are "r1000000".
  submit_request(fmt::format("{}?rewind=1&from=1000000", kPlaylist));
  EXPECT_EQ(coalescer_.take_requests().size(), 2);
}

TEST_F(RequestCoalescerTest, ViewersCannotChooseTheStartOfARewindPlaylist) {
  for (int index = 0; index < 100; ++index) {
    submit_request(fmt::format("{}?rewind=1&from={}", kPlaylist, index));
  }
  EXPECT_EQ(coalescer_.take_requests().size(), 1);
}

TEST_F(RequestCoalescerTest, NeverSharesJoins) {
  submit_request("/live/a/index.m3u8?x", 1);
  submit_request("/live/a/index.m3u8?x", 2);
  const auto requests = coalescer_.take_requests();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].query, "x");
  EXPECT_THAT(send_response(requests[1].request_id, 200), ElementsAre(Pair(2, 200)));
  EXPECT_EQ(submit_request("/live/a/index.m3u8?x"), 0);
}

TEST_F(RequestCoalescerTest, Answers503AfterTimeoutAndIgnoresLateResponse) {
  const RequestId id = submit_early_and_late(kSegment);
  coalescer_.handle_tick(now_ + 9s);
  EXPECT_THAT(take_statuses(), IsEmpty());
  coalescer_.handle_tick(now_ + 10s);
  EXPECT_THAT(take_statuses(), ElementsAre(Pair(1, 503), Pair(2, 503)));
  EXPECT_THAT(send_response(id, 200), IsEmpty());
  EXPECT_TRUE(coalescer_.is_idle());
}

TEST_F(RequestCoalescerTest, RefusesRequestsAboveLimitsUntilResponseArrives) {
  coalescer_ = RequestCoalescer({.max_pending_count = 1, .max_waiter_count = 2});
  EXPECT_EQ(submit_request(kSegment), 0);
  EXPECT_EQ(submit_request(kPlaylist), 503);
  EXPECT_EQ(submit_request(kSegment), 0);
  EXPECT_EQ(submit_request(kSegment), 503);
  send_response(take_only_request(), 200);
  EXPECT_EQ(submit_request(kPlaylist), 0);
}

TEST_F(RequestCoalescerTest, CachesNothingAboveSizeLimitUntilEntriesExpire) {
  coalescer_ = RequestCoalescer({.max_cache_size = 7});
  for (const std::string_view target : {kSegment, std::string_view("/live/a/720p/6.seg")}) {
    submit_request(target);
    send_response(take_only_request(), 200);
  }
  EXPECT_EQ(submit_request("/live/a/720p/6.seg"), 0);
  now_ += 1s;
  coalescer_.handle_tick(now_);
  send_response(take_only_request(), 200);
  EXPECT_EQ(submit_request("/live/a/720p/6.seg"), 200);
}

}  // namespace
}  // namespace vmesh::http
