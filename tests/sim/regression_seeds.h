#pragma once

#include <cstdint>

namespace vmesh::sim {

// Seeds that once failed. journal/simulator.md describes each bug.
inline constexpr std::uint64_t kRegressionSeeds[] = {
    3815,    // A hung encoder was taken for CPU starvation.
    4143,    // The same.
    5822,    // The first frame of each session bypassed the pacer, which delayed a later session.
    11320,   // A channel whose bitrate had just risen used the disk reserve of the others.
    13893,   // A backfill counted as complete before its newest segment was synced.
    18665,   // A controller unassigned a live primary that was still marked down.
    33136,   // A new member accepted a burst of frames before it had a share of the disk.
    36308,   // A controller kept its own write that a restore had lost, and could write nothing.
    96195,   // A read barrier counted the reply of a superseded incarnation.
    104130,  // Replicas adopted a peer's base, and discarded the records of a saved segment.
    206815,  // A relay kept the refusals of a segment that a viewer had requested early.
    827985,  // A backfill counted as complete by an inventory that predated an adopted base.
};

inline constexpr std::uint64_t kMaintenanceRegressionSeeds[] = {
    984,    // A membership change delayed a frame by two retry intervals, and its reader by 200 ms.
    1264,   // A reconciling replica dropped a release.
    1419,   // A replica dropped a release of the previous membership.
    10082,  // Two draining nodes redirected viewers to each other.
};

}  // namespace vmesh::sim
