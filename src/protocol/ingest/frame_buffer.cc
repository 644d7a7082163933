#include "ingest/frame_buffer.h"

#include <algorithm>

#include "ingest/media_segmenter.h"
#include "ingest/stream_position.h"

namespace vmesh::ingest {
namespace {

std::size_t get_size(const FrameBuffer::Frame& frame) {
  return sizeof(frame) + frame.payload.size();
}

}  // namespace

void FrameBuffer::add_frame(std::string payload, MonotonicTime now, std::int64_t unix_time_ms) {
  const pb::MediaFrame frame = parse_media_frame(payload);
  advance_position(position_, frame);
  const bool is_keyframe =
      frame.has_config() &&
      (frame.video().keyframe() || frame.video().recovery_point() || !frame.config().has_video());
  frames_.push_back({std::move(payload), position_, is_keyframe, now, unix_time_ms});
  byte_count_ += get_size(frames_.back());
}

void FrameBuffer::discard_frames(std::uint64_t end_index) {
  for (; begin_index_ < end_index; ++begin_index_) {
    byte_count_ -= get_size(frames_.front());
    frames_.pop_front();
  }
}

void FrameBuffer::discard_old_frames(MonotonicTime now, Duration min_age, Duration max_age) {
  while (!frames_.empty() && now - frames_.front().arrival_time > (is_full() ? min_age : max_age)) {
    discard_frames(begin_index_ + 1);
  }
}

std::optional<std::uint64_t> FrameBuffer::find_picture(const pb::StreamPosition& position,
                                                       MonotonicTime time) const {
  const auto get_distance = [&](std::uint64_t index) {
    const Frame& frame = get_frame(index);
    return std::pair(frame.position.picture_time() != position.picture_time(),
                     std::chrono::abs(frame.arrival_time - time));
  };
  std::optional<std::uint64_t> best;
  for (std::uint64_t index = begin_index_; index < get_end_index(); ++index) {
    const pb::StreamPosition& own = get_frame(index).position;
    if (own.digest() == position.digest() && own.frame_time() == own.picture_time() &&
        (!best || get_distance(index) < get_distance(*best))) {
      best = index;
    }
  }
  return best;
}

std::uint64_t FrameBuffer::find_arrival(MonotonicTime time) const {
  return begin_index_ +
         (std::ranges::lower_bound(frames_, time, {}, &Frame::arrival_time) - frames_.begin());
}

std::optional<std::uint64_t> FrameBuffer::find_next_keyframe(std::uint64_t index) const {
  for (; index < get_end_index(); ++index) {
    if (get_frame(index).is_keyframe) return index;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> FrameBuffer::find_previous_keyframe(std::uint64_t index) const {
  while (index-- > begin_index_) {
    if (get_frame(index).is_keyframe) return index;
  }
  return std::nullopt;
}

}  // namespace vmesh::ingest
