#pragma once

#include <set>
#include <vector>

#include "transcode/core_reservations.h"

namespace vmesh::transcode {

// The primaries and standbys of one node. Performs no I/O.
class TranscodeService {
 public:
  explicit TranscodeService(Context& context) : context_(context) {}

  void handle_channel_change(ChannelId channel_id);
  void handle_message(const NodeId& source, pb::Message message);
  // `message` is a replica's notice about a frame log.
  void handle_sync_notice(const NodeId& source, const pb::Message& message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime renewal_time,
                              const pb::Heartbeat::Lease& lease);
  void handle_encoder_result(EncoderFinished result);
  void handle_measurement(const EncoderCpuMeasured& measurement) {
    reservations_.handle_measurement(measurement);
  }

  [[nodiscard]] bool is_busy() const;
  // Sets primaries and cpu_overloaded.
  void fill_report(pb::NodeReport& report) const;

 private:
  using Ladder = std::vector<Primary*>;  // The primaries of one channel on this node.

  [[nodiscard]] Ladder list_ladder(ChannelId channel_id) const;
  static void send_chunks(const Ladder& ladder);
  void remove_unlisted_standbys();
  // Runs `handle_input`, and starts the rendition if that has ended its idleness.
  void run_primary_input(Transcoder& transcoder, const auto& handle_input);
  void route_message(const NodeId& source, LogId log_id, pb::Message message);
  // Returns the replica that a primary of the channel reads from, or an empty id.
  [[nodiscard]] NodeId find_frame_source(ChannelId channel_id) const;

  Context& context_;
  Transcoders transcoders_;
  // Transcoders that the candidates no longer list, and that hold or request the lease. A
  // controller with stale reports can drop the holder, and lists it again after its next report.
  std::set<LogId> unlisted_log_ids_;
  Timer removal_timer_{context_.get_timers(), [this] { remove_unlisted_standbys(); }};
  RenditionScheduler scheduler_{context_, transcoders_};
  CoreReservations reservations_{context_, transcoders_, scheduler_};
};

}  // namespace vmesh::transcode
