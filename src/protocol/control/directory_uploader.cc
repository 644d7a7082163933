#include "control/directory_uploader.h"

#include <algorithm>

#include "core/channel.h"
#include "runtime/policy_store.h"

namespace vmesh::control {
namespace {

constexpr int kMaxPageEntryCount = 256;

}  // namespace

void DirectoryUploader::continue_upload(StoreEra era) {
  if (pages_.empty() || pages_.front().upload.store_era() != era) create_pages(era);
  send_page();
}

void DirectoryUploader::create_pages(StoreEra era) {
  pages_.clear();
  const auto add_page = [&] {
    pb::DirectoryUpload& page = pages_.emplace_back().upload;
    page.set_store_era(era);
    page.set_token(context_.generate_token());
    return page.mutable_entries();
  };
  // The store refuses a channel until it has the channel's nodes.
  pb::DirectoryEntries* entries = add_page();
  for (const auto& [node_id, node] : context_.get_directory().get_nodes()) {
    if (entries->nodes_size() == kMaxPageEntryCount) entries = add_page();
    entries->add_nodes()->ParseFromString(node.get_bytes());
  }
  const PolicyStore& store = context_.get_directory().get_policy_store();
  if (store.get_keys().version() != 0) {
    *entries->mutable_policy()->mutable_playback_keys() = store.get_keys();
  }
  const std::ptrdiff_t node_page_count = std::ssize(pages_);
  entries = add_page();
  for (const auto& [name, config] : context_.get_directory().get_channels()) {
    if (!is_valid_name(name)) continue;  // An archive, which its channel's entry lists.
    if (std::ssize(pages_.back().channels) == kMaxPageEntryCount) entries = add_page();
    pages_.back().channels.push_back(config.get_shared_bytes());
  }
  // It ignores a revocation page until it has the page's channel.
  const std::ptrdiff_t record_page_count = std::ssize(pages_);
  int revocation_page_count = 0;
  for (const auto& [page_id, page] : store.get_pages()) {
    if (revocation_page_count++ % kMaxPageEntryCount == 0) entries = add_page();
    *entries->mutable_policy()->add_revocation_pages() = page;
  }
  // In different orders, the nodes make the controllers write different keys.
  const auto get_token = [](const Page& page) { return page.upload.token(); };
  const auto channel_pages = pages_.begin() + node_page_count;
  std::ranges::sort(pages_.begin(), channel_pages, {}, get_token);
  const auto revocation_pages = pages_.begin() + record_page_count;
  std::ranges::sort(channel_pages, revocation_pages, {}, get_token);
  std::ranges::sort(revocation_pages, pages_.end(), {}, get_token);
}

void DirectoryUploader::send_page() {
  pb::Message message;
  pb::DirectoryUpload& upload = *message.mutable_control()->mutable_upload_request();
  upload = pages_.front().upload;
  for (const SharedBytes& bytes : pages_.front().channels) {
    upload.mutable_entries()->add_channels()->ParseFromString(*bytes);
  }
  controllers_.send(message);
}

bool DirectoryUploader::handle_response(const pb::DirectoryUpload& response) {
  if (pages_.empty() || pages_.front().upload.token() != response.token()) return false;
  pages_.pop_front();
  if (!pages_.empty()) send_page();
  return pages_.empty();
}

}  // namespace vmesh::control
