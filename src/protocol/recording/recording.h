#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "core/ids.h"
#include "proto/recording.pb.h"

namespace vmesh::recording {

// The committed progress of one broadcast's recording: a head, and a set of segments that only
// grows.
class Recording {
 public:
  // A pb::RecordedSegment, in a third of the memory.
  struct Segment {
    Sequence sequence = 0;
    std::uint64_t discontinuity_sequence = 0;
    std::int64_t unix_time_ms = 0;
    std::uint64_t initialization_id = 0;
    std::uint32_t duration_ms = 0;
    std::string tags;
  };
  using Segments = std::vector<Segment>;  // By sequence.

  [[nodiscard]] const pb::RecordingHead& get_head() const { return head_; }
  // Also adds its segments.
  void set_head(pb::RecordingHead head);
  // Ignores those that it has.
  void add_segments(const google::protobuf::RepeatedPtrField<pb::RecordedSegment>& segments);

  [[nodiscard]] const Segments& get_segments(const std::string& rendition) const;
  [[nodiscard]] bool has_segment(const pb::RecordedSegment& segment) const;
  [[nodiscard]] std::size_t count_segments() const;

 private:
  pb::RecordingHead head_;
  std::map<std::string, Segments> segments_;  // By rendition.
};

// Returns the entry of `rendition`, which is new if `head` had none.
pb::RecordedRendition& ensure_rendition(pb::RecordingHead& head, const std::string& rendition,
                                        LogNumber number);
// Adds the range of one name, or extends it.
void add_range(pb::RecordedRendition& rendition, const pb::SequenceRange& range);
// Returns the range from the lowest first segment of any name to the highest end.
[[nodiscard]] pb::SequenceRange get_range(const pb::RecordingHead& head);

}  // namespace vmesh::recording
