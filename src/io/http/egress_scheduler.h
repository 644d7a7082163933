#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "core/channel_settings.h"
#include "core/time.h"
#include "http/request_coalescer.h"
#include "http/uplink_pacer.h"

namespace vmesh::http {

// Decides which of one worker's connections sends segment bytes next, and when. Performs no I/O.
// Not thread-safe.
//
// Connections that send the same segment form a flow, and are served in order of arrival. Flows
// take turns, so the many viewers of one live edge delay neither another channel nor a viewer that
// is behind, and so has less buffer. Urgent flows get every second turn. Once the oldest waiter has
// waited kOverdueDelay, it gets half of the other turns, so that many small flows cannot starve a
// large one. Every waiter also gets a few bytes per kProgressInterval, so that its player does not
// time out. Within those rules, the highest priority that waits gets seven of eight turns.
class EgressScheduler {
 public:
  struct FlowKey {
    const void* body = nullptr;
    bool is_urgent = false;  // The viewer probably has nothing to play.
    std::size_t body_size = 0;
    int priority_rank = 0;  // Below kPriorityCount.
  };
  struct Grant {
    WaiterId waiter_id = 0;
    std::size_t size = 0;
  };

  static constexpr Duration kOverdueDelay = 2s;  // The next segment's flows then compete.
  static constexpr Duration kProgressInterval = 400ms;
  static constexpr std::size_t kProgressSize = 256;
  static constexpr std::size_t kBusyProgressSize = 120'000;  // With a header, one TLS batch.

  // `pacer` outlives the scheduler.
  explicit EgressScheduler(UplinkPacer& pacer) : pacer_(pacer) {}

  // Queues `waiter_id` until remove_waiter. Ignores an id that is queued.
  void add_waiter(WaiterId waiter_id, FlowKey flow_key, MonotonicTime now);
  // Ignores an id that is not queued.
  void remove_waiter(WaiterId waiter_id);
  // While set, the flow with the smallest segment gets most turns. Viewers of high renditions then
  // wait longest and step down, which needs no new connection, unlike a withdrawal.
  void set_prefers_small_segments(bool prefers) { prefers_small_segments_ = prefers; }
  // The caller sends and charges each grant before it takes the next.
  [[nodiscard]] std::optional<Grant> take_grant(MonotonicTime now);
  // Records one write of `size` bytes, including a write that needed no grant.
  void charge_write(std::size_t size, MonotonicTime now);

  [[nodiscard]] bool has_waiters() const { return !positions_.empty(); }
  // When take_grant next succeeds. MonotonicTime::max() without waiters.
  [[nodiscard]] MonotonicTime get_next_grant_time() const;
  // How long the oldest waiter has been queued.
  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const;

 private:
  struct Flow {
    FlowKey key;
    std::list<WaiterId> waiter_ids;
  };
  struct FlowQueue {
    std::list<Flow> flows;  // In order of their turns.
    std::unordered_map<const void*, std::list<Flow>::iterator> flows_by_body;
    std::map<std::pair<std::size_t, const void*>, std::list<Flow>::iterator> flows_by_size;
    std::uint64_t turn_count = 0;
  };
  struct TimedWaiter {
    WaiterId id = 0;
    MonotonicTime time;
  };
  struct Positions {
    std::list<Flow>::iterator flow;
    std::list<WaiterId>::iterator in_flow;
    std::list<TimedWaiter>::iterator in_arrivals;
    std::list<TimedWaiter>::iterator in_grants;
  };

  struct RankQueues {
    FlowQueue urgent;
    FlowQueue normal;

    [[nodiscard]] FlowQueue& get_queue(bool is_urgent) { return is_urgent ? urgent : normal; }
    [[nodiscard]] bool is_empty() const { return urgent.flows.empty() && normal.flows.empty(); }
  };

  [[nodiscard]] FlowQueue& get_queue(const FlowKey& key) {
    return ranks_.at(key.priority_rank).get_queue(key.is_urgent);
  }
  // Requires a waiter.
  [[nodiscard]] RankQueues& select_rank();
  [[nodiscard]] bool acquire_credit(MonotonicTime now);
  [[nodiscard]] Grant create_grant(WaiterId waiter_id, std::size_t size, MonotonicTime now);

  UplinkPacer& pacer_;
  std::int64_t credit_size_ = 0;  // Reserved and unsent bytes. Negative after a larger write.
  MonotonicTime credit_time_ = kDistantPast;  // When the reservation starts.
  std::array<RankQueues, kPriorityCount> ranks_;
  std::uint64_t turn_count_ = 0;
  bool prefers_small_segments_ = false;
  bool was_turn_urgent_ = false;
  bool was_turn_overdue_ = false;    // Of the last turn that was not urgent.
  std::list<TimedWaiter> arrivals_;  // Oldest first.
  std::list<TimedWaiter> grants_;    // Each waiter's last grant or arrival, oldest first.
  std::unordered_map<WaiterId, Positions> positions_;
};

}  // namespace vmesh::http
