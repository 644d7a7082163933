#include "control/revocation_editor.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "control/playback_records.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr Duration kChannelLifetime = 60s;

std::size_t count_pages(const pb::ChannelConfig& config) {
  std::size_t count = 0;
  for (const pb::RevocationLog& log : config.revocation_logs()) count += log.page_count();
  return count;
}

// Returns the pages that `config` has once this era's log has no full page left in the record.
std::size_t count_full_pages(const pb::ChannelConfig& config, StoreEra era) {
  const pb::RevocationLog& log = *config.revocation_logs().rbegin();
  const int count = get_version_era(log.id()) == era ? log.viewer_digests_size() : 0;
  return count_pages(config) + static_cast<std::size_t>(count / kPageDigestCount);
}

}  // namespace

std::optional<AdminReply> RevocationEditor::advance_revocation(AdminOperation& operation) {
  const StoreMirror& mirror = state_.get_mirror();
  const pb::ChannelRecord* stored = mirror.find_channel(operation.request.channel);
  if (!is_established(stored)) return create_unknown_channel_reply(operation.request.channel);
  const pb::ChannelConfig& config = stored->config();
  Channel& channel = channels_[config.name()];
  channel.use_time = context_.get_time();
  if (std::exchange(channel.creation_id, config.creation_id()) != config.creation_id()) {
    channel.pending_digests.clear();
  }
  if (channel.indexed_version != config.version()) {
    // After a loss of the store, the pages return later than the channel.
    if (!channel.index.update_index(config, mirror.get_policy_store())) return std::nullopt;
    channel.indexed_version = config.version();
    std::erase_if(channel.pending_digests,
                  [&](ViewerDigest digest) { return channel.index.contains(digest); });
  }
  std::vector<ViewerDigest>& digests = operation.viewer_digests;
  if (std::exchange(operation.checked_version, config.version()) != config.version()) {
    std::erase_if(digests, [&](ViewerDigest digest) { return channel.index.contains(digest); });
    if (const auto error = find_limit_error(config, digests.size())) {
      return create_error_reply(507, *error);
    }
    channel.pending_digests.insert(digests.begin(), digests.end());
  }
  if (digests.empty()) {
    if (config.revocation_logs().empty()) return create_unknown_channel_reply(config.name());
    if (!operation.page_count) operation.page_count = count_full_pages(config, mirror.get_era());
    if (count_pages(config) >= *operation.page_count) {
      const nlohmann::json body = {{"channel", config.name()},
                                   {"revoked", true},
                                   {"revocation_count", count_revocations(config)}};
      return AdminReply{200, body.dump()};
    }
  }
  write_revocations(channel, *stored);
  return std::nullopt;
}

std::optional<Error> RevocationEditor::find_limit_error(const pb::ChannelConfig& config,
                                                        std::size_t added_count) const {
  const std::size_t total_count =
      state_.get_mirror().get_policy_store().get_pages().size() * kPageDigestCount;
  if (added_count == 0 || (count_revocations(config) + added_count <= kMaxChannelRevocationCount &&
                           total_count + added_count <= kMaxRevocationCount)) {
    return std::nullopt;
  }
  return Error("too_many_revocations",
               "the limits are {} revoked viewers in a channel and {} in the cluster; delete the "
               "playback key instead, or a channel with its revocations",
               kMaxChannelRevocationCount, kMaxRevocationCount);
}

void RevocationEditor::write_revocations(Channel& channel, const pb::ChannelRecord& stored) {
  const StoreMirror& mirror = state_.get_mirror();
  // A replica that has not uploaded may know revocations that the store has lost.
  if (!mirror.can_write_channel(stored.config().name()) ||
      !has_quorum(stored.config().membership(),
                  [&](const NodeId& id) { return state_.has_uploaded(id); })) {
    return;
  }
  pb::ChannelRecord record = stored;
  auto& logs = *record.mutable_config()->mutable_revocation_logs();
  // A lost store may have continued an earlier era's log.
  if (logs.empty() || get_version_era(logs.rbegin()->id()) != mirror.get_era()) {
    logs.Add()->set_id(mirror.get_version());
  }
  pb::RevocationLog& log = *logs.rbegin();
  if (!move_pages(channel, stored.config(), log)) return;
  int added_count = 0;
  for (const ViewerDigest digest : channel.pending_digests) {
    if (added_count == kMaxAppendedDigestCount) break;
    log.add_viewer_digests(digest);
    ++added_count;
  }
  state_.write_channel(record, {"viewers_revoked", fmt::format("added_count={}", added_count)});
}

// The pages follow from the stored record alone, so controllers that compete write the same ones.
bool RevocationEditor::move_pages(Channel& channel, const pb::ChannelConfig& config,
                                  pb::RevocationLog& log) {
  pb::DirectoryEntries entries;
  for (auto& digests = *log.mutable_viewer_digests(); digests.size() >= kPageDigestCount;
       digests.erase(digests.begin(), digests.begin() + kPageDigestCount)) {
    pb::RevocationPage& page = *entries.mutable_policy()->add_revocation_pages();
    page.set_channel(config.name());
    page.set_log_id(log.id());
    page.set_previous_id(log.last_page_id());
    page.mutable_viewer_digests()->Add(digests.begin(), digests.begin() + kPageDigestCount);
    page.set_id(compute_page_id(page));
    log.set_last_page_id(page.id());
    log.set_page_count(log.page_count() + 1);
  }
  if (!entries.has_policy()) return true;
  // No record may name a page that could be lost with the store.
  const bool is_stored = import_pages(entries.policy(), state_.get_mirror());
  if (std::exchange(channel.synced_page_id, log.last_page_id()) != log.last_page_id()) {
    *entries.add_channels() = config;
    channel.page_sync.emplace(context_, state_, std::move(entries), std::nullopt);
  }
  return channel.page_sync && channel.page_sync->advance_requests() && is_stored;
}

bool RevocationEditor::handle_sync_response(const NodeId& source,
                                            const pb::DirectorySync& response) {
  for (auto& [name, channel] : channels_) {
    if (channel.page_sync && channel.page_sync->handle_response(source, response)) return true;
  }
  return false;
}

void RevocationEditor::remove_expired() {
  std::erase_if(channels_, [&](const auto& entry) {
    return context_.get_time() - entry.second.use_time >= kChannelLifetime;
  });
}

}  // namespace vmesh::control
