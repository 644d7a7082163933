#pragma once

// The configuration store as a controller sees it: a linearizable map with one revision counter.
// Each committed write has its own revision. Keys are never deleted. The host answers each request
// with one result, in any order.

#include <cstdint>
#include <string>
#include <vector>

#include "core/ids.h"

namespace vmesh::control {

using Revision = std::uint64_t;

struct StoreEntry {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last write.
  bool operator==(const StoreEntry&) const = default;
};

// Reads every entry whose revision exceeds `after_revision`.
struct StoreRead {
  RequestId request_id = 0;
  Revision after_revision = 0;
};
struct StoreReadResult {
  RequestId request_id = 0;
  std::string error;  // Empty on success.
  Revision revision = 0;
  std::vector<StoreEntry> entries;
};

// Compare-and-swap: writes `value` if the revision of `key` is `expected_revision`, which is 0 for
// a missing key.
struct StoreWrite {
  RequestId request_id = 0;
  std::string key;
  Revision expected_revision = 0;
  std::string value;
};
struct StoreWriteResult {
  RequestId request_id = 0;
  // The write's revision. 0 after a conflict or an error: the write may then have committed, or
  // may still commit.
  Revision revision = 0;
};

}  // namespace vmesh::control
