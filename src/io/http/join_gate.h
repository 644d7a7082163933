#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "core/time.h"
#include "http/request_coalescer.h"

namespace vmesh::http {

// Lets one worker repeat the core's refusal of a channel's joins, so that a flood of them costs
// neither the core nor its peers anything. A few joins a second still reach the core, and each that
// it admits lets more through. Performs no I/O. Not thread-safe.
class JoinGate {
 public:
  struct Refusal {
    WaiterId waiter_id = 0;
    ResponsePointer response;
    MonotonicTime send_time;
  };

  // See ViewerLimits.
  struct Limits {
    Duration return_interval{};  // Between two admitted viewers that start to play.
    bool delays_refusals = true;
  };

  // Returns true if the gate takes `waiter_id`, and later refuses it. Call for each join, and for
  // each playlist request of a connection that does not play yet.
  [[nodiscard]] bool refuse_request(const Resource& resource, WaiterId waiter_id, Limits limits,
                                    MonotonicTime now);
  // Call for each request to the core. Adds the gate's refusals to a join's request_count.
  void record_request(ViewerRequest& request, MonotonicTime now);
  void record_response(const ViewerResponse& response, MonotonicTime now);
  void remove_expired(MonotonicTime now);

  [[nodiscard]] std::optional<Refusal> take_due_refusal(MonotonicTime now);
  // MonotonicTime::max() without a refusal.
  [[nodiscard]] MonotonicTime get_next_send_time() const;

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
    std::array<ResponsePointer, 3> admitted_responses;
  };
  struct Join {
    Key key;
    MonotonicTime time;
  };

  std::map<Key, Channel> channels_;
  std::unordered_map<RequestId, Join> joins_;  // That wait for the core.
  std::deque<Refusal> refusals_;               // Those that are due first.
  MonotonicTime next_return_time_ = kDistantPast;
  std::size_t refusal_count_ = 0;
};

}  // namespace vmesh::http
