#pragma once

#include <string>
#include <vector>

#include "log/record_log.h"
#include "log/standby_ranking.h"
#include "runtime/context.h"

namespace vmesh::log {

// One replica's fence and lease for one log. The fence gives safety, and its owner persists it
// before any reply. The lease only times the takeover.
class LeaseGrantor {
 public:
  LeaseGrantor(Context& context, pb::Fence fence) : context_(context), fence_(std::move(fence)) {}

  [[nodiscard]] const pb::Fence& get_fence() const { return fence_; }
  [[nodiscard]] Epoch get_promised_epoch() const { return fence_.promised_epoch(); }

  // Returns true, once, after the fence changed.
  [[nodiscard]] bool take_fence_change() { return std::exchange(fence_changed_, false); }

  // Answers a probe or a request. The caller adds the tail and the incarnations to a grant.
  // `is_refused` is BroadcastAdmission's decision.
  [[nodiscard]] pb::LeaseReply handle_request(const NodeId& source, const pb::LeaseRequest& request,
                                              const RecordLog& records, bool is_refused);
  // `is_withdrawal` means that it comes from a candidate that never became the writer.
  void handle_release(const NodeId& source, const pb::LeaseRelease& release, bool is_withdrawal);

  // Raises the fence to `epoch`, which others granted. `holder` is empty if it is not known.
  void observe_epoch(Epoch epoch, const NodeId& holder);
  // Raises the fence and the session claims to those of a peer. No earlier grant is repeated
  // afterwards.
  void merge_fence(const pb::Fence& fence);

  // Extends the lease of `epoch` to one lease duration after `renewal_time`. Returns false if that
  // lease is over.
  bool renew(Epoch epoch, MonotonicTime renewal_time);
  // After a restart, treats an unreleased lease as just renewed: its holder may be alive.
  void assume_renewed();
  // Ends a vacant lease, unless it is renewed. Its holder has not failed, and so ranks first.
  void mark_off_air();
  // A holder that makes no progress has no live lease, whether or not it renews.
  void set_stalled(bool stalled);

  [[nodiscard]] bool is_live() const { return context_.get_time() < get_vacancy_time(); }
  [[nodiscard]] MonotonicTime get_vacancy_time() const;
  [[nodiscard]] MonotonicTime get_grant_time() const { return grant_time_; }

  // True if the log awaits the first primary of a broadcast, instead of a successor.
  [[nodiscard]] bool is_unassigned() const;
  // Returns when half of lease_duration remains, so that the holder has missed several renewals.
  [[nodiscard]] MonotonicTime get_overdue_time() const;
  [[nodiscard]] bool is_overdue() const { return context_.get_time() >= get_overdue_time(); }
  // Returns the time from which `candidate` may have the lease. It precedes the vacancy by a round
  // trip, which the candidate needs between learning of it and its request's arrival.
  [[nodiscard]] MonotonicTime get_offer_time(const NodeId& candidate) const;
  // See StandbyRanking.
  void record_host_delay(const NodeId& standby, Duration delay) {
    ranking_.record_delay(standby, delay, context_.get_time());
  }
  void record_shortage(const NodeId& standby, pb::CoreShortage shortage) {
    ranking_.record_shortage(standby, shortage, context_.get_time());
  }
  // Returns the candidates of `rendition` in takeover order.
  [[nodiscard]] std::vector<NodeId> rank_candidates(const pb::RenditionConfig& rendition) const;
  [[nodiscard]] pb::LeaseReply create_vacancy_notice(const NodeId& candidate) const;

 private:
  void update_holder_time();
  [[nodiscard]] pb::LeaseReply::Result check_eligibility(const NodeId& source,
                                                         const pb::LeaseRequest& request,
                                                         const RecordLog& records) const;
  // Returns the epoch that `request` asks for, or 0.
  [[nodiscard]] Epoch get_requested_epoch(const pb::LeaseRequest& request,
                                          const RecordLog& records) const;
  void begin_epoch(Epoch epoch, const NodeId& holder, std::uint64_t token);
  void record_claim(const pb::SessionClaim& claim);

  Context& context_;
  pb::Fence fence_;
  bool fence_changed_ = false;
  MonotonicTime grant_time_ = kDistantPast;
  MonotonicTime expiry_time_ = kDistantPast;
  std::optional<MonotonicTime> stall_time_;
  std::optional<MonotonicTime> holder_time_;  // Of the last renewal or release.
  MonotonicTime lapse_time_ = kDistantPast;   // Of the last one that followed the lease's expiry.
  std::optional<pb::LeaseRelease> release_;
  StandbyRanking ranking_;
  bool is_withdrawn_ = false;  // release_ is a candidate's.
};

}  // namespace vmesh::log
