#pragma once

extern "C" {
#include <libavformat/avformat.h>
}

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "media/libav.h"
#include "source/h264_reader.h"

namespace vmesh::media {

// Derives the timestamps that the container of an H.264 stream does not store. Presentation times,
// which raw H.264, AVI and some pictures of MPEG-TS lack, follow from the picture order counts.
// Decoding times, which Matroska lacks, are the sorted presentation times. All times are 90 kHz
// ticks.
class TimestampGenerator {
 public:
  TimestampGenerator(const AVInputFormat& format, const AVCodecParameters& codec);

  // Returns the packets whose times are now known, in decoding order. Throws H264Reader's errors.
  [[nodiscard]] std::vector<Packet> add_packet(Packet packet);
  // Returns the remaining packets.
  [[nodiscard]] std::vector<Packet> flush_packets();

 private:
  // Spaces untimed_packets_ evenly before `next_dts`, which may be AV_NOPTS_VALUE.
  [[nodiscard]] std::vector<Packet> release_untimed_packets(std::int64_t next_dts);
  [[nodiscard]] std::vector<Packet> assign_times(Packet packet);
  // Returns true for an IDR picture.
  bool read_keyframe(const AVPacket& packet);
  // Updates parser_, and doubles the reorder depth at a field picture.
  void parse_picture(const AVPacket& packet);
  void read_picture_order(AVPacket& packet, bool is_idr);
  [[nodiscard]] std::vector<Packet> release_packets(std::size_t max_unordered_count);
  void derive_dts(AVPacket& packet);

  bool lacks_pts_ = false;
  bool lacks_dts_;
  bool is_raw_;
  bool is_sparse_;  // MPEG-TS or MPEG-PS, where a picture has both timestamps or neither.
  source::H264Reader reader_;
  CodecContext context_;
  std::unique_ptr<AVCodecParserContext, LibavDeleter> parser_;
  std::size_t reorder_depth_ = 0;  // In packets.
  std::size_t frame_reorder_depth_ = 0;
  std::deque<Packet> packets_;

  using Order =
      std::pair<std::uint64_t, int>;  // The number of resets, and the picture order count.
  // Each packet with its container's presentation time. Only one without that is still in packets_.
  std::multimap<Order, std::pair<AVPacket*, std::int64_t>> unordered_packets_;
  Order last_order_{};  // Of the last picture that got a time.
  std::uint64_t order_reset_count_ = 1;
  std::deque<std::int64_t> unassigned_times_;
  std::int64_t next_time_ = 0;
  std::int64_t presentation_delay_ = 0;
  bool has_time_ = false;  // A sparse stream has had a timestamp.
  // Packets of a sparse stream without a frame rate, which wait for the next timestamp.
  std::vector<Packet> untimed_packets_;
  std::int64_t last_time_ = 0;          // The decoding time of the packet before them.
  std::int64_t measured_duration_ = 0;  // Of a packet between the last two timestamps, or 0.

  std::multiset<std::int64_t> future_dts_;
  std::optional<std::int64_t> last_dts_;
};

}  // namespace vmesh::media
