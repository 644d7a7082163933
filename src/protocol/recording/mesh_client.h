#pragma once

#include <string>
#include <vector>

#include "recording/recorder_context.h"

namespace vmesh::recording {

// What a controller tells a recorder about one channel.
struct ChannelAccess {
  std::string token;
  std::vector<NodeAddress> nodes;  // Not empty.
};

// Sends one channel's requests to one node, and moves to the next after a failure.
class MeshClient {
 public:
  MeshClient(RecorderContext& context, std::string channel)
      : context_(context), channel_(std::move(channel)), node_index_(context.draw_bits() >> 32) {}

  [[nodiscard]] const std::string& get_channel() const { return channel_; }
  void set_access(ChannelAccess access) { access_ = std::move(access); }

  // Requires set_access. Sets the request's channel and token. A body that differs from its ETag
  // gives status 0.
  void send_request(ViewerRequest request, RecorderContext::MediaCallback callback);

 private:
  RecorderContext& context_;
  std::string channel_;
  ChannelAccess access_;
  std::size_t node_index_;
};

}  // namespace vmesh::recording
