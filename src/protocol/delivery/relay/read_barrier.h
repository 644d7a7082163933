#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <vector>

#include "delivery/relay/token_bucket.h"
#include "delivery/relay/upstream.h"
#include "runtime/context.h"

namespace vmesh::delivery {

// Confirms that a node's live edges of one channel are current.
//
// Barriers are numbered. A ticket is the number of the next barrier to start, so it is confirmed
// only by a barrier that started after it was issued. Waiting requests of all renditions share that
// barrier, but each rendition is confirmed by itself.
class ReadBarrier {
 public:
  using Ticket = std::uint64_t;
  // How long a ticket is pursued.
  static constexpr Duration kTimeout = 2s;

  enum class Requester : std::uint8_t {
    kViewer,  // A steady flow of these gets fewer barriers.
    kPeer,    // It has already waited for a barrier of its own.
  };

  ReadBarrier(Context& context, UpdateTimer& timer, Upstream& upstream, LogNumber log_count);

  // `is_routine`: only viewers that are playing wait, so a lost packet may cost a repetition.
  [[nodiscard]] Ticket issue_ticket(LogNumber number, Requester requester, bool is_routine);
  // For a request that needs the confirmation when the next segment is listed, which is expected
  // `interval` after `advance_time`. Its barrier starts in the first third of that interval,
  // after those of this node's children, so that one serves all.
  [[nodiscard]] Ticket issue_early_ticket(LogNumber number, MonotonicTime advance_time,
                                          Duration interval, bool has_children);
  // Makes the rendition's unconfirmed tickets urgent, and restarts their kTimeout.
  void pursue_tickets(LogNumber number);
  // True if the live edge includes every segment that was saved when `ticket` was issued.
  [[nodiscard]] bool is_confirmed(LogNumber number, Ticket ticket) const {
    return ticket <= renditions_[number].confirmed_number;
  }
  // When a barrier last confirmed any rendition. It proves nothing about a later request.
  [[nodiscard]] MonotonicTime get_confirmation_time() const { return confirmation_time_; }
  // True while a ticket is pursued.
  [[nodiscard]] bool is_waiting(LogNumber number) const;
  // The node has dropped its live edge, so earlier barriers confirm nothing.
  void reset_rendition(LogNumber number);

  // Later barriers raise the replicas' retention floor to `floor`.
  void set_retention_floor(LogNumber number, Sequence floor) {
    renditions_[number].retention_floor = floor;
  }
  // Returns the highest retention floor that a quorum of replicas is known to have.
  [[nodiscard]] Sequence get_confirmed_floor(LogNumber number) const {
    return renditions_[number].confirmed_floor;
  }

  // `mask` has those of the reply's confirmed renditions whose live edges the caller has applied.
  void handle_reply(const NodeId& source, const pb::Message& message, LogMask mask);
  // Starts a barrier for new tickets, or repeats an unanswered one.
  void send_due_requests(bool has_new_source);
  // Returns the renditions with a ticket that was confirmed or abandoned since the last call.
  [[nodiscard]] LogMask take_changed_mask() { return std::exchange(changed_mask_, 0); }

 private:
  struct Rendition {
    Ticket issued_number = 0;
    Ticket pursued_number = 0;
    Ticket sent_number = 0;    // Of the last barrier that included it.
    Ticket urgent_number = 0;  // Of the last one that started while it was waiting.
    Ticket confirmed_number = 0;
    MonotonicTime pursuit_time = kDistantPast;
    Sequence retention_floor = 0;
    Sequence confirmed_floor = 0;
  };
  struct Vote {
    std::uint64_t membership_number = 0;
    std::uint64_t incarnation = 0;
    LogMask mask = 0;
  };
  struct Barrier {
    Ticket number = 0;
    std::uint64_t token = 0;
    LogMask mask = 0;  // Yet to be confirmed.
    bool is_early = false;
    bool is_repeated = false;
    bool is_answered = false;  // Some rendition is confirmed.
    MonotonicTime start_time;
    MonotonicTime overdue_time;
    std::vector<Sequence> retention_floors;  // By log number.
    std::map<NodeId, Vote> votes;
    pb::Incarnations incarnations;  // The highest that any vote lists.
  };

  // Returns the renditions for which `barrier` has a quorum with this vote.
  LogMask add_vote(Barrier& barrier, const NodeId& source, const pb::Message& message,
                   LogMask mask) const;
  void remove_renditions(LogMask mask, Ticket last_number);
  [[nodiscard]] Duration estimate_duration(LogMask mask) const;
  [[nodiscard]] Duration apply_backoff(Duration delay) const;
  [[nodiscard]] bool is_start_due(LogMask urgent_mask, LogMask early_mask);
  void start_barrier(LogMask mask, LogMask waiting_mask, bool is_overdue);
  // Returns the fewest sources whose answers suffice, and those that get a subscription anyway.
  [[nodiscard]] std::vector<const Upstream::Link*> select_links(bool is_overdue) const;

  Context& context_;
  UpdateTimer& timer_;
  Upstream& upstream_;
  std::vector<Rendition> renditions_;  // By log number.
  std::list<Barrier> barriers_;        // Outstanding, oldest first. Bounded by pacing and kTimeout.
  Ticket started_number_ = 0;
  LogMask changed_mask_ = 0;
  TokenBucket viewer_barriers_;
  TokenBucket peer_barriers_;
  bool has_peer_ticket_ = false;                            // Since the last start.
  bool is_routine_ = true;                                  // Of every pursued ticket since then.
  MonotonicTime first_ticket_time_ = MonotonicTime::max();  // Likewise.
  MonotonicTime early_start_time_ = MonotonicTime::max();   // Of the early tickets since then.
  MonotonicTime early_reply_time_ = kDistantPast;  // Until which a source may defer its own.
  MonotonicTime start_time_ = kDistantPast;
  MonotonicTime confirmation_time_ = kDistantPast;
  int steady_start_count_ = 0;  // Successive barriers that closely followed another.
  MonotonicTime repeat_time_ = kDistantPast;
  Duration mean_duration_{};  // Of the barriers that were not early.
};

}  // namespace vmesh::delivery
