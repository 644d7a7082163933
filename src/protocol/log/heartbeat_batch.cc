#include "log/heartbeat_batch.h"

#include <utility>

namespace vmesh::log {
namespace {

constexpr int kMaxLeaseSize = 54;  // Encoded, with the reply's fields, for values below 2^49.
constexpr int kMaxLeasesPerDatagram = kMaxDatagramMessageSize / kMaxLeaseSize - 1;

}  // namespace

void HeartbeatBatch::add(const NodeId& replica, const pb::Heartbeat::Lease& lease) {
  pb::Heartbeat& heartbeat = heartbeats_[replica];
  if (heartbeat.leases_size() == kMaxLeasesPerDatagram) send(replica, std::exchange(heartbeat, {}));
  *heartbeat.add_leases() = lease;
}

void HeartbeatBatch::send_all() {
  for (auto& [replica, heartbeat] : std::exchange(heartbeats_, {})) {
    send(replica, std::move(heartbeat));
  }
}

void HeartbeatBatch::send(const NodeId& replica, pb::Heartbeat heartbeat) {
  heartbeat.set_send_time_ns(context_.get_time().time_since_epoch().count());
  pb::Message message;
  *message.mutable_log()->mutable_heartbeat() = std::move(heartbeat);
  context_.send(replica, std::move(message), Lane::kDatagram);
}

}  // namespace vmesh::log
