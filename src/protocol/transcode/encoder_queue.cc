#include "transcode/encoder_queue.h"

#include <algorithm>
#include <utility>

namespace vmesh::transcode {
namespace {

// The encoder works on these while its results are on their way.
constexpr std::size_t kLookaheadJobCount = 3;
constexpr std::size_t kMaxJobCount = 64;
constexpr std::size_t kMaxPayloadSize = 8 << 20;

bool ends_chunk(const PendingJob& job) {
  return job.ends_batch || job.segment_duration_us || job.part_duration_us;
}

}  // namespace

void EncoderQueue::start_encoder(codec::EncoderParameters parameters) {
  encoder_id_ = context_.generate_token();
  context_.emit(StartEncoder{encoder_id_, std::move(parameters)});
}

void EncoderQueue::stop_encoder() {
  if (encoder_id_ != 0) context_.emit(StopEncoder{std::exchange(encoder_id_, 0)});
  jobs_.clear();
  batch_.clear();
  payload_size_ = 0;
  busy_duration_ = {};
  answered_frame_count_ = 0;
}

bool EncoderQueue::accepts_job(std::uint32_t fps) const {
  if (jobs_.size() < kLookaheadJobCount) return true;
  if (jobs_.size() >= kMaxJobCount || payload_size_ >= kMaxPayloadSize) return false;
  // Results wait for the protocol thread, so the encoder needs further jobs for that time.
  const Duration delay = context_.get_link(context_.get_node_id()).processing_delay;
  return (jobs_.size() - kLookaheadJobCount) * Duration(1s) <
         fps * std::max(context_.get_settings().chunk_duration, 2 * delay);
}

void EncoderQueue::add_job(Job job) {
  if (jobs_.empty()) busy_time_ = context_.get_time();
  // The run time of a batch then counts either as a replay or as work.
  if (!jobs_.empty() && jobs_.back().is_replay != job.pending.is_replay) submit_batch();
  const bool is_last = ends_chunk(job.pending);
  if (job.pending.runs_encoder) batch_.push_back(std::move(job.input));
  payload_size_ += job.pending.payload_size;
  jobs_.push_back(std::move(job.pending));
  if (is_last) submit_batch();
}

void EncoderQueue::submit_batch() {
  if (!batch_.empty()) context_.emit(RunEncoder{encoder_id_, std::exchange(batch_, {})});
}

PendingJob EncoderQueue::pop_job() {
  PendingJob job = std::move(jobs_.front());
  jobs_.pop_front();
  payload_size_ -= job.payload_size;
  busy_duration_ += context_.get_time() - std::exchange(busy_time_, context_.get_time());
  if (job.has_frame) ++answered_frame_count_;
  if (job.segment_duration_us || job.is_replay) {
    busy_duration_ = {};
    answered_frame_count_ = 0;
  }
  return job;
}

bool EncoderQueue::is_encoding_chunk(LogIndex input_index) const {
  const auto last_job = std::ranges::find_if(jobs_, ends_chunk);
  return last_job != jobs_.end() && last_job->checkpoint.input_index() == input_index;
}

double EncoderQueue::get_utilization(std::uint32_t fps) const {
  const Duration wait = jobs_.empty() ? Duration::zero() : context_.get_time() - busy_time_;
  return to_seconds(busy_duration_ + wait) * fps / std::max(answered_frame_count_, 1U);
}

}  // namespace vmesh::transcode
