#pragma once

#include <cstdint>
#include <list>
#include <map>

#include "delivery/relay/upstream.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Confirms that a node's live edge of one rendition is current.
//
// Barriers are numbered. A ticket is the number of the next barrier to start, so it is confirmed
// only by a barrier that started after it was issued. Waiting requests share that barrier.
class ReadBarrier {
 public:
  using Ticket = std::uint64_t;
  // How long a ticket is pursued.
  static constexpr Duration kTimeout = 2s;

  ReadBarrier(Context& context, Upstream& upstream) : context_(context), upstream_(upstream) {}

  [[nodiscard]] Ticket issue_ticket();
  // For a request that needs the confirmation later. Until pursue_tickets is called, its barrier is
  // not repeated, and does not bypass the relays.
  [[nodiscard]] Ticket issue_early_ticket();
  // Restarts kTimeout for all unconfirmed tickets.
  void pursue_tickets();
  // True if the live edge includes every segment that was saved when `ticket` was issued.
  [[nodiscard]] bool is_confirmed(Ticket ticket) const { return ticket <= confirmed_number_; }
  [[nodiscard]] bool is_outstanding(std::uint64_t token) const;
  [[nodiscard]] bool is_waiting() const;
  // True while pacing defers the start of a barrier.
  [[nodiscard]] bool has_deferred_barrier() const { return issued_number_ > started_number_; }

  // Later barriers raise the replicas' retention floor to `floor`.
  void set_retention_floor(Sequence floor) { retention_floor_ = floor; }
  // Returns the highest retention floor that a quorum of replicas is known to have.
  [[nodiscard]] Sequence get_confirmed_floor() const { return confirmed_floor_; }

  // The caller first applies the reply's live edge. `membership` is this node's current one.
  void handle_reply(const NodeId& source, const pb::Message& message,
                    const pb::Membership& membership);
  // Starts a barrier that was deferred by pacing, or repeats an unanswered one.
  void send_due_requests();

 private:
  struct Vote {
    std::uint64_t membership_number = 0;
    std::uint64_t incarnation = 0;
  };
  struct Barrier {
    Ticket number = 0;
    std::uint64_t token = 0;
    MonotonicTime start_time;
    Sequence retention_floor = 0;
    std::map<NodeId, Vote> votes;
    pb::Incarnations incarnations;  // The highest that any vote lists.
  };

  void start_barrier();

  Context& context_;
  Upstream& upstream_;
  std::list<Barrier> barriers_;  // Outstanding, oldest first. Bounded by pacing and kTimeout.
  Ticket issued_number_ = 0;
  Ticket pursued_number_ = 0;
  Ticket started_number_ = 0;
  Ticket confirmed_number_ = 0;
  Sequence retention_floor_ = 0;
  Sequence confirmed_floor_ = 0;
  MonotonicTime issue_time_ = kDistantPast;
  MonotonicTime start_time_ = kDistantPast;
};

}  // namespace vmesh::delivery
