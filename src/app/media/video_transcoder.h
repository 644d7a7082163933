#pragma once

#include <optional>

#include "media/shared_decoder.h"
#include "media/video_encoder.h"
#include "media/video_scaler.h"

namespace vmesh::media {

// Answers the requests of one rendition. The timestamps of the packets, not the decoder, decide the
// output: each packet yields exactly one picture. A picture that the decoder does not deliver
// repeats the previous one, and so does the start of a segment in a pause.
class VideoTranscoder {
 public:
  // `size` is that of the first request.
  VideoTranscoder(DecoderCache& cache, Size size) : decoder_(cache, size), scaler_(size) {}

  // Throws DecoderUnavailable, or Error if scaling or encoding fails. The object is then unusable.
  [[nodiscard]] pb::TranscodeResponse handle_request(pb::TranscodeRequest request);

 private:
  void add_packet(const pb::VideoPacket& packet);
  void open_decoder();
  void encode_due_pictures();
  // Encodes the pending times before `end_time`.
  void flush_pictures(std::int64_t end_time);
  void force_output(std::int64_t time);
  std::shared_ptr<SharedPicture> draw_picture(std::int64_t time);
  void encode_next_picture();
  void encode_canvas(std::int64_t time, std::string_view captions);
  [[nodiscard]] bool is_needed(std::int64_t time) const;

  pb::TranscodeRequest request_;
  pb::TranscodeResponse response_;
  pb::TranscodeState state_;
  SharedDecoder decoder_;
  bool follows_replay_ = false;  // The previous request was a replay.
  SharedPictures pictures_;      // Decoded and not yet drawn.
  // Set while pictures_ may have pictures that follow those of packets yet to come.
  bool is_output_early_ = false;
  std::optional<std::int64_t> canvas_time_;
  VideoScaler scaler_;
  std::optional<VideoEncoder> encoder_;
};

}  // namespace vmesh::media
