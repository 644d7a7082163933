#pragma once

#include <map>

#include "transcode/rendition_scheduler.h"

namespace vmesh::transcode {

// Tells replicas whether this node has the cores for a rendition before they grant a lease: at the
// start of a broadcast, and before a takeover. Each answer counts the earlier ones.
class CoreReservations {
 public:
  CoreReservations(Context& context, const Transcoders& transcoders,
                   const RenditionScheduler& scheduler)
      : context_(context), transcoders_(transcoders), scheduler_(scheduler) {}

  // `log_id` is the lowest rendition of a broadcast that is starting.
  void handle_request(const NodeId& replica, LogId log_id, const pb::ReservationRequest& request);
  // The lease of `log_id` is about to expire, and this node is its first standby.
  void handle_expiry_notice(LogId log_id);
  void handle_measurement(const EncoderCpuMeasured& measurement);

 private:
  struct Reservation {
    double cores = 0;
    MonotonicTime expiry_time;
    bool is_takeover = false;
    pb::CoreShortage shortage = pb::CORE_SHORTAGE_NONE;
    Throttle notice_throttle;
  };

  // What the node's other renditions need or have reserved.
  struct Load {
    double unpausable_cores = 0;
    // Of the pausable ones, by their priority against that of the rendition.
    double higher_cores = 0;  // Also of those that wait for cores.
    double equal_cores = 0;
    double lower_cores = 0;
  };

  [[nodiscard]] Load get_load(LogId log_id) const;
  [[nodiscard]] bool admits_broadcast(LogId log_id, double cores) const;
  [[nodiscard]] pb::CoreShortage get_shortage(LogId log_id, double cores) const;
  void report_shortage(LogId log_id, Reservation& reservation);
  void remove_expired();

  Context& context_;
  const Transcoders& transcoders_;
  const RenditionScheduler& scheduler_;
  std::map<LogId, Reservation> reservations_;  // At most one for each transcoder.
  Throttle measurement_throttle_;
  double measured_cores_ = 1;
  MonotonicTime measurement_time_ = kDistantPast;
};

}  // namespace vmesh::transcode
