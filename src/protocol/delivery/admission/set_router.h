#pragma once

#include <cstdint>
#include <map>

#include "delivery/admission/admission_client.h"
#include "delivery/admission/delivery_set.h"
#include "delivery/admission/set_size.h"

namespace vmesh::delivery {

// Runs at a channel's relay, and finds a member of the channel's DeliverySet for each join of its
// cabinet. It asks only its own cabinet and the channel's first relays, to which it has links.
class SetRouter {
 public:
  // The set_size of a reply if the set has every node of the region.
  static constexpr std::uint32_t kWholeRegion = UINT32_MAX;

  SetRouter(Context& context, DeliverySetCache& sets, PeerTable& peers, AdmissionClient& client)
      : context_(context), sets_(sets), peers_(peers), client_(client) {}

  // Answers `source` with the admission and the variants of a member, or with a refusal.
  void route_join(const NodeId& source, const pb::ChannelConfig& config,
                  const pb::AdmitRequest& request);
  void remove_expired();

  // Returns a backup for a viewer of `node`, which has `load`. Null if no other cabinet has one.
  [[nodiscard]] const pb::NodeInfo* select_backup(const pb::ChannelConfig& config,
                                                  const pb::NodeInfo& node, double load,
                                                  std::size_t size, bool is_secure);

 private:
  using Attempt = AdmissionClient::Attempt;
  struct Join {
    pb::AdmitRequest request;
    double reference_load = 0;
    std::map<NodeId, SetSize::Position> positions;  // Of the members and substitutes asked.
    bool has_met_full_member = false;
    bool is_finished = false;
  };

  void update_size(ChannelId channel_id, Join& join, const Attempt& attempt,
                   const pb::AdmitReply& reply);
  [[nodiscard]] pb::AdmitReply create_final_reply(ChannelId channel_id,
                                                  const pb::AdmitRequest& request,
                                                  pb::AdmitReply* admission);
  // While the cabinet is busy, looks for room at nodes that send no joins here.
  void probe_loads(const pb::ChannelConfig& config);

  Context& context_;
  DeliverySetCache& sets_;
  PeerTable& peers_;
  AdmissionClient& client_;
  std::map<ChannelId, SetSize> sizes_;
  Throttle probe_throttle_;
};

}  // namespace vmesh::delivery
