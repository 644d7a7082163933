#pragma once

// Runs ffmpeg's output through the demultiplexer, the segmenter and a rendition's encoder, without
// a cluster, and decodes the result with ffmpeg.

#include <string>
#include <vector>

#include "encoding/h264_encoder.h"
#include "proto/log.pb.h"
#include "support/temporary_directory.h"

namespace vmesh::test {

inline constexpr int kWidth = 128;  // Of the transcoded rendition.
inline constexpr int kHeight = 72;
inline const codec::EncoderParameters kSource;
inline const codec::EncoderParameters kTranscoded{
    .bitrate_bps = 3'000'000, .width = kWidth, .height = kHeight};

struct Segment {
  pb::SegmentMedia media;
  std::string body;
  double duration_s = 0;
  std::uint64_t discontinuity_sequence = 0;
  bool is_final = true;  // False for a part before the last one of its segment.
};
using Segments = std::vector<Segment>;

struct Picture {
  double time_s = 0;
  std::string pixels;  // YUV 4:2:0.
};
using Pictures = std::vector<Picture>;

// Encodes a frame log one record at a time, as a primary does.
class Rendition {
 public:
  Rendition(const std::vector<pb::Record>& records, codec::EncoderParameters parameters,
            bool has_parts, std::shared_ptr<codec::TranscodeWorker> worker);

  [[nodiscard]] bool has_finished() const { return index_ == records_.size(); }
  // Returns false if the encoder needed a replay, which it then got instead. Appends the encoder's
  // warning to `warnings`, or throws it if that is null.
  bool encode_record(std::string* warnings = nullptr);
  // A new encoder continues after the last encoded record.
  void take_over();
  [[nodiscard]] const Segments& get_segments() const { return segments_; }

 private:
  const std::vector<pb::Record>& records_;
  codec::EncoderParameters parameters_;
  bool has_parts_;
  std::shared_ptr<codec::TranscodeWorker> worker_;
  std::unique_ptr<codec::Encoder> encoder_;
  std::size_t index_ = 0;  // Of the last encoded record.
  pb::Checkpoint checkpoint_;
  Sequence sequence_ = 0;
  Segments segments_;
  std::string payload_;
  std::string trailing_payload_;
  bool has_frames_ = false;
};

// Commands run in a temporary directory. Methods throw std::runtime_error if one fails.
class Pipeline {
 public:
  // Returns the standard output. Any output on standard error is a failure.
  std::string run_command(const std::string& command) const;
  std::string run_ffmpeg(const std::string& arguments) const;
  void write_input(const std::string& name, std::string_view bytes) const;

  // Returns the frames of the file `name`.
  [[nodiscard]] std::vector<pb::MediaFrame> demux_file(const std::string& name) const;
  // Returns the frames in the standard output of `command`. `options` are the demultiplexer's.
  [[nodiscard]] std::vector<pb::MediaFrame> demux_output(const std::string& command,
                                                         const std::string& options) const;
  void publish_session(const std::vector<pb::MediaFrame>& frames);
  // All renditions of a pipeline share one worker.
  [[nodiscard]] codec::TranscodeWorker& get_worker() const { return *worker_; }
  [[nodiscard]] Rendition start_rendition(const codec::EncoderParameters& parameters,
                                          bool has_parts = false) const {
    return {records_, parameters, has_parts, worker_};
  }
  // A new encoder takes over after every `takeover_interval` records, unless that is 0. With
  // `has_parts`, the result has one entry for each part.
  [[nodiscard]] Segments encode_rendition(const codec::EncoderParameters& parameters,
                                          std::size_t takeover_interval = 0,
                                          bool has_parts = false) const;

  // Writes `segments`, which have one configuration, to the file `name`, and returns that name.
  std::string write_segments(const Segments& segments, const std::string& name = "out.mp4") const;
  // Times are relative to the first picture.
  [[nodiscard]] Pictures decode_pictures(const std::string& name,
                                         const std::string& filter = "null") const;
  // Returns mono samples at 48 kHz. The first is at the time of the first picture, and a gap in
  // the timestamps is silent.
  [[nodiscard]] std::vector<std::int16_t> decode_sound(const std::string& name) const;
  // Returns ffprobe's values of `entries`, one line for each stream, frame or packet.
  [[nodiscard]] std::string probe_file(const std::string& name, const std::string& streams,
                                       const std::string& entries) const;

 private:
  [[nodiscard]] std::string read_file(const std::string& name) const;

  TemporaryDirectory directory_;
  std::vector<pb::Record> records_;  // The frame log. A record's index is its position plus 1.
  pb::Record session_record_;
  std::shared_ptr<codec::TranscodeWorker> worker_ = std::make_shared<codec::TranscodeWorker>();
};

// Returns the peak signal-to-noise ratio in dB, at most 100.
[[nodiscard]] double compute_psnr(const Picture& first, const Picture& second);

}  // namespace vmesh::test
