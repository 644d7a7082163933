#include "log/segment_assembler.h"

#include <algorithm>
#include <memory>

#include "core/channel.h"
#include "core/digest.h"
#include "core/merges.h"
#include "log/break_history.h"
#include "log/segment_history.h"
#include "runtime/policy_store.h"

namespace vmesh::log {
namespace {

constexpr int kWindowSegmentCount = 6;
constexpr std::uint64_t kMinWindowDurationUs = 6'000'000;  // HLS requires 3 target durations.
constexpr int kMaxWindowSegmentCount = 256;  // Reached only by a series of very short sessions.
// Every notice carries the ranges. An older one is answered like a segment that no replica has.
constexpr int kMaxSkippedRangeCount = 16;

// Returns the segment that the output of `record` belongs to.
Sequence get_output_sequence(const pb::Record& record) {
  return record.state().checkpoint().next_sequence() - (record.chunk().ends_segment() ? 1 : 0);
}

void add_part_media(pb::SegmentInfo& segment, const pb::SegmentMedia& part) {
  const bool is_first = !segment.has_media();
  pb::SegmentMedia& media = *segment.mutable_media();
  if (is_first) {
    media = part;
  } else {
    media.set_video_frame_count(media.video_frame_count() + part.video_frame_count());
    media.set_audio_byte_count(media.audio_byte_count() + part.audio_byte_count());
  }
}

}  // namespace

SegmentAssembler::SegmentAssembler(const Directory& directory, LogId log_id,
                                   const pb::LogBase& base)
    : directory_(&directory),
      log_id_(log_id),
      live_edge_(base.live_edge()),
      applied_index_(base.summary().index()),
      boundary_index_(applied_index_),
      part_boundary_index_(applied_index_) {}

bool SegmentAssembler::changes_playlist(const pb::Record& record) const {
  return record.chunk().ends_segment() || record.chunk().has_part_end() ||
         get_generation(record) != live_edge_.generation() ||
         record.state().checkpoint().broadcast().ended() != live_edge_.broadcast().ended();
}

const pb::ChannelConfig& SegmentAssembler::get_config() const {
  return *directory_->find_channel(log_id_.channel_id);
}

std::uint32_t SegmentAssembler::get_merge_number(const pb::Record& record) const {
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  // A survivor may have applied the proven parts before the merge, so only a later part renames.
  const pb::Chunk& chunk = record.chunk();
  const bool adds_part =
      chunk.has_part_end() && !(chunk.part_end().prefix().empty() && chunk.payload().empty());
  const bool is_in_segment = checkpoint.parts().count() > 0;
  const auto part_count =
      static_cast<PartIndex>(is_in_segment ? parts_.size() + (adds_part ? 1 : 0) : 0);
  return vmesh::get_merge_number(get_config(), log_id_.number, record.epoch(),
                                 {checkpoint.next_sequence(), part_count});
}

std::uint32_t SegmentAssembler::get_generation(const pb::Record& record) const {
  return get_name_generation(get_config(), log_id_.number, record.state().checkpoint(),
                             get_merge_number(record));
}

void SegmentAssembler::observe_live_edge(const pb::LiveEdge& live_edge) {
  raise_policy_version(peer_policy_version_, get_policy_version(live_edge));
}

// The later records include the commit record, which has the versions of a quorum's
// acknowledgements. Every confirmed change of the policy has reached one member of that quorum.
void SegmentAssembler::set_policy_version(const RecordLog& records, pb::SegmentInfo& info) const {
  pb::PolicyVersion version = get_policy_version(*directory_, log_id_.channel_id);
  raise_policy_version(version, peer_policy_version_);
  for (LogIndex index = applied_index_; index <= records.get_tail().index; ++index) {
    raise_policy_version(version, records.get_record(index).policy_version());
  }
  if (is_set(version)) *info.mutable_policy_version() = version;
}

void SegmentAssembler::begin_generation(const pb::Record& record) {
  const std::uint32_t merge_number = get_merge_number(record);
  // A writer without commit records may have listed the segment or part that a merge renames, so
  // the old playlist cannot end before it. For other writers, is_end_proven decides.
  const bool ends_playlist =
      merge_number != live_edge_.merge_number()
          ? record.has_epoch_start() || record.has_commit_index()
          : record.state().checkpoint().broadcast().number() != live_edge_.broadcast().number();
  if (ends_playlist || live_edge_.broadcast().ended()) {
    add_ended_playlist(/*is_paused=*/false);
  } else if (merge_number == live_edge_.merge_number() && parts_.empty()) {
    add_ended_playlist(/*is_paused=*/true);
  }
  const bool follows_pause = !ends_playlist && !live_edge_.broadcast().ended() &&
                             merge_number == live_edge_.merge_number();
  live_edge_.set_redirected_name_count(follows_pause
                                           ? live_edge_.redirected_name_count() +
                                                 get_generation(record) - live_edge_.generation()
                                           : 0);
  const Sequence first_sequence = get_output_sequence(record);
  add_skipped_range(first_sequence);
  live_edge_.set_merge_number(merge_number);
  live_edge_.set_generation(get_generation(record));
  live_edge_.set_first_sequence(first_sequence);
  live_edge_.clear_window();
  live_edge_.clear_history();
  // A merge lists the parts of the open segment under the new name too.
  if (parts_.empty() || record.state().checkpoint().segment_frame_count() == 0)
    live_edge_.clear_ad_breaks();
}

void SegmentAssembler::end_paused_playlists() {
  for (pb::LiveEdge& ended : *live_edge_.mutable_ended()) {
    if (ended.paused()) ended.mutable_broadcast()->set_ended(true);
  }
}

void SegmentAssembler::add_ended_playlist(bool is_paused) {
  if (auto& playlists = *live_edge_.mutable_ended(); playlists.size() == kMaxEndedCount) {
    const auto paused = std::ranges::find_if(playlists, &pb::LiveEdge::paused);
    playlists.erase(paused != playlists.end() ? paused : playlists.begin());
  }
  pb::LiveEdge& ended = *live_edge_.add_ended();
  ended.set_generation(live_edge_.generation());
  ended.set_source_generation(get_source_generation(get_config(), live_edge_));
  ended.set_paused(is_paused);
  if (!is_paused) ended.set_redirected_name_count(live_edge_.redirected_name_count());
  ended.set_first_sequence(live_edge_.first_sequence());
  ended.set_next_sequence(live_edge_.next_sequence());
  if (live_edge_.broadcast().ended()) ended.mutable_broadcast()->set_ended(true);
  *ended.mutable_window() = live_edge_.window();
  *ended.mutable_history() = live_edge_.history();
  *ended.mutable_ad_breaks() = live_edge_.ad_breaks();
  if (!parts_.empty()) *ended.mutable_open_segment() = live_edge_.open_segment();
}

SegmentAssembler::Step SegmentAssembler::apply_next(const RecordLog& records) {
  const pb::Record& record = records.get_record(++applied_index_);
  const pb::Checkpoint& checkpoint = record.state().checkpoint();
  Step step;
  step.live_edge_changed = changes_playlist(record) || record.has_epoch_start() ||
                           checkpoint.paused() != live_edge_.paused() ||
                           checkpoint.idleness() != live_edge_.idleness();
  if (get_generation(record) != live_edge_.generation()) begin_generation(record);
  add_breaks(live_edge_, record.chunk().cues());
  if (record.chunk().has_part_end()) step.segment = add_part(records);
  if (record.chunk().ends_segment()) {
    step.segment = assemble_segment(records);
    add_to_window(step.segment->info());
    remove_expired_playlists(step.segment->info().sequence(), record.chunk().retention_floor());
    trim_history(*live_edge_.mutable_history(), get_retention(get_config()),
                 record.chunk().retention_floor());
    trim_breaks(live_edge_);
  }
  if (checkpoint.segment_frame_count() == 0) {
    boundary_index_ = part_boundary_index_ = applied_index_;
    live_edge_.clear_open_segment();
    parts_.clear();
  }
  if (step.live_edge_changed) {
    live_edge_.set_log_index(record.index());
    live_edge_.set_epoch(record.epoch());
    live_edge_.set_next_sequence(checkpoint.next_sequence());
    live_edge_.set_paused(checkpoint.paused());
    live_edge_.set_idleness(checkpoint.idleness());
    if (checkpoint.broadcast().ended() ||
        checkpoint.broadcast().number() > live_edge_.broadcast().number()) {
      end_paused_playlists();
    }
    if (checkpoint.has_broadcast()) *live_edge_.mutable_broadcast() = checkpoint.broadcast();
  }
  return step;
}

std::optional<PartialSegment> SegmentAssembler::get_partial_segment(
    const RecordLog& records) const {
  const pb::Checkpoint& checkpoint = records.get_record(applied_index_).state().checkpoint();
  if (checkpoint.has_parts()) return std::nullopt;
  PartialSegment partial{checkpoint.next_sequence()};
  for (LogIndex index = boundary_index_ + 1; index <= applied_index_; ++index) {
    partial.payloads.emplace_back(records.get_record(index).chunk().payload());
  }
  return partial;
}

SegmentPointer SegmentAssembler::find_part(MediaId media_id) const {
  if (media_id.sequence != live_edge_.next_sequence() || media_id.part_index >= parts_.size()) {
    return nullptr;
  }
  return parts_[media_id.part_index];
}

std::string SegmentAssembler::join_chunks(const RecordLog& records, LogIndex start_index,
                                          std::string_view prefix) const {
  std::size_t size = prefix.size();
  for (LogIndex index = start_index + 1; index <= applied_index_; ++index) {
    const pb::Chunk& chunk = records.get_record(index).chunk();
    size += chunk.payload().size() + chunk.trailing_payload().size();
  }
  std::string bytes;
  bytes.reserve(size);
  bytes += prefix;
  for (LogIndex index = start_index + 1; index <= applied_index_; ++index) {
    bytes += records.get_record(index).chunk().payload();
  }
  for (LogIndex index = start_index + 1; index <= applied_index_; ++index) {
    bytes += records.get_record(index).chunk().trailing_payload();
  }
  return bytes;
}

SegmentPointer SegmentAssembler::add_part(const RecordLog& records) {
  const pb::Record& last = records.get_record(applied_index_);
  const pb::Chunk& chunk = last.chunk();
  std::string body = join_chunks(records, std::exchange(part_boundary_index_, applied_index_),
                                 chunk.part_end().prefix());
  if (body.empty()) return nullptr;
  pb::SegmentInfo& open = *live_edge_.mutable_open_segment();
  open.set_sequence(get_output_sequence(last));
  open.set_discontinuity_sequence(last.state().checkpoint().discontinuity_sequence());
  open.set_unix_time_ms(chunk.cues().unix_time_ms());
  if (chunk.has_segment_media()) add_part_media(open, chunk.segment_media());
  set_policy_version(records, open);
  const auto part =
      create_part({open.sequence(), static_cast<PartIndex>(parts_.size())}, std::move(body));
  if (open.has_policy_version()) {
    *part->mutable_info()->mutable_policy_version() = open.policy_version();
  }
  pb::PartInfo& info = *open.add_parts();
  info.set_size(part->body().size());
  info.set_duration_us(chunk.part_end().duration_us());
  info.set_independent(chunk.has_segment_media() ? chunk.segment_media().independent()
                                                 : parts_.empty());
  info.set_digest(part->info().digest());
  return parts_.emplace_back(part);
}

SegmentPointer SegmentAssembler::assemble_segment(const RecordLog& records) const {
  const pb::Record& last = records.get_record(applied_index_);
  const pb::Chunk& chunk = last.chunk();
  auto segment = std::make_shared<pb::Segment>();
  segment->set_payload_offset(chunk.segment_prefix().size());
  std::string& body = *segment->mutable_body();
  pb::SegmentInfo& info = *segment->mutable_info();
  if (chunk.has_part_end()) {
    info = live_edge_.open_segment();
    info.set_parts_offset(chunk.segment_prefix().size());
    for (pb::PartInfo& part : *info.mutable_parts()) part.clear_digest();
    const std::string& suffix = chunk.part_end().segment_suffix();
    body.reserve(info.parts_offset() + get_parts_size(info, parts_.size()) + suffix.size());
    body += chunk.segment_prefix();
    for (const SegmentPointer& part : parts_) body += part->body();
    body += suffix;
  } else {
    body = join_chunks(records, boundary_index_, chunk.segment_prefix());
  }

  const pb::Checkpoint& checkpoint = last.state().checkpoint();
  info.set_sequence(get_output_sequence(last));
  info.set_generation(live_edge_.generation());
  info.set_epoch(last.epoch());
  info.set_duration_us(chunk.segment_duration_us());
  info.set_discontinuity_sequence(checkpoint.discontinuity_sequence());
  info.set_unix_time_ms(chunk.cues().unix_time_ms());
  info.set_input_time_ms(chunk.cues().input_time_ms());
  info.set_size(body.size());
  info.set_digest(compute_digest(body));
  set_policy_version(records, info);
  if (chunk.has_segment_media() && !info.has_media()) *info.mutable_media() = chunk.segment_media();
  return segment;
}

void SegmentAssembler::add_skipped_range(Sequence end) {
  auto& ranges = *live_edge_.mutable_skipped_ranges();
  pb::SequenceRange& range = *ranges.Add();
  range.set_begin(live_edge_.next_sequence());
  range.set_end(end);
  if (ranges.size() > kMaxSkippedRangeCount) ranges.DeleteSubrange(0, 1);
}

void SegmentAssembler::remove_expired_playlists(Sequence sequence, Sequence retention_floor) {
  const Sequence min_segment_count = kWindowSegmentCount + get_retention(get_config()) / 2s;
  for (auto& ended = *live_edge_.mutable_ended(); !ended.empty(); ended.DeleteSubrange(0, 1)) {
    // Segments can be short, so only the floor proves that the retention has passed.
    const pb::LiveEdge& successor = ended.size() > 1 ? ended[1] : live_edge_;
    if (sequence < ended[0].next_sequence() + min_segment_count ||
        retention_floor <= successor.first_sequence()) {
      return;
    }
  }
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
    append_to_history(*live_edge_.mutable_history(), window[0]);
    window.DeleteSubrange(0, 1);
  }
}

}  // namespace vmesh::log
