#include "delivery/segment_cache.h"

#include <gtest/gtest.h>

namespace vmesh::delivery {
namespace {

SegmentPointer create_segment(std::size_t size) {
  auto segment = std::make_shared<pb::Segment>();
  segment->mutable_body()->resize(size);
  return segment;
}

TEST(SegmentCacheTest, EvictsLeastRecentlyUsedAboveCapacity) {
  SegmentCache cache(25'000);
  cache.insert_segment({{1, 1}, 0}, create_segment(10'000), {});
  cache.insert_segment({{1, 1}, 1}, create_segment(10'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, 0}, {}), nullptr);
  cache.insert_segment({{1, 1}, 2}, create_segment(10'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, 0}, {}), nullptr);
  EXPECT_EQ(cache.find_segment({{1, 1}, 1}, {}), nullptr);
  EXPECT_LE(cache.get_size_bytes(), 25'000U);
}

TEST(SegmentCacheTest, KeepsEntriesWhenSegmentExceedsCapacity) {
  SegmentCache cache(25'000);
  cache.insert_segment({{1, 1}, 0}, create_segment(10'000), {});
  cache.insert_segment({{1, 1}, 1}, create_segment(30'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, 0}, {}), nullptr);
  EXPECT_EQ(cache.find_segment({{1, 1}, 1}, {}), nullptr);
}

}  // namespace
}  // namespace vmesh::delivery
