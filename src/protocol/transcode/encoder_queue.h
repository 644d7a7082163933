#pragma once

#include <deque>
#include <vector>

#include "runtime/context.h"
#include "transcode/encoder_job.h"

namespace vmesh::transcode {

// One primary's encoder and its unanswered jobs. Jobs go to the host in batches, so that a batch
// wakes the encoder once, and its results wake the protocol thread once.
class EncoderQueue {
 public:
  explicit EncoderQueue(Context& context) : context_(context) {}

  void start_encoder(codec::EncoderParameters parameters);
  // Also discards the jobs.
  void stop_encoder();

  // False while the encoder has a whole batch and the start of the next.
  [[nodiscard]] bool accepts_job(std::uint32_t fps) const;
  // The job waits for submit_batch, unless it ends a chunk. One that runs the encoder requires one.
  void add_job(Job job);
  void submit_batch();
  // Removes the oldest job, which has been answered or does not run the encoder.
  [[nodiscard]] PendingJob pop_job();

  [[nodiscard]] EncoderId get_encoder_id() const { return encoder_id_; }  // 0 without an encoder.
  [[nodiscard]] const std::deque<PendingJob>& get_jobs() const { return jobs_; }
  // True if the encoder is working on the chunk that ends with the record `input_index`.
  [[nodiscard]] bool is_encoding_chunk(LogIndex input_index) const;
  // The time with unanswered jobs in the encoder's current segment, over the media time of the
  // answered ones.
  [[nodiscard]] double get_utilization(std::uint32_t fps) const;

 private:
  Context& context_;
  EncoderId encoder_id_ = 0;
  std::deque<PendingJob> jobs_;
  std::size_t payload_size_ = 0;          // Of jobs_.
  std::vector<codec::EncoderJob> batch_;  // The newest jobs, which the host does not have yet.
  Duration busy_duration_{};              // In the current segment, up to busy_time_.
  MonotonicTime busy_time_;
  std::uint32_t answered_frame_count_ = 0;  // In the current segment.
};

}  // namespace vmesh::transcode
