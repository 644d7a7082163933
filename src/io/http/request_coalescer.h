#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "core/time.h"
#include "http/response.h"

namespace vmesh::http {

using WaiterId = std::uint64_t;

struct CoalescerOptions {
  RequestId first_request_id = 1;
  RequestId request_id_stride = 1;
  Duration cache_duration = 1s;
  Duration response_timeout = 10s;
  std::size_t max_cache_count = 16384;
  std::size_t max_cache_size = std::size_t{64} << 20;  // Bytes of bodies.
  std::size_t max_pending_count = 65536;               // Core requests.
  std::size_t max_waiter_count = 1'000'000;
};

// Turns the requests of many viewers into few core requests. Performs no I/O. Not thread-safe.
//
// A viewer that arrives after the core request for its resource was issued is a late waiter. It
// shares the response only if the response cannot be stale; otherwise all late waiters share the
// next core request. Joins and steering requests are never shared.
//
// The late waiters of a blocking reload get the next core request within 100 ms, so that their read
// barrier completes while they wait for the segment. The polls of playing viewers are never late:
// those of all resources are issued together, at most once in each 200 ms. A playlist brings
// its last segment into the cache.
//
// A 503 may be a timeout. A late waiter gets it only once it has waited as long as the core
// request.
class RequestCoalescer {
 public:
  struct Delivery {
    ResponsePointer response;
    std::vector<WaiterId> waiters;
  };

  explicit RequestCoalescer(const CoalescerOptions& options);

  // A change empties the cache, and keeps the responses to pending requests from later viewers.
  void set_generation(std::uint64_t generation);

  // Returns a cached response, or a 503 at a limit. Otherwise returns null, and `waiter` later
  // appears in exactly one Delivery.
  [[nodiscard]] ResponsePointer submit_request(const Resource& resource, WaiterId waiter,
                                               MonotonicTime now);

  // Issues the core requests that have become necessary. The caller sends them to the core.
  [[nodiscard]] std::vector<ViewerRequest> take_requests();

  // Ignores an unknown request_id.
  void handle_response(const ViewerResponse& response, MonotonicTime now);

  // Frees expired cache entries, and answers overdue core requests with 503.
  void handle_tick(MonotonicTime now);

  // Answers the late waiters whose timeout has passed, and creates core requests for those of
  // blocking reloads and for polls. Does nothing before get_next_deadline().
  void expire_waiters(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return std::min({next_deadline_, batch_time_,
                     batched_poll_ids_.empty() ? MonotonicTime::max() : poll_time_});
  }

  [[nodiscard]] std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

  // True if handle_tick has nothing to do.
  [[nodiscard]] bool is_idle() const { return pending_.empty() && cache_.empty(); }

 private:
  struct PendingRequest {
    ViewerRequest request;
    MonotonicTime start_time;
    std::uint64_t generation = 0;  // When it was issued.
    bool issued = false;
    std::vector<WaiterId> waiters;
    std::vector<WaiterId> late_waiters;
    std::vector<MonotonicTime> late_arrival_times;  // Of late_waiters.
    std::vector<MonotonicTime> deadlines;  // When the first `waiters` get timeout_response.
    ResponsePointer timeout_response;
  };
  struct CacheEntry {
    ResponsePointer response;
    MonotonicTime expiry_time;
  };

  // Returns a reference to key_, which the next call overwrites.
  const std::string& format_key(const Resource& resource);

  [[nodiscard]] ResponsePointer find_cached(const Resource& resource, MonotonicTime now);
  void store_cached(const Resource& resource, ResponsePointer response, MonotonicTime now);
  void store_last_segment(const ViewerRequest& playlist_request, const ViewerResponse& playlist,
                          MonotonicTime now);
  // Returns the segment requests for the rendition of `resource` that the core has not heard of.
  std::uint32_t& get_request_count(const Resource& resource);
  void batch_late_reloads(MonotonicTime now);
  void release_polls(MonotonicTime now);
  PendingRequest& add_pending(ViewerRequest request, MonotonicTime now);
  [[nodiscard]] PendingRequest remove_pending(RequestId request_id);
  void deliver_response(const ResponsePointer& response, std::vector<WaiterId> waiters);

  CoalescerOptions options_;
  ResponsePointer overloaded_response_;
  RequestId next_request_id_;
  std::uint64_t generation_ = 0;
  std::map<RequestId, PendingRequest> pending_;                      // Ids rise with start_time.
  std::unordered_map<std::string, PendingRequest*> pending_by_key_;  // The newest of each key.
  std::vector<RequestId> unissued_ids_;
  std::vector<RequestId> batched_poll_ids_;  // They join unissued_ids_ from poll_time_ on.
  MonotonicTime poll_time_ = kDistantPast;
  std::size_t waiter_count_ = 0;
  MonotonicTime next_deadline_ = MonotonicTime::max();
  MonotonicTime batch_time_ = MonotonicTime::max();  // Of the next batch_late_reloads.
  std::unordered_map<std::string, CacheEntry> cache_;
  std::size_t cache_size_ = 0;
  std::unordered_map<std::string, std::uint32_t> request_counts_;  // At most max_cache_count.
  std::vector<Delivery> deliveries_;
  std::string key_;
};

}  // namespace vmesh::http
