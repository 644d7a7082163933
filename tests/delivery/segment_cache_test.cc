#include "delivery/relay/segment_cache.h"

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
  cache.insert_segment({{1, 1}, {0}}, create_segment(10'000), {});
  cache.insert_segment({{1, 1}, {1}}, create_segment(10'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, {0}}, {}), nullptr);
  cache.insert_segment({{1, 1}, {2}}, create_segment(10'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, {0}}, {}), nullptr);
  EXPECT_EQ(cache.find_segment({{1, 1}, {1}}, {}), nullptr);
  EXPECT_LE(cache.get_size_bytes(), 25'000U);
}

TEST(SegmentCacheTest, FindsEvictedSegmentOnlyWhileReferencedAndLogExists) {
  SegmentCache cache(25'000);
  SegmentPointer released = create_segment(10'000);
  const SegmentPointer referenced = create_segment(10'000);
  cache.insert_segment({{1, 1}, {0}}, released, {});
  cache.insert_segment({{1, 1}, {1}}, referenced, {});
  cache.remove_unused_since(MonotonicTime{} + 1s);
  released.reset();
  EXPECT_EQ(cache.get_size_bytes(), 0U);
  EXPECT_EQ(cache.find_segment({{1, 1}, {0}}, {}), nullptr);
  EXPECT_EQ(cache.find_segment({{1, 1}, {1}}, {}), referenced);
  cache.remove_log({1, 1});
  EXPECT_EQ(cache.find_segment({{1, 1}, {1}}, {}), nullptr);
}

TEST(SegmentCacheTest, KeepsEntriesWhenSegmentExceedsCapacity) {
  SegmentCache cache(25'000);
  cache.insert_segment({{1, 1}, {0}}, create_segment(10'000), {});
  cache.insert_segment({{1, 1}, {1}}, create_segment(30'000), {});
  EXPECT_NE(cache.find_segment({{1, 1}, {0}}, {}), nullptr);
  EXPECT_EQ(cache.find_segment({{1, 1}, {1}}, {}), nullptr);
}

}  // namespace
}  // namespace vmesh::delivery
