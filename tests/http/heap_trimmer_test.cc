#include "http/heap_trimmer.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

namespace vmesh::http {
namespace {

std::int64_t read_resident_size() {
  std::int64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * getpagesize();
}

TEST(HeapTrimmerTest, IsDueOncePerLargeDecreaseOfTheConnectionCount) {
  HeapTrimmer trimmer;
  trimmer.trim_if_due(100);
  EXPECT_FALSE(trimmer.is_due(0));
  trimmer.trim_if_due(8000);
  trimmer.trim_if_due(7500);
  EXPECT_FALSE(trimmer.is_due(7001));
  EXPECT_TRUE(trimmer.is_due(7000));
  trimmer.trim_if_due(800);
  EXPECT_FALSE(trimmer.is_due(800));
  EXPECT_TRUE(trimmer.is_due(0));
}

TEST(HeapTrimmerTest, ReturnsMemoryBetweenRemainingConnections) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer replaces the allocator";
#endif
  constexpr std::int64_t kConnectionCount = 2000;
  constexpr std::int64_t kConnectionSize = 18'000;
  HeapTrimmer trimmer;
  std::vector<std::string> connections(kConnectionCount, std::string(kConnectionSize, 'x'));
  trimmer.trim_if_due(kConnectionCount);
  for (std::size_t index = 0; index < connections.size(); ++index) {
    if (index % 10 != 9) std::string().swap(connections[index]);
  }
  const std::int64_t peak_size = read_resident_size();
  trimmer.trim_if_due(kConnectionCount / 10);
  EXPECT_LT(read_resident_size(), peak_size - kConnectionCount * kConnectionSize / 2);
}

}  // namespace
}  // namespace vmesh::http
