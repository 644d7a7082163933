#pragma once

extern "C" {
#include <libavformat/avio.h>
}

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>

#include "media/pes_tracker.h"
#include "source/section_reader.h"

namespace vmesh::media {

// The length before each payload from the SRT gateway, in host order. 0 stands for lost payloads.
using PayloadSize = std::uint16_t;

// A descriptor as a sequential input of libavformat. libavformat keeps the last two pictures of
// MPEG-TS until it sees further ones, or the end of the input. This input therefore also signals
// an end when the video pauses. It ends for good at a table that replaces a stream, whose new
// codec libavformat would ignore.
class StreamInput {
 public:
  // With `is_srt`, `descriptor` has the gateway's payloads, and the input ends at the next loss.
  // `prefix` precedes its data.
  StreamInput(int descriptor, bool is_srt, std::string prefix);
  ~StreamInput();
  StreamInput(const StreamInput&) = delete;
  StreamInput& operator=(const StreamInput&) = delete;

  [[nodiscard]] AVIOContext* get_context() const { return context_; }
  // True once the reader has reached the loss. What it has buffered is then incomplete.
  [[nodiscard]] bool has_reached_loss() const { return has_reached_loss_; }
  // True once the input has ended, if its last picture had no padding.
  [[nodiscard]] bool may_be_truncated() const {
    return has_ended_ && tracker_.has_incomplete_picture();
  }
  // The AVERROR value of a failed read, which ends the input, or else 0.
  [[nodiscard]] int get_status() const { return status_; }
  // Call at the end of this input. Returns the prefix of the next one, if the stream continues.
  [[nodiscard]] std::optional<std::string> take_remainder();
  // Call after AVERROR_EOF. Returns true if that was only a pause.
  [[nodiscard]] bool resume_reading();
  // Returns false if no unread data exists or arrives within 100 ms.
  [[nodiscard]] bool wait_for_data() const;
  // Returns true, once, if a splice precedes the picture at byte `position`.
  [[nodiscard]] bool take_splice(std::int64_t position);
  [[nodiscard]] source::SectionReader& get_sections() { return sections_; }

 private:
  int read_data(std::span<std::uint8_t> output);
  // Returns fewer than `min_size` bytes only at the end of the input.
  [[nodiscard]] std::string read_bytes(std::size_t min_size, std::size_t max_size);
  // Returns false at the end of the input, or at a loss.
  [[nodiscard]] bool receive_data();
  // Moves complete packets from received_ to ready_, up to a pause of the video.
  void scan_packets();
  void begin_pause();

  int descriptor_;
  bool is_srt_;
  AVIOContext* context_;
  std::string received_;
  std::string ready_;
  std::size_t total_size_ = 0;  // That libavformat has read.
  PesTracker tracker_;
  source::SectionReader sections_;
  std::deque<std::int64_t> splice_positions_;
  bool is_transport_stream_ = true;  // Until a packet lacks its sync byte.
  int status_ = 0;
  bool has_ended_ = false;
  bool is_paused_ = false;
  bool has_reached_loss_ = false;
  bool has_reached_table_ = false;  // It is at the front of received_.
};

}  // namespace vmesh::media
