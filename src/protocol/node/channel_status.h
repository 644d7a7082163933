#pragma once

#include <map>
#include <string>

#include "control/agent.h"
#include "runtime/context.h"
#include "runtime/inputs.h"

namespace vmesh::node {

// Answers `channel show` from the channel's replicas, so that it needs no controller.
class ChannelStatusService {
 public:
  ChannelStatusService(Context& context, control::Agent& agent)
      : context_(context), agent_(agent) {}

  void handle_request(const ChannelStatusRequest& request);
  void handle_reply(const NodeId& source, const pb::ReplicaStatus& status);
  void handle_tick();

  [[nodiscard]] bool is_busy() const { return !queries_.empty(); }

 private:
  struct Query {
    RequestId request_id = 0;
    ChannelId channel_id = 0;
    MonotonicTime start_time;
    std::map<NodeId, pb::ReplicaStatus> replies;
    Throttle send_throttle;
  };

  // Returns true once the query has been answered.
  [[nodiscard]] bool try_answer_query(std::uint64_t token, Query& query);
  void respond_with_error(RequestId request_id, int status, std::string_view code,
                          const std::string& message);

  Context& context_;
  control::Agent& agent_;
  std::map<std::uint64_t, Query> queries_;  // By request token.
};

}  // namespace vmesh::node
