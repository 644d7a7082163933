#pragma once

#include <optional>

#include "media/video_decoder.h"
#include "media/video_encoder.h"
#include "media/video_scaler.h"

namespace vmesh::media {

// Answers the requests of one rendition. The timestamps of the packets, not the decoder, decide the
// output: each packet yields exactly one picture. A picture that the decoder does not deliver
// repeats the previous one, and so does the start of a segment in a pause.
class VideoTranscoder {
 public:
  // Throws Error if scaling or encoding fails.
  [[nodiscard]] pb::TranscodeResponse handle_request(pb::TranscodeRequest request);

 private:
  void add_packet(const pb::VideoPacket& packet);
  void open_decoder();
  void encode_due_pictures();
  // Encodes the pending times before `end_time`.
  void flush_pictures(std::int64_t end_time);
  void force_output(std::int64_t time);
  Picture draw_picture(std::int64_t time);
  void encode_next_picture();
  void encode_canvas(std::int64_t time, std::string_view captions);
  [[nodiscard]] bool is_needed(std::int64_t time) const;

  pb::TranscodeRequest request_;
  pb::TranscodeResponse response_;
  pb::TranscodeState state_;
  std::optional<VideoDecoder> decoder_;
  Pictures pictures_;  // Decoded and not yet drawn.
  // Set while pictures_ may have pictures that follow those of packets yet to come.
  bool is_output_early_ = false;
  std::optional<std::int64_t> canvas_time_;
  std::optional<VideoScaler> scaler_;
  std::optional<VideoEncoder> encoder_;
};

// Answers requests on standard input, a socket, until it closes.
void run_transcode_worker();

}  // namespace vmesh::media
