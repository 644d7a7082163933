#include "delivery/access/access_gate.h"

#include "delivery/access/access_policy.h"

namespace vmesh::delivery {
namespace {

void check_credentials(const AccessPolicy& policy, ViewerCredentials& credentials,
                       std::int64_t unix_time_s) {
  if (credentials.accepted_policy_number == policy.get_number()) return;
  policy.check_suspension();
  if (credentials.token) {
    credentials.session = policy.verify_token(*credentials.token, unix_time_s);
    credentials.token.reset();
  } else if (credentials.session) {
    policy.check_session(*credentials.session);
  } else {
    throw AccessError(kStatusUnauthorized,
                      {"token_required",
                       "channel={0} is signed; join with /live/{0}/index.m3u8?token=JWT, and use "
                       "the URLs that it returns",
                       policy.get_channel()});
  }
  credentials.accepted_policy_number = policy.get_number();
}

}  // namespace

bool AccessGate::check_request(std::string_view channel, ViewerCredentials& credentials,
                               std::int64_t unix_time_s) {
  const auto entry = policies_.find(channel);
  if (entry == policies_.end()) return false;
  const AccessPolicyPointer policy = entry->second.lock();
  if (!policy || !policy->is_current()) {
    policies_.erase(entry);
    return false;
  }
  check_credentials(*policy, credentials, unix_time_s);
  return true;
}

void AccessGate::check_response(const AccessPolicyPointer& policy, ViewerCredentials& credentials,
                                std::int64_t unix_time_s) {
  // A later policy has heard of every change that the response requires.
  if (credentials.accepted_policy_number >= policy->get_number()) return;
  if (policies_.size() >= sweep_size_) {
    std::erase_if(policies_, [](const auto& entry) { return entry.second.expired(); });
    sweep_size_ = std::max(kMinSweepSize, 2 * policies_.size());
  }
  if (policy->is_current()) policies_[policy->get_channel()] = policy;
  check_credentials(*policy, credentials, unix_time_s);
}

}  // namespace vmesh::delivery
