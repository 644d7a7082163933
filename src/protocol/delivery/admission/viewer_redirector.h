#pragma once

#include <functional>

#include "delivery/admission/admission_client.h"
#include "delivery/admission/delivery_set.h"
#include "delivery/admission/set_member.h"

namespace vmesh::delivery {

// Moves the viewers of a draining node to members of their channel's set in other cabinets.
class ViewerRedirector {
 public:
  // Answers a playlist request at this node.
  using LocalHandler = std::function<void(const ViewerRequest&, const pb::ChannelConfig&,
                                          MonotonicTime arrival_time)>;

  ViewerRedirector(Context& context, DeliverySetCache& sets, PeerTable& peers,
                   AdmissionClient& client, SetMember& member, LocalHandler serve_locally)
      : context_(context),
        sets_(sets),
        peers_(peers),
        client_(client),
        member_(member),
        serve_locally_(std::move(serve_locally)) {}

  // Redirects a playlist request to a node that confirms that it is not draining, or else serves it
  // locally. Returns false if the caller must serve it.
  [[nodiscard]] bool redirect_viewer(const ViewerRequest& request, const pb::ChannelConfig& config);
  // Call several times a second.
  void update_drain_state();

 private:
  Context& context_;
  DeliverySetCache& sets_;
  PeerTable& peers_;
  AdmissionClient& client_;
  SetMember& member_;
  LocalHandler serve_locally_;
  MonotonicTime active_time_ = kDistantPast;  // The last update before a drain.
};

}  // namespace vmesh::delivery
