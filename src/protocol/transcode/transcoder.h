#pragma once

#include <map>
#include <memory>
#include <optional>

#include "log/standby_ranking.h"
#include "transcode/primary.h"

namespace vmesh::transcode {

// True if a rendition gives its cores to another of the same priority, which is no higher on its
// ladder and much more watched.
[[nodiscard]] bool is_displaced(LogNumber number, std::uint64_t audience, LogNumber other_number,
                                std::uint64_t other_audience);

// A node's role in one rendition: a warm standby, which becomes the primary when the replicas wake
// it, and a standby again when it loses the lease. No controller takes part.
class Transcoder {
 public:
  Transcoder(Context& context, LogId log_id);

  // `offer` is what this node has for the primary as a standby.
  void handle_message(const NodeId& source, pb::Message message, const pb::CoreOffer& offer);
  // A new primary reads from `frame_source`, unless that is empty, so that the channel's frames
  // reach this node once.
  void handle_lease_reply(const NodeId& replica, const pb::Message& message,
                          const NodeId& frame_source);
  void handle_sync_notice(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                              const pb::Heartbeat::Lease& lease);
  // Requires a primary.
  void handle_encoder_result(EncoderFinished result);
  void handle_channel_change();

  // Stops being the primary, if it is. `successor` is woken first.
  void release(pb::Cause cause, const NodeId& successor = {});

  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  [[nodiscard]] const pb::ChannelConfig& get_channel_config() const;
  [[nodiscard]] const pb::RenditionConfig& get_rendition_config() const;
  [[nodiscard]] int get_priority_rank() const;
  // False for the source and the lowest rendition.
  [[nodiscard]] bool is_pausable() const;
  // Returns what the encoder needs at `fps`, or else at the last known frame rate.
  [[nodiscard]] double estimate_cores(std::optional<std::uint32_t> fps = {}) const;
  // Returns null on a standby.
  [[nodiscard]] Primary* find_primary() const { return primary_.get(); }
  [[nodiscard]] bool is_busy() const { return primary_ || candidate_->is_requesting(); }
  // Cores that the encoder needs, or that the node has reserved for a handover.
  [[nodiscard]] double get_load() const;
  // Asks a standby that has offered `cores` to reserve them, and releases the lease to it once it
  // has. Without spare ones, it takes those of a lower priority, or of less watched renditions.
  // Returns false if no standby has offered them, or if a pause serves better in shared congestion.
  bool request_handover(double cores);
  [[nodiscard]] MonotonicTime get_acquisition_time() const { return acquisition_time_; }
  [[nodiscard]] pb::Cause get_acquisition_cause() const { return acquisition_cause_; }
  [[nodiscard]] std::optional<Duration> get_takeover_duration() const { return takeover_duration_; }

 private:
  struct StandbyOffer {
    pb::StandbyStatus status;
    MonotonicTime time;
  };

  struct PlannedMove {
    pb::Cause cause;
    NodeId successor;  // Empty: the standbys in rank order.
  };

  void contact_replicas();
  void handle_standby_status(const NodeId& standby, const pb::StandbyStatus& status);
  [[nodiscard]] std::vector<NodeId> rank_standbys() const;
  // Returns the first of `standbys` that recently offered at least `cores`. With an `audience`,
  // that includes the cores of renditions that it would pause for this one.
  [[nodiscard]] std::optional<NodeId> find_standby_with_capacity(
      const std::vector<NodeId>& standbys, double cores,
      std::optional<std::uint64_t> audience = {}) const;
  // Returns the first standby whose links justify a move.
  [[nodiscard]] std::optional<NodeId> find_standby_with_better_link() const;
  // Releases the lease for a cause that raises the move penalty.
  void move_lease(pb::Cause cause, const NodeId& successor);
  [[nodiscard]] bool has_offered(const NodeId& standby, double cores,
                                 std::optional<std::uint64_t> audience = {}) const;
  [[nodiscard]] std::optional<PlannedMove> plan_move() const;
  // Releases the lease at the next keyframe, if a move is planned.
  void advance_move();
  // A draining node takes a lease only if no other candidate does.
  [[nodiscard]] bool declines_vacancy();
  void store_checkpoint(const pb::Checkpoint& checkpoint, std::string detail);
  void send_status(const NodeId& primary, const pb::CoreOffer& offer, bool accepts_handover);
  void become_standby();
  void schedule_review();
  // Decides whether the primary keeps its lease.
  void review_primary();

  Context& context_;
  LogId log_id_;
  std::optional<log::Candidate> candidate_;  // Invariant: set exactly while primary_ is null.
  std::unique_ptr<Primary> primary_;
  log::StandbyRanking ranking_;
  MonotonicTime acquisition_time_ = kDistantPast;
  pb::Cause acquisition_cause_ = pb::CAUSE_RELEASED;
  std::optional<Duration> takeover_duration_;
  // A standby's reader, while the primary's lease is running out.
  std::unique_ptr<log::FrameReader> prefetch_reader_;
  Timer prefetch_timer_{context_.get_timers(), [this] { prefetch_reader_.reset(); }};
  double reserved_cores_ = 0;
  MonotonicTime reservation_time_ = kDistantPast;
  NodeId requested_standby_;  // Of the last request_handover.
  MonotonicTime handover_request_time_ = kDistantPast;
  pb::Checkpoint checkpoint_;  // The standby's copy. A takeover resumes from the log's tail.
  std::map<NodeId, StandbyOffer> offers_;
  Throttle connection_throttle_;
  Duration reported_host_delay_{};  // To the replicas.
  std::optional<MonotonicTime> move_start_time_;
  MonotonicTime vacancy_start_time_ = kDistantPast;
  MonotonicTime vacancy_notice_time_ = kDistantPast;
  MonotonicTime review_time_ = kDistantPast;
  Timer review_timer_{context_.get_timers(), [this] { review_primary(); }};
};

using Transcoders = std::map<LogId, Transcoder>;

}  // namespace vmesh::transcode
