#pragma once

#include <cstddef>
#include <map>

#include "core/ids.h"
#include "core/time.h"
#include "proto/delivery.pb.h"

namespace vmesh::delivery {

// The top renditions that the source of a channel's segments has no capacity to relay. Every
// message of that source renews or ends the entry.
class RelayWithdrawals {
 public:
  // Returns true if the channel's count has risen.
  bool handle_message(const NodeId& source, ChannelId channel_id,
                      const pb::DeliveryMessage& message, MonotonicTime now);
  void remove_expired(MonotonicTime now);
  [[nodiscard]] std::size_t get_count(ChannelId channel_id) const;

 private:
  struct Entry {
    NodeId source;
    std::size_t count = 0;
    MonotonicTime time;
  };

  std::map<ChannelId, Entry> entries_;
};

}  // namespace vmesh::delivery
