#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "core/ids.h"
#include "proto/cues.pb.h"
#include "runtime/statistics.h"
#include "source/scte35.h"

namespace vmesh::ingest {

// Decides where the ad breaks of a CueState begin and end, by the rules of docs/cues.md. One
// instance serves one frame. All times are cue times.
class BreakSchedule {
 public:
  // `time` is the frame's decoding time. A splice at or before `splice_time` is due at the frame.
  BreakSchedule(pb::CueState& state, std::int64_t time, std::int64_t splice_time)
      : cues_(*state.mutable_cues()), time_(time), splice_time_(splice_time) {}

  // Returns false if too many breaks are pending or open.
  [[nodiscard]] bool add_break(const std::string& id, std::uint32_t duration_ms);
  // Does nothing unless a break of add_break with this `id` is pending or open.
  void end_break(const std::string& id);
  // `event` of `section` takes effect at `event_time`.
  [[nodiscard]] SignalResult apply_event(const source::SpliceEvent& event, std::int64_t event_time,
                                         std::string_view section);

  // True if a break begins or ends here, provided that a segment can.
  [[nodiscard]] bool is_splice_due() const;
  // The frame begins the segment `sequence`. Only a keyframe has `can_splice`.
  void begin_segment(Sequence sequence, std::int64_t unix_time_ms, bool can_splice);

 private:
  [[nodiscard]] bool must_begin(const pb::Cue& cue) const;
  [[nodiscard]] bool must_end(const pb::Cue& cue) const;
  [[nodiscard]] bool is_expired(const pb::Cue& cue) const;
  // Returns null if the limit is reached.
  [[nodiscard]] pb::Cue* add_cue();
  [[nodiscard]] SignalResult apply_start(const source::SpliceEvent& event, std::int64_t start_time,
                                         std::string_view section);
  void apply_return(const source::SpliceEvent& event, std::int64_t return_time,
                    std::string_view section);
  void apply_cancellation(const source::SpliceEvent& event);
  void open_break(pb::Cue& cue, Sequence sequence, std::int64_t unix_time_ms);
  void close_break(pb::Cue& cue, Sequence sequence, std::int64_t unix_time_ms) const;
  void remove_old_cues();

  google::protobuf::RepeatedPtrField<pb::Cue>& cues_;
  std::int64_t time_;
  std::int64_t splice_time_;
};

}  // namespace vmesh::ingest
