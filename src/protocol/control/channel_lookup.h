#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "control/controller_selector.h"
#include "runtime/channel_resolver.h"
#include "runtime/context.h"

namespace vmesh::control {

// Looks up channel names at a controller. Callers of one name share requests, but each
// accepts only the response to a request that was sent after its call.
class ChannelLookup {
 public:
  ChannelLookup(Context& context, ControllerSelector& controllers);

  // See ChannelResolver.
  void resolve_channel(const std::string& name, std::function<void(Resolution)> callback);
  void confirm_channel(const std::string& name, std::function<void(Resolution)> callback);
  // The directory must already hold response.entries.
  void handle_response(const pb::LookupResponse& response);
  void handle_tick();

 private:
  struct Waiter {
    std::uint64_t min_token = 0;
    bool needs_response = false;  // If true, an entry in the directory does not complete it.
    MonotonicTime deadline;
    std::function<void(Resolution)> callback;
  };
  struct Lookup {
    std::deque<Waiter> waiters;  // In order of arrival. Never empty.
    MonotonicTime send_time;
    std::size_t controller_offset = 0;
  };

  [[nodiscard]] bool is_initialized(const std::string& name) const;
  void add_waiter(const std::string& name, bool needs_response,
                  std::function<void(Resolution)> callback);
  void send_request(const std::string& name, Lookup& lookup);
  // Completes the leading waiters of `name` that satisfy `predicate`.
  void complete_waiters(const std::string& name, Resolution resolution,
                        const std::function<bool(const Waiter&)>& predicate);

  Context& context_;
  ControllerSelector& controllers_;
  std::map<std::string, Lookup> lookups_;
  std::size_t waiter_count_ = 0;
  std::uint64_t next_token_;  // Starts at random, so responses to an earlier process do not match.
};

}  // namespace vmesh::control
