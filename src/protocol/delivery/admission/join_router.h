#pragma once

#include <map>
#include <optional>
#include <vector>

#include "delivery/admission/admission_client.h"
#include "delivery/admission/decaying_count.h"
#include "delivery/admission/set_member.h"
#include "delivery/admission/set_router.h"

namespace vmesh::delivery {

// Answers the joins that enter at this node, without a controller. It sends each to the channel's
// relay in this cabinet, whose SetRouter finds a member of the delivery set. Once that set has
// every node, it serves them itself.
class JoinRouter {
 public:
  using Attempt = AdmissionClient::Attempt;

  JoinRouter(Context& context, OverloadManager& overload, DeliverySetCache& sets, PeerTable& peers,
             AdmissionClient& client, SetMember& member, SetRouter& router)
      : context_(context),
        overload_(overload),
        sets_(sets),
        peers_(peers),
        client_(client),
        member_(member),
        router_(router) {}

  // Answers within 1 s.
  void handle_join(const ViewerRequest& request, const pb::ChannelConfig& config);
  void remove_expired();

  // True if the channel's set still has every node, so that this node serves its own joins.
  [[nodiscard]] bool is_local_channel(const pb::ChannelConfig& config);
  // True if it is, and joins still arrive here every second.
  [[nodiscard]] bool is_raided_channel(ChannelId channel_id) const;
  // A router has reported a smaller set.
  void remove_local_channel(ChannelId channel_id) { local_channels_.erase(channel_id); }
  // Returns the router to ask after `attempts`. Never empty for the first.
  [[nodiscard]] std::optional<NodeId> select_router(const pb::ChannelConfig& config,
                                                    const std::vector<Attempt>& attempts) const;

 private:
  struct Join {
    ViewerRequest request;
    ChannelId channel_id = 0;
    MonotonicTime start_time;
    bool is_rejoin = false;
    bool is_local = false;  // The set has every node.
  };

  [[nodiscard]] std::optional<Attempt> select_attempt(const pb::ChannelConfig& config,
                                                      const Join& join,
                                                      const std::vector<Attempt>& attempts,
                                                      AdmissionClient::Allowance allowance);
  void finish_join(const Join& join, const pb::AdmitReply* admission, bool has_timed_out);
  // Sends the 503 no earlier than `send_time`.
  void refuse_join(const ViewerRequest& request, std::string_view code, std::string_view reason,
                   MonotonicTime send_time = kDistantPast);
  void send_due_refusals();

  Context& context_;
  OverloadManager& overload_;
  DeliverySetCache& sets_;
  PeerTable& peers_;
  AdmissionClient& client_;
  SetMember& member_;
  SetRouter& router_;
  std::map<ChannelId, DecayingCount> local_channels_;  // With their joins at this node.
  double reference_load_ = 0;                          // The last that a router has stated.
  MonotonicTime reference_time_ = kDistantPast;
  std::multimap<MonotonicTime, ViewerResponse> held_refusals_;  // By the time to send them.
  Timer refusal_timer_{context_.get_timers(), [this] { send_due_refusals(); }};
};

}  // namespace vmesh::delivery
