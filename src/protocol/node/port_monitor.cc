#include "node/port_monitor.h"

#include <fmt/core.h>

#include "core/delivery_port.h"
#include "delivery/admission/node_selection.h"

namespace vmesh::node {
namespace {

constexpr Duration kProbeDelay = 3s;
constexpr Duration kProbeInterval = 500ms;
constexpr Duration kTimerSlack = 250ms;
constexpr int kSilentProbeCount = 8;

}  // namespace

void PortMonitor::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.channel_id() == 0 && message.delivery().has_barrier_request()) {
    pb::Message reply;
    reply.mutable_delivery()->mutable_barrier_reply();
    context_.send(source, std::move(reply));
  }
  last_source_ = source;
  awaits_message_ = false;
  probe_count_ = 0;
  if (std::exchange(is_silent_, false)) context_.report({.name = "delivery_port_recovered"});
}

void PortMonitor::record_send() {
  if (std::exchange(awaits_message_, true)) return;
  wait_start_time_ = context_.get_time();
  if (!timer_.is_scheduled()) timer_.schedule(wait_start_time_ + kProbeDelay, kTimerSlack);
}

void PortMonitor::send_probe() {
  const MonotonicTime now = context_.get_time();
  if (!awaits_message_) return;
  if (now < wait_start_time_ + kProbeDelay) {
    return timer_.schedule(wait_start_time_ + kProbeDelay, kTimerSlack);
  }
  timer_.schedule(now + kProbeInterval, kTimerSlack);
  // A new peer costs handshakes, so the first probe goes to the last sender.
  const pb::NodeInfo* node =
      probe_count_ == 0 ? context_.get_directory().find_node(last_source_) : nullptr;
  const pb::NodeInfo& self = context_.get_settings().self;
  if (node == nullptr) node = delivery::select_remote_node(context_);
  if (node == nullptr) return timer_.schedule(now + kProbeDelay, kProbeDelay);
  pb::Message probe;
  probe.mutable_delivery()->mutable_barrier_request();
  context_.send(node->id(), std::move(probe));
  if (is_silent_ || probe_count_++ < kSilentProbeCount) return;
  is_silent_ = true;
  context_.report({.severity = Severity::kWarning,
                   .name = "delivery_port_silent",
                   .detail = fmt::format("delivery_port={}", get_delivery_port(self))});
}

}  // namespace vmesh::node
