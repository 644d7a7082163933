#pragma once

#include <deque>
#include <vector>

#include "ingest/cue_step.h"
#include "runtime/context.h"

namespace vmesh::ingest {

// The cues and metadata of one epoch of a frame log. An API request travels with the next frame,
// and is answered when that is committed. Its controller repeats one that gets no answer.
class CueWriter {
 public:
  // `ids` are those of the log that the epoch continues.
  CueWriter(Context& context, ChannelId channel_id, pb::CueIds ids);

  void queue_request(const NodeId& source, const pb::CueRequest& request);
  // `previous` is the state before the next frame. No request may be queued until finish_step.
  [[nodiscard]] CueStep create_step(const pb::FrameState& previous) const;
  // `record` has the frame and the state after it. Returns true if a request waits for its commit.
  bool finish_step(CueStep& step, bool begins_segment, pb::Record& record);
  void answer_requests(const pb::FrameState& committed);

 private:
  struct PendingReply {
    NodeId destination;
    pb::CueReply reply;
    std::uint64_t frame_count = 0;  // The next_frame_index after its frame. 0 before it has one.
  };

  [[nodiscard]] bool is_enabled() const;
  void count_signals(const CueStep& step);

  Context& context_;
  ChannelId channel_id_;
  pb::CueIds ids_;
  std::vector<pb::CueRequest> requests_;  // For the next frame.
  std::deque<PendingReply> replies_;      // Ends with those of requests_.
  Throttle warning_throttle_;
};

}  // namespace vmesh::ingest
