#pragma once

#include <deque>
#include <map>

#include "node/request_queue.h"
#include "runtime/channel_resolver.h"

namespace vmesh::node {

// Resolves the delivery core's channel names through the log core's agent. A name has one request
// at a time, and a caller accepts "unknown" only from a request that followed its call.
class LookupForwarder : public ChannelFinder {
 public:
  LookupForwarder(Context& context, RequestQueue& requests)
      : context_(context), requests_(requests) {}

  void resolve_channel(const std::string& name, std::function<void(Resolution)> callback) override;
  // The directory already has the response's entries.
  void handle_response(const LookupResponse& response);

 private:
  struct Waiter {
    MonotonicTime deadline;
    std::function<void(Resolution)> callback;
  };
  struct Lookup {
    std::deque<Waiter> waiters;     // In order of arrival.
    std::size_t covered_count = 0;  // The first waiters, which preceded the outstanding request.
  };

  void complete_waiters(Lookup& lookup, std::size_t count, Resolution resolution);
  void expire_waiters();

  Context& context_;
  RequestQueue& requests_;
  std::map<std::string, Lookup> lookups_;  // Each has an outstanding request.
  std::size_t waiter_count_ = 0;
  Timer timer_{context_.get_timers(), [this] { expire_waiters(); }};
};

}  // namespace vmesh::node
