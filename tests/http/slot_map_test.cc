#include "http/slot_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace vmesh::http {
namespace {

using TestMap = SlotMap<std::unique_ptr<int>>;

TEST(SlotMapTest, MatchesAnOrderedMapThroughRandomInsertionsAndRemovals) {
  constexpr TestMap::Key kMaxCount = 10'000;  // More than one block holds.
  std::mt19937 random(1);
  TestMap slots;
  std::map<TestMap::Key, int> expected;
  for (int step = 0; step < 100'000; ++step) {
    const TestMap::Key key = random() % kMaxCount;
    const std::unique_ptr<int>* value = slots.find_value(key);
    ASSERT_EQ(value != nullptr, expected.contains(key));
    if (value != nullptr) {
      ASSERT_EQ(**value, expected.extract(key).mapped());
      slots.remove_value(key);
    } else {
      ASSERT_LT(slots.get_next_key(), kMaxCount);
      ASSERT_TRUE(expected.emplace(slots.get_next_key(), step).second);
      slots.insert_value(std::make_unique<int>(step));
    }
  }
  std::map<TestMap::Key, int> actual;
  for (const auto& [key, value] : slots) actual[key] = *value;
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace vmesh::http
