#include "http/join_gate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "delivery/serving/responses.h"

namespace vmesh::http {
namespace {

using testing::HasSubstr;

class JoinGateTest : public testing::Test {
 protected:
  // Returns the request_count that the core got.
  std::uint32_t answer_join(std::string_view code, ViewerRequest request = {}) {
    request.request_id = ++last_id;
    request.channel = "match";
    gate.record_request(request, now);
    ViewerResponse response = code.empty()
                                  ? delivery::create_text_response(request, "#EXTM3U")
                                  : delivery::create_error_response(request, 503, code, "no room");
    response.retry_after_s = 20;
    gate.record_response(response, now);
    return request.request_count;
  }

  int count_passed(int count, Resource resource = {.channel = "match"}, bool refuses_all = false) {
    int passed_count = 0;
    while (count-- > 0)
      passed_count += gate.refuse_request(resource, ++last_id, refuses_all, now) ? 0 : 1;
    return passed_count;
  }

  JoinGate gate;
  MonotonicTime now;
  std::uint64_t last_id = 0;
};

TEST_F(JoinGateTest, RepeatsARefusalWithinHalfASecondAndReportsTheCount) {
  EXPECT_EQ(count_passed(100), 100);
  answer_join("overloaded");
  EXPECT_EQ(count_passed(100), 8);
  EXPECT_FALSE(gate.take_due_refusal(now + 399ms));
  int refusal_count = 0;
  for (; const auto refusal = gate.take_due_refusal(now + 500ms); ++refusal_count) {
    EXPECT_EQ(refusal->response->status, 503);
    EXPECT_THAT(refusal->response->fields, testing::ContainsRegex("Retry-After: 2[012]\r"));
    EXPECT_THAT(*refusal->response->body, HasSubstr("overloaded"));
  }
  EXPECT_EQ(refusal_count, 92);
  EXPECT_EQ(answer_join("overloaded"), 93);
  EXPECT_EQ(answer_join("overloaded"), 1);
}

TEST_F(JoinGateTest, PassesProbesAndTwoJoinsPerAdmissionUntilRefusalsEnd) {
  answer_join("overloaded");
  count_passed(100);
  now += 250ms;
  EXPECT_EQ(count_passed(100), 1);
  answer_join("");
  EXPECT_EQ(count_passed(100), 2);
  now += 2s;
  EXPECT_EQ(count_passed(100), 100);
}

TEST_F(JoinGateTest, PassesOtherChannelsSchemesAndProxies) {
  answer_join("overloaded");
  EXPECT_EQ(count_passed(100, {.channel = "other"}, true), 100);
  EXPECT_EQ(count_passed(100, {.channel = "match", .secure = true}, true), 100);
  EXPECT_EQ(count_passed(100, {.channel = "match", .is_relative = true}, true), 100);
}

TEST_F(JoinGateTest, PassesAdmittedViewersUnlessTheNodeRefusesAll) {
  answer_join("overloaded");
  for (const Resource& resource :
       {Resource{.channel = "match", .query = "a=1&admitted=1f"},
        Resource{.kind = ViewerRequest::Kind::kPlaylist, .channel = "match"}}) {
    EXPECT_EQ(count_passed(100, resource), 100);
    EXPECT_EQ(count_passed(100, resource, true), 0);
  }
}

TEST_F(JoinGateTest, RepeatsNoRefusalThatConcernsOneKindOfJoin) {
  answer_join("off_air");
  answer_join("unavailable");
  answer_join("overloaded", {.rewind = RewindQuery{}});
  answer_join("overloaded", {.is_relative = true});
  EXPECT_EQ(count_passed(100), 100);
}

}  // namespace
}  // namespace vmesh::http
