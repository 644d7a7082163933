#include "transcode/core_reservations.h"

#include <algorithm>

#include "core/channel_settings.h"
#include "log/broadcast_admission.h"
#include "log/candidate.h"

namespace vmesh::transcode {
namespace {

// Until the new primary knows its frame rate. An RTMP publisher may first wait for a keyframe.
constexpr Duration kStartDuration = log::BroadcastAdmission::kAdmissionLifetime + 2s;
constexpr Duration kMeasurementLifetime = 2s;
constexpr Duration kShortageNoticeInterval = 100ms;
constexpr double kMinAdmissionUtilization = 0.7;
constexpr double kMaxUtilization = 0.95;

// Returns the share of a node that leaves room for the renditions of a lost cabinet.
double get_safe_utilization(const Directory& directory) {
  const auto count = static_cast<double>(std::max<std::size_t>(directory.get_cabinets().size(), 1));
  return std::max(kMinAdmissionUtilization, kMaxUtilization * (count - 1) / count);
}

}  // namespace

void CoreReservations::handle_request(const NodeId& replica, LogId log_id,
                                      const pb::ReservationRequest& request) {
  remove_expired();
  const double cores = transcoders_.at(log_id).estimate_cores(request.fps());
  const auto reservation = reservations_.find(log_id);
  const bool is_accepted =
      (reservation != reservations_.end() && !reservation->second.is_takeover) ||
      admits_broadcast(log_id, cores);
  if (is_accepted) reservations_[log_id] = {cores, context_.get_time() + kStartDuration};
  pb::Message reply = context_.create_message(log_id);
  reply.mutable_log()->mutable_reservation_reply()->set_accepted(is_accepted);
  context_.send(replica, std::move(reply));
}

void CoreReservations::handle_expiry_notice(LogId log_id) {
  const Transcoder& transcoder = transcoders_.at(log_id);
  const double cores = transcoder.estimate_cores();
  if (cores == 0 || transcoder.find_primary() != nullptr) return;
  remove_expired();
  // A standby encodes nothing, so it does not know what other processes leave of its CPUs.
  if (measurement_throttle_.try_acquire(context_.get_time(), kMeasurementLifetime)) {
    context_.emit(MeasureEncoderCpu{});
  }
  Reservation& reservation = reservations_[log_id];
  reservation.cores = cores;
  reservation.is_takeover = true;
  reservation.expiry_time = context_.get_time() + context_.get_settings().lease_duration;
  report_shortage(log_id, reservation);
}

void CoreReservations::handle_measurement(const EncoderCpuMeasured& measurement) {
  measured_cores_ = measurement.cores;
  measurement_time_ = context_.get_time();
  remove_expired();
  for (auto& [log_id, reservation] : reservations_) {
    if (reservation.is_takeover) report_shortage(log_id, reservation);
  }
}

void CoreReservations::remove_expired() {
  std::erase_if(reservations_, [&](const auto& entry) {
    return context_.get_time() >= entry.second.expiry_time || !transcoders_.contains(entry.first);
  });
}

CoreReservations::Load CoreReservations::get_load(LogId log_id) const {
  const int priority_rank = transcoders_.at(log_id).get_priority_rank();
  Load load;
  for (const auto& [other_id, other] : transcoders_) {
    const auto reservation = reservations_.find(other_id);
    const Primary* primary = other.find_primary();
    double cores = other.get_load();
    // A takeover that this node has discouraged probably goes to another.
    if (cores == 0 && reservation != reservations_.end() &&
        reservation->second.shortage <= pb::CORE_SHORTAGE_PREEMPTS) {
      cores = reservation->second.cores;
    }
    if (other_id == log_id || (cores == 0 && primary == nullptr)) continue;
    if (!other.is_pausable()) {
      load.unpausable_cores += cores;
    } else if (other.get_priority_rank() > priority_rank) {
      load.higher_cores +=
          primary != nullptr && primary->needs_cores() ? primary->get_load() : cores;
    } else {
      (other.get_priority_rank() == priority_rank ? load.equal_cores : load.lower_cores) += cores;
    }
  }
  return load;
}

// The rendition never pauses, so it must fit beside all that it may not displace.
bool CoreReservations::admits_broadcast(LogId log_id, double cores) const {
  const Load load = get_load(log_id);
  if (load.unpausable_cores + load.higher_cores == 0) return true;
  const double capacity = scheduler_.get_capacity().get_admission_limit();
  const bool has_top_priority = transcoders_.at(log_id).get_priority_rank() == kPriorityCount - 1;
  return load.unpausable_cores + load.higher_cores + cores <= kMaxUtilization * capacity &&
         (has_top_priority || load.unpausable_cores + cores <=
                                  get_safe_utilization(context_.get_directory()) * capacity);
}

pb::CoreShortage CoreReservations::get_shortage(LogId log_id, double cores) const {
  const Load load = get_load(log_id);
  const double spare_cores =
      scheduler_.get_capacity().get_admission_limit() - load.unpausable_cores - cores;
  if (spare_cores < 0 ||
      (context_.get_time() - measurement_time_ < kMeasurementLifetime &&
       measured_cores_ < EncoderCapacity::kMeasuredUtilization * std::min(cores, 1.0))) {
    return pb::CORE_SHORTAGE_STARVES;
  }
  if (spare_cores < load.higher_cores + load.equal_cores) return pb::CORE_SHORTAGE_SHEDS;
  return spare_cores < load.higher_cores + load.equal_cores + load.lower_cores
             ? pb::CORE_SHORTAGE_PREEMPTS
             : pb::CORE_SHORTAGE_NONE;
}

void CoreReservations::report_shortage(LogId log_id, Reservation& reservation) {
  // A notice stands, so that the replicas agree on the order of the standbys.
  const pb::CoreShortage shortage =
      std::max(reservation.shortage, get_shortage(log_id, reservation.cores));
  if (shortage == pb::CORE_SHORTAGE_NONE) return;
  if (std::exchange(reservation.shortage, shortage) != shortage)
    reservation.notice_throttle.reset();
  if (!reservation.notice_throttle.try_acquire(context_.get_time(), kShortageNoticeInterval))
    return;
  pb::LogMessage notice;
  notice.mutable_shortage_notice()->set_shortage(shortage);
  log::send_to_replicas(context_, log_id, notice);
}

}  // namespace vmesh::transcode
