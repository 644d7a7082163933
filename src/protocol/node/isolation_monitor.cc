#include "node/isolation_monitor.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "core/digest.h"

namespace vmesh::node {
namespace {

constexpr Duration kProbeDelay = 2s;  // Twice the interval of reports to a controller.
constexpr Duration kProbeInterval = 500ms;
// Leaves time for seven further nodes, each of which needs a handshake in both directions.
constexpr Duration kIsolationTimeout = 6s;
constexpr Duration kCountInterval = 100ms;
// Bounds the handshakes of each node in a large fleet without controllers.
constexpr std::size_t kMaxRequiredCabinetCount = 7;

}  // namespace

void IsolationMonitor::handle_message(const NodeId& source, const pb::Message& message) {
  if (message.control().has_report_response()) {
    if (!message.control().report_response().degraded()) answer_time_ = context_.get_time();
  } else if (message.log().has_heartbeat_reply()) {
    const pb::NodeInfo* node = context_.get_directory().find_node(source);
    if (node == nullptr || node->cabinet() == context_.get_settings().self.cabinet()) return;
    replies_[node->cabinet()] = {source, context_.get_time()};
  }
}

void IsolationMonitor::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (now - answer_time_ < kProbeDelay || !count_throttle_.try_acquire(now, kCountInterval)) return;
  std::vector<Reply> replies;
  replies.reserve(replies_.size());
  for (const auto& [cabinet, reply] : replies_) replies.push_back(reply);
  std::ranges::sort(replies, std::greater(), &Reply::time);
  const std::size_t required_count = count_required_cabinets();
  if (replies.size() >= required_count) {
    replies.resize(required_count);
    answer_time_ = std::max(answer_time_, replies.back().time);
  }
  const Duration silence = now - std::max(answer_time_, start_time_);
  if (silence < kProbeDelay || !probe_throttle_.try_acquire(now, kProbeInterval)) return;
  std::size_t missing_count = required_count - replies.size();
  for (const Reply& reply : replies) {
    if (now - reply.time >= kProbeDelay) send_probe(reply.node_id);
    // A new peer costs handshakes, so the first probe goes to the last responder alone.
    if (now - reply.time >= kProbeDelay + kProbeInterval) ++missing_count;
  }
  probe_silent_cabinets(missing_count);
}

bool IsolationMonitor::has_replied(const std::string& cabinet, Duration max_age) const {
  const auto reply = replies_.find(cabinet);
  return reply != replies_.end() && context_.get_time() - reply->second.time < max_age;
}

// A silent cabinet does not count once controllers have taken all its nodes out of service.
std::size_t IsolationMonitor::count_required_cabinets() const {
  const Directory& directory = context_.get_directory();
  const auto is_in_service = [&](const NodeId& id) {
    return !directory.find_node(id)->suppressed();
  };
  std::size_t other_count = 0;
  for (const auto& [cabinet, node_ids] : directory.get_cabinets()) {
    if (other_count == 2 * kMaxRequiredCabinetCount) break;
    if (cabinet == context_.get_settings().self.cabinet()) continue;
    if (has_replied(cabinet, kIsolationTimeout) || std::ranges::any_of(node_ids, is_in_service)) {
      ++other_count;
    }
  }
  return std::max<std::size_t>(1, other_count / 2);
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
void IsolationMonitor::probe_silent_cabinets(std::size_t count) {
  const Directory::CabinetMap& cabinets = context_.get_directory().get_cabinets();
  const std::uint64_t offset = compute_hash(context_.get_node_id());
  for (std::size_t step = 0; step < cabinets.size() && count > 0; ++step) {
    const auto get_entry = [](const auto& container, std::uint64_t number) -> const auto& {
      return *std::next(container.begin(), static_cast<std::ptrdiff_t>(number % container.size()));
    };
    const auto& [cabinet, node_ids] = get_entry(cabinets, offset + ++search_count_);
    if (cabinet == context_.get_settings().self.cabinet() || node_ids.empty()) continue;
    if (has_replied(cabinet, kProbeDelay + kProbeInterval)) continue;
    send_probe(get_entry(node_ids, compute_hash(context_.get_node_id(), search_count_)));
    --count;
  }
}

}  // namespace vmesh::node
