#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "codec/media_config.h"
#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::ingest {

// A publisher's recent frames, by its frame index. No search takes more than logarithmic time.
class FrameBuffer {
 public:
  static constexpr std::size_t kMaxByteCount = 48 << 20;
  // Between the times of one packet on two connections, each of which may round to milliseconds.
  static constexpr std::int64_t kTimeTolerance = 2 * codec::kTicksPerMillisecond;

  struct Frame {
    std::string payload;
    pb::StreamPosition position;  // After the frame.
    std::size_t audio_packet_count = 0;
    MonotonicTime arrival_time;
    std::int64_t unix_time_ms = 0;
    bool reports_loss = false;
    bool has_signals = false;
  };

  // Throws Error("bad_message").
  void add_frame(std::string payload, MonotonicTime now, std::int64_t unix_time_ms);
  void discard_frames(std::uint64_t end_index);
  // Discards the frames before `end_index` that are older than `max_age`, and any frame that is
  // older than `min_age` while the buffer is full.
  void discard_old_frames(MonotonicTime now, Duration min_age, Duration max_age,
                          std::uint64_t end_index);

  // The client must then wait.
  [[nodiscard]] bool is_full() const { return byte_count_ >= kMaxByteCount; }
  [[nodiscard]] std::uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const { return begin_index_ + frames_.size(); }
  [[nodiscard]] const Frame& get_frame(std::uint64_t index) const {
    return frames_.at(index - begin_index_);
  }
  // After the last frame, even if that is discarded.
  [[nodiscard]] const pb::StreamPosition& get_position() const { return position_; }

  // These take a `position` of another connection, whose times plus `time_shift` are the buffer's.
  // Returns the index of its picture.
  [[nodiscard]] std::optional<std::uint64_t> find_picture(const pb::StreamPosition& position,
                                                          std::int64_t time_shift) const;
  // Returns the time of its audio packet minus that of the buffer's nearest equal packet.
  [[nodiscard]] std::optional<std::int64_t> find_audio_drift(const pb::StreamPosition& position,
                                                             std::int64_t time_shift) const;
  // Returns whether its audio packet equals the buffer's, or nothing if either has none that early
  // or late.
  [[nodiscard]] std::optional<bool> compare_audio(const pb::StreamPosition& position,
                                                  std::int64_t time_shift) const;

  // Returns the times of the pictures with `digest`, newest first.
  [[nodiscard]] std::vector<std::int64_t> list_picture_times(std::uint64_t digest,
                                                             std::size_t max_count) const;
  // Returns the index of the first frame with a frame_time above `time`, or the end index.
  [[nodiscard]] std::uint64_t find_frame_after(std::int64_t time) const;
  // Returns the index of the first frame that arrived at or after `time`, or the end index.
  [[nodiscard]] std::uint64_t find_arrival(MonotonicTime time) const;
  // These search from `index`, which the first includes.
  [[nodiscard]] std::optional<std::uint64_t> find_next_keyframe(std::uint64_t index) const;
  [[nodiscard]] std::optional<std::uint64_t> find_previous_keyframe(std::uint64_t index) const;

  // Returns the signals of the frames before `index` that another publisher may not have delivered,
  // as if the frame at `index` carried them. CueStep ignores those that it has.
  [[nodiscard]] google::protobuf::RepeatedPtrField<pb::InputSignal> list_earlier_signals(
      std::uint64_t index) const;

 private:
  struct AudioDigest {
    std::int64_t end_time = 0;
    std::uint32_t digest = 0;
  };

  std::deque<Frame> frames_;
  std::set<std::uint64_t> keyframe_indexes_;  // A session can begin with these frames.
  std::set<std::tuple<std::uint64_t, std::int64_t, std::uint64_t>>
      pictures_;  // Digest, time, index.
  std::deque<AudioDigest> audio_digests_;
  std::uint64_t begin_index_ = 0;
  std::size_t byte_count_ = 0;
  pb::StreamPosition position_;
};

}  // namespace vmesh::ingest
