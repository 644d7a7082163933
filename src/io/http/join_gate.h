#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <unordered_map>

#include "core/time.h"
#include "http/response.h"

namespace vmesh::http {

// Lets one worker repeat the core's refusal of a channel's joins, so that a flood of them costs
// neither the core nor its peers anything. A few joins a second still reach the core, and each that
// it admits lets more through. Performs no I/O. Not thread-safe.
class JoinGate {
 public:
  // Returns the refusal of the join `resource`, or null if it goes to the core.
  [[nodiscard]] ResponsePointer find_refusal(const Resource& resource, MonotonicTime now);
  // Call for each request to the core. Adds the gate's refusals to a join's request_count.
  void record_request(ViewerRequest& request, MonotonicTime now);
  void record_response(const ViewerResponse& response, MonotonicTime now);
  void remove_expired(MonotonicTime now);

 private:
  using Key = std::pair<std::string, bool>;  // The channel, and whether the join is over HTTPS.
  struct Channel {
    MonotonicTime refusal_time;  // Of the core's last.
    MonotonicTime probe_time;    // Of the last join that passed without a credit.
    int credit_count = 0;
    std::uint32_t unreported_count = 0;
    int retry_after_s = 0;
    // With successive values of Retry-After.
    std::array<ResponsePointer, 3> responses;
  };
  struct Join {
    Key key;
    MonotonicTime time;
  };

  std::map<Key, Channel> channels_;
  std::unordered_map<RequestId, Join> joins_;  // That wait for the core.
  std::size_t refusal_count_ = 0;
};

}  // namespace vmesh::http
