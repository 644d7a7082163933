#include "ingest/frame_buffer.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cstdlib>

#include "ingest/media_segmenter.h"
#include "ingest/stream_position.h"

namespace vmesh::ingest {
namespace {

constexpr std::size_t kIndexEntrySize = 64;
// source::Timeline moves the audio of each of two connections by up to 60 ms.
constexpr std::int64_t kAudioDriftTolerance =
    120 * codec::kTicksPerMillisecond + FrameBuffer::kTimeTolerance;
// Bounds the search among packets with very short durations.
constexpr int kMaxAudioCandidateCount = 64;

// Covers the frames that a takeover skips. An SCTE-35 section can precede its splice by more.
constexpr std::int64_t kMaxRepeatedTagAge = 2 * codec::kTicksPerSecond;
constexpr int kMaxRepeatedSignalCount = 128;
constexpr std::size_t kMaxRepeatedSignalSize = 64 << 10;

std::size_t get_size(const FrameBuffer::Frame& frame) {
  return sizeof(frame) + frame.payload.size() + kIndexEntrySize * (1 + frame.audio_packet_count);
}

std::int64_t convert_to_ticks(std::int64_t sample_count, const pb::StreamPosition& position) {
  return sample_count * codec::kTicksPerSecond / std::max(position.audio_sample_rate(), 1U);
}

}  // namespace

void FrameBuffer::add_frame(std::string payload, MonotonicTime now, std::int64_t unix_time_ms) {
  const pb::MediaFrame frame = parse_media_frame(payload);
  advance_position(position_, frame);
  const bool is_keyframe =
      frame.has_config() &&
      (frame.video().keyframe() || frame.video().recovery_point() || !frame.config().has_video());
  if (is_keyframe) keyframe_indexes_.insert(get_end_index());
  pictures_.emplace(position_.digest(), position_.picture_time(), get_end_index());
  for (const pb::AudioPacket& packet : frame.audio()) {
    audio_digests_.push_back({convert_to_ticks(packet.pts() + packet.sample_count(), position_),
                              compute_audio_digest(packet)});
  }
  frames_.push_back({std::move(payload), position_, static_cast<std::size_t>(frame.audio_size()),
                     now, unix_time_ms, frame.reports_loss(), !frame.signals().empty()});
  byte_count_ += get_size(frames_.back());
}

void FrameBuffer::discard_frames(std::uint64_t end_index) {
  for (; begin_index_ < end_index; ++begin_index_) {
    const Frame& frame = frames_.front();
    byte_count_ -= get_size(frame);
    keyframe_indexes_.erase(begin_index_);
    pictures_.erase({frame.position.digest(), frame.position.picture_time(), begin_index_});
    for (std::size_t count = 0; count < frame.audio_packet_count; ++count)
      audio_digests_.pop_front();
    frames_.pop_front();
  }
}

void FrameBuffer::discard_old_frames(MonotonicTime now, Duration min_age, Duration max_age,
                                     std::uint64_t end_index) {
  while (!frames_.empty() && (is_full() || begin_index_ < end_index) &&
         now - frames_.front().arrival_time > (is_full() ? min_age : max_age)) {
    discard_frames(begin_index_ + 1);
  }
}

std::optional<std::uint64_t> FrameBuffer::find_picture(const pb::StreamPosition& position,
                                                       std::int64_t time_shift) const {
  const std::int64_t expected_time = position.picture_time() + time_shift;
  const auto entry = pictures_.lower_bound({position.digest(), expected_time - kTimeTolerance, 0});
  if (entry == pictures_.end()) return std::nullopt;
  const auto [digest, time, index] = *entry;
  const bool matches = digest == position.digest() && time <= expected_time + kTimeTolerance;
  return matches ? std::optional(index) : std::nullopt;
}

std::optional<std::int64_t> FrameBuffer::find_audio_drift(const pb::StreamPosition& position,
                                                          std::int64_t time_shift) const {
  const std::int64_t time = convert_to_ticks(position.audio_end_pts(), position) + time_shift;
  auto packet = std::ranges::partition_point(audio_digests_, [&](const AudioDigest& entry) {
    return entry.end_time < time - kAudioDriftTolerance;
  });
  std::optional<std::int64_t> min_drift;
  for (int count = 0; packet != audio_digests_.end() && count < kMaxAudioCandidateCount;
       ++packet, ++count) {
    const std::int64_t drift = time - packet->end_time;
    if (drift < -kAudioDriftTolerance) break;
    if (packet->digest == position.audio_digest() &&
        (!min_drift || std::abs(drift) < std::abs(*min_drift))) {
      min_drift = drift;
    }
  }
  return min_drift;
}

std::optional<bool> FrameBuffer::compare_audio(const pb::StreamPosition& position,
                                               std::int64_t time_shift) const {
  if (position.audio_digest() == 0 || audio_digests_.empty()) return std::nullopt;
  if (find_audio_drift(position, time_shift)) return true;
  const std::int64_t time = convert_to_ticks(position.audio_end_pts(), position) + time_shift;
  const std::int64_t tolerance =
      convert_to_ticks(position.audio_sample_count() / 2, position) + kTimeTolerance;
  if (audio_digests_.back().end_time < time + kAudioDriftTolerance ||
      audio_digests_.front().end_time > time + tolerance) {
    return std::nullopt;
  }
  return false;
}

std::vector<std::int64_t> FrameBuffer::list_picture_times(std::uint64_t digest,
                                                          std::size_t max_count) const {
  std::vector<std::int64_t> times;
  for (auto entry = std::reverse_iterator(pictures_.upper_bound({digest, INT64_MAX, 0}));
       entry != pictures_.rend() && std::get<0>(*entry) == digest && times.size() < max_count;
       ++entry) {
    times.push_back(std::get<1>(*entry));
  }
  return times;
}

std::uint64_t FrameBuffer::find_frame_after(std::int64_t time) const {
  const auto is_earlier = [&](const Frame& frame) { return frame.position.frame_time() <= time; };
  return begin_index_ + (std::ranges::partition_point(frames_, is_earlier) - frames_.begin());
}

std::uint64_t FrameBuffer::find_arrival(MonotonicTime time) const {
  return begin_index_ +
         (std::ranges::lower_bound(frames_, time, {}, &Frame::arrival_time) - frames_.begin());
}

std::optional<std::uint64_t> FrameBuffer::find_next_keyframe(std::uint64_t index) const {
  const auto entry = keyframe_indexes_.lower_bound(index);
  return entry == keyframe_indexes_.end() ? std::nullopt : std::optional(*entry);
}

std::optional<std::uint64_t> FrameBuffer::find_previous_keyframe(std::uint64_t index) const {
  const auto entry = keyframe_indexes_.lower_bound(index);
  return entry == keyframe_indexes_.begin() ? std::nullopt : std::optional(*std::prev(entry));
}

google::protobuf::RepeatedPtrField<pb::InputSignal> FrameBuffer::list_earlier_signals(
    std::uint64_t index) const {
  google::protobuf::RepeatedPtrField<pb::InputSignal> signals;
  const std::int64_t time = get_frame(index).position.frame_time();
  std::size_t size = 0;
  for (; index > begin_index_ && size < kMaxRepeatedSignalSize; --index) {
    const Frame& earlier = get_frame(index - 1);
    if (!earlier.has_signals) continue;
    const std::int64_t age = time - earlier.position.frame_time();
    const pb::MediaFrame frame = parse_media_frame(earlier.payload);
    for (const pb::InputSignal& signal : boost::adaptors::reverse(frame.signals())) {
      if (signal.has_id3_tag() && age > kMaxRepeatedTagAge) continue;
      size += signal.ByteSizeLong();
      if (size >= kMaxRepeatedSignalSize || signals.size() == kMaxRepeatedSignalCount) break;
      // An extreme offset wraps, and stays out of range.
      (*signals.Add() = signal)
          .set_offset(static_cast<std::int64_t>(static_cast<std::uint64_t>(signal.offset()) - age));
    }
    if (signals.size() == kMaxRepeatedSignalCount) break;
  }
  std::reverse(signals.pointer_begin(), signals.pointer_end());
  return signals;
}

}  // namespace vmesh::ingest
