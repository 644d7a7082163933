#include "core/rfc3339.h"

#include <gtest/gtest.h>

namespace vmesh {
namespace {

TEST(Rfc3339Test, ParsesOffsetsAndFractions) {
  constexpr std::int64_t kTimeMs = 1'800'000'000'000;
  EXPECT_EQ(parse_rfc3339("2027-01-15T08:00:00Z"), kTimeMs);
  EXPECT_EQ(parse_rfc3339("2027-01-15t09:30:00.5+01:30"), kTimeMs + 500);
  EXPECT_EQ(parse_rfc3339("2027-01-14T23:00:00.123999999999-09:00"), kTimeMs + 123);
  EXPECT_EQ(parse_rfc3339(format_rfc3339(kTimeMs + 7)), kTimeMs + 7);
}

TEST(Rfc3339Test, RejectsMalformedAndImpossibleTimes) {
  for (const char* text :
       {"", "1800000000", "2027-01-15", "2027-01-15T08:00:00", "2027-02-29T08:00:00Z",
        "2027-01-15T24:00:00Z", "2027-01-15T08:60:00Z", "2027-01-15T08:00:61Z",
        "2027-01-15T08:00:00.Z", "2027-01-15T08:00:00+0100", "2027-01-15T08:00:00Zx"}) {
    EXPECT_EQ(parse_rfc3339(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace vmesh
