#pragma once

#include <string>
#include <vector>

#include "log/record_log.h"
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
  [[nodiscard]] pb::LeaseReply handle_request(const NodeId& source, const pb::LeaseRequest& request,
                                              const RecordLog& records);
  // Returns true if this ends the lease.
  bool handle_release(const NodeId& source, const pb::LeaseRelease& release);

  // Raises the fence to `epoch`, which others granted. `holder` is empty if it is not known.
  void observe_epoch(Epoch epoch, const NodeId& holder);
  // Raises the fence and the session claims to those of a peer.
  void merge_fence(const pb::Fence& fence);

  // Extends the lease of `epoch`. Returns false if that lease is over.
  bool renew(Epoch epoch);
  // The same for a heartbeat, whose time in a queue does not extend the lease. `send_time` is on
  // the holder's clock.
  bool renew(Epoch epoch, MonotonicTime send_time);
  // After a restart, treats an unreleased lease as just renewed: its holder may be alive.
  void assume_renewed();
  // A holder that makes no progress has no live lease, whether or not it renews.
  void set_stalled(bool stalled);

  [[nodiscard]] bool is_live() const { return context_.get_time() < get_vacancy_time(); }
  [[nodiscard]] MonotonicTime get_vacancy_time() const;
  [[nodiscard]] MonotonicTime get_grant_time() const { return grant_time_; }

  // While the lease is vacant, returns the `candidates` that are due a notice, in rank order.
  [[nodiscard]] std::vector<NodeId> take_due_standbys(const pb::RenditionConfig& rendition);
  [[nodiscard]] pb::LeaseReply create_vacancy_notice() const;

 private:
  [[nodiscard]] pb::LeaseReply::Result check_eligibility(const NodeId& source,
                                                         const pb::LeaseRequest& request,
                                                         const RecordLog& records) const;
  void begin_epoch(Epoch epoch, const NodeId& holder, std::uint64_t token);
  void record_claim(const pb::SessionClaim& claim);

  Context& context_;
  pb::Fence fence_;
  bool fence_changed_ = false;
  MonotonicTime grant_time_ = kDistantPast;
  MonotonicTime expiry_time_ = kDistantPast;
  // The smallest recent difference of arrival and send time in this epoch, as of heartbeat_time_.
  std::optional<Duration> clock_offset_;
  MonotonicTime heartbeat_time_;
  std::optional<MonotonicTime> stall_time_;
  std::optional<pb::LeaseRelease> release_;
  Throttle notice_throttle_;
};

}  // namespace vmesh::log
