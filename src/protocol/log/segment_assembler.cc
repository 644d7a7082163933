#include "log/segment_assembler.h"

#include <memory>

#include "core/digest.h"
#include "core/merges.h"

namespace vmesh::log {
namespace {

constexpr int kWindowSegmentCount = 6;
constexpr std::uint64_t kMinWindowDurationUs = 6'000'000;  // HLS requires 3 target durations.
constexpr int kMaxWindowSegmentCount = 256;  // Reached only by a series of very short sessions.
// Every notice carries the ranges. An older one is answered like a segment that no replica has.
constexpr int kMaxSkippedRangeCount = 16;
// Every notice also carries an ended window, for this many segments: the default retention.
constexpr std::uint64_t kEndedWindowSegmentCount = 300;

}  // namespace

SegmentAssembler::SegmentAssembler(const Directory& directory, LogId log_id,
                                   const pb::LogBase& base)
    : directory_(&directory),
      log_id_(log_id),
      live_edge_(base.live_edge()),
      applied_index_(base.summary().index()),
      boundary_index_(applied_index_) {}

bool SegmentAssembler::changes_playlist(const pb::Record& record) const {
  return record.chunk().ends_segment() || get_generation(record) != live_edge_.generation();
}

std::uint32_t SegmentAssembler::get_merge_number(const pb::Record& record) const {
  return vmesh::get_merge_number(*directory_->find_channel(log_id_.channel_id), log_id_.number,
                                 record.epoch(), record.state().checkpoint().next_sequence());
}

std::uint32_t SegmentAssembler::get_generation(const pb::Record& record) const {
  return record.state().checkpoint().generation() +
         get_generation_offset(log_id_.number, get_merge_number(record));
}

void SegmentAssembler::begin_generation(const pb::Record& record) {
  const std::uint32_t merge_number = get_merge_number(record);
  if (merge_number != live_edge_.merge_number()) {
    live_edge_.clear_ended();
    // If a merge renames a whole segment, the old playlist may have listed it, and so cannot end
    // before it.
    if (record.has_epoch_start()) {
      pb::LiveEdge& ended = *live_edge_.mutable_ended();
      ended.set_generation(live_edge_.generation());
      ended.set_next_sequence(live_edge_.next_sequence());
      *ended.mutable_window() = live_edge_.window();
    }
  }
  const Sequence first_sequence =
      record.state().checkpoint().next_sequence() - (record.chunk().ends_segment() ? 1 : 0);
  add_skipped_range(first_sequence);
  live_edge_.set_merge_number(merge_number);
  live_edge_.set_generation(get_generation(record));
  live_edge_.set_first_sequence(first_sequence);
  live_edge_.clear_window();
}

SegmentAssembler::Step SegmentAssembler::apply_next(const RecordLog& records) {
  const pb::Record& record = records.get_record(++applied_index_);
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  Step step;
  step.live_edge_changed = changes_playlist(record) || record.has_epoch_start() ||
                           checkpoint.paused() != live_edge_.paused();
  if (get_generation(record) != live_edge_.generation()) begin_generation(record);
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
  info.set_generation(live_edge_.generation());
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
  if (info.sequence() >= live_edge_.ended().next_sequence() + kEndedWindowSegmentCount) {
    live_edge_.clear_ended();
  }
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
