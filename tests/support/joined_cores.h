#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

#include "node/delivery_core.h"
#include "node/log_core.h"

namespace vmesh::test {

// Both cores of a node, with no delay between them.
class JoinedCores : private node::LogCore {
 public:
  JoinedCores(const Settings& settings, const RecoveredState& recovered, std::uint64_t seed,
              MonotonicTime now)
      : LogCore(settings, recovered, seed, now), delivery_core_(settings, ~seed, now) {}

  void set_link_source(const LinkEstimateSource& source) {
    LogCore::set_link_source(source);
    delivery_core_.set_link_source(source);
  }

  [[nodiscard]] std::vector<Effect> handle(Input input, MonotonicTime now) {
    const auto* peer = std::get_if<PeerMessage>(&input);
    const bool is_tick = std::holds_alternative<Tick>(input);
    if (std::holds_alternative<ViewerRequest>(input) ||
        (peer != nullptr && peer->message.has_delivery())) {
      add_effects(delivery_core_.handle(std::move(input), now));
    } else {
      if (is_tick ? delivery_core_.get_next_tick_time() <= now
                  : std::holds_alternative<ResourceSample>(input)) {
        add_effects(delivery_core_.handle(input, now));
      }
      if (!is_tick || LogCore::get_next_tick_time() <= now) {
        add_effects(LogCore::handle(std::move(input), now));
      }
    }
    exchange_batches(now);
    return std::exchange(effects_, {});
  }

  [[nodiscard]] MonotonicTime get_next_tick_time() const {
    return std::min(LogCore::get_next_tick_time(), delivery_core_.get_next_tick_time());
  }
  using LogCore::can_exit;
  using LogCore::count_stalled_renditions;
  using LogCore::create_report;
  using LogCore::find_readiness_error;
  using LogCore::get_statistics;
  // Batches that would have woken the delivery core, and the log core.
  [[nodiscard]] int get_urgent_update_count() const { return urgent_update_count_; }
  [[nodiscard]] int get_urgent_request_count() const { return urgent_request_count_; }

 private:
  void add_effects(std::vector<Effect> effects) {
    std::ranges::move(effects, std::back_inserter(effects_));
  }

  void exchange_batches(MonotonicTime now) {
    while (true) {
      node::LogUpdates updates = LogCore::take_updates();
      urgent_update_count_ += static_cast<int>(updates.is_urgent);
      if (!updates.messages.empty()) {
        add_effects(delivery_core_.handle(std::move(updates.messages), now));
      }
      node::DeliveryRequests requests = delivery_core_.take_requests();
      urgent_request_count_ += static_cast<int>(requests.is_urgent);
      if (requests.messages.empty()) return;
      add_effects(LogCore::handle(std::move(requests.messages), now));
    }
  }

  node::DeliveryCore delivery_core_;
  std::vector<Effect> effects_;
  int urgent_update_count_ = 0;
  int urgent_request_count_ = 0;
};

}  // namespace vmesh::test
