#pragma once

#include <cstdint>
#include <vector>

#include "core/time.h"

namespace vmesh::delivery {

// Estimates a node's viewers of one rendition, each of which requests one segment every 2 s.
class AudienceMeter {
 public:
  void add_requests(MonotonicTime now, std::uint32_t request_count);
  [[nodiscard]] std::uint32_t get_viewer_count(MonotonicTime now) const;

 private:
  struct Sample {
    MonotonicTime time;
    std::uint64_t request_count = 0;
  };

  [[nodiscard]] std::uint64_t estimate_viewers(MonotonicTime end_time) const;

  std::vector<Sample> samples_;  // Oldest first. At most 37.
};

}  // namespace vmesh::delivery
