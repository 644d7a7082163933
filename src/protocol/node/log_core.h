#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "core/error.h"
#include "core/settings.h"
#include "core/time.h"
#include "node/core_messages.h"
#include "runtime/inputs.h"
#include "runtime/link_estimate.h"
#include "runtime/statistics.h"

namespace vmesh::node {

// The protocol logic of a node that broadcasts depend on: replicas, transcoders, ingest, leases and
// the control agent. Performs no I/O and reads no clock; the server and the simulator run this same
// class. Equal seeds and inputs give equal effects. Not thread-safe.
class LogCore {
 public:
  // `seed` must differ between two starts of one node.
  LogCore(Settings settings, const RecoveredState& recovered, std::uint64_t seed,
          MonotonicTime now);
  ~LogCore();
  LogCore(const LogCore&) = delete;
  LogCore& operator=(const LogCore&) = delete;

  // Call before the first input.
  void set_link_source(LinkEstimateSource source);

  // `input` is no ViewerRequest. `now` never decreases. The host executes the effects in order.
  [[nodiscard]] std::vector<Effect> handle(Input input, MonotonicTime now);
  // `requests` is a batch of DeliveryCore::take_requests, or several in their order.
  [[nodiscard]] std::vector<Effect> handle(std::vector<DeliveryRequest> requests,
                                           MonotonicTime now);
  // Call after the constructor, and after executing the effects of each call of handle.
  [[nodiscard]] LogUpdates take_updates();

  // When the next Tick is due. May change after each call of handle.
  [[nodiscard]] MonotonicTime get_next_tick_time() const;

  // True once the node is in its own directory, and can therefore serve.
  [[nodiscard]] bool is_ready() const;
  // True if a controller has answered in the last seconds.
  [[nodiscard]] bool has_controller() const;
  // Returns why clients should avoid the node, and no node of another cabinet may restart:
  // "not_ready", "draining", "isolated", "delivery_unavailable" or "reconciling".
  [[nodiscard]] std::optional<Error> find_readiness_error() const;
  // True once a StopRequest has been carried out.
  [[nodiscard]] bool can_exit() const;
  [[nodiscard]] const Statistics& get_statistics() const;
  // See Directory::get_deletion_count.
  [[nodiscard]] std::uint64_t get_deletion_count() const;
  [[nodiscard]] std::size_t count_stalled_renditions() const;
  [[nodiscard]] pb::NodeReport create_report() const;

 private:
  class Services;
  std::unique_ptr<Services> services_;
};

}  // namespace vmesh::node
