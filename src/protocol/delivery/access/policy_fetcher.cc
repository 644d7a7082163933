#include "delivery/access/policy_fetcher.h"

#include <algorithm>
#include <vector>

#include "runtime/policy_store.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kMinRetryInterval = 100ms;
constexpr Duration kAttemptLifetime = 2s;
constexpr std::uint32_t kMaxReplyPageCount = 64;
// The attempts that go only to regular sources. Substitutes are needed if those have failed.
constexpr std::size_t kRegularAttemptCount = 4;

}  // namespace

void PolicyFetcher::request_policy(const pb::ChannelConfig& config) {
  const PolicyStore& store = context_.get_directory().get_policy_store();
  Attempt& attempt = attempts_[config.id()];
  const bool has_progressed = store.find_page(attempt.page_id) != nullptr;
  if (context_.get_time() < attempt.retry_time && !has_progressed) return;
  const std::size_t attempt_index = has_progressed ? attempt.count - 1 : attempt.count++;
  std::vector<const Source*> sources;
  for (const Source& source : streams_.get_route(config).sources) {
    if (source.node_id != context_.get_node_id() &&
        (source.role == Source::Role::kRegular || attempt_index >= kRegularAttemptCount)) {
      sources.push_back(&source);
    }
  }
  if (sources.empty()) return;
  const Source& source = *sources[attempt_index % sources.size()];
  const auto page = store.find_missing_page(config).value_or(PolicyStore::MissingPage());
  attempt.page_id = page.id;
  attempt.retry_time =
      context_.get_time() +
      std::max(kMinRetryInterval, context_.get_link(source.node_id).get_reply_timeout());
  // Its envelope also brings a later configuration.
  pb::Message message = context_.create_message({config.id(), kFrameLog});
  pb::PolicyRequest& request = *message.mutable_policy_request();
  request.set_key_set_version(store.get_keys().version());
  request.set_page_id(page.id);
  // Usually only the last page is missing.
  request.set_page_count(has_progressed ? page.page_count : std::min(page.page_count, 1U));
  request.set_to_origin(source.is_origin);
  context_.send(source.node_id, std::move(message));
}

void PolicyFetcher::handle_request(const NodeId& source, const pb::ChannelConfig& config,
                                   const pb::PolicyRequest& request) {
  const PolicyStore& store = context_.get_directory().get_policy_store();
  pb::Message message = context_.create_message({config.id(), kFrameLog});
  pb::PolicyEntries& entries = *message.mutable_policy_entries();
  if (store.get_keys().version() > request.key_set_version()) {
    *entries.mutable_playback_keys() = store.get_keys();
  }
  const pb::RevocationPage* page = store.find_page(request.page_id());
  for (auto count = std::min(request.page_count(), kMaxReplyPageCount);
       count > 0 && page != nullptr; --count, page = store.find_page(page->previous_id())) {
    *entries.add_revocation_pages() = *page;
  }
  if (entries.has_playback_keys() || !entries.revocation_pages().empty()) {
    context_.send(source, std::move(message));
  } else if (!request.to_origin()) {
    request_policy(config);
  }
}

void PolicyFetcher::remove_expired() {
  std::erase_if(attempts_, [&](const auto& entry) {
    return entry.second.retry_time + kAttemptLifetime < context_.get_time();
  });
}

}  // namespace vmesh::delivery
