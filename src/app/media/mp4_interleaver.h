#pragma once

extern "C" {
#include <libavformat/avformat.h>
}

#include <deque>
#include <map>

#include "core/time.h"
#include "media/libav.h"
#include "media/stream_input.h"

namespace vmesh::media {

// Orders the packets of an MP4 input by decoding time. A fragment stores seconds of video and then
// their audio, and libavformat returns them in that order if it cannot seek.
class Mp4Interleaver {
 public:
  // The arguments must outlive the object. `input` is null for a regular file.
  Mp4Interleaver(const AVFormatContext& context, const StreamInput* input);

  // `packet` is of a selected stream. All packets have the same time base.
  void add_packet(Packet packet);
  // Returns null if there is no packet, or if an earlier one may follow. May block for 5 s.
  [[nodiscard]] Packet pop_packet(bool is_finished);

 private:
  struct Entry {
    Packet packet;
    MonotonicTime arrival_time;
  };
  struct Track {
    std::deque<Entry> entries;
    std::int64_t position = -1;         // Of the last packet in the input.
    std::int64_t dts = AV_NOPTS_VALUE;  // Of that packet.
    bool is_paused = false;             // It has had no packet since a wait for it timed out.
  };

  // `track` has no entry, and the other one starts with `next`.
  [[nodiscard]] bool awaits_packet(AVStream& stream, Track& track, const Entry& next);

  const AVFormatContext& context_;
  const StreamInput* input_;
  std::map<int, Track> tracks_;  // By stream index.
  std::size_t byte_count_ = 0;
  bool is_idle_ = false;  // The input had no data after the last packet.
};

}  // namespace vmesh::media
