#pragma once

#include "core/channel_resolver.h"
#include "core/context.h"
#include "core/inputs.h"
#include "log/saved_segments.h"

namespace vmesh::delivery {

// A node's part of the relay tree, and its answers to viewers. Performs no I/O.
class DeliveryService {
 public:
  DeliveryService(Context& context, ChannelResolver& resolver, log::SavedSegments& saved_segments);

  void handle_request(const ViewerRequest& request);
  // If message.channel_id is set, the directory has that channel and message.log_number is valid.
  void handle_message(const NodeId& source, pb::Message message);
  // Also called after the channel was deleted.
  void handle_channel_change(ChannelId channel_id);
  void handle_resource_sample(const ResourceSample& sample);
  void handle_tick();

  // False while one tick per 250 ms is enough. Otherwise ticks are 10 ms apart.
  [[nodiscard]] bool is_busy() const;
  // Sets egress_bps and viewer_connection_count.
  void fill_report(pb::NodeReport& report) const;
};

}  // namespace vmesh::delivery
