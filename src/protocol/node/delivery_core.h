#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "core/settings.h"
#include "core/time.h"
#include "delivery/thumbnail/thumbnail_job.h"
#include "node/core_messages.h"
#include "runtime/inputs.h"
#include "runtime/link_estimate.h"

namespace vmesh::delivery {
class OverloadManager;
struct SteeringSnapshot;
}  // namespace vmesh::delivery

namespace vmesh::node {

// The protocol logic of a node that grows with the audience: streams, barriers and joins. It shares
// no state with the LogCore, and exchanges messages only with other delivery cores. Performs no I/O
// and reads no clock. Equal seeds and inputs give equal effects. Not thread-safe.
class DeliveryCore {
 public:
  // `seed` must differ between two starts of one node.
  DeliveryCore(Settings settings, std::uint64_t seed, MonotonicTime now);
  ~DeliveryCore();
  DeliveryCore(const DeliveryCore&) = delete;
  DeliveryCore& operator=(const DeliveryCore&) = delete;

  // Call before the first input.
  void set_link_source(LinkEstimateSource source);

  // `input` is a Tick, a PeerMessage, a PeerHandshakeStarted, a ViewerRequest or a ResourceSample.
  // The host first passes every batch that the log core has published. `now` is the log core's
  // clock, and never decreases. The effects are SendMessage, UpdatePeer, ViewerResponse and Event.
  [[nodiscard]] std::vector<Effect> handle(Input input, MonotonicTime now);
  // `updates` is a batch of LogCore::take_updates, or several in their order.
  [[nodiscard]] std::vector<Effect> handle(std::vector<LogUpdate> updates, MonotonicTime now);
  // Call after each call of handle.
  [[nodiscard]] DeliveryRequests take_requests();

  // Call after each input. Returns nullopt until the previous job has had its result.
  [[nodiscard]] std::optional<delivery::ThumbnailJob> take_thumbnail_job();
  [[nodiscard]] std::vector<Effect> handle_thumbnail(delivery::ThumbnailResult result,
                                                     MonotonicTime now);

  // When the next Tick is due. May change after each call of handle or take_requests.
  [[nodiscard]] MonotonicTime get_next_tick_time() const;

  // Null while the core must answer steering requests. May change after each call of handle.
  [[nodiscard]] std::shared_ptr<const delivery::SteeringSnapshot> find_steering_snapshot() const;
  [[nodiscard]] std::size_t count_subscribed_renditions() const;
  [[nodiscard]] const delivery::OverloadManager& get_overload_manager() const;

 private:
  class Services;
  std::unique_ptr<Services> services_;
};

}  // namespace vmesh::node
