#pragma once

#include <string>
#include <string_view>

#include "media/libav.h"
#include "proto/transcode.pb.h"

struct x264_t;

namespace vmesh::media {

// Encodes one closed GOP with x264: an IDR picture, then P-pictures, without delay. All that the
// next GOP's encoder needs is in the TranscodeState. Encoders with the same size, bitrate and
// PictureFormat have the same parameter sets, so their output can follow one initialization
// segment.
class VideoEncoder {
 public:
  // Requires state.format. An `accelerated` encoder has more slice threads than real time needs.
  // Throws Error("encoder_failed").
  VideoEncoder(int width, int height, std::uint64_t bitrate_bps, bool accelerated,
               pb::TranscodeState& state);
  ~VideoEncoder();
  VideoEncoder(const VideoEncoder&) = delete;
  VideoEncoder& operator=(const VideoEncoder&) = delete;

  [[nodiscard]] bool is_accelerated() const { return accelerated_; }
  // Returns the avcC record.
  [[nodiscard]] std::string create_configuration();
  // `time` is above state.last_time. `captions` is A/53 cc_data, and may be empty. Throws
  // Error("encoder_failed").
  [[nodiscard]] pb::VideoPacket encode(const AVFrame& picture, std::int64_t time,
                                       std::string_view captions, pb::TranscodeState& state);
  // Steers the next segment's rate factor towards the bitrate.
  static void finish_segment(std::uint64_t bitrate_bps, std::uint32_t frame_duration,
                             pb::TranscodeState& state);

 private:
  [[nodiscard]] double get_refill_bits() const;  // What a frame adds to the VBV buffer.
  void set_frame_interval(std::int64_t interval, const pb::PictureFormat& format);

  x264_t* encoder_ = nullptr;
  bool accelerated_;
  double refill_bits_per_tick_;
  std::int64_t frame_interval_;
};

}  // namespace vmesh::media
