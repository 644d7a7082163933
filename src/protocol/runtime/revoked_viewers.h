#pragma once

#include <memory>
#include <set>
#include <vector>

#include "runtime/policy_store.h"

namespace vmesh {

// An index of one channel's revocations. Copies share their memory, and any thread may read one.
class RevokedViewers {
 public:
  // Reads only the pages that are new since the last call. Returns false, and changes nothing, if
  // `store` lacks a page.
  [[nodiscard]] bool update_index(const pb::ChannelConfig& config, const PolicyStore& store);
  [[nodiscard]] bool contains(ViewerDigest digest) const;

 private:
  std::set<PageId> last_page_ids_;
  // Both are sorted.
  std::shared_ptr<const std::vector<ViewerDigest>> paged_digests_;
  std::vector<ViewerDigest> recent_digests_;
};

}  // namespace vmesh
