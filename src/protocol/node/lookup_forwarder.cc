#include "node/lookup_forwarder.h"

#include <algorithm>

#include "core/channel.h"

namespace vmesh::node {
namespace {

constexpr std::size_t kMaxLookupCount = 192;  // Leaves some of the agent's lookups to broadcasters.
constexpr std::size_t kMaxWaiterCount = 16384;
constexpr Duration kLookupTimeout = 900ms;
constexpr Duration kTimeoutSlack = 50ms;

}  // namespace

void LookupForwarder::resolve_channel(const std::string& name,
                                      std::function<void(Resolution)> callback) {
  if (!is_valid_name(name)) return callback(Resolution::kUnknown);
  const pb::ChannelConfig* config = context_.get_directory().find_channel(name);
  if (config != nullptr && config->initialized()) return callback(Resolution::kFound);
  if (waiter_count_ >= kMaxWaiterCount ||
      (lookups_.size() >= kMaxLookupCount && !lookups_.contains(name))) {
    return callback(Resolution::kUnavailable);
  }
  const auto [lookup, is_new] = lookups_.try_emplace(name);
  const MonotonicTime deadline = context_.get_time() + kLookupTimeout;
  lookup->second.waiters.push_back({deadline, std::move(callback)});
  ++waiter_count_;
  timer_.schedule_by(deadline, kTimeoutSlack);
  if (!is_new) return;
  lookup->second.covered_count = 1;
  requests_.push_request(LookupRequest{name});
}

void LookupForwarder::handle_response(const LookupResponse& response) {
  Lookup& lookup = lookups_.at(response.name);
  const bool is_found = response.resolution == Resolution::kFound;
  complete_waiters(lookup, is_found ? lookup.waiters.size() : lookup.covered_count,
                   response.resolution);
  if (lookup.waiters.empty()) {
    lookups_.erase(response.name);
    return;
  }
  lookup.covered_count = lookup.waiters.size();
  requests_.push_request(LookupRequest{response.name});
}

void LookupForwarder::complete_waiters(Lookup& lookup, std::size_t count, Resolution resolution) {
  lookup.covered_count -= std::min(lookup.covered_count, count);
  waiter_count_ -= count;
  for (; count > 0; --count) {
    const Waiter waiter = std::move(lookup.waiters.front());
    lookup.waiters.pop_front();
    waiter.callback(resolution);
  }
}

void LookupForwarder::expire_waiters() {
  for (auto& [name, lookup] : lookups_) {
    while (!lookup.waiters.empty() && lookup.waiters.front().deadline <= context_.get_time()) {
      complete_waiters(lookup, 1, Resolution::kUnavailable);
    }
    if (!lookup.waiters.empty()) timer_.schedule_by(lookup.waiters.front().deadline, kTimeoutSlack);
  }
}

}  // namespace vmesh::node
