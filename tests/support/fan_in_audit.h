#pragma once

#include <map>
#include <utility>

#include "runtime/effects.h"

namespace vmesh {

// Counts the peers that each node serves for each channel (P28), from the messages that it sends.
class FanInAudit {
 public:
  static constexpr std::size_t kMaxPeerCount = 128;

  // Returns how many peers `node_id` has served for the channel in the last segment's time, or 0 if
  // `send` is no service. A refusal is none.
  std::size_t record_message(const NodeId& node_id, const SendMessage& send, MonotonicTime now) {
    return record_message(node_id, send.destination, send.message, now);
  }
  std::size_t record_message(const NodeId& node_id, const NodeId& destination,
                             const pb::Message& message, MonotonicTime now) {
    const pb::DeliveryMessage& body = message.delivery();
    const bool is_service = body.has_notice() || body.has_push() || body.has_chunk_push() ||
                            body.has_barrier_reply() || body.has_fetch_reply() ||
                            body.admit_reply().is_pending() || body.admit_reply().admitted();
    if (!is_service || destination == node_id) return 0;
    auto& times = service_times_[{node_id, message.channel_id()}];
    if (times.insert_or_assign(destination, now).second) {
      std::erase_if(times, [&](const auto& entry) { return now - entry.second > kWindow; });
    }
    return times.size();
  }

 private:
  static constexpr Duration kWindow = 2500ms;

  std::map<std::pair<NodeId, ChannelId>, std::map<NodeId, MonotonicTime>> service_times_;
};

}  // namespace vmesh
