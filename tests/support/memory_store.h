#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/store.h"

namespace vmesh::control {

// The semantics of control/store.h in memory. The caller models delay and failure: it may drop a
// request or a result, and answer with an error instead.
class MemoryStore {
 public:
  MemoryStore() = default;
  explicit MemoryStore(StoreId id) : id_(id) {}

  [[nodiscard]] StoreReadResult execute(const StoreRead& read) const {
    StoreReadResult result{.request_id = read.request_id, .revision = revision_, .store_id = id_};
    if (read.is_full) {
      for (const auto& [key, entry] : entries_) result.entries.push_back(entry);
    } else if (const auto era = entries_.find(std::string(kEraKey)); era != entries_.end()) {
      result.entries.push_back(era->second);
    }
    return result;
  }

  // Returns the writes that `watch` has not received, and advances it. As in etcd, a watch above
  // the store's revision waits.
  [[nodiscard]] StoreWatchResult advance_watch(StoreWatch& watch) const {
    StoreWatchResult result{watch.request_id};
    if (watch.after_revision >= revision_) return result;
    const auto count = static_cast<std::ptrdiff_t>(revision_ - watch.after_revision);
    if (count > std::ssize(history_)) return {watch.request_id, "compacted", true};
    result.entries.assign(history_.end() - count, history_.end());
    watch.after_revision = revision_;
    return result;
  }
  void compact_history() { history_.clear(); }

  [[nodiscard]] StoreWriteResult execute(const StoreWrite& write) {
    if (get_key_revision(write.key) != write.expected_revision ||
        get_key_revision(std::string(kEraKey)) != write.era_revision ||
        get_key_revision(write.newest_key) < write.newest_revision) {
      return {.request_id = write.request_id, .is_conflict = true};
    }
    history_.push_back(entries_[write.key] = {write.key, write.value, ++revision_});
    return {write.request_id, revision_};
  }

  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] const std::map<std::string, StoreEntry>& get_entries() const { return entries_; }

 private:
  [[nodiscard]] Revision get_key_revision(const std::string& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? 0 : entry->second.revision;
  }

  StoreId id_ = 1;
  std::map<std::string, StoreEntry> entries_;
  std::vector<StoreEntry> history_;  // The last writes.
  Revision revision_ = 1;            // As in a new etcd cluster.
};

}  // namespace vmesh::control
