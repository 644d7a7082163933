#include "control/channel_lookup.h"

#include <utility>
#include <vector>

#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMaxLookupCount = 256;
constexpr std::size_t kMaxWaiterCount = 16384;
constexpr Duration kHedgeDelay = 150ms;
constexpr Duration kLookupTimeout = 750ms;  // One tick less than ChannelResolver's 1 s.

}  // namespace

ChannelLookup::ChannelLookup(Context& context, ControllerSelector& controllers)
    : context_(context), controllers_(controllers), next_token_(context.generate_token() >> 1U) {}

void ChannelLookup::resolve_channel(const std::string& name,
                                    std::function<void(Resolution)> callback) {
  if (!is_valid_name(name)) return callback(Resolution::kUnknown);  // Also an archive's name.
  if (is_initialized(name)) return callback(Resolution::kFound);
  add_waiter(name, /*needs_response=*/false, std::move(callback));
}

void ChannelLookup::confirm_channel(const std::string& name,
                                    std::function<void(Resolution)> callback) {
  if (!is_valid_name(name)) return callback(Resolution::kUnknown);
  add_waiter(name, /*needs_response=*/true, std::move(callback));
}

void ChannelLookup::add_waiter(const std::string& name, bool needs_response,
                               std::function<void(Resolution)> callback) {
  if (waiter_count_ >= kMaxWaiterCount ||
      (lookups_.size() >= kMaxLookupCount && !lookups_.contains(name))) {
    return callback(Resolution::kUnavailable);
  }
  Lookup& lookup = lookups_[name];
  lookup.waiters.push_back(
      {next_token_, needs_response, context_.get_time() + kLookupTimeout, std::move(callback)});
  ++waiter_count_;
  if (lookup.waiters.size() == 1) send_request(name, lookup);
}

void ChannelLookup::handle_response(const pb::LookupResponse& response) {
  const std::string& name = response.name();
  if (response.token() >= next_token_) return;
  const bool found = is_initialized(name);
  const auto is_answered = [&](const Waiter& waiter) {
    return waiter.min_token <= response.token() || (found && !waiter.needs_response);
  };
  const auto lookup = lookups_.find(name);
  if (lookup == lookups_.end() || !is_answered(lookup->second.waiters.front())) return;
  if (!is_answered(lookup->second.waiters.back())) send_request(name, lookup->second);
  if (found) return complete_waiters(name, Resolution::kFound, is_answered);
  // An uninitialized channel is being created or recovered.
  const bool exists = context_.get_directory().find_channel(name) != nullptr;
  complete_waiters(name, exists ? Resolution::kUnavailable : Resolution::kUnknown, is_answered);
}

void ChannelLookup::handle_tick() {
  const MonotonicTime now = context_.get_time();
  std::vector<std::string> names;
  for (auto& [name, lookup] : lookups_) {
    names.push_back(name);
    if (now - lookup.send_time < kHedgeDelay) continue;
    ++lookup.controller_offset;
    send_request(name, lookup);
  }
  for (const std::string& name : names) {
    if (is_initialized(name)) {
      complete_waiters(name, Resolution::kFound,
                       [](const Waiter& waiter) { return !waiter.needs_response; });
    }
    complete_waiters(name, Resolution::kUnavailable,
                     [&](const Waiter& waiter) { return waiter.deadline <= now; });
  }
}

bool ChannelLookup::is_initialized(const std::string& name) const {
  const pb::ChannelConfig* config = context_.get_directory().find_channel(name);
  if (config == nullptr || !config->initialized()) return false;
  // If the id has passed to an archive, the directory lacks the channel's next generation.
  const pb::ChannelConfig* owner = context_.get_directory().find_channel(config->id());
  return owner != nullptr && owner->name() == name;
}

void ChannelLookup::send_request(const std::string& name, Lookup& lookup) {
  pb::Message message;
  pb::LookupRequest* request = message.mutable_control()->mutable_lookup_request();
  request->set_token(next_token_++);
  request->set_name(name);
  controllers_.send(message, lookup.controller_offset);
  lookup.send_time = context_.get_time();
}

void ChannelLookup::complete_waiters(const std::string& name, Resolution resolution,
                                     const std::function<bool(const Waiter&)>& predicate) {
  const auto lookup = lookups_.find(name);
  if (lookup == lookups_.end()) return;
  // A callback may call resolve_channel, so the tables are updated first.
  std::vector<Waiter> completed;
  std::deque<Waiter>& waiters = lookup->second.waiters;
  while (!waiters.empty() && predicate(waiters.front())) {
    completed.push_back(std::move(waiters.front()));
    waiters.pop_front();
  }
  waiter_count_ -= completed.size();
  if (waiters.empty()) lookups_.erase(lookup);
  for (const Waiter& waiter : completed) waiter.callback(resolution);
}

}  // namespace vmesh::control
