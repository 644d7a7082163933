#pragma once

#include <map>
#include <string>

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
    if (read.after_revision >= revision_) {
      const auto era = entries_.find(std::string(kEraKey));
      if (era != entries_.end()) result.entries.push_back(era->second);
      return result;
    }
    for (const auto& [key, entry] : entries_) {
      if (entry.revision > read.after_revision || key == kEraKey) result.entries.push_back(entry);
    }
    return result;
  }

  [[nodiscard]] StoreWriteResult execute(const StoreWrite& write) {
    if (get_key_revision(write.key) != write.expected_revision ||
        get_key_revision(std::string(kEraKey)) != write.era_revision ||
        get_key_revision(write.newest_key) < write.newest_revision) {
      return {.request_id = write.request_id, .is_conflict = true};
    }
    entries_[write.key] = {write.key, write.value, ++revision_};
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
  Revision revision_ = 1;  // As in a new etcd cluster.
};

}  // namespace vmesh::control
