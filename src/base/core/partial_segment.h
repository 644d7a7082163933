#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"
#include "core/payload.h"

namespace vmesh {

// The payloads of the chunks that a segment in progress has committed so far.
struct PartialSegment {
  Sequence sequence = 0;
  std::vector<std::string_view> payloads;
  std::shared_ptr<const void> owner;  // Keeps `payloads` alive. Null if they are borrowed.

  [[nodiscard]] std::size_t get_size() const;
  // Returns the concatenated payloads from byte `offset` on.
  [[nodiscard]] std::string copy_from(std::size_t offset) const;
  // The same, without a copy if there is an owner.
  [[nodiscard]] Payload share_from(std::size_t offset) const;
};

}  // namespace vmesh
