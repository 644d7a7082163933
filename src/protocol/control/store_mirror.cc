#include "control/store_mirror.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <limits>
#include <utility>

#include "control/record_merge.h"

namespace vmesh::control {
namespace {

// A silent watch proves nothing, so reads of the revision keep the mirror fresh.
constexpr Duration kReadInterval = 1s;
constexpr Duration kRecoveryReadInterval = 200ms;  // Until the store answers and is verified.
constexpr Duration kFreshnessTimeout = 3s;
constexpr Duration kRequestTimeout = 8s;     // Applies only if the host loses a result.
constexpr Duration kFullReadTimeout = 120s;  // Likewise.
constexpr std::size_t kMaxAnsweredReadCount = 64;
constexpr Duration kRefusalBackoff = 2s;
constexpr std::size_t kMaxRunningWriteCount = 128;
constexpr int kMaxDeltaEntryCount = 256;
constexpr std::uint64_t kUnreachableBarrier = std::numeric_limits<std::uint64_t>::max();

std::string create_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

std::optional<std::string> remove_prefix(const std::string& key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return std::nullopt;
  return key.substr(prefix.size());
}

std::uint32_t parse_number(const std::string& value) {
  std::uint32_t number = 0;
  std::from_chars(value.data(), value.data() + value.size(), number);
  return number;
}

std::string create_page_key(PageId page_id) {
  return fmt::format("{}{:016x}", kPageKeyPrefix, page_id);
}

std::optional<PageId> parse_page_key(const std::string& key) {
  if (!key.starts_with(kPageKeyPrefix)) return std::nullopt;
  PageId page_id = 0;
  std::from_chars(key.data() + kPageKeyPrefix.size(), key.data() + key.size(), page_id, 16);
  return page_id;
}

StoreEra find_era(const std::vector<StoreEntry>& entries) {
  const auto entry = std::ranges::find(entries, kEraKey, &StoreEntry::key);
  return entry == entries.end() ? 0 : parse_number(entry->value);
}

// A writer cannot know its revision, so it stores a version with only the era.
template <typename Message>
void complete_version(Message& message, Revision revision) {
  if (get_version_revision(message.version()) == 0)
    message.set_version(message.version() | revision);
}

}  // namespace

void StoreMirror::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (now - read_start_time_ >= (is_full_read_ ? kFullReadTimeout : kRequestTimeout)) {
    is_reading_ = false;
  }
  if (!answered_reads_.empty()) watcher_.stop_if_stalled(answered_reads_.front().answer_time);
  const bool is_steady = is_verified_ && watcher_.is_started() && has_passed(read_count_);
  if (now - read_start_time_ >= (is_steady ? kReadInterval : kRecoveryReadInterval) ||
      needs_read()) {
    start_read();
  }
  // A queued write reflects observations that will be stale when the store returns.
  if (!is_fresh()) {
    for (const PendingWrite& pending : std::exchange(queued_writes_, {})) {
      fail_write(pending.write.key);
    }
  }
  while (!running_writes_.empty() &&
         now - running_writes_.begin()->second.second >= kRequestTimeout) {
    handle_write_result({.request_id = running_writes_.begin()->first});
  }
}

void StoreMirror::start_read() {
  if (std::exchange(is_reading_, true)) return;
  read_start_time_ = context_.get_time();
  min_read_revision_ = std::max(revision_, newest_revision_);
  ++read_count_;
  read_id_ = context_.allocate_request_id();
  is_full_read_ = watcher_.needs_full_read();
  context_.emit(StoreRead{read_id_, is_full_read_});
}

bool StoreMirror::needs_read() const {
  return requested_barrier_ > answered_read_number_ || watcher_.needs_confirmation();
}

// The revision alone does not tell: other controllers may have repeated it since a restore.
bool StoreMirror::lacks_own_write(const StoreReadResult& result) const {
  return is_full_read_ && std::ranges::any_of(unwatched_writes_, [&](const auto& write) {
           return write.first <= result.revision &&
                  std::ranges::none_of(result.entries, [&](const StoreEntry& entry) {
                    return entry.revision >= write.first && entry.key == write.second;
                  });
         });
}

void StoreMirror::handle_read_result(const StoreReadResult& result) {
  if (result.request_id != read_id_) return;
  is_reading_ = false;
  if (!result.error.empty()) return;  // A later tick retries.
  const StoreEra era = find_era(result.entries);
  if (revision_ != 0) {
    has_lost_write_ |= result.revision < min_read_revision_ || era < era_ ||
                       result.store_id != store_id_ || lacks_own_write(result);
    has_later_era_ |= era > era_;
  }
  if (has_diverged()) return;
  if (!is_fresh()) is_verified_ = false;
  era_ = era;
  store_id_ = result.store_id;
  if (is_full_read_) {
    for (const StoreEntry& entry : result.entries) apply_entry(entry);
    revision_ = result.revision;
    watcher_.handle_full_read();
  }
  answered_read_number_ = read_count_;
  if (answered_reads_.size() == kMaxAnsweredReadCount) answered_reads_.pop_back();
  answered_reads_.push_back({read_count_, result.revision, read_start_time_, context_.get_time()});
  watcher_.confirm_store(read_count_);
  if (!watcher_.is_started() && !watcher_.needs_full_read()) watcher_.start_watch(revision_);
  apply_watched_entries();
}

void StoreMirror::handle_watch_result(StoreWatchResult result) {
  watcher_.handle_result(std::move(result), get_next_barrier());
  apply_watched_entries();
}

void StoreMirror::apply_watched_entries() {
  for (const StoreEntry& entry : watcher_.take_entries()) {
    const auto own_write = unwatched_writes_.find(entry.revision);
    has_lost_write_ |= (entry.is_deleted && !entry.key.empty()) ||
                       (own_write != unwatched_writes_.end() && own_write->second != entry.key);
    has_later_era_ |= entry.key == kEraKey;
    if (has_diverged()) return;
    if (!entry.key.empty()) apply_entry(entry);
    revision_ = entry.revision;
  }
  events_.apply_pages();
  unwatched_writes_.erase(unwatched_writes_.begin(), unwatched_writes_.upper_bound(revision_));
  pass_barriers();
  if (needs_read()) start_read();
}

void StoreMirror::pass_barriers() {
  const std::uint64_t previous_barrier = passed_barrier_;
  for (; !answered_reads_.empty() && answered_reads_.front().revision <= revision_;
       answered_reads_.pop_front()) {
    if (!is_fresh()) is_verified_ = false;
    fresh_time_ = answered_reads_.front().start_time;
    passed_barrier_ = answered_reads_.front().number;
  }
  if (passed_barrier_ == previous_barrier) return;
  watcher_.reset_timeout();
  for (; !conflicts_.empty() && has_passed(conflicts_.front().barrier); conflicts_.pop_front()) {
    const Conflict& conflict = conflicts_.front();
    has_lost_write_ |= get_key_revision(conflict.key) == conflict.expected_revision;
  }
  std::erase_if(busy_keys_, [&](const auto& entry) { return has_passed(entry.second); });
}

std::uint64_t StoreMirror::request_barrier() {
  requested_barrier_ = get_next_barrier();
  start_read();
  return requested_barrier_;
}

void StoreMirror::fence_store() {
  is_fenced_ = true;
  is_verified_ = false;
}

bool StoreMirror::is_fresh() const {
  return !is_fenced_ && context_.get_time() - fresh_time_ < kFreshnessTimeout;
}

bool StoreMirror::is_marked_complete() const {
  // This controller's own write can arrive before the uploads that other controllers have written.
  return complete_era_ == era_ && get_key_revision(kCompleteEraKey) <= revision_;
}

void StoreMirror::apply_entry(const StoreEntry& entry) {
  Revision& revision = revisions_by_key_[entry.key];
  if (entry.revision <= revision) return;
  const Revision previous_revision = std::exchange(revision, entry.revision);
  if (entry.key == kFenceKey) return fence_store();
  if (entry.revision > newest_revision_ && !entry.key.starts_with(kControllerKeyPrefix)) {
    newest_key_ = entry.key;
    newest_revision_ = entry.revision;
  }
  if (events_.add_entry(entry)) return;

  // Returns the new record, or null after reporting a malformed value.
  const auto update = [&](auto& table, const std::string& name, std::set<std::string>& changes) {
    decltype(table[name].record) record;
    if (!record.ParseFromString(entry.value)) {
      context_.emit(Event{.severity = Severity::kWarning,
                          .name = "store_entry_malformed",
                          .detail = fmt::format("key={}, revision={}", entry.key, entry.revision)});
      return static_cast<decltype(&record)>(nullptr);
    }
    table[name] = {std::move(record), entry.revision, context_.get_time(), table[name].checksum};
    changes.insert(name);
    keys_by_revision_.erase(previous_revision);
    keys_by_revision_[entry.revision] = entry.key;
    return &table[name].record;
  };
  const auto update_checksum = [&](auto& stored, const auto& message) {
    checksum_ -= std::exchange(stored.checksum, compute_checksum(message));
    checksum_ += stored.checksum;
  };
  if (entry.key == kProtocolLevelKey) {
    protocol_level_ = parse_number(entry.value);
  } else if (entry.key == kCompleteEraKey) {
    complete_era_ = parse_number(entry.value);
  } else if (entry.key == kLifecycleKey) {
    lifecycle_ = {{}, entry.revision, context_.get_time()};
    if (!lifecycle_.record.ParseFromString(entry.value)) lifecycle_.record.Clear();
    complete_version(lifecycle_.record, entry.revision);
  } else if (const auto page_id = parse_page_key(entry.key);
             page_id || entry.key == kPlaybackKeysKey) {
    keys_by_revision_.erase(previous_revision);
    if (page_id ? apply_page(*page_id, entry.value) : apply_playback_keys(entry)) {
      keys_by_revision_[entry.revision] = entry.key;
    }
  } else if (const auto name = remove_prefix(entry.key, kChannelKeyPrefix)) {
    const pb::ChannelRecord* previous = find_channel(*name);
    const bool existed = previous != nullptr && !previous->config().deleted();
    pb::ChannelRecord* record = update(channels_, *name, changes_.channels);
    if (record == nullptr) return;
    if (existed) --channel_count_;
    if (!record->config().deleted()) ++channel_count_;
    complete_version(*record->mutable_config(), entry.revision);
    update_checksum(channels_.at(*name), record->config());
    remove_orphan_pages(record->config());
    if (!record->stream_key_salt().empty()) {
      record->mutable_config()->set_stream_key_salt(record->stream_key_salt());
      record->clear_stream_key_salt();
    }
  } else if (const auto node_id = remove_prefix(entry.key, kNodeKeyPrefix)) {
    pb::NodeRecord* record = update(nodes_, *node_id, changes_.nodes);
    if (record == nullptr) return;
    ++node_change_count_;
    complete_version(*record->mutable_info(), entry.revision);
    update_checksum(nodes_.at(*node_id), record->info());
  } else if (const auto controller_id = remove_prefix(entry.key, kControllerKeyPrefix)) {
    pb::NodeInfo* controller = update(controllers_, *controller_id, changes_.controllers);
    if (controller != nullptr) controller->set_version(create_version(era_, entry.revision));
  }
}

bool StoreMirror::apply_playback_keys(const StoreEntry& entry) {
  pb::PlaybackKeySet key_set;
  if (!key_set.ParseFromString(entry.value)) return false;
  complete_version(key_set, entry.revision);
  checksum_ += compute_checksum(key_set) - compute_checksum(playback_keys_);
  playback_keys_ = std::move(key_set);
  return true;
}

bool StoreMirror::apply_page(PageId page_id, const std::string& value) {
  orphan_page_ids_.erase(page_id);
  pb::RevocationPage page;
  if (!page.ParseFromString(value) || page.id() != page_id) return false;
  policy_store_.add_page(page);
  if (const pb::ChannelRecord* record = find_channel(page.channel())) {
    remove_orphan_pages(record->config());
  }
  return true;
}

void StoreMirror::remove_orphan_pages(const pb::ChannelConfig& config) {
  for (const PageId id : policy_store_.remove_orphan_pages(config)) orphan_page_ids_.insert(id);
}

const StoreMirror::Entry<pb::NodeRecord>* StoreMirror::find_node(const NodeId& node_id) const {
  const auto entry = nodes_.find(node_id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

const pb::ChannelRecord* StoreMirror::find_channel(const std::string& name) const {
  const auto entry = channels_.find(name);
  return entry == channels_.end() ? nullptr : &entry->second.record;
}

bool StoreMirror::can_write(const std::string& key) const {
  return is_fresh() && !busy_keys_.contains(key) &&
         context_.get_time() - refusal_time_ >= kRefusalBackoff;
}

bool StoreMirror::can_write_node(const NodeId& node_id) const {
  return is_verified_ && can_write(create_key(kNodeKeyPrefix, node_id));
}

bool StoreMirror::can_write_channel(const std::string& name) const {
  return is_verified_ && can_write(create_key(kChannelKeyPrefix, name));
}

std::string_view StoreMirror::find_refusal(MonotonicTime start_time) const {
  return refusal_time_ >= start_time ? refusal_ : std::string_view();
}

Stamp StoreMirror::create_stamp() const {
  return {std::max<std::int64_t>(0, context_.get_unix_time_ms()), get_version()};
}

void StoreMirror::write_node(pb::NodeRecord record, std::function<void()> on_commit) {
  const auto* previous = find_node(record.info().id());
  stamp_changes(previous == nullptr ? nullptr : &previous->record.info(), *record.mutable_info(),
                create_stamp());
  record.mutable_info()->set_version(create_version(era_, 0));
  enqueue_write(create_key(kNodeKeyPrefix, record.info().id()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::write_channel(pb::ChannelRecord record, std::function<void()> on_commit) {
  pb::ChannelConfig& config = *record.mutable_config();
  config.set_version(create_version(era_, 0));
  const pb::ChannelRecord* previous = find_channel(config.name());
  stamp_changes(previous, config, create_stamp());
  // A new replica may not have been among the nodes that confirmed a key's deletion.
  if (is_signed(config)) {
    config.set_key_set_version(std::max(config.key_set_version(), playback_keys_.version()));
  }
  // A lost write may have given the next number to other replicas.
  const std::uint64_t number = config.membership().number();
  if (previous != nullptr && previous->config().id() == config.id() &&
      number > previous->config().membership().number()) {
    config.mutable_membership()->set_number(std::max(number, config.version()));
  }
  enqueue_write(create_key(kChannelKeyPrefix, record.config().name()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::write_event_entry(std::string key, std::string value) {
  if (is_verified_) enqueue_write(std::move(key), std::move(value));
}

void StoreMirror::import_node(const pb::NodeRecord& record, std::function<void()> on_commit) {
  enqueue_write(create_key(kNodeKeyPrefix, record.info().id()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::import_channel(const pb::ChannelRecord& record, std::function<void()> on_commit) {
  enqueue_write(create_key(kChannelKeyPrefix, record.config().name()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::import_playback_keys(const pb::PlaybackKeySet& key_set) {
  enqueue_write(std::string(kPlaybackKeysKey), key_set.SerializeAsString());
}

void StoreMirror::write_playback_keys(pb::PlaybackKeySet key_set, std::function<void()> on_commit) {
  key_set.set_version(create_version(era_, 0));
  enqueue_write(std::string(kPlaybackKeysKey), key_set.SerializeAsString(), std::move(on_commit));
}

void StoreMirror::write_page(const pb::RevocationPage& page) {
  enqueue_write(create_page_key(page.id()), page.SerializeAsString());
}

void StoreMirror::erase_page(PageId page_id) { enqueue_write(create_page_key(page_id), ""); }

void StoreMirror::write_controller(const pb::NodeInfo& controller) {
  enqueue_write(create_key(kControllerKeyPrefix, controller.id()), controller.SerializeAsString());
}

void StoreMirror::write_lifecycle(pb::LifecycleRecord record) {
  record.set_version(create_version(era_, 0));
  enqueue_write(std::string(kLifecycleKey), record.SerializeAsString());
}

void StoreMirror::write_era(StoreEra era) {
  enqueue_write(std::string(kEraKey), std::to_string(era), [this] { has_later_era_ = true; });
}

void StoreMirror::raise_protocol_level(std::uint32_t level) {
  if (!is_verified_ || level <= get_protocol_level()) return;
  enqueue_write(std::string(kProtocolLevelKey), std::to_string(level), [this, level] {
    context_.emit(Event{.name = "protocol_level_raised", .detail = fmt::format("level={}", level)});
  });
}

void StoreMirror::mark_complete(std::string_view cause) {
  if (!is_verified_ || complete_era_ == era_) return;
  Event event{.name = "store_complete", .detail = fmt::format("era={}, cause={}", era_, cause)};
  enqueue_write(std::string(kCompleteEraKey), std::to_string(era_),
                [this, event = std::move(event)] { context_.emit(event); });
}

void StoreMirror::write_fence() { enqueue_write(std::string(kFenceKey), "1"); }

Revision StoreMirror::get_key_revision(std::string_view key) const {
  const auto revision = revisions_by_key_.find(key);
  return revision == revisions_by_key_.end() ? 0 : revision->second;
}

void StoreMirror::enqueue_write(std::string key, std::string value,
                                std::function<void()> on_commit) {
  if (!can_write(key)) return;
  busy_keys_[key] = kUnreachableBarrier;
  const Revision expected_revision = get_key_revision(key);
  queued_writes_.push_back(
      {{context_.allocate_request_id(), std::move(key), expected_revision, std::move(value),
        get_key_revision(kEraKey), newest_key_, newest_revision_},
       std::move(on_commit)});
  start_writes();
}

void StoreMirror::start_writes() {
  while (!queued_writes_.empty() && running_writes_.size() < kMaxRunningWriteCount && is_fresh()) {
    PendingWrite pending = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    if (pending.write.expected_revision != get_key_revision(pending.write.key)) {
      fail_write(pending.write.key);
      continue;
    }
    context_.emit(pending.write);
    const RequestId request_id = pending.write.request_id;
    running_writes_[request_id] = {std::move(pending), context_.get_time()};
  }
}

void StoreMirror::handle_write_result(const StoreWriteResult& result) {
  const auto running = running_writes_.extract(result.request_id);
  if (running.empty()) return;
  const PendingWrite& pending = running.mapped().first;
  if (!result.refusal.empty()) {
    refusal_ = result.refusal;
    refusal_time_ = context_.get_time();
  }
  if (result.is_conflict) {
    conflicts_.push_back({pending.write.key, pending.write.expected_revision, get_next_barrier()});
  }
  if (result.revision == 0) {
    fail_write(pending.write.key);
  } else {
    busy_keys_.erase(pending.write.key);
    if (result.revision > revision_) {
      unwatched_writes_[result.revision] = pending.write.key;
    } else if (get_key_revision(pending.write.key) < result.revision) {
      has_lost_write_ = true;  // The watch has shown another write with this revision.
      return;
    }
    apply_entry({pending.write.key, pending.write.value, result.revision});
    events_.apply_pages();
    if (pending.on_commit) pending.on_commit();
  }
  start_writes();
}

void StoreMirror::fail_write(const std::string& key) {
  busy_keys_[key] = request_barrier();
  if (auto name = remove_prefix(key, kChannelKeyPrefix)) changes_.channels.insert(*std::move(name));
}

pb::ReportResponse StoreMirror::create_delta(Revision from_revision) const {
  pb::ReportResponse delta;
  delta.set_from_revision(from_revision);
  delta.set_to_revision(std::min(revision_, newest_revision_));
  if (protocol_level_ != 0) delta.mutable_entries()->set_protocol_level(protocol_level_);
  int entry_count = 0;
  for (auto change = keys_by_revision_.upper_bound(from_revision);
       change != keys_by_revision_.end(); ++change) {
    const auto& [revision, key] = *change;
    if (entry_count++ == kMaxDeltaEntryCount) {
      // This controller's own writes may be ahead of revision_, with gaps between them.
      delta.set_to_revision(std::min(revision - 1, delta.to_revision()));
      delta.set_has_more(revision <= revision_);
      break;
    }
    pb::DirectoryEntries* entries = delta.mutable_entries();
    if (const auto name = remove_prefix(key, kChannelKeyPrefix)) {
      *entries->add_channels() = channels_.at(*name).record.config();
    } else if (const auto node_id = remove_prefix(key, kNodeKeyPrefix)) {
      *entries->add_nodes() = nodes_.at(*node_id).record.info();
    } else if (key == kPlaybackKeysKey) {
      *entries->mutable_policy()->mutable_playback_keys() = playback_keys_;
    } else if (const auto page_id = parse_page_key(key)) {
      const pb::RevocationPage* page = policy_store_.find_page(*page_id);
      if (page != nullptr) *entries->mutable_policy()->add_revocation_pages() = *page;
    } else {
      *entries->add_controllers() = controllers_.at(key.substr(kControllerKeyPrefix.size())).record;
    }
  }
  if (delta.to_revision() == newest_revision_) delta.set_checksum(checksum_);
  return delta;
}

}  // namespace vmesh::control
