#pragma once

#include "transcode/cpu_governor.h"

namespace vmesh::transcode {

// The primaries and standbys of one node. Performs no I/O.
class TranscodeService {
 public:
  explicit TranscodeService(Context& context)
      : context_(context), governor_(context, transcoders_) {}

  void handle_channel_change(ChannelId channel_id);
  void handle_message(const NodeId& source, pb::Message message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                              const pb::Heartbeat::Lease& lease);
  void handle_encoder_result(EncoderFinished result);
  void handle_tick();
  void add_heartbeats(log::HeartbeatBatch& batch) const;

  [[nodiscard]] bool is_busy() const;
  // Sets primaries and cpu_overloaded.
  void fill_report(pb::NodeReport& report) const;

 private:
  Context& context_;
  Transcoders transcoders_;
  CpuGovernor governor_;
};

}  // namespace vmesh::transcode
