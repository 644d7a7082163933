#include "runtime/policy_store.h"

#include <algorithm>

#include "runtime/directory.h"

namespace vmesh {

bool PolicyStore::merge_keys(const pb::PlaybackKeySet& key_set) {
  if (key_set.version() <= key_set_.version() && !has_later_change(key_set, key_set_)) return false;
  key_set_ = merge_key_sets(key_set_, key_set);
  key_checksum_ = compute_checksum(key_set_);
  return true;
}

bool PolicyStore::add_page(const pb::RevocationPage& page) {
  if (pages_.contains(page.id()) || !is_valid_page(page)) return false;
  pages_.emplace(page.id(), page);
  page_ids_[page.channel()][page.log_id()].insert(page.id());
  return true;
}

std::vector<PageId> PolicyStore::remove_orphan_pages(const pb::ChannelConfig& config) {
  const auto channel = page_ids_.find(config.name());
  if (channel == page_ids_.end()) return {};
  std::vector<PageId> removed_ids;
  std::erase_if(channel->second, [&](const auto& log) {
    if (!is_orphan_page(pages_.at(*log.second.begin()), config)) return false;
    for (const PageId page_id : log.second) pages_.erase(page_id);
    removed_ids.insert(removed_ids.end(), log.second.begin(), log.second.end());
    return true;
  });
  if (channel->second.empty()) page_ids_.erase(channel);
  return removed_ids;
}

const pb::RevocationPage* PolicyStore::find_page(PageId page_id) const {
  const auto page = pages_.find(page_id);
  return page == pages_.end() ? nullptr : &page->second;
}

std::optional<PolicyStore::MissingPage> PolicyStore::find_missing_page(
    const pb::ChannelConfig& config) const {
  for (const pb::RevocationLog& log : config.revocation_logs()) {
    for (MissingPage next{log.last_page_id(), log.page_count()}; next.page_count > 0;) {
      const pb::RevocationPage* page = find_page(next.id);
      if (page == nullptr) return next;
      next = {page->previous_id(), next.page_count - 1};
    }
  }
  return std::nullopt;
}

pb::PolicyVersion get_policy_version(const Directory& directory, ChannelId channel_id) {
  const pb::ChannelConfig* config = directory.find_channel(channel_id);
  if (config != nullptr && get_base_name(config->name()) != config->name()) {
    config = directory.find_channel(get_base_name(config->name()));
  }
  pb::PolicyVersion version;
  if (config == nullptr) return version;
  version.set_channel(config->policy_version());
  if (is_signed(*config)) {
    version.set_keys(
        std::max(config->key_set_version(), directory.get_policy_store().get_keys().version()));
  }
  return version;
}

}  // namespace vmesh
