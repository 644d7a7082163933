#include "ingest/takeover_policy.h"

#include <algorithm>

namespace vmesh::ingest {
namespace {

constexpr Duration kStallTimeout = 600ms;
// A publisher has this long to reclaim the log from a waiting one that cannot continue it.
constexpr Duration kReclaimTimeout = 1200ms;
// A connected publisher has this long for its first frame. It exceeds the commit timeout, so that
// publishers do not replace each other while the replicas are full.
constexpr Duration kFirstFrameTimeout = 3s;
// Another encoder then starts at its previous keyframe, and repeats part of the event.
constexpr Duration kKeyframeTimeout = 1500ms;
constexpr Duration kAlignmentInterval = 20ms;
// Pictures differ up to the next keyframe if one connection has lost a packet.
constexpr Duration kMismatchTimeout = 3s;
// The first match may precede the first sample at which equal timestamps can be compared.
constexpr Duration kProvisionalMatchDuration = 3s;
// Bounds the work for a bitstream whose pictures are all equal.
constexpr std::size_t kMaxCandidateCount = 512;
constexpr int kMaxSampleCount = 16;

}  // namespace

void TakeoverPolicy::handle_progress(const pb::FrameState& state, MonotonicTime now) {
  progress_time_ = now;
  history_.add_tail(state, now);
  align_streams(now);
}

void TakeoverPolicy::handle_frame(MonotonicTime now) {
  const bool was_late = is_late();
  if (alignment_throttle_.try_acquire(now, kAlignmentInterval)) align_streams(now);
  if (was_late || is_late()) progress_time_ = now;
}

void TakeoverPolicy::handle_history(const pb::TailReply& reply, MonotonicTime now) {
  history_.merge_reply(reply, now);
  align_streams(now);
}

void TakeoverPolicy::align_streams(MonotonicTime now) {
  if (history_.get_samples().empty()) return time_offset_.reset();
  if (!time_offset_) first_match_time_ = now;
  if (const std::optional<std::int64_t> time_offset = find_time_offset(now)) {
    time_offset_ = time_offset;
    last_match_time_ = now;
  } else if (now - last_match_time_ >= kMismatchTimeout) {
    time_offset_.reset();
  }
}

// Several offsets match if pictures and sound both repeat. An offset from before the repetition is
// then right, and otherwise that of equal timestamps is the likeliest.
std::optional<std::int64_t> TakeoverPolicy::find_time_offset(MonotonicTime now) const {
  const auto& samples = history_.get_samples();
  const bool is_confirmed = time_offset_ && matches_log(*time_offset_);
  if (is_confirmed && now - first_match_time_ >= kProvisionalMatchDuration) return time_offset_;
  const std::int64_t session_offset = samples.rbegin()->second.time_offset;
  if (matches_log(session_offset)) return session_offset;
  if (is_confirmed) return time_offset_;
  std::size_t remaining_count = kMaxCandidateCount;
  for (auto sample = samples.rbegin(); sample != samples.rend() && remaining_count > 0; ++sample) {
    for (const std::int64_t time :
         buffer_.list_picture_times(sample->second.position.digest(), remaining_count)) {
      if (matches_log(sample->first - time)) return sample->first - time;
      --remaining_count;
    }
  }
  return std::nullopt;
}

// Compares the newest sample that the publisher has reached, and older ones if its audio has not.
bool TakeoverPolicy::matches_log(std::int64_t time_offset) const {
  const auto& samples = history_.get_samples();
  auto entry = samples.upper_bound(buffer_.get_position().picture_time() + time_offset +
                                   FrameBuffer::kTimeTolerance);
  int match_count = 0;
  for (; entry != samples.begin() && match_count < kMaxSampleCount; ++match_count) {
    const log::PositionHistory::Sample& sample = (--entry)->second;
    const std::int64_t time_shift = sample.time_offset - time_offset;
    const std::optional<std::uint64_t> index = buffer_.find_picture(sample.position, time_shift);
    if (!index) break;
    const Duration delay = buffer_.get_frame(*index).arrival_time - sample.arrival_time;
    if (time_offset != time_offset_ && delay > log::PositionHistory::kMaxDelay) break;
    if (const auto is_equal = buffer_.compare_audio(sample.position, time_shift)) return *is_equal;
  }
  return match_count > 0;
}

bool TakeoverPolicy::is_late() const {
  return time_offset_ &&
         buffer_.get_position().frame_time() + *time_offset_ + FrameBuffer::kTimeTolerance <
             history_.get_samples().rbegin()->first;
}

std::optional<std::uint64_t> TakeoverPolicy::find_last_picture(const pb::FrameState& state) const {
  if (!state.has_stream_position() || !time_offset_) return std::nullopt;
  return buffer_.find_picture(state.stream_position(), state.media().time_offset() - *time_offset_);
}

Duration TakeoverPolicy::get_stall_duration() const {
  const std::uint64_t first = buffer_.find_arrival(progress_time_);
  if (first == buffer_.get_end_index()) return {};
  return buffer_.get_frame(buffer_.get_end_index() - 1).arrival_time -
         buffer_.get_frame(first).arrival_time;
}

bool TakeoverPolicy::should_take_over(const pb::FrameState& state, bool is_lease_vacant) const {
  if (is_lease_vacant && can_continue(state)) return true;
  const bool lacks_last_picture = state.open() && has_same_bitstream() && !find_last_picture(state);
  if (lacks_last_picture && get_stall_duration() < kReclaimTimeout) return false;
  const bool is_starting =
      !is_lease_vacant && state.next_frame_index() == state.takeover().first_frame_index();
  return get_stall_duration() >= (is_starting ? kFirstFrameTimeout : kStallTimeout) &&
         find_entry(state);
}

std::int64_t TakeoverPolicy::measure_audio_drift() const {
  if (!time_offset_) return 0;
  const auto& samples = history_.get_samples();
  auto entry = samples.rbegin();
  for (int count = 0; entry != samples.rend() && count < kMaxSampleCount; ++entry, ++count) {
    const log::PositionHistory::Sample& sample = entry->second;
    const std::int64_t time_shift = sample.time_offset - *time_offset_;
    if (const auto drift = buffer_.find_audio_drift(sample.position, time_shift)) return *drift;
  }
  return 0;
}

bool TakeoverPolicy::can_continue(const pb::FrameState& state) const {
  const std::optional<Entry> entry = find_entry(state);
  return entry && entry->splicer;
}

std::optional<Entry> TakeoverPolicy::find_entry(const pb::FrameState& state) const {
  std::optional<std::uint64_t> keyframe;
  if (const std::optional<std::uint64_t> picture = find_last_picture(state)) {
    const Splicer splicer(buffer_.get_frame(*picture).position, state, measure_audio_drift());
    const std::uint64_t index =
        std::max(*picture + 1, buffer_.find_frame_after(splicer.get_end_time()));
    // The log has hold frames for the pictures that its publisher lost. Later ones refer to those.
    const bool skips_picture = buffer_.get_frame(index - 1).position.picture_time() !=
                               buffer_.get_frame(*picture).position.picture_time();
    if (state.open() && index < buffer_.get_end_index() && !skips_picture)
      return Entry{index, splicer};
    keyframe = buffer_.find_next_keyframe(index);
  } else if (!is_late()) {
    const std::uint64_t first = buffer_.find_arrival(progress_time_);
    keyframe = buffer_.find_next_keyframe(first);
    if (!keyframe && !has_same_bitstream() && get_stall_duration() >= kKeyframeTimeout)
      keyframe = buffer_.find_previous_keyframe(first);
  }
  return keyframe && *keyframe >= min_index_ ? std::optional(Entry{*keyframe}) : std::nullopt;
}

}  // namespace vmesh::ingest
