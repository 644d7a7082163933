#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"

namespace vmesh {

// The payloads of the chunks that a segment in progress has committed so far. Owns no bytes.
struct PartialSegment {
  Sequence sequence = 0;
  std::vector<std::string_view> payloads;

  [[nodiscard]] std::size_t get_size() const;
  // Returns the concatenated payloads from byte `offset` on.
  [[nodiscard]] std::string copy_from(std::size_t offset) const;
};

}  // namespace vmesh
