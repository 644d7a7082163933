#include "node/isolation_monitor.h"

#include <iterator>

#include "core/digest.h"

namespace vmesh::node {
namespace {

constexpr Duration kProbeDelay = 2s;  // Twice the interval of reports to a controller.
constexpr Duration kProbeInterval = 500ms;
// Leaves time for seven further nodes, each of which needs a handshake in both directions.
constexpr Duration kIsolationTimeout = 6s;

}  // namespace

void IsolationMonitor::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.control().has_report_response()) {
    if (!message.control().report_response().degraded()) answer_time_ = context_.get_time();
  } else if (message.log().has_heartbeat_reply()) {
    const pb::NodeInfo* node = context_.get_directory().find_node(source);
    if (node == nullptr || node->cabinet() == context_.get_settings().self.cabinet()) return;
    answer_time_ = context_.get_time();
    last_responder_ = source;
  }
}

void IsolationMonitor::handle_tick() {
  const MonotonicTime now = context_.get_time();
  const Duration silence = now - std::max(answer_time_, start_time_);
  if (silence < kProbeDelay || !probe_throttle_.try_acquire(now, kProbeInterval)) return;
  // A new peer costs handshakes, so the first probe goes to the last responder alone.
  if (!last_responder_.empty()) send_probe(last_responder_);
  if (last_responder_.empty() || silence >= kProbeDelay + kProbeInterval) probe_next_node();
}

bool IsolationMonitor::is_isolated() const {
  return context_.get_time() - answer_time_ >= kIsolationTimeout;
}

void IsolationMonitor::send_probe(const NodeId& node_id) {
  pb::Message probe;
  probe.mutable_log()->mutable_heartbeat();
  context_.send(node_id, std::move(probe), Lane::kDatagram);
}

// Visits the other cabinets in turn, from one that depends on this node's id.
void IsolationMonitor::probe_next_node() {
  const Directory::CabinetMap& cabinets = context_.get_directory().get_cabinets();
  const std::uint64_t offset = compute_hash(context_.get_node_id());
  for (std::size_t step = 0; step < cabinets.size(); ++step) {
    const auto get_entry = [](const auto& container, std::uint64_t number) -> const auto& {
      return *std::next(container.begin(), static_cast<std::ptrdiff_t>(number % container.size()));
    };
    const auto& [cabinet, node_ids] = get_entry(cabinets, offset + ++search_count_);
    if (cabinet == context_.get_settings().self.cabinet() || node_ids.empty()) continue;
    return send_probe(get_entry(node_ids, compute_hash(context_.get_node_id(), search_count_)));
  }
}

}  // namespace vmesh::node
