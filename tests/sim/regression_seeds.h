#pragma once

#include <cstdint>

namespace vmesh::sim {

// Seeds that once failed. journal/simulator.md describes each bug.
inline constexpr std::uint64_t kRegressionSeeds[] = {1};

}  // namespace vmesh::sim
