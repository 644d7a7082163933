#pragma once

#include <map>

#include "delivery/relay/stream_table.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Obtains a channel's configuration, revocation pages and playback keys from the node's sources in
// the relay tree, so that a change reaches every viewer's node without a controller.
class PolicyFetcher {
 public:
  PolicyFetcher(Context& context, StreamTable& streams) : context_(context), streams_(streams) {}

  // Asks the next source, unless the answer to an equal request may still arrive.
  void request_policy(const pb::ChannelConfig& config);
  // Sends what `source` lacks. If that is nothing, asks this node's own source.
  void handle_request(const NodeId& source, const pb::ChannelConfig& config,
                      const pb::PolicyRequest& request);
  void remove_expired();

 private:
  struct Attempt {
    MonotonicTime retry_time = kDistantPast;
    std::uint64_t page_id = 0;
    std::size_t count = 0;  // Without progress.
  };

  Context& context_;
  StreamTable& streams_;
  std::map<ChannelId, Attempt> attempts_;
};

}  // namespace vmesh::delivery
