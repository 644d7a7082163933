#pragma once

#include <cstdint>

#include "runtime/context.h"

namespace vmesh::transcode {

// What a primary knows about its channel's frame log, also while it reads no frames.
class InputTracker {
 public:
  // `fps` is 0 if it is unknown.
  InputTracker(const Context& context, std::uint32_t fps);

  // The frames that this commit adds arrived at the ingest node over at most `batch_duration`.
  void observe_commit(LogIndex commit_index, Duration batch_duration);
  void observe_record(const pb::Record& record);
  // `picture_rate` is 0 without video.
  void observe_picture_rate(std::uint32_t picture_rate);

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] std::uint32_t get_fps() const { return fps_; }
  [[nodiscard]] bool has_video() const { return has_video_; }
  // True if the last record that was read ends an H.264 session for good.
  [[nodiscard]] bool has_media_session_ended() const { return has_media_session_ended_; }
  // True if a frame was committed recently.
  [[nodiscard]] bool is_on_air() const;
  // Media time of the committed frames after the record `input_index`.
  [[nodiscard]] Duration get_backlog(LogIndex input_index) const;
  // The same, if the frames of the last batch had arrived one by one from its commit on. Unlike the
  // backlog, this does not jump with each batch.
  [[nodiscard]] Duration get_lag(LogIndex input_index) const;

 private:
  const Context& context_;
  std::uint32_t fps_;
  bool has_video_ = true;
  bool has_media_session_ended_ = false;
  LogIndex commit_index_ = 0;
  MonotonicTime commit_time_ = kDistantPast;
  Duration batch_duration_{};  // Of the last commit.
};

}  // namespace vmesh::transcode
