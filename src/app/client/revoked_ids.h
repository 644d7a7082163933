#pragma once

// What a command knows of the revoked ids. It has no list of its own, so it asks several processes.

#include <cstddef>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "net/http_client.h"

namespace vmesh::client {

using IdSet = std::set<std::string>;

// Returns the list of each process with `role` at `addresses` that answers within `timeout`, by its
// id. Stops once it has `sufficient_count` lists, unless they revoke each of their senders.
[[nodiscard]] std::map<std::string, IdSet> fetch_revocation_lists(
    const std::vector<net::HttpAddress>& addresses, security::Role role, Duration timeout,
    std::size_t sufficient_count);

// The union of some controllers' lists, which names a revoked controller even if that one denies
// it. It omits an id if each list with that id is from a controller that more lists name.
// Thread-safe.
class RevokedIdCache {
 public:
  // Blocks while it renews an outdated union.
  [[nodiscard]] IdSet get_ids(const std::vector<net::HttpAddress>& controllers);

 private:
  std::mutex mutex_;
  Throttle fetch_throttle_;
  std::map<std::string, IdSet> lists_;  // By controller.
  IdSet ids_;
};

}  // namespace vmesh::client
