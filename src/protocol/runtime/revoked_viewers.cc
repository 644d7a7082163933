#include "runtime/revoked_viewers.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>

namespace vmesh {

bool RevokedViewers::update_index(const pb::ChannelConfig& config, const PolicyStore& store) {
  std::set<PageId> last_page_ids;
  std::set<PageId> reached_ids;  // Those of last_page_ids_ that the logs still include.
  std::vector<ViewerDigest> added_digests;
  std::vector<ViewerDigest> recent_digests;
  for (const pb::RevocationLog& log : config.revocation_logs()) {
    recent_digests.insert(recent_digests.end(), log.viewer_digests().begin(),
                          log.viewer_digests().end());
    if (log.page_count() == 0) continue;
    last_page_ids.insert(log.last_page_id());
    PageId page_id = log.last_page_id();
    for (auto count = log.page_count(); count > 0 && !last_page_ids_.contains(page_id); --count) {
      const pb::RevocationPage* page = store.find_page(page_id);
      if (page == nullptr) return false;
      added_digests.insert(added_digests.end(), page->viewer_digests().begin(),
                           page->viewer_digests().end());
      page_id = page->previous_id();
    }
    if (last_page_ids_.contains(page_id)) reached_ids.insert(page_id);
  }
  if (reached_ids != last_page_ids_) {  // The name has been deleted, and created again.
    RevokedViewers rebuilt;
    if (!rebuilt.update_index(config, store)) return false;
    *this = std::move(rebuilt);
    return true;
  }
  if (!added_digests.empty()) {
    boost::sort::spreadsort::integer_sort(added_digests.begin(), added_digests.end());
    if (paged_digests_) {
      std::vector<ViewerDigest> merged(added_digests.size() + paged_digests_->size());
      std::ranges::merge(added_digests, *paged_digests_, merged.begin());
      added_digests = std::move(merged);
    }
    paged_digests_ = std::make_shared<const std::vector<ViewerDigest>>(std::move(added_digests));
  }
  std::ranges::sort(recent_digests);
  recent_digests_ = std::move(recent_digests);
  last_page_ids_ = std::move(last_page_ids);
  return true;
}

bool RevokedViewers::contains(ViewerDigest digest) const {
  return std::ranges::binary_search(recent_digests_, digest) ||
         (paged_digests_ && std::ranges::binary_search(*paged_digests_, digest));
}

}  // namespace vmesh
