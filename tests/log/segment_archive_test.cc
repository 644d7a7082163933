#include "log/segment_archive.h"

#include <gmock/gmock.h>

#include <ctime>

namespace vmesh::log {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr LogId kLogId{1, kSourceLog};

class SegmentArchiveTest : public testing::Test {
 protected:
  SegmentArchive create_archive(Sequence segment_count) {
    std::map<Sequence, std::uint64_t> sizes;
    for (Sequence sequence = 0; sequence < segment_count; ++sequence) sizes[sequence] = 1;
    return {context_, kLogId, std::move(sizes), 0};
  }

  static pb::LogStatus create_status(const SegmentArchive& archive) {
    pb::LogStatus status;
    archive.fill_status(status);
    return status;
  }

  static std::vector<std::pair<Sequence, Sequence>> list_ranges(const SegmentArchive& archive) {
    const pb::LogStatus status = create_status(archive);
    std::vector<std::pair<Sequence, Sequence>> ranges;
    for (const auto& range : status.stored_segments())
      ranges.emplace_back(range.begin(), range.end());
    return ranges;
  }

 private:
  Context context_{{}, 1, {}};
};

TEST_F(SegmentArchiveTest, StatusOmitsExpiredCorruptAndUnreadableSegments) {
  SegmentArchive archive = create_archive(10);
  const pb::LogStatus peer = create_status(create_archive(12));
  archive.expire_below(2);
  archive.handle_loaded({.key = {kLogId, 4}});
  archive.handle_loaded({.key = {kLogId, 7}, .may_be_intact = true});
  EXPECT_THAT(list_ranges(archive), ElementsAre(Pair(2, 4), Pair(5, 7), Pair(8, 10)));
  EXPECT_EQ(archive.find_missing(peer, 20), 11);
  EXPECT_EQ(archive.find_missing(peer, 10), 7);
  EXPECT_EQ(archive.find_missing(peer, 7), 4);
  EXPECT_EQ(archive.find_missing(peer, 4), std::nullopt);
  EXPECT_EQ(archive.find_missing(peer, 0), std::nullopt);
}

TEST_F(SegmentArchiveTest, StatusNeedsNoCpuTimePerRetainedSegment) {
  constexpr Sequence kSegmentCount = 43'200;  // 24 hours.
  const SegmentArchive archive = create_archive(kSegmentCount);
  const std::clock_t start_time = std::clock();
  for (int count = 0; count < 5000; ++count) {
    ASSERT_FALSE(archive.find_missing(create_status(archive), kSegmentCount));
  }
  EXPECT_LT(std::clock() - start_time, CLOCKS_PER_SEC / 2);
}

}  // namespace
}  // namespace vmesh::log
