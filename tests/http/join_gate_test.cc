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

  int count_passed(int count, const Resource& resource = {.channel = "match"}) {
    int passed_count = 0;
    while (count-- > 0) {
      refusal = gate.find_refusal(resource, now);
      passed_count += refusal ? 0 : 1;
    }
    return passed_count;
  }

  JoinGate gate;
  MonotonicTime now;
  ResponsePointer refusal;  // Of the last request.
  std::uint64_t last_id = 0;
};

TEST_F(JoinGateTest, RepeatsARefusalAndReportsTheCount) {
  EXPECT_EQ(count_passed(100), 100);
  answer_join("overloaded");
  EXPECT_EQ(count_passed(100), 8);
  EXPECT_EQ(refusal->status, 503);
  EXPECT_THAT(refusal->fields, testing::ContainsRegex("Retry-After: 2[012]\r"));
  EXPECT_THAT(*refusal->body, HasSubstr("overloaded"));
  EXPECT_EQ(answer_join("overloaded"), 93);
  EXPECT_EQ(answer_join("overloaded"), 1);
}

TEST_F(JoinGateTest, PassesProbesAndThreeJoinsPerAdmissionUntilRefusalsEnd) {
  answer_join("overloaded");
  count_passed(100);
  now += 500ms;
  EXPECT_EQ(count_passed(100), 1);
  answer_join("");
  EXPECT_EQ(count_passed(100), 3);
  now += 2s;
  EXPECT_EQ(count_passed(100), 100);
}

TEST_F(JoinGateTest, PassesOtherChannelsSchemesAndProxies) {
  answer_join("overloaded");
  EXPECT_EQ(count_passed(100, {.channel = "other"}), 100);
  EXPECT_EQ(count_passed(100, {.channel = "match", .secure = true}), 100);
  EXPECT_EQ(count_passed(100, {.channel = "match", .is_relative = true}), 100);
}

TEST_F(JoinGateTest, PassesAdmittedViewers) {
  answer_join("overloaded");
  EXPECT_EQ(count_passed(100, {.channel = "match", .query = "a=1&admitted=1f"}), 100);
}

TEST_F(JoinGateTest, RepeatsTheFailureOfAJoinsBarrier) {
  answer_join("unavailable");
  EXPECT_EQ(count_passed(100), 8);
}

TEST_F(JoinGateTest, RepeatsNoRefusalThatConcernsOneKindOfJoin) {
  answer_join("off_air");
  answer_join("overloaded", {.rewind = RewindQuery{}});
  answer_join("overloaded", {.is_relative = true});
  EXPECT_EQ(count_passed(100), 100);
}

}  // namespace
}  // namespace vmesh::http
