#pragma once

#include <map>
#include <vector>

#include "delivery/relay/stream.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Owns a node's streams and their cache, and keeps their routes current.
class StreamTable {
 public:
  StreamTable(Context& context, SegmentSender& sender)
      : context_(context), sender_(sender), cache_(context.get_settings().cache_bytes) {}

  // Each creates its entry on first use. `config` is the directory's.
  [[nodiscard]] const Route& get_route(const pb::ChannelConfig& config);
  [[nodiscard]] Stream& get_stream(const pb::ChannelConfig& config, LogNumber number);

  // Returns null if the stream has no state, or its channel was deleted.
  [[nodiscard]] Stream* find_stream(LogId log_id);
  [[nodiscard]] std::vector<LogId> get_log_ids() const;

  // Removes the streams without demand, and the segments that nobody used recently.
  void remove_expired();

  [[nodiscard]] std::uint64_t get_cache_size_bytes() const { return cache_.get_size_bytes(); }

 private:
  struct Channel {
    Epoch first_epoch = 0;
    std::uint64_t config_version = 0;     // From which `route` was computed.
    std::uint64_t node_change_count = 0;  // Likewise.
    Route route;
    std::map<LogNumber, Stream> streams;
  };

  [[nodiscard]] Channel& get_channel(const pb::ChannelConfig& config);

  Context& context_;
  SegmentSender& sender_;
  SegmentCache cache_;
  std::map<ChannelId, Channel> channels_;
};

}  // namespace vmesh::delivery
