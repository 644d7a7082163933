#include "transcode/encoder_capacity.h"

#include <algorithm>

namespace vmesh::transcode {
namespace {

// An encoder is starved if it has been lagging for this long, which also measures the capacity.
constexpr Duration kStarvationTime = 750ms;
// After this long, the node again keeps any load within its configured capacity.
constexpr Duration kMeasurementLifetime = 6s;
// Until this long after a starvation, it adds load only as far as its encoders have sped up.
constexpr Duration kProbationTime = 60s;
constexpr Duration kSpeedWindow = 2s;  // One segment.

}  // namespace

bool EncoderCapacity::add_sample(const Transcoders& transcoders, double load) {
  const MonotonicTime now = context_.get_time();
  std::map<LogId, Sample> samples;
  bool is_lagging = false;
  max_backlog_ = {};
  for (const auto& [log_id, transcoder] : transcoders) {
    const Primary* primary = transcoder.find_primary();
    if (primary == nullptr) continue;
    const Sample& sample = samples[log_id] = {
        primary->get_writer().get_epoch(), {primary->get_encoded_cost(), primary->get_run_time()}};
    const auto previous = samples_.find(log_id);
    if (previous == samples_.end() || previous->second.epoch != sample.epoch) continue;
    const Duration cost = sample.work.cost - previous->second.work.cost;
    total_work_.cost += cost;
    total_work_.run_time += sample.work.run_time - previous->second.work.run_time;
    if (!primary->is_waiting_for_encoder() ||
        !primary->get_move_policy().is_lagging(kStarvationTime)) {
      continue;
    }
    // A hung encoder says nothing about the CPU. Pausing it would exempt it from progress_timeout.
    if (cost == Duration::zero()) continue;
    max_backlog_ = std::max(max_backlog_, primary->get_backlog());
    is_lagging = true;
  }
  samples_ = std::move(samples);
  work_history_.emplace_back(now, total_work_);
  while (work_history_.size() > 2 && now - work_history_[1].first >= kSpeedWindow) {
    work_history_.pop_front();
  }
  if (!is_lagging) return false;
  const double cores = kMeasuredUtilization * get_rate(&Work::cost, kStarvationTime);
  // A broadcaster that sends faster than real time also builds a backlog, at no loss of capacity.
  if (cores >= load) return false;
  measured_cores_ = cores;
  starvation_time_ = now;
  starvation_end_time_ = now + kMeasurementLifetime;
  const double thread_cores = std::min(1.0, context_.get_settings().self.cores());
  were_encoders_idle_ =
      get_rate(&Work::run_time, kStarvationTime) < kMeasuredUtilization * thread_cores;
  return true;
}

void EncoderCapacity::discount_starvation() {
  starvation_end_time_ = std::min(starvation_end_time_, starvation_time_ + kSpeedWindow);
}

double EncoderCapacity::get_cores() const {
  const double configured_cores = context_.get_settings().self.cores();
  return is_starved() ? std::min(configured_cores, measured_cores_) : configured_cores;
}

double EncoderCapacity::get_admission_limit() const {
  if (context_.get_time() - starvation_time_ >= kProbationTime) return get_cores();
  const double busy_cores = get_rate(&Work::run_time, kSpeedWindow);
  if (busy_cores == 0) return get_cores();  // No job shows a shortage.
  const double speed = get_rate(&Work::cost, kSpeedWindow) / busy_cores;
  const double cores = kMeasuredUtilization * speed * context_.get_settings().self.cores();
  return std::min(get_cores(), std::max(measured_cores_, cores));
}

double EncoderCapacity::get_rate(Duration Work::*field, Duration duration) const {
  const MonotonicTime end_time = work_history_.back().first;
  auto start = work_history_.rbegin();
  while (start + 1 != work_history_.rend() && end_time - start->first < duration) ++start;
  return to_seconds(total_work_.*field - start->second.*field) /
         to_seconds(end_time - start->first);
}

}  // namespace vmesh::transcode
