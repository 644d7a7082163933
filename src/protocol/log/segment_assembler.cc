#include "log/segment_assembler.h"

#include <memory>

#include "core/digest.h"

namespace vmesh::log {
namespace {

constexpr int kWindowSegmentCount = 6;
constexpr std::uint64_t kMinWindowDurationUs = 6'000'000;  // HLS requires 3 target durations.
constexpr int kMaxWindowSegmentCount = 256;  // Reached only by a series of very short sessions.
// Every notice carries the ranges. An older one is answered like a segment that no replica has.
constexpr int kMaxSkippedRangeCount = 16;

}  // namespace

SegmentAssembler::SegmentAssembler(const pb::LogBase& base)
    : live_edge_(base.live_edge()),
      applied_index_(base.summary().index()),
      boundary_index_(applied_index_) {}

bool SegmentAssembler::changes_playlist(const pb::Record& record) const {
  return record.chunk().ends_segment() ||
         record.state().checkpoint().generation() != live_edge_.generation();
}

SegmentAssembler::Step SegmentAssembler::apply_next(const RecordLog& records) {
  const pb::Record& record = records.get_record(++applied_index_);
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  Step step;
  step.live_edge_changed = changes_playlist(record) || record.has_epoch_start() ||
                           checkpoint.paused() != live_edge_.paused();
  if (checkpoint.generation() != live_edge_.generation()) {
    add_skipped_range(checkpoint.next_sequence());
    live_edge_.set_generation(checkpoint.generation());
    live_edge_.set_first_sequence(checkpoint.next_sequence());
    live_edge_.clear_window();
  }
  if (record.chunk().ends_segment()) {
    step.segment = assemble_segment(records);
    add_to_window(step.segment->info());
  }
  if (checkpoint.segment_frame_count() == 0) boundary_index_ = applied_index_;
  if (step.live_edge_changed) {
    live_edge_.set_log_index(record.index());
    live_edge_.set_epoch(record.epoch());
    live_edge_.set_next_sequence(checkpoint.next_sequence());
    live_edge_.set_paused(checkpoint.paused());
  }
  return step;
}

PartialSegment SegmentAssembler::get_partial_segment(const RecordLog& records) const {
  PartialSegment partial{records.get_record(applied_index_).state().checkpoint().next_sequence()};
  for (LogIndex index = boundary_index_ + 1; index <= applied_index_; ++index) {
    partial.payloads.emplace_back(records.get_record(index).chunk().payload());
  }
  return partial;
}

SegmentPointer SegmentAssembler::assemble_segment(const RecordLog& records) const {
  const pb::Record& last = records.get_record(applied_index_);
  auto segment = std::make_shared<pb::Segment>();
  std::size_t size = last.chunk().segment_prefix().size();
  for (LogIndex index = boundary_index_ + 1; index <= applied_index_; ++index) {
    const pb::Chunk& chunk = records.get_record(index).chunk();
    size += chunk.payload().size() + chunk.trailing_payload().size();
  }
  std::string& body = *segment->mutable_body();
  body.reserve(size);
  body += last.chunk().segment_prefix();
  segment->set_payload_offset(body.size());
  for (LogIndex index = boundary_index_ + 1; index <= applied_index_; ++index) {
    body += records.get_record(index).chunk().payload();
  }
  for (LogIndex index = boundary_index_ + 1; index <= applied_index_; ++index) {
    body += records.get_record(index).chunk().trailing_payload();
  }

  const pb::Checkpoint& checkpoint = last.state().checkpoint();
  pb::SegmentInfo& info = *segment->mutable_info();
  info.set_sequence(checkpoint.next_sequence() - 1);
  info.set_generation(checkpoint.generation());
  info.set_epoch(last.epoch());
  info.set_duration_us(last.chunk().segment_duration_us());
  info.set_discontinuity_sequence(checkpoint.discontinuity_sequence());
  info.set_size(body.size());
  info.set_digest(compute_digest(body));
  if (last.chunk().has_segment_media()) *info.mutable_media() = last.chunk().segment_media();
  return segment;
}

void SegmentAssembler::add_skipped_range(Sequence end) {
  auto& ranges = *live_edge_.mutable_skipped_ranges();
  pb::SequenceRange& range = *ranges.Add();
  range.set_begin(live_edge_.next_sequence());
  range.set_end(end);
  if (ranges.size() > kMaxSkippedRangeCount) ranges.DeleteSubrange(0, 1);
}

void SegmentAssembler::add_to_window(const pb::SegmentInfo& info) {
  auto& window = *live_edge_.mutable_window();
  *window.Add() = info;
  std::uint64_t duration_us = 0;
  for (const pb::SegmentInfo& entry : window) duration_us += entry.duration_us();
  while (window.size() > kMaxWindowSegmentCount ||
         (window.size() > kWindowSegmentCount &&
          duration_us - window[0].duration_us() >= kMinWindowDurationUs)) {
    duration_us -= window[0].duration_us();
    window.DeleteSubrange(0, 1);
  }
}

}  // namespace vmesh::log
