#pragma once

#include "delivery/admission/join_router.h"
#include "delivery/admission/steering_planner.h"
#include "delivery/admission/viewer_redirector.h"

namespace vmesh::delivery {

// Owns a node's three roles in a join (entry node, router and member), and what they share.
class AdmissionService {
 public:
  AdmissionService(Context& context, StreamTable& streams, OverloadManager& overload,
                   VariantReader& variant_reader, ViewerRedirector::LocalHandler serve_locally,
                   SteeringPlanner::Listener withdraw_plan);

  // See JoinRouter.
  void handle_join(const ViewerRequest& request, const pb::ChannelConfig& config) {
    join_router_.handle_join(request, config);
  }
  // See ViewerRedirector.
  [[nodiscard]] bool redirect_viewer(const ViewerRequest& request,
                                     const pb::ChannelConfig& config) {
    return redirector_.redirect_viewer(request, config);
  }
  // See SteeringPlanner.
  [[nodiscard]] SteeringPlanPointer get_steering_plan(const pb::ChannelConfig& config) {
    return planner_.get_plan(config);
  }
  void handle_request(const NodeId& source, const pb::ChannelConfig& config,
                      const pb::AdmitRequest& request);
  // Answers a request that must not be handled.
  void refuse_request(const NodeId& source, ChannelId channel_id, const pb::AdmitRequest& request);
  void handle_reply(const NodeId& source, pb::AdmitReply reply) {
    client_.handle_reply(source, std::move(reply));
  }
  void handle_heartbeat(const NodeId& source, MonotonicTime time, bool has_release) {
    peers_.record_heartbeat(source, time, has_release);
  }
  // Call several times a second.
  void remove_expired();

 private:
  Context& context_;
  DeliverySetCache sets_;
  PeerTable peers_;
  AdmissionClient client_;
  SetMember member_;
  SetRouter set_router_;
  JoinRouter join_router_;
  ViewerRedirector redirector_;
  SteeringPlanner planner_;
  Throttle expiry_throttle_;
};

}  // namespace vmesh::delivery
