#pragma once

#include <deque>

#include "node/core_messages.h"
#include "runtime/context.h"

namespace vmesh::node {

// Paces the delivery core's requests, so that they take at most a small share of the log core's
// time, whatever viewers and peers do. Each producer bounds its own requests.
class RequestQueue {
 public:
  explicit RequestQueue(Context& context) : context_(context) {}

  void push_request(DeliveryRequest request) { requests_.push_back(std::move(request)); }
  // Overtakes the waiting requests, and does not wake the log core.
  void push_status(DeliveryStatus status) { batch_.messages.emplace_back(std::move(status)); }
  // Returns what may be sent now, and schedules a tick for the rest.
  [[nodiscard]] DeliveryRequests take_batch();
  [[nodiscard]] std::size_t get_request_count() const { return requests_.size(); }

 private:
  Context& context_;
  std::deque<DeliveryRequest> requests_;
  DeliveryRequests batch_;
  MonotonicTime budget_time_ = kDistantPast;  // The sent requests have used the time up to this.
  Timer timer_{context_.get_timers(), [] {}};
};

}  // namespace vmesh::node
