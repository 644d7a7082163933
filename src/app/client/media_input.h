#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/reorder_tracker.h"
#include "core/error.h"
#include "core/time.h"
#include "encoding/media_process.h"
#include "net/ingest_framing.h"

namespace vmesh::client {

// The frames of a file or pipe, from a `vmesh-media demux` process that starts on first use. Keeps
// each frame until it is released, and stops reading at 256 MiB of them. Not thread-safe.
class MediaInput {
 public:
  // `arguments` follow "demux". `input` becomes the standard input of the process.
  MediaInput(std::vector<std::string> arguments, int input);

  // Reads the available frames without blocking.
  void read_frames();
  // Returns the descriptor that becomes readable when read_frames has work, or -1.
  [[nodiscard]] int get_descriptor() const;

  [[nodiscard]] std::uint64_t get_frame_count() const { return first_index_ + frames_.size(); }
  // Excludes the frames of a group whose B-frames are still to be read.
  [[nodiscard]] std::uint64_t get_grouped_frame_count() const {
    return has_ended_ ? get_frame_count() : reorder_tracker_.get_grouped_count();
  }
  [[nodiscard]] bool starts_group(std::uint64_t index) const {
    return group_starts_.contains(index);
  }
  // Requires a frame that is read and not released.
  [[nodiscard]] const std::string& get_frame(std::uint64_t index) const {
    return frames_.at(index - first_index_);
  }
  // Sums the durations of the frames from `begin_index` up to `end_index`. Requires both frames.
  [[nodiscard]] Duration get_duration(std::uint64_t begin_index, std::uint64_t end_index) const {
    return start_times_.at(end_index - first_index_) - start_times_.at(begin_index - first_index_);
  }
  void release_frames(std::uint64_t end_index);

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // The error that ended the input.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  void handle_message(net::FramedMessage message);

  std::vector<std::string> arguments_;
  int input_;
  std::optional<codec::MediaProcess> process_;
  net::IngestParser parser_;
  std::string buffer_ = std::string(std::size_t{64} << 10, '\0');
  std::deque<std::string> frames_;
  std::deque<Duration> start_times_{Duration::zero()};  // Of frames_, and of the next frame.
  ReorderTracker reorder_tracker_;
  std::set<std::uint64_t> group_starts_;  // Frame indexes from first_index_ on.
  std::uint64_t first_index_ = 0;
  std::size_t retained_size_ = 0;
  bool has_ended_ = false;
  std::optional<Error> error_;
};

}  // namespace vmesh::client
