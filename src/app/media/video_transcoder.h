#pragma once

#include <deque>
#include <optional>

#include "media/video_decoder.h"
#include "media/video_encoder.h"
#include "media/video_scaler.h"

namespace vmesh::media {

// Answers the requests of one rendition. The timestamps of the packets, not the decoder, decide the
// output: each packet yields exactly one picture, in its own segment. A picture that the decoder
// does not deliver repeats the previous one.
class VideoTranscoder {
 public:
  // Throws Error if scaling or encoding fails.
  [[nodiscard]] pb::TranscodeResponse handle_request(pb::TranscodeRequest request);

 private:
  void add_packet(const pb::VideoPacket& packet);
  void open_decoder();
  void flush_pictures();
  void encode_decoded_pictures();
  void encode_next_picture(const AVFrame* picture);
  [[nodiscard]] bool is_pending(std::int64_t time) const;

  pb::TranscodeRequest request_;
  pb::TranscodeResponse response_;
  pb::TranscodeState state_;
  std::optional<VideoDecoder> decoder_;
  std::deque<Picture> pictures_;  // Decoded and not yet encoded.
  std::optional<VideoScaler> scaler_;
  std::optional<VideoEncoder> encoder_;
};

// Answers requests on standard input, a socket, until it closes.
void run_transcode_worker();

}  // namespace vmesh::media
