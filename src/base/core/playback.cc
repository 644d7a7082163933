#include "core/playback.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/channel.h"
#include "core/digest.h"

namespace vmesh {
namespace {

std::uint64_t compute_nonzero_digest(std::string_view data) {
  std::uint64_t digest = 0;
  for (const char byte : compute_sha256(data).substr(0, sizeof digest)) {
    digest = digest << 8U | static_cast<unsigned char>(byte);
  }
  return std::max<std::uint64_t>(digest, 1);
}

// Two logs with one id diverge only after a restore of etcd that no process has noticed.
bool includes_log(const pb::RevocationLog& log, const pb::RevocationLog& prefix) {
  if (log.id() != prefix.id() || count_revocations(log) < count_revocations(prefix)) return false;
  return log.page_count() > prefix.page_count() ||
         (log.page_count() == prefix.page_count() && log.last_page_id() == prefix.last_page_id() &&
          std::equal(prefix.viewer_digests().begin(), prefix.viewer_digests().end(),
                     log.viewer_digests().begin()));
}

bool includes_log(const pb::ChannelConfig& config, const pb::RevocationLog& prefix) {
  return std::ranges::any_of(config.revocation_logs(), [&](const pb::RevocationLog& log) {
    return includes_log(log, prefix);
  });
}

}  // namespace

ViewerDigest compute_viewer_digest(std::string_view viewer_id) {
  return compute_nonzero_digest(viewer_id);
}

bool has_same_policy(const pb::ChannelConfig& left, const pb::ChannelConfig& right) {
  return left.playback() == right.playback() && left.suspended() == right.suspended() &&
         !has_later_revocation(left, right) && !has_later_revocation(right, left);
}

void raise_policy_version(pb::PolicyVersion& version, const pb::PolicyVersion& other) {
  version.set_channel(std::max(version.channel(), other.channel()));
  version.set_keys(std::max(version.keys(), other.keys()));
}

pb::PolicyVersion get_policy_version(const pb::LiveEdge& live_edge) {
  pb::PolicyVersion version = live_edge.open_segment().policy_version();
  if (!live_edge.window().empty()) {
    raise_policy_version(version, live_edge.window().rbegin()->policy_version());
  } else if (!live_edge.ended().empty()) {
    raise_policy_version(version, get_policy_version(*live_edge.ended().rbegin()));
  }
  return version;
}

std::size_t count_revocations(const pb::RevocationLog& log) {
  return std::size_t{log.page_count()} * kPageDigestCount +
         static_cast<std::size_t>(log.viewer_digests_size());
}

std::size_t count_revocations(const pb::ChannelConfig& config) {
  std::size_t count = 0;
  for (const pb::RevocationLog& log : config.revocation_logs()) count += count_revocations(log);
  return count;
}

bool has_later_revocation(const pb::ChannelConfig& left, const pb::ChannelConfig& right) {
  return !std::ranges::all_of(left.revocation_logs(), [&](const pb::RevocationLog& log) {
    return includes_log(right, log);
  });
}

void merge_revocations(const pb::ChannelConfig& other, pb::ChannelConfig& config) {
  auto& logs = *config.mutable_revocation_logs();
  for (const pb::RevocationLog& log : other.revocation_logs()) {
    if (includes_log(config, log)) continue;
    const auto prefix = std::ranges::find_if(
        logs, [&](const pb::RevocationLog& known) { return includes_log(log, known); });
    (prefix != logs.end() ? *prefix : *logs.Add()) = log;
  }
  std::stable_sort(logs.pointer_begin(), logs.pointer_end(),
                   [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

PageId compute_page_id(pb::RevocationPage page) {
  page.clear_id();
  return compute_nonzero_digest(page.SerializeAsString());
}

bool is_valid_page(const pb::RevocationPage& page) {
  return is_valid_name(page.channel()) && page.viewer_digests_size() == kPageDigestCount &&
         page.id() == compute_page_id(page);
}

bool is_orphan_page(const pb::RevocationPage& page, const pb::ChannelConfig& config) {
  return config.version() > page.log_id() &&
         std::ranges::count(config.revocation_logs(), page.log_id(), &pb::RevocationLog::id) == 0;
}

bool has_later_change(const pb::PlaybackKeySet& left, const pb::PlaybackKeySet& right) {
  std::set<std::uint64_t> serials(right.deleted_serials().begin(), right.deleted_serials().end());
  const auto is_known = [&](std::uint64_t serial) { return serials.contains(serial); };
  if (!std::ranges::all_of(left.deleted_serials(), is_known)) return true;
  for (const pb::PlaybackKey& key : right.keys()) serials.insert(key.serial());
  for (const pb::Webhook& webhook : right.webhooks()) serials.insert(webhook.serial());
  return !std::ranges::all_of(left.keys(), is_known, &pb::PlaybackKey::serial) ||
         !std::ranges::all_of(left.webhooks(), is_known, &pb::Webhook::serial);
}

pb::PlaybackKeySet merge_key_sets(const pb::PlaybackKeySet& left, const pb::PlaybackKeySet& right) {
  std::set<std::uint64_t> deleted_serials;
  std::map<std::uint64_t, const pb::PlaybackKey*> keys;
  std::map<std::uint64_t, const pb::Webhook*> webhooks;
  for (const pb::PlaybackKeySet* key_set : {&left, &right}) {
    deleted_serials.insert(key_set->deleted_serials().begin(), key_set->deleted_serials().end());
    for (const pb::PlaybackKey& key : key_set->keys()) keys.emplace(key.serial(), &key);
    for (const pb::Webhook& webhook : key_set->webhooks())
      webhooks.emplace(webhook.serial(), &webhook);
  }
  pb::PlaybackKeySet merged;
  merged.set_version(std::max(left.version(), right.version()));
  merged.mutable_deleted_serials()->Add(deleted_serials.begin(), deleted_serials.end());
  for (const auto& [serial, key] : keys) {
    if (!deleted_serials.contains(serial)) *merged.add_keys() = *key;
  }
  for (const auto& [serial, webhook] : webhooks) {
    if (!deleted_serials.contains(serial)) *merged.add_webhooks() = *webhook;
  }
  return merged;
}

std::uint64_t compute_checksum(const pb::PlaybackKeySet& key_set) {
  std::uint64_t checksum = 0;
  for (const pb::PlaybackKey& key : key_set.keys()) checksum += compute_hash("key", key.serial());
  for (const pb::Webhook& webhook : key_set.webhooks())
    checksum += compute_hash("webhook", webhook.serial());
  for (const std::uint64_t serial : key_set.deleted_serials()) {
    checksum += compute_hash("deleted", serial);
  }
  return checksum;
}

}  // namespace vmesh
