#include "client/revoked_ids.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace vmesh::client {
namespace {

constexpr Duration kFetchInterval = 10s;
constexpr Duration kFetchTimeout = 2s;
constexpr std::size_t kMaxListCount = 3;

std::ptrdiff_t count_revocations(const std::map<std::string, IdSet>& lists, const std::string& id) {
  return std::ranges::count_if(lists, [&](const auto& list) { return list.second.contains(id); });
}

}  // namespace

std::map<std::string, IdSet> fetch_revocation_lists(const std::vector<net::HttpAddress>& addresses,
                                                    security::Role role, Duration timeout,
                                                    std::size_t sufficient_count) {
  std::map<std::string, IdSet> lists;
  const auto add_list = [&](const net::ClientResponse& response) {
    const auto body = nlohmann::json::parse(response.body, nullptr, false);
    if (response.status != 200 || !body.contains("revoked_ids")) return false;
    IdSet& ids = lists[response.server_id];
    for (const nlohmann::json& id : body["revoked_ids"]) {
      if (id.is_string()) ids.insert(id.get<std::string>());
    }
    return lists.size() >= sufficient_count && std::ranges::any_of(lists, [&](const auto& list) {
             return count_revocations(lists, list.first) == 0;
           });
  };
  std::ignore = net::send_hedged_request(
      addresses, {.target = "/v1/revocations", .timeout = timeout, .server_role = role}, 0s,
      add_list);
  return lists;
}

IdSet RevokedIdCache::get_ids(const std::vector<net::HttpAddress>& controllers) {
  const std::lock_guard lock(mutex_);
  if (!fetch_throttle_.try_acquire(MonotonicClock::now(), kFetchInterval)) return ids_;
  const std::size_t list_count = std::min(controllers.size() / 2 + 1, kMaxListCount);
  for (auto& [server_id, ids] : fetch_revocation_lists(controllers, security::Role::kController,
                                                       kFetchTimeout, list_count)) {
    lists_[server_id].merge(ids);
  }
  ids_.clear();
  for (const auto& [server_id, ids] : lists_) {
    const std::ptrdiff_t min_count = count_revocations(lists_, server_id);
    for (const std::string& id : ids) {
      if (count_revocations(lists_, id) >= min_count) ids_.insert(id);
    }
  }
  return ids_;
}

}  // namespace vmesh::client
