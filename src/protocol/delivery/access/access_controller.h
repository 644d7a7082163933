#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "delivery/access/policy_fetcher.h"
#include "runtime/context.h"
#include "runtime/revoked_viewers.h"
#include "runtime/viewer.h"

namespace vmesh::delivery {

class AccessPolicy;
struct KeyRing;

// The delivery core's part of P31. It attaches a restricted channel's policy to each response, and
// withholds a response until the node has the policy version that it requires. See README.md.
class AccessController {
 public:
  AccessController(Context& context, StreamTable& streams);

  // Call before any work for `request`. Returns false, and answers it, if it is not authorized.
  [[nodiscard]] bool admit_request(const ViewerRequest& request, const pb::ChannelConfig& config);
  // Call with all effects of each input. Emits the responses that it removes again later.
  void filter_responses(std::vector<Effect>& effects);

  void handle_request(const NodeId& source, const pb::ChannelConfig& config,
                      const pb::PolicyRequest& request) {
    fetcher_.handle_request(source, config, request);
  }
  void handle_channel_change(ChannelId channel_id);
  void remove_expired();

 private:
  struct OpenRequest {
    std::string channel;
    ChannelId creation_id = 0;
    MonotonicTime deadline = MonotonicTime::max();  // Set when its response is first withheld.
  };
  struct Channel {
    std::shared_ptr<AccessPolicy> policy;  // Null unless it is current.
    RevokedViewers revoked_viewers;
    MonotonicTime use_time = kDistantPast;
    PageId missing_page_id = 0;

    void withdraw_policy();
    [[nodiscard]] bool update_index(const pb::ChannelConfig& config, const PolicyStore& store);
  };

  // Returns null if the request's channel no longer exists.
  [[nodiscard]] const pb::ChannelConfig* find_config(const OpenRequest& request) const;
  // Returns false if `response` must wait.
  [[nodiscard]] bool release_response(ViewerResponse& response);
  // Returns false if the node lacks a part of the policy that `response` requires.
  [[nodiscard]] bool attach_policy(const pb::ChannelConfig& config, ViewerResponse& response);
  void review_withheld_responses();
  void follow_key_set();

  Context& context_;
  PolicyFetcher fetcher_;
  std::unordered_map<RequestId, OpenRequest> open_requests_;
  std::vector<ViewerResponse> withheld_responses_;
  std::map<ChannelId, Channel> channels_;  // The restricted ones that viewers have requested.
  std::shared_ptr<const KeyRing> key_ring_;
  std::uint64_t key_checksum_ = 0;  // Of key_ring_.
  std::uint64_t policy_count_ = 0;
  Timer review_timer_;
};

}  // namespace vmesh::delivery
