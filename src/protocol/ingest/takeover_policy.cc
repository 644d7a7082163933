#include "ingest/takeover_policy.h"

#include <algorithm>

namespace vmesh::ingest {
namespace {

constexpr Duration kStallTimeout = 600ms;
// A connected publisher has this long for its first frame. It exceeds the commit timeout, so that
// publishers do not replace each other while the replicas are full.
constexpr Duration kFirstFrameTimeout = 3s;
// Another encoder then starts at its previous keyframe, and repeats part of the event.
constexpr Duration kKeyframeTimeout = 1500ms;
constexpr std::size_t kMaxMissingDigestCount = 256;

}  // namespace

void TakeoverPolicy::handle_progress(const pb::FrameState& state, MonotonicTime now) {
  progress_time_ = now;
  if (find_last_picture(state)) return missing_digests_.clear();
  missing_digests_.push_back(state.stream_position().digest());
  if (missing_digests_.size() > kMaxMissingDigestCount) missing_digests_.pop_front();
}

void TakeoverPolicy::handle_frame(MonotonicTime now) {
  const std::uint64_t digest = buffer_.get_frame(buffer_.get_end_index() - 1).position.digest();
  const auto entry = std::ranges::find(missing_digests_, digest);
  if (entry == missing_digests_.end()) return;
  missing_digests_.erase(missing_digests_.begin(), std::next(entry));
  progress_time_ = now;
}

std::optional<std::uint64_t> TakeoverPolicy::find_last_picture(const pb::FrameState& state) const {
  if (!state.has_stream_position()) return std::nullopt;
  return buffer_.find_picture(state.stream_position(), progress_time_);
}

Duration TakeoverPolicy::get_stall_duration() const {
  const std::uint64_t first = buffer_.find_arrival(progress_time_);
  if (first == buffer_.get_end_index()) return {};
  return buffer_.get_frame(buffer_.get_end_index() - 1).arrival_time -
         buffer_.get_frame(first).arrival_time;
}

bool TakeoverPolicy::should_take_over(const pb::FrameState& state, bool is_lease_vacant) const {
  if (is_lease_vacant && can_continue(state)) return true;
  const bool is_starting =
      !is_lease_vacant && state.next_frame_index() == state.takeover().first_frame_index();
  return get_stall_duration() >= (is_starting ? kFirstFrameTimeout : kStallTimeout) &&
         find_entry(state);
}

bool TakeoverPolicy::can_continue(const pb::FrameState& state) const {
  const std::optional<Entry> entry = find_entry(state);
  return entry && entry->splicer;
}

std::optional<Entry> TakeoverPolicy::find_entry(const pb::FrameState& state) const {
  std::optional<std::uint64_t> keyframe;
  if (const std::optional<std::uint64_t> picture = find_last_picture(state)) {
    const Splicer splicer(buffer_.get_frame(*picture).position, state);
    for (std::uint64_t index = *picture + 1; state.open() && index < buffer_.get_end_index();
         ++index) {
      if (splicer.has_new_frame(buffer_.get_frame(index).position)) return Entry{index, splicer};
    }
    keyframe = buffer_.find_next_keyframe(*picture + 1);
  } else {
    const std::uint64_t first = buffer_.find_arrival(progress_time_);
    keyframe = buffer_.find_next_keyframe(first);
    if (!keyframe && get_stall_duration() >= kKeyframeTimeout)
      keyframe = buffer_.find_previous_keyframe(first);
  }
  return keyframe ? std::optional(Entry{*keyframe}) : std::nullopt;
}

}  // namespace vmesh::ingest
