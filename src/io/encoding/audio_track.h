#pragma once

#include "codec/encoder.h"
#include "proto/transcode.pb.h"

namespace vmesh::codec {

// Adds one job's audio to the fragment in progress. Silence fills the input's gaps, and replaces a
// track that it lacks: a player stalls at a hole in either track.
class AudioTrack {
 public:
  // The arguments must outlive the object. Samples are appended to `payload`.
  AudioTrack(const pb::MediaState& media, pb::H264State& state, std::string& payload);

  [[nodiscard]] const pb::AudioConfig& get_config() const { return config_; }
  void add_frame(const pb::MediaFrame& frame);
  void finish_fragment();

 private:
  [[nodiscard]] std::int64_t to_samples(std::int64_t ticks) const;
  [[nodiscard]] std::optional<std::int64_t> find_end_time() const;
  void add_silence(std::int64_t end_time);
  void add_packet(std::int64_t time, const std::string& data, std::uint32_t sample_count);

  const pb::MediaState& media_;
  pb::H264State& state_;
  std::string& payload_;
  pb::AudioConfig config_;
};

}  // namespace vmesh::codec
