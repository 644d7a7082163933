#pragma once

#include <map>
#include <memory>
#include <set>

#include "delivery/relay/channel_relay.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Owns a node's relayed channels and their cache, keeps their routes current, and runs their
// updates.
class StreamTable {
 public:
  StreamTable(Context& context, SegmentSender& sender, ChannelRelay::Listener listener);

  // Each creates its entry on first use. `config` is the directory's.
  [[nodiscard]] const Route& get_route(const pb::ChannelConfig& config);
  [[nodiscard]] Stream& get_stream(const pb::ChannelConfig& config, LogNumber number);

  // Returns null if the stream has no state, or its channel was deleted.
  [[nodiscard]] Stream* find_stream(LogId log_id);

  // True if this node subscribes to a rendition of the channel.
  [[nodiscard]] bool is_carried(ChannelId channel_id) const;

  // Applies a change of the channel's configuration.
  void update_route(ChannelId channel_id) { std::ignore = find_relay(channel_id); }

  // True if `source` must not obtain the channel from this node. Its directory or its feeder may
  // differ from this node's, and a new stream could then subscribe to it.
  [[nodiscard]] bool could_form_cycle(const NodeId& source, const pb::ChannelConfig& config,
                                      Tier sender_tier);
  void handle_message(const NodeId& source, const pb::ChannelConfig& config, pb::Message message);
  // Runs the updates that inputs have requested. A timer does if the caller does not.
  void run_updates();

  // Removes the streams without demand, and the segments that nobody used recently.
  void remove_expired();

  [[nodiscard]] std::size_t count_subscribed_renditions() const;
  [[nodiscard]] std::uint64_t get_cache_size_bytes() const { return cache_.get_size_bytes(); }

 private:
  struct Channel {
    Epoch first_epoch = 0;
    bool is_recovery_archive = false;
    std::uint64_t config_version = 0;     // From which `route` was computed.
    std::uint64_t node_change_count = 0;  // Likewise.
    Route route;
    std::unique_ptr<ChannelRelay> relay;
  };

  [[nodiscard]] Channel& get_channel(const pb::ChannelConfig& config);
  // Returns null if the channel has no state, or was deleted.
  [[nodiscard]] ChannelRelay* find_relay(ChannelId channel_id);
  void request_update(ChannelId channel_id);

  Context& context_;
  SegmentCache cache_;
  RetryBudget budget_;
  RelayResources resources_;
  ChannelRelay::Listener listener_;
  std::map<ChannelId, Channel> channels_;
  std::set<ChannelId> changed_channels_;
  Timer update_timer_;
};

}  // namespace vmesh::delivery
