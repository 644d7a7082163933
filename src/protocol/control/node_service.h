#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "control/cluster_state.h"
#include "control/store_verifier.h"

namespace vmesh::control {

// The controller's side of Agent: registers nodes, answers their reports and lookups, and forwards
// what they report about a channel to its owner.
class NodeService {
 public:
  NodeService(ControllerContext& context, ClusterState& state, StoreVerifier& verifier)
      : context_(context), state_(state), verifier_(verifier) {}

  void handle_report(const NodeId& source, const pb::ReportRequest& request);
  void handle_upload(const NodeId& source, const pb::DirectoryUpload& upload);
  void handle_probe(const NodeId& source, const pb::ControllerProbe& probe);
  void handle_lookup(const NodeId& source, const pb::LookupRequest& request);
  void handle_forwarded_reports(const pb::ForwardedReports& forwarded);
  void handle_tick();
  // Answers the lookups whose read barrier has passed.
  void answer_lookups();

 private:
  struct PendingLookup {
    NodeId source;
    pb::LookupRequest request;
    std::uint64_t barrier = 0;
    MonotonicTime deadline;
  };

  void register_node(const pb::ReportRequest& request);
  // Returns true, after answering it, once the store has every entry of `upload`.
  bool advance_upload(const NodeId& source, const pb::DirectoryUpload& upload);
  void route_channel_reports(const NodeId& source, const pb::NodeReport& report);
  pb::ForwardedReports::Entry& get_forwarded_entry(const NodeId& controller_id,
                                                   const NodeId& node_id);
  void send_forwarded_reports();

  ControllerContext& context_;
  ClusterState& state_;
  StoreVerifier& verifier_;
  std::deque<PendingLookup> lookups_;
  std::map<NodeId, pb::DirectoryUpload> uploads_;           // The unanswered page of each node.
  std::map<NodeId, pb::ControlMessage> forwarded_reports_;  // By controller, until the next tick.
  Throttle rejection_throttle_;
};

}  // namespace vmesh::control
