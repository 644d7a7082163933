#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/ids.h"
#include "core/playback.h"

namespace vmesh {

// The playback keys and the revocation pages that a process has. Updates may arrive in any order
// and from any source, because key sets merge and pages are immutable.
class PolicyStore {
 public:
  using PageMap = std::map<PageId, pb::RevocationPage>;

  // Each returns false if the store already had all of its argument, or the argument is invalid.
  bool merge_keys(const pb::PlaybackKeySet& key_set);
  bool add_page(const pb::RevocationPage& page);
  // Removes the pages that belong to an earlier channel with the name of `config`, and returns
  // their ids.
  std::vector<PageId> remove_orphan_pages(const pb::ChannelConfig& config);

  // `change` is 1 when the owner gains `config`, and -1 when it loses it.
  void count_channel(const pb::ChannelConfig& config, int change) {
    if (!is_public(config)) restricted_channel_count_ += change;
  }

  [[nodiscard]] bool has_restricted_channel() const { return restricted_channel_count_ > 0; }
  [[nodiscard]] const pb::PlaybackKeySet& get_keys() const { return key_set_; }
  [[nodiscard]] std::uint64_t get_key_checksum() const { return key_checksum_; }
  [[nodiscard]] const PageMap& get_pages() const { return pages_; }
  // Returns null for an unknown id.
  [[nodiscard]] const pb::RevocationPage* find_page(PageId page_id) const;

  struct MissingPage {
    PageId id = 0;
    std::uint32_t page_count = 0;  // Of its log, up to and including this page.
  };
  // Returns the last page of one of the channel's revocation logs that the store lacks.
  [[nodiscard]] std::optional<MissingPage> find_missing_page(const pb::ChannelConfig& config) const;

 private:
  pb::PlaybackKeySet key_set_;
  std::uint64_t key_checksum_ = 0;
  int restricted_channel_count_ = 0;
  PageMap pages_;
  // By channel name and RevocationLog.id.
  std::map<std::string, std::map<std::uint64_t, std::set<PageId>>, std::less<>> page_ids_;
};

class Directory;

// Returns the version of the policy that `directory` has for the channel, or for an archive's
// owner.
[[nodiscard]] pb::PolicyVersion get_policy_version(const Directory& directory,
                                                   ChannelId channel_id);

}  // namespace vmesh
