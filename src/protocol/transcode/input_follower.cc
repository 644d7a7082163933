#include "transcode/input_follower.h"

#include <utility>

#include "core/channel.h"
#include "transcode/encoder_job.h"

namespace vmesh::transcode {
namespace {

// Covers the longest default GOP of common encoders, which is 250 frames.
constexpr Sequence kMaxStartDistance = 5;

}  // namespace

InputFollower::InputFollower(pb::Checkpoint start, bool is_on_air)
    : start_(std::move(start)), is_on_air_(is_on_air) {
  if (start_.has_resume_sequence()) start_.set_next_sequence(start_.resume_sequence());
  start_.clear_resume_sequence();
  start_.clear_idleness();
  start_.clear_paused();
  start_.clear_encoder_state();
  start_.clear_encoder_error();
  start_.clear_parts();
  cursor_ = start_;
}

void InputFollower::observe_record(pb::Record record) {
  const LogIndex index = record.index();
  const bool begins_segment = record.has_frame() && cursor_.segment_frame_count() == 0;
  is_on_air_ = record.state().frames().open();
  has_frames_ = is_on_air_ && (has_frames_ || record.has_frame());
  // Any transcoded rendition has the same random access points.
  std::ignore = create_job(std::move(record), cursor_, kSourceLog + 1, /*has_parts=*/false);
  // A decoder needs no earlier frame for a segment that starts with a keyframe.
  if (begins_segment && cursor_.keyframe_index() == index) {
    (next_start_ ? *next_start_ : start_).clear_keyframe_index();
  }
  if (cursor_.segment_frame_count() == 0) add_boundary();
  // The first frame of a broadcast changes its number, and follows a boundary directly.
  if (cursor_.has_broadcast()) *start_.mutable_broadcast() = cursor_.broadcast();
  start_.set_fps(cursor_.fps());
}

void InputFollower::add_boundary() {
  if (!is_on_air_ || cursor_.next_sequence() == start_.next_sequence()) {
    start_ = cursor_;
    return next_start_.reset();
  }
  // Within a long GOP, a later start would only add frames to decode before the first segment.
  if (next_start_ && next_start_->next_sequence() < cursor_.next_sequence() &&
      (next_start_->keyframe_index() == 0 ||
       next_start_->keyframe_index() != start_.keyframe_index() ||
       next_start_->next_sequence() >= start_.next_sequence() + kMaxStartDistance)) {
    start_ = *std::move(next_start_);
  }
  next_start_ = cursor_;
}

}  // namespace vmesh::transcode
