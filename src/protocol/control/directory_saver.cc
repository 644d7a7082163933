#include "control/directory_saver.h"

#include <algorithm>
#include <utility>

#include "runtime/policy_store.h"

namespace vmesh::control {
namespace {

constexpr Duration kMinSaveInterval = 500ms;
constexpr Duration kMaxSaveInterval = 30s;
constexpr double kSaveBytesPerSecond = 20'000;
// A save that takes this long may have failed, so the next one is complete.
constexpr Duration kSaveTimeout = 5s;
constexpr int kMaxChunkEntryCount = 256;
// The tags and lengths of a channel, and of a chunk that has no other.
constexpr std::size_t kMaxChannelOverhead = 12;

// Omits the overhead of the channels.
std::size_t count_bytes(const SaveDirectory& save) {
  std::size_t size = save.snapshot.size();
  for (const SharedBytes& bytes : save.channels) size += bytes->size();
  return size;
}

void add_playback_keys(const PolicyStore& store, pb::DirectorySnapshot::Entries& entries) {
  if (store.get_keys().version() == 0) return;
  pb::PolicyEntries policy;
  *policy.mutable_playback_keys() = store.get_keys();
  entries.add_policy(policy.SerializeAsString());
}

void add_page(const pb::RevocationPage& page, pb::DirectorySnapshot::Entries& entries) {
  pb::PolicyEntries policy;
  *policy.add_revocation_pages() = page;
  entries.add_policy(policy.SerializeAsString());
}

}  // namespace

void DirectorySaver::mark_saved() {
  change_count_ = context_.get_directory().get_change_count();
  settings_ = serialize_settings();
}

std::string DirectorySaver::serialize_settings() const {
  pb::DirectorySnapshot header = create_header_();
  header.clear_revision();
  return header.SerializeAsString();
}

bool DirectorySaver::has_changes() const {
  return change_count_ != context_.get_directory().get_change_count() ||
         settings_ != serialize_settings();
}

void DirectorySaver::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (now < next_save_time_) return;
  next_save_time_ = now + kMinSaveInterval;
  const bool is_saving = durable_save_number_ != save_number_;
  if (is_saving && now - save_time_ < kSaveTimeout) return;
  // The host repeats a complete save until it succeeds, but an increment may have lost its file.
  if (has_changes() || (is_saving && is_increment_)) save_directory();
}

void DirectorySaver::handle_saved(const DirectorySaved& saved) {
  durable_save_number_ = saved.save_number;
  advance_waiters();
}

void DirectorySaver::sync_directory(std::function<void()> callback) {
  waiters_.push_back({save_number_ + (has_changes() ? 1 : 0), std::move(callback)});
  advance_waiters();
}

void DirectorySaver::advance_waiters() {
  for (; !waiters_.empty() && waiters_.front().save_number <= durable_save_number_;
       waiters_.pop_front()) {
    waiters_.front().callback();
  }
  // The requests that arrive during a save share the next one.
  if (!waiters_.empty() && durable_save_number_ == save_number_) save_directory();
}

void DirectorySaver::save_directory() {
  const pb::DirectorySnapshot header = create_header_();
  const std::optional<Directory::Keys> keys = context_.get_directory().take_unsaved_keys();
  SaveDirectory save;
  std::size_t size = 0;
  if (keys && durable_save_number_ == save_number_ && settings_ == serialize_settings() &&
      header.revision() >= revision_) {
    save = create_increment(*keys, header.revision());
    size = count_bytes(save) + kMaxChannelOverhead * save.channels.size();
    save.is_increment = size + SaveDirectory::kIncrementOverhead <= increment_budget_;
  }
  is_increment_ = save.is_increment;
  if (is_increment_) {
    increment_budget_ -= size + SaveDirectory::kIncrementOverhead;
  } else {
    save = create_complete_save(header);
    size = count_bytes(save);
    increment_budget_ = SaveDirectory::get_increment_budget(size);
  }
  mark_saved();
  revision_ = header.revision();
  save_time_ = context_.get_time();
  const Duration interval = from_seconds(static_cast<double>(size) / kSaveBytesPerSecond);
  next_save_time_ = save_time_ + kMinSaveInterval + std::min(kMaxSaveInterval, interval);
  save.save_number = ++save_number_;
  context_.emit(std::move(save));
}

SaveDirectory DirectorySaver::create_complete_save(const pb::DirectorySnapshot& header) const {
  const Directory& directory = context_.get_directory();
  std::string bytes = header.SerializeAsString();
  // Chunks stay in the cache, and reuse their strings.
  pb::DirectorySnapshot chunk;
  pb::DirectorySnapshot::Entries& entries = *chunk.mutable_entries();
  for (const auto& [id, node] : directory.get_nodes()) entries.add_nodes(node.get_bytes());
  add_playback_keys(directory.get_policy_store(), entries);
  for (const auto& [id, page] : directory.get_policy_store().get_pages()) {
    add_page(page, entries);
    if (entries.policy_size() < kMaxChunkEntryCount) continue;
    chunk.AppendToString(&bytes);
    entries.Clear();
  }
  chunk.AppendToString(&bytes);
  SaveDirectory save{std::move(bytes)};
  save.channels.reserve(directory.get_channels().size());
  for (const auto& [name, config] : directory.get_channels()) {
    save.channels.push_back(config.get_shared_bytes());
  }
  return save;
}

SaveDirectory DirectorySaver::create_increment(const Directory::Keys& keys,
                                               std::uint64_t revision) const {
  const Directory& directory = context_.get_directory();
  pb::DirectorySnapshot increment;
  increment.set_revision(revision);
  pb::DirectorySnapshot::Entries& entries = *increment.mutable_entries();
  for (const NodeId& id : keys.node_ids)
    entries.add_nodes(directory.get_nodes().at(id).get_bytes());
  SaveDirectory save;
  for (const std::string& name : keys.channel_names) {
    save.channels.push_back(directory.get_channels().at(name).get_shared_bytes());
  }
  const PolicyStore& store = directory.get_policy_store();
  if (keys.has_playback_keys) add_playback_keys(store, entries);
  for (const PageId page_id : keys.page_ids) {
    if (const pb::RevocationPage* page = store.find_page(page_id)) add_page(*page, entries);
  }
  save.snapshot = increment.SerializeAsString();
  return save;
}

}  // namespace vmesh::control
