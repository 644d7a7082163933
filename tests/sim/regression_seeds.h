#pragma once

#include <cstdint>

namespace vmesh::sim {

// Seeds that once failed. journal/simulator.md describes each bug.
inline constexpr std::uint64_t kRegressionSeeds[] = {
    3815,  // A hung encoder was taken for CPU starvation.
    4143,  // The same.
};

}  // namespace vmesh::sim
