#pragma once

#include <functional>
#include <string>

#include "core/channel_resolver.h"
#include "core/context.h"

namespace vmesh::control {

// A node's side of the control plane: it registers the node, reports its load, and keeps the
// directory current and persisted. Performs no I/O.
class Agent : public ChannelResolver {
 public:
  // Loads `directory_snapshot`, the last SaveDirectory, into the context's directory.
  Agent(Context& context, const std::string& directory_snapshot,
        std::function<pb::NodeReport()> create_report);

  void resolve_channel(const std::string& name, std::function<void(Resolution)> callback) override;
  void handle_message(const NodeId& source, const pb::Message& message);
  void handle_tick();  // At least every 250 ms.

  // Sends a report at the next tick, because a controller may be waiting for a change in it.
  void request_report();
  // True once the directory lists this node.
  [[nodiscard]] bool is_registered() const;
};

}  // namespace vmesh::control
