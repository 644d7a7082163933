#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ingest/break_schedule.h"
#include "ingest/media_segmenter.h"

namespace vmesh::ingest {

// Applies one frame's signals, and the API requests that wait for it, to FrameState.cues. Call
// one of the begin functions, and then finish_frame. A broadcast without cues keeps no state.
class CueStep {
 public:
  struct SkippedSignal {
    SignalResult result = SignalResult::kMalformed;
    std::string cause;
  };

  // `previous` is the state before the frame, and `ids` are those of the log up to it. All
  // arguments outlive this object. Without `is_enabled`, every signal is skipped.
  CueStep(const pb::FrameState& previous, const pb::CueIds& ids,
          std::span<const pb::CueRequest> requests, bool is_enabled)
      : previous_(previous), ids_(ids), requests_(requests), is_enabled_(is_enabled) {}

  // Returns true if a segment should begin with the frame.
  [[nodiscard]] bool begin_media_frame(const pb::MediaFrame& frame, const FrameTiming& timing);
  void begin_synthetic_frame(std::int64_t unix_time_ms);
  // `state` follows the frame, and `record` carries it.
  void finish_frame(bool begins_segment, pb::FrameState& state, pb::Frame& record);

  // One for each request.
  [[nodiscard]] const std::vector<pb::CueReply::Result>& get_results() const { return results_; }
  [[nodiscard]] std::uint64_t get_accepted_count() const { return accepted_count_; }
  [[nodiscard]] const std::vector<SkippedSignal>& get_skipped_signals() const { return skipped_; }

 private:
  void begin_frame(const FrameTiming& timing);
  [[nodiscard]] pb::CueReply::Result apply_request(const pb::CueRequest& request);
  // These throw Error for a malformed signal.
  [[nodiscard]] SignalResult apply_signal(const pb::InputSignal& signal);
  [[nodiscard]] SignalResult apply_section(const pb::InputSignal& signal);
  [[nodiscard]] SignalResult apply_tag(const pb::InputSignal& signal);
  // `time` is on the channel's timeline. Returns false at the rate limit.
  [[nodiscard]] bool add_metadata(std::string tag, std::int64_t time);

  const pb::FrameState& previous_;
  const pb::CueIds& ids_;
  std::span<const pb::CueRequest> requests_;
  bool is_enabled_;
  FrameTiming timing_;
  std::int64_t time_ = 0;  // The cue time of timing_.time.
  pb::CueState state_;
  std::optional<BreakSchedule> schedule_;  // Of state_. Empty if the frame has nothing to do.
  pb::CueIds added_ids_;
  google::protobuf::RepeatedPtrField<pb::TimedMetadata> metadata_;
  std::vector<pb::CueReply::Result> results_;
  std::uint64_t accepted_count_ = 0;
  std::vector<SkippedSignal> skipped_;
};

}  // namespace vmesh::ingest
