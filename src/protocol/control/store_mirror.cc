#include "control/store_mirror.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace vmesh::control {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kFreshnessTimeout = 3s;
constexpr Duration kRequestTimeout = 8s;  // Applies only if the host loses a result.
constexpr std::size_t kMaxRunningWriteCount = 32;
constexpr int kMaxDeltaEntryCount = 256;
constexpr std::uint64_t kUnreachableBarrier = std::numeric_limits<std::uint64_t>::max();

std::string create_key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

std::optional<std::string> remove_prefix(const std::string& key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return std::nullopt;
  return key.substr(prefix.size());
}

}  // namespace

void StoreMirror::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (now - read_start_time_ >= kRequestTimeout) is_reading_ = false;
  if (now - read_start_time_ >= kPollInterval || !has_passed(requested_barrier_)) start_read();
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
  context_.emit(StoreRead{++last_read_id_, revision_});
}

void StoreMirror::handle_read_result(const StoreReadResult& result) {
  if (result.request_id != last_read_id_) return;
  is_reading_ = false;
  if (!result.error.empty() || result.revision < revision_) return;  // The next tick retries.

  for (const StoreEntry& entry : result.entries) apply_entry(entry);
  revision_ = result.revision;
  fresh_time_ = read_start_time_;
  passed_barrier_ = result.request_id;
  std::erase_if(busy_keys_, [&](const auto& entry) { return has_passed(entry.second); });
  if (!has_passed(requested_barrier_)) start_read();
}

std::uint64_t StoreMirror::request_barrier() {
  requested_barrier_ = last_read_id_ + 1;
  start_read();
  return requested_barrier_;
}

bool StoreMirror::is_fresh() const { return context_.get_time() - fresh_time_ < kFreshnessTimeout; }

void StoreMirror::apply_entry(const StoreEntry& entry) {
  Revision& revision = revisions_by_key_[entry.key];
  if (entry.revision <= revision) return;
  const Revision previous_revision = std::exchange(revision, entry.revision);

  // Returns the new record, or null after reporting a malformed value.
  const auto update = [&](auto& table, const std::string& name, std::set<std::string>& changes) {
    decltype(table[name].record) record;
    if (!record.ParseFromString(entry.value)) {
      context_.emit(Event{.severity = Severity::kWarning,
                          .name = "store_entry_malformed",
                          .detail = fmt::format("key={}, revision={}", entry.key, entry.revision)});
      return static_cast<decltype(&record)>(nullptr);
    }
    table[name] = {std::move(record), entry.revision, context_.get_time()};
    changes.insert(name);
    keys_by_revision_.erase(previous_revision);
    keys_by_revision_[entry.revision] = entry.key;
    return &table[name].record;
  };
  if (const auto name = remove_prefix(entry.key, kChannelKeyPrefix)) {
    update(channels_, *name, changes_.channels);
  } else if (const auto node_id = remove_prefix(entry.key, kNodeKeyPrefix)) {
    pb::NodeRecord* record = update(nodes_, *node_id, changes_.nodes);
    if (record != nullptr) record->mutable_info()->set_version(entry.revision);
  } else if (const auto controller_id = remove_prefix(entry.key, kControllerKeyPrefix)) {
    pb::NodeInfo* controller = update(controllers_, *controller_id, changes_.controllers);
    if (controller != nullptr) controller->set_version(entry.revision);
  }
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
  return is_fresh() && !busy_keys_.contains(key);
}

bool StoreMirror::can_write_node(const NodeId& node_id) const {
  return can_write(create_key(kNodeKeyPrefix, node_id));
}

bool StoreMirror::can_write_channel(const std::string& name) const {
  return can_write(create_key(kChannelKeyPrefix, name));
}

void StoreMirror::write_node(pb::NodeRecord record, std::function<void()> on_commit) {
  record.mutable_info()->clear_version();
  enqueue_write(create_key(kNodeKeyPrefix, record.info().id()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::write_channel(pb::ChannelRecord record, std::function<void()> on_commit) {
  const pb::ChannelRecord* previous = find_channel(record.config().name());
  record.mutable_config()->set_version(previous == nullptr ? 1 : previous->config().version() + 1);
  enqueue_write(create_key(kChannelKeyPrefix, record.config().name()), record.SerializeAsString(),
                std::move(on_commit));
}

void StoreMirror::write_controller(const pb::NodeInfo& controller) {
  std::string key = create_key(kControllerKeyPrefix, controller.id());
  if (can_write(key)) enqueue_write(std::move(key), controller.SerializeAsString(), [] {});
}

void StoreMirror::enqueue_write(std::string key, std::string value,
                                std::function<void()> on_commit) {
  const auto revision = revisions_by_key_.find(key);
  const Revision expected_revision = revision == revisions_by_key_.end() ? 0 : revision->second;
  busy_keys_[key] = kUnreachableBarrier;
  queued_writes_.push_back({{++last_write_id_, std::move(key), expected_revision, std::move(value)},
                            std::move(on_commit)});
  start_writes();
}

void StoreMirror::start_writes() {
  while (!queued_writes_.empty() && running_writes_.size() < kMaxRunningWriteCount && is_fresh()) {
    PendingWrite pending = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    context_.emit(pending.write);
    const RequestId request_id = pending.write.request_id;
    running_writes_[request_id] = {std::move(pending), context_.get_time()};
  }
}

void StoreMirror::handle_write_result(const StoreWriteResult& result) {
  const auto running = running_writes_.extract(result.request_id);
  if (running.empty()) return;
  const PendingWrite& pending = running.mapped().first;
  if (result.revision == 0) {
    fail_write(pending.write.key);
  } else {
    busy_keys_.erase(pending.write.key);
    apply_entry({pending.write.key, pending.write.value, result.revision});
    pending.on_commit();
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
  delta.set_to_revision(revision_);
  int entry_count = 0;
  for (auto change = keys_by_revision_.upper_bound(from_revision);
       change != keys_by_revision_.end(); ++change) {
    const auto& [revision, key] = *change;
    if (entry_count++ == kMaxDeltaEntryCount) {
      // This controller's own writes may be ahead of revision_, with gaps between them.
      delta.set_to_revision(std::min(revision - 1, revision_));
      delta.set_has_more(revision <= revision_);
      break;
    }
    pb::DirectoryEntries* entries = delta.mutable_entries();
    if (const auto name = remove_prefix(key, kChannelKeyPrefix)) {
      *entries->add_channels() = channels_.at(*name).record.config();
    } else if (const auto node_id = remove_prefix(key, kNodeKeyPrefix)) {
      *entries->add_nodes() = nodes_.at(*node_id).record.info();
    } else {
      *entries->add_controllers() = controllers_.at(key.substr(kControllerKeyPrefix.size())).record;
    }
  }
  return delta;
}

}  // namespace vmesh::control
