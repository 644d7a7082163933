#pragma once

#include <map>

#include "control/cluster_state.h"
#include "events/webhook_queue.h"

namespace vmesh::events {

// Runs the queues of the webhooks that this controller owns, and stores their progress, from which
// the next owner continues.
class WebhookDispatcher {
 public:
  WebhookDispatcher(control::ControllerContext& context, control::ClusterState& state)
      : context_(context), state_(state) {}

  void handle_tick();
  // Call after each change of the mirror.
  void send_requests();
  void handle_result(const WebhookResult& result);

 private:
  void save_progress();

  control::ControllerContext& context_;
  control::ClusterState& state_;
  std::map<std::uint64_t, WebhookQueue> queues_;  // By Webhook.serial.
  Throttle save_throttle_;
};

}  // namespace vmesh::events
