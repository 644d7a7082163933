#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "media/libav.h"
#include "proto/media.pb.h"

namespace vmesh::media {

// By presentation time, which is the packet's dts + composition_offset.
using Pictures = std::map<std::int64_t, Picture>;

// Decodes H.264 with libavcodec. Bad input yields no picture and sets the error text. A packet that
// takes more than 1 s of CPU time terminates the process with SIGPROF.
class VideoDecoder {
 public:
  // Each further thread delays the output by one packet.
  // `is_replay` says that an earlier decoder has shown the stream to be recovered. This one then
  // does not wait for recovery_frame_cnt, which x264 overstates in a stream with B-frames.
  VideoDecoder(std::string configuration, int thread_count, bool is_replay);

  // Each adds to `pictures`. With `references_only`, a picture that no other one refers to is not
  // decoded. A keyframe discards the delayed pictures.
  void decode(const pb::VideoPacket& packet, bool references_only, Pictures& pictures);
  // Pushes out at most one delayed picture. Unlike draining, this keeps the reference pictures.
  void advance_output(Pictures& pictures);

  // The process's clock, which alone counts a decoder's threads, also counts other renditions. A
  // decoder with threads therefore gets 1 s for each.
  void set_rendition_count(std::size_t rendition_count) { rendition_count_ = rendition_count; }

  [[nodiscard]] const std::string& get_configuration() const { return configuration_; }
  [[nodiscard]] const AVCodecContext& get_context() const { return *context_; }
  [[nodiscard]] int get_thread_count() const { return thread_count_; }
  [[nodiscard]] std::string take_error() { return std::exchange(error_, {}); }

 private:
  void send_packet(std::string_view data, std::int64_t time, bool is_keyframe, Pictures& pictures);
  void record_error(std::string_view operation, int status);

  std::string configuration_;
  int thread_count_;
  std::size_t rendition_count_ = 1;
  CodecContext context_;
  std::string error_;
};

}  // namespace vmesh::media
