#pragma once

#include <map>
#include <memory>
#include <optional>

#include "transcode/primary.h"

namespace vmesh::transcode {

// A node's role in one rendition: a warm standby, which becomes the primary when the replicas wake
// it, and a standby again when it loses the lease. No controller takes part.
class Transcoder {
 public:
  Transcoder(Context& context, LogId log_id);

  // `spare_cores` is what this node offers to the primary as a standby.
  void handle_message(const NodeId& source, pb::Message message, double spare_cores);
  void handle_tick();

  // Stops being the primary, if it is. `successor` is woken first.
  void release(std::string_view cause, const NodeId& successor = {});

  // Returns null on a standby.
  [[nodiscard]] Primary* find_primary() const { return primary_.get(); }
  [[nodiscard]] bool is_busy() const { return primary_ || candidate_->is_requesting(); }
  // Returns the first standby that recently offered at least `cores`.
  [[nodiscard]] std::optional<NodeId> find_standby_with_capacity(double cores) const;
  // Subtracts `cores` from the current offer of `standby`, which another rendition has just taken.
  void reduce_offer(const NodeId& standby, double cores);
  [[nodiscard]] MonotonicTime get_acquisition_time() const { return acquisition_time_; }
  [[nodiscard]] const std::string& get_acquisition_cause() const { return acquisition_cause_; }

 private:
  struct StandbyOffer {
    double spare_cores = 0;
    bool draining = false;
    MonotonicTime time;
  };

  struct PlannedMove {
    std::string_view cause;
    NodeId successor;  // Empty: the standbys in rank order.
  };

  [[nodiscard]] bool has_offered(const NodeId& standby, double cores) const;
  [[nodiscard]] std::optional<PlannedMove> plan_move() const;
  // Releases the lease at the next keyframe, if a move is planned.
  void advance_move();
  // A draining node takes a lease only if no other candidate does. One that has just left a
  // degraded link takes none.
  [[nodiscard]] bool declines_vacancy();
  void store_checkpoint(const pb::Checkpoint& checkpoint, std::string detail);
  void handle_checkpoint(const NodeId& primary, const pb::Checkpoint& checkpoint,
                         double spare_cores);
  void become_standby();

  Context& context_;
  LogId log_id_;
  std::optional<log::Candidate> candidate_;  // Invariant: set exactly while primary_ is null.
  std::unique_ptr<Primary> primary_;
  MonotonicTime acquisition_time_ = kDistantPast;
  std::string acquisition_cause_;
  pb::Checkpoint checkpoint_;  // The standby's copy. A takeover resumes from the log's tail.
  std::map<NodeId, StandbyOffer> offers_;
  Throttle connection_throttle_;
  std::optional<MonotonicTime> move_start_time_;
  MonotonicTime vacancy_start_time_ = kDistantPast;
  MonotonicTime vacancy_notice_time_ = kDistantPast;
  MonotonicTime degraded_link_time_ = kDistantPast;  // When a degraded link last ended the lease.
  bool is_last_resort_ = false;                      // The lease was acquired while draining.
};

}  // namespace vmesh::transcode
