#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "delivery/access/access_error.h"
#include "delivery/access/session.h"

namespace vmesh::delivery {

class AccessPolicy;

// What one viewer has presented.
struct ViewerCredentials {
  std::optional<std::string> token;  // Of a join, until it is verified and becomes `session`.
  std::optional<Session> session;
  std::uint64_t accepted_policy_number = 0;  // That policy has accepted `session`.
};

// Checks viewers in a thread of the viewer server. Performs no I/O. Not thread-safe.
//
// Each response of a restricted channel carries the channel's policy, and goes only to the viewers
// that pass check_response, whichever cache or shared request supplied it. The gate remembers the
// policies, so that a refusal normally needs no core request. The core answers a request that is
// not authorized with a challenge: 401 and the policy. If the viewer passes, the server repeats it.
class AccessGate {
 public:
  // Returns ViewerRequest::is_authorized, which is false if the channel has no known policy.
  // Throws AccessError.
  [[nodiscard]] bool check_request(std::string_view channel, ViewerCredentials& credentials,
                                   std::int64_t unix_time_s);
  // Throws AccessError.
  void check_response(const std::shared_ptr<const AccessPolicy>& policy,
                      ViewerCredentials& credentials, std::int64_t unix_time_s);

 private:
  static constexpr std::size_t kMinSweepSize = 256;

  // The core owns each current policy, which bounds this table.
  std::map<std::string, std::weak_ptr<const AccessPolicy>, std::less<>> policies_;
  std::size_t sweep_size_ = kMinSweepSize;
};

}  // namespace vmesh::delivery
