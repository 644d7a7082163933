#include "control/playback_records.h"

#include <algorithm>

#include "core/playback.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMinSecretSize = 16;
constexpr std::size_t kMaxKeySize = 1200;  // Of a whole PlaybackKey with an RSA key of 4096 bits.
// The union of several histories may exceed a request's limits.
constexpr int kMergeAllowance = 2;

}  // namespace

bool has_valid_revocations(const pb::ChannelConfig& config) {
  return std::ranges::all_of(config.revocation_logs(), [&](const pb::RevocationLog& log) {
    return log.id() < config.version() && (log.page_count() == 0) == (log.last_page_id() == 0) &&
           log.viewer_digests_size() < kPageDigestCount + kMaxAppendedDigestCount &&
           count_revocations(log) <= kMergeAllowance * kMaxChannelRevocationCount;
  });
}

std::optional<Error> find_entry_error(const pb::PolicyEntries& entries) {
  const pb::PlaybackKeySet& key_set = entries.playback_keys();
  const auto is_valid_key = [](const pb::PlaybackKey& key) {
    return key.serial() != 0 && key.session_secret().size() >= kMinSecretSize &&
           key.ByteSizeLong() <= kMaxKeySize;
  };
  if (key_set.keys_size() > kMergeAllowance * kMaxPlaybackKeyCount ||
      key_set.deleted_serials_size() > kMergeAllowance * kMaxDeletedKeyCount ||
      !std::ranges::all_of(key_set.keys(), is_valid_key)) {
    return Error("bad_key", "playback_keys has too many keys, or an invalid one");
  }
  const auto is_valid_webhook = [](const pb::Webhook& webhook) {
    return webhook.serial() != 0 && webhook.secret().size() >= kMinSecretSize &&
           webhook.ByteSizeLong() <= kMaxWebhookUrlSize + kMaxKeySize;
  };
  if (key_set.webhooks_size() > kMergeAllowance * kMaxWebhookCount ||
      !std::ranges::all_of(key_set.webhooks(), is_valid_webhook)) {
    return Error("bad_webhook", "playback_keys has too many webhooks, or an invalid one");
  }
  for (const pb::RevocationPage& page : entries.revocation_pages()) {
    if (is_valid_page(page)) continue;
    return Error("bad_page", "the revocation page with id={} does not match its hash", page.id());
  }
  return std::nullopt;
}

bool import_key_set(const pb::PlaybackKeySet& key_set, StoreMirror& mirror) {
  const pb::PlaybackKeySet& stored = mirror.get_playback_keys();
  if (key_set.version() <= stored.version() && !has_later_change(key_set, stored)) return true;
  if (key_set.version() > stored.version() && !has_later_change(stored, key_set)) {
    mirror.import_playback_keys(key_set);
  } else if (key_set.version() <= mirror.get_version()) {  // The union needs a higher version.
    mirror.write_playback_keys(merge_key_sets(stored, key_set));
  }
  return false;
}

bool import_pages(const pb::PolicyEntries& entries, StoreMirror& mirror) {
  bool is_complete = true;
  for (const pb::RevocationPage& page : entries.revocation_pages()) {
    const pb::ChannelRecord* record = mirror.find_channel(page.channel());
    if (record == nullptr || mirror.get_policy_store().find_page(page.id()) != nullptr ||
        std::ranges::count(record->config().revocation_logs(), page.log_id(),
                           &pb::RevocationLog::id) == 0) {
      continue;
    }
    is_complete = false;
    mirror.write_page(page);
  }
  return is_complete;
}

}  // namespace vmesh::control
