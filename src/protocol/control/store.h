#pragma once

// The configuration store as a controller sees it: a linearizable map with one revision counter.
// Each committed write has its own revision. Keys are never deleted. The host answers each request
// with one result, in any order.
//
// A store that was restored or emptied repeats revisions. Controllers then start a new era, and a
// version is an era and a revision, so no version is issued twice. See StoreVerifier.

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/ids.h"

namespace vmesh::control {

using Revision = std::uint64_t;
using StoreEra = std::uint32_t;
using Version = std::uint64_t;
using StoreId = std::uint64_t;  // etcd's cluster_id, which its first members and token determine.
using StoreIds = google::protobuf::RepeatedField<StoreId>;

inline constexpr int kRevisionBitCount = 36;
// Its value is the era in decimal. A store without it is in era 0.
inline constexpr std::string_view kEraKey = "era";
// Exists in a store that another one has replaced. No controller uses that store again.
inline constexpr std::string_view kFenceKey = "fence";
// Its value is the cluster's protocol level in decimal, which never falls.
inline constexpr std::string_view kProtocolLevelKey = "protocol_level";

// The low bits of an era are random, so that two restores of one copy start different eras. The
// high bits count the eras.
inline constexpr int kRandomEraBitCount = 16;
inline constexpr StoreEra kMaxEraCount = (1U << (64 - kRevisionBitCount - kRandomEraBitCount)) - 1;

[[nodiscard]] constexpr StoreEra get_era_count(StoreEra era) { return era >> kRandomEraBitCount; }
[[nodiscard]] constexpr Version create_version(StoreEra era, Revision revision) {
  return (Version{era} << kRevisionBitCount) | revision;
}
[[nodiscard]] constexpr StoreEra get_version_era(Version version) {
  return static_cast<StoreEra>(version >> kRevisionBitCount);
}
[[nodiscard]] constexpr Revision get_version_revision(Version version) {
  return version & (create_version(1, 0) - 1);
}

struct StoreEntry {
  std::string key;
  std::string value;
  Revision revision = 0;    // Of the key's last write.
  bool is_deleted = false;  // Only in a watch, if something other than a controller deleted it.
  bool operator==(const StoreEntry&) const = default;
};

// A linearizable read of the store's revision, and of the entry of kEraKey.
struct StoreRead {
  RequestId request_id = 0;
  bool is_full = false;  // Also reads every other entry.
};

struct StoreReadResult {
  RequestId request_id = 0;
  std::string error;  // Empty on success.
  Revision revision = 0;
  std::vector<StoreEntry> entries;
  StoreId store_id = 0;
};

// Streams the writes after `after_revision`, and ends the previous watch. A watch is not
// linearizable: it may lag, or stay silent for ever, also at a store that is below that revision.
// All of its results come from one history of one store, since a restore ends it.
struct StoreWatch {
  RequestId request_id = 0;
  Revision after_revision = 0;
};

// The results of a watch arrive in order. The first one shows that it is open, and may be empty.
struct StoreWatchResult {
  RequestId request_id = 0;
  std::string error;          // If set, the watch has ended.
  bool is_compacted = false;  // With `error`: the store has discarded the requested writes.
  // Every write of consecutive revisions. The key is empty for that of another application.
  std::vector<StoreEntry> entries;
};

// Compare-and-swap: writes `value` if the revision of `key` is `expected_revision`, which is 0 for
// a missing key.
struct StoreWrite {
  RequestId request_id = 0;
  std::string key;
  Revision expected_revision = 0;
  std::string value;
  // Two more conditions, which fail at a store that was restored after the writer's last read.
  Revision era_revision = 0;  // Equals the revision of kEraKey.
  std::string newest_key{kEraKey};
  Revision newest_revision = 0;  // Is at most the revision of `newest_key`.
};
struct StoreWriteResult {
  RequestId request_id = 0;
  // The write's revision. 0 after a conflict or an error: the write may then have committed, or
  // may still commit.
  Revision revision = 0;
  bool is_conflict = false;  // The store answered that a condition failed.
  std::string refusal;       // The store's message, if it lacks the resources for any write.
};

}  // namespace vmesh::control
