#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <utility>

#include "media/libav.h"
#include "proto/media.pb.h"

namespace vmesh::media {

// Decodes H.264 with libavcodec. Bad input yields no picture and sets the error text. A packet that
// takes more than 1 s of CPU time terminates the process with SIGPROF.
class VideoDecoder {
 public:
  // Each further thread delays the output by one packet.
  VideoDecoder(std::string configuration, int thread_count);

  // Each appends to `pictures`, in presentation order. Their `pts` is dts + composition_offset.
  // With `references_only`, a picture that no other one refers to is not decoded. A keyframe
  // discards the delayed pictures.
  void decode(const pb::VideoPacket& packet, bool references_only, std::deque<Picture>& pictures);
  // Pushes out at most one delayed picture. Unlike draining, this keeps the reference pictures.
  void advance_output(std::deque<Picture>& pictures);

  [[nodiscard]] const std::string& get_configuration() const { return configuration_; }
  [[nodiscard]] int get_thread_count() const { return thread_count_; }
  [[nodiscard]] std::string take_error() { return std::exchange(error_, {}); }

 private:
  void send_packet(std::string_view data, std::int64_t time, std::deque<Picture>& pictures);
  void record_error(std::string_view operation, int status);

  std::string configuration_;
  int thread_count_;
  CodecContext context_;
  std::string error_;
};

}  // namespace vmesh::media
