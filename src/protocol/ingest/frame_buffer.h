#pragma once

#include <deque>
#include <optional>
#include <string>

#include "core/time.h"
#include "proto/log.pb.h"

namespace vmesh::ingest {

// A publisher's recent frames, by its frame index.
class FrameBuffer {
 public:
  static constexpr std::size_t kMaxByteCount = 48 << 20;

  struct Frame {
    std::string payload;
    pb::StreamPosition position;  // After the frame.
    bool is_keyframe = false;     // A session can begin with it.
    MonotonicTime arrival_time;
    std::int64_t unix_time_ms = 0;
  };

  // Throws Error("bad_message").
  void add_frame(std::string payload, MonotonicTime now, std::int64_t unix_time_ms);
  void discard_frames(std::uint64_t end_index);
  // Discards the frames that are older than `max_age`, or than `min_age` while the buffer is full.
  void discard_old_frames(MonotonicTime now, Duration min_age, Duration max_age);

  // The client must then wait.
  [[nodiscard]] bool is_full() const { return byte_count_ >= kMaxByteCount; }
  [[nodiscard]] std::uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const { return begin_index_ + frames_.size(); }
  [[nodiscard]] const Frame& get_frame(std::uint64_t index) const {
    return frames_.at(index - begin_index_);
  }

  // Returns the index of the picture at `position`. Of equal pictures, it prefers the one with the
  // same time, and then the one that arrived nearest to `time`.
  [[nodiscard]] std::optional<std::uint64_t> find_picture(const pb::StreamPosition& position,
                                                          MonotonicTime time) const;
  // Returns the index of the first frame that arrived at or after `time`, or the end index.
  [[nodiscard]] std::uint64_t find_arrival(MonotonicTime time) const;
  // These search from `index`, which the first includes.
  [[nodiscard]] std::optional<std::uint64_t> find_next_keyframe(std::uint64_t index) const;
  [[nodiscard]] std::optional<std::uint64_t> find_previous_keyframe(std::uint64_t index) const;

 private:
  std::deque<Frame> frames_;
  std::uint64_t begin_index_ = 0;
  std::size_t byte_count_ = 0;
  pb::StreamPosition position_;
};

}  // namespace vmesh::ingest
