#include "recording/recording.h"

#include <algorithm>

namespace vmesh::recording {

void Recording::set_head(pb::RecordingHead head) {
  head_ = std::move(head);
  add_segments(head_.segments());
}

void Recording::add_segments(
    const google::protobuf::RepeatedPtrField<pb::RecordedSegment>& segments) {
  for (const pb::RecordedSegment& segment : segments) {
    Segments& known = segments_[segment.rendition()];
    const Sequence sequence = segment.sequence();
    const auto next = std::ranges::lower_bound(known, sequence, {}, &Segment::sequence);
    if (next != known.end() && next->sequence == sequence) continue;
    known.insert(next, {sequence, segment.discontinuity_sequence(), segment.unix_time_ms(),
                        segment.initialization_id(), segment.duration_ms(), segment.tags()});
  }
}

const Recording::Segments& Recording::get_segments(const std::string& rendition) const {
  static const Segments kNoSegments;
  const auto entry = segments_.find(rendition);
  return entry != segments_.end() ? entry->second : kNoSegments;
}

bool Recording::has_segment(const pb::RecordedSegment& segment) const {
  return std::ranges::binary_search(get_segments(segment.rendition()), Sequence{segment.sequence()},
                                    {}, &Segment::sequence);
}

std::size_t Recording::count_segments() const {
  std::size_t count = 0;
  for (const auto& [rendition, segments] : segments_) count += segments.size();
  return count;
}

pb::RecordedRendition& ensure_rendition(pb::RecordingHead& head, const std::string& rendition,
                                        LogNumber number) {
  auto& renditions = *head.mutable_renditions();
  const auto entry = std::ranges::find(renditions, rendition, &pb::RecordedRendition::name);
  if (entry != renditions.end()) return *entry;
  pb::RecordedRendition& added = *renditions.Add();
  added.set_name(rendition);
  added.set_log_number(number);
  std::sort(
      renditions.pointer_begin(), renditions.pointer_end(),
      [](const auto* left, const auto* right) { return left->log_number() < right->log_number(); });
  return added;
}

void add_range(pb::RecordedRendition& rendition, const pb::SequenceRange& range) {
  auto& ranges = *rendition.mutable_ranges();
  const auto entry = std::ranges::find(ranges, range.begin(), &pb::SequenceRange::begin);
  if (entry != ranges.end()) return entry->set_end(std::max(entry->end(), range.end()));
  *ranges.Add() = range;
  std::sort(ranges.pointer_begin(), ranges.pointer_end(),
            [](const auto* left, const auto* right) { return left->begin() < right->begin(); });
}

pb::SequenceRange get_range(const pb::RecordingHead& head) {
  pb::SequenceRange total;
  for (const pb::RecordedRendition& rendition : head.renditions()) {
    for (const pb::SequenceRange& range : rendition.ranges()) {
      total.set_begin(total.end() == 0 ? range.begin() : std::min(total.begin(), range.begin()));
      total.set_end(std::max(total.end(), range.end()));
    }
  }
  return total;
}

}  // namespace vmesh::recording
