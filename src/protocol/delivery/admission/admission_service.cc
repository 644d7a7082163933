#include "delivery/admission/admission_service.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kExpiryInterval = 1s;

}  // namespace

AdmissionService::AdmissionService(Context& context, StreamTable& streams,
                                   OverloadManager& overload, VariantReader& variant_reader,
                                   ViewerRedirector::LocalHandler serve_locally,
                                   SteeringPlanner::Listener withdraw_plan)
    : context_(context),
      sets_(context),
      peers_(context, overload),
      client_(context, overload, peers_),
      member_(context, streams, overload, variant_reader, peers_),
      set_router_(context, sets_, peers_, client_),
      join_router_(context, overload, sets_, peers_, client_, member_, set_router_),
      redirector_(context, sets_, peers_, client_, member_, std::move(serve_locally)),
      planner_(context, sets_, client_, join_router_, std::move(withdraw_plan)) {}

void AdmissionService::handle_request(const NodeId& source, const pb::ChannelConfig& config,
                                      const pb::AdmitRequest& request) {
  peers_.record_request(source, request);
  switch (request.role()) {
    case pb::AdmitRequest::ROLE_MEMBER:
      return member_.handle_request(source, config, request);
    case pb::AdmitRequest::ROLE_ROUTER:
    case pb::AdmitRequest::ROLE_CABINET_ROUTER:
      return set_router_.route_join(source, config, request);
    default:
      return refuse_request(source, config.id(), request);  // That answers a probe.
  }
}

void AdmissionService::refuse_request(const NodeId& source, ChannelId channel_id,
                                      const pb::AdmitRequest& request) {
  send_admit_reply(context_, source, channel_id, peers_.create_reply(request));
}

void AdmissionService::remove_expired() {
  redirector_.update_drain_state();
  if (!expiry_throttle_.try_acquire(context_.get_time(), kExpiryInterval)) return;
  sets_.remove_expired();
  peers_.remove_expired();
  member_.remove_expired();
  set_router_.remove_expired();
  join_router_.remove_expired();
  planner_.remove_expired();
}

}  // namespace vmesh::delivery
