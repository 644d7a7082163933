#include <gtest/gtest.h>

#include <random>

#include "core/error.h"
#include "fuzz/targets.h"

namespace vmesh::test {
namespace {

constexpr int kMutationCount = 200;

class MutationTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(MutationTest, AcceptsSeeds) {
  for (const std::string& seed : GetParam().create_seeds()) {
    EXPECT_NO_THROW(GetParam().run_input(seed)) << testing::PrintToString(seed);
  }
}

TEST_P(MutationTest, AcceptsOrRefusesMutatedSeedsWithoutCrash) {
  const std::vector<std::string> seeds = GetParam().create_seeds();
  std::mt19937_64 random(1);
  int refusal_count = 0;
  for (int iteration = 0; iteration < kMutationCount; ++iteration) {
    std::string input = seeds.at(random() % seeds.size());
    const std::size_t offset = random() % input.size();
    input[offset] = static_cast<char>(random());
    try {
      GetParam().run_input(input);
    } catch (const Error&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Targets, MutationTest, testing::ValuesIn(get_fuzz_targets()),
                         [](const auto& test) { return std::string(test.param.name); });

}  // namespace
}  // namespace vmesh::test
