#include "delivery/queueing_model.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "delivery/serving/playlist.h"
#include "delivery/uplink_settings.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kStep = 25ms;
constexpr Duration kSampleInterval = 250ms;
constexpr std::array kBitratesBps{6e6, 3e6, 1.5e6, 750e3};
constexpr std::array kPreferenceWeights{0.1, 0.4, 0.3, 0.2};
constexpr double kSegmentS = 2;
constexpr std::int64_t kInitialSegmentCount = 3;
constexpr double kSlowFetchS = 1.6;
constexpr double kFastFetchS = 0.67;
constexpr int kStepUpFetchCount = 3;
// CPU seconds.
constexpr double kHandshakeCost = 500e-6;
constexpr double kSegmentCost = 60e-6;
constexpr double kBitCost = 60e-12;

}  // namespace

QueueingModel::QueueingModel(double cores, double uplink_bps, std::uint64_t seed)
    : cores(cores),
      uplink_bps_(uplink_bps),
      random_(seed),
      context_(create_uplink_settings(uplink_bps), seed, MonotonicTime{}) {
  for (int index = 0; index < kCabinetCount; ++index) {
    pb::NodeInfo node;
    node.set_id(fmt::format("n{}", index));
    node.set_cabinet(fmt::format("c{}", index));
    context_.get_directory().update_node(node);
  }
  for (const double bitrate_bps : kBitratesBps) {
    config_.add_renditions()->set_bitrate_bps(static_cast<std::uint64_t>(bitrate_bps));
  }
  manager_.register_ladder(config_);
}

double QueueingModel::compute_capacity(bool is_lowest) const {
  const double bitrate_bps = is_lowest
                                 ? kBitratesBps.back()
                                 : std::inner_product(kBitratesBps.begin(), kBitratesBps.end(),
                                                      kPreferenceWeights.begin(), 0.0);
  return kSegmentS / compute_segment_cost_s(kSegmentS * bitrate_bps);
}

void QueueingModel::add_viewers(double count, Duration ramp_duration) {
  std::discrete_distribution<std::size_t> preference(kPreferenceWeights.begin(),
                                                     kPreferenceWeights.end());
  std::uniform_int_distribution<Duration::rep> delay(0, ramp_duration.count());
  for (int index = 0; index < count; ++index) {
    request_times_.emplace(context_.get_time() + Duration(delay(random_)), viewers_.size());
    const std::size_t preferred_index = preference(random_);
    viewers_.push_back({.preferred_index = preferred_index, .rendition_index = preferred_index});
  }
}

void QueueingModel::lose_cabinet() {
  const std::size_t count = viewers_.size();
  for (std::size_t index = 0; index < count; index += kCabinetCount - 1) {
    Viewer viewer = viewers_[index];
    if (!viewer.is_playing) continue;
    --viewer.next_sequence;
    viewer.buffer_s -= kSegmentS;
    handshakes_.push_back({viewers_.size(), context_.get_time()});
    viewers_.push_back(viewer);
  }
}

void QueueingModel::keep_viewers(double count) {
  for (Viewer& viewer : viewers_) {
    if (viewer.is_playing && --count >= 0) continue;
    viewer.has_left = true;
    viewer.is_playing = false;
  }
  peak_count_ = 0;
}

QueueingModel::Result QueueingModel::run_for(Duration duration) {
  result_ = {};
  for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
    const MonotonicTime now = context_.get_time() + kStep;
    context_.set_time(now);
    while (!request_times_.empty() && request_times_.begin()->first <= now) {
      send_request(request_times_.extract(request_times_.begin()).mapped());
    }
    run_server();
    if (now.time_since_epoch() % kSampleInterval != Duration::zero()) continue;
    play_media();
    const std::size_t withdrawn_count = manager_.get_withdrawn_count(config_);
    sample_.viewer_queue_delay = segments_.empty() ? 0s : now - segments_.front().queue_time;
    manager_.handle_resource_sample(sample_);
    if (manager_.get_withdrawn_count(config_) > withdrawn_count) ++result_.withdrawal_count;
  }
  return result_;
}

int QueueingModel::count_playing() const {
  return static_cast<int>(std::ranges::count_if(
      viewers_, [](const Viewer& viewer) { return viewer.is_playing && viewer.buffer_s > 0; }));
}

double QueueingModel::compute_segment_cost_s(double bits) const {
  return std::max((kSegmentCost + kBitCost * bits) / cores, bits / (0.94 * uplink_bps_));
}

std::int64_t QueueingModel::get_live_sequence() const {
  return context_.get_time().time_since_epoch() / kTargetDuration;
}

void QueueingModel::send_request(std::size_t index) {
  Viewer& viewer = viewers_[index];
  if (viewer.has_left) return;
  const std::size_t top_index = manager_.get_withdrawn_count(config_);
  const bool is_connected = viewer.is_admitted && viewer.rendition_index >= top_index;
  viewer.rendition_index = std::max(viewer.rendition_index, top_index);
  if (!is_connected) {
    handshakes_.push_back({index, context_.get_time()});
  } else if (viewer.next_sequence > get_live_sequence()) {
    request_times_.emplace(MonotonicTime{} + viewer.next_sequence * kTargetDuration, index);
  } else {
    manager_.record_segment_requests(
        config_, kSourceLog + static_cast<LogNumber>(viewer.rendition_index), 1);
    segments_.push_back(
        {index, context_.get_time(), kSegmentS * kBitratesBps.at(viewer.rendition_index)});
  }
}

void QueueingModel::finish_handshake(const Job& job) {
  Viewer& viewer = viewers_[job.viewer_index];
  if (viewer.is_admitted) return send_request(job.viewer_index);
  result_.max_join_delay = std::max(result_.max_join_delay, context_.get_time() - job.queue_time);
  pb::AdmitRequest request;
  request.set_bound(pb::AdmitRequest::BOUND_CAPACITY);
  for (const double bitrate_bps : kBitratesBps) {
    request.add_bitrates_bps(static_cast<std::uint64_t>(bitrate_bps));
  }
  if (manager_.admit_viewer(config_, request, true).admitted()) {
    viewer.is_admitted = true;
    viewer.next_sequence = get_live_sequence() + 1 - kInitialSegmentCount;
    ++sample_.viewer_start_total;
    return send_request(job.viewer_index);
  }
  ++result_.refusal_count;
  request_times_.emplace(context_.get_time() + manager_.schedule_retry_s(true) * 1s,
                         job.viewer_index);
}

void QueueingModel::finish_segment(const Job& job) {
  Viewer& viewer = viewers_[job.viewer_index];
  sample_.viewer_bytes_total += static_cast<std::uint64_t>(job.bits / 8);
  viewer.is_playing = true;
  viewer.buffer_s += kSegmentS;
  ++viewer.next_sequence;
  const double fetch_s = to_seconds(context_.get_time() - job.queue_time);
  viewer.fast_fetch_count = fetch_s < kFastFetchS ? viewer.fast_fetch_count + 1 : 0;
  if (viewers_adapt && fetch_s > kSlowFetchS) {
    viewer.rendition_index = std::min(viewer.rendition_index + 1, kBitratesBps.size() - 1);
  } else if (viewer.fast_fetch_count >= kStepUpFetchCount &&
             viewer.rendition_index >
                 std::max(viewer.preferred_index, manager_.get_withdrawn_count(config_))) {
    --viewer.rendition_index;
    viewer.fast_fetch_count = 0;
  }
  send_request(job.viewer_index);
}

bool QueueingModel::is_overdue() const {
  return context_.get_time() - segments_.front().queue_time >= kTargetDuration;
}

// As in EgressScheduler, an overdue segment gets every other turn.
QueueingModel::Job QueueingModel::take_segment() {
  was_turn_overdue_ = !was_turn_overdue_ && is_overdue();
  const auto position = manager_.get_status().is_short_of_cpu && !was_turn_overdue_
                            ? std::ranges::min_element(segments_, {}, &Job::bits)
                            : segments_.begin();
  const Job job = *position;
  segments_.erase(position);
  return job;
}

// Handshakes get up to 80% of the time while segments wait, and a quarter once one is overdue.
void QueueingModel::run_server() {
  server_credit_s_ = std::min(server_credit_s_, 0.0) + to_seconds(kStep);
  double handshake_s = 0;
  double segment_s = 0;
  double segment_cpu_s = 0;
  while (server_credit_s_ > 0 && !(handshakes_.empty() && segments_.empty())) {
    const bool is_handshake =
        segments_.empty() ||
        (!handshakes_.empty() && handshake_s * (is_overdue() ? 3 : 0.25) < segment_s);
    const Job job = is_handshake ? handshakes_.front() : take_segment();
    if (is_handshake) handshakes_.pop_front();
    if (viewers_[job.viewer_index].has_left) continue;
    const double cost_s = is_handshake ? kHandshakeCost / cores : compute_segment_cost_s(job.bits);
    server_credit_s_ -= cost_s;
    (is_handshake ? handshake_s : segment_s) += cost_s;
    if (!is_handshake) segment_cpu_s += kSegmentCost + kBitCost * job.bits;
    is_handshake ? finish_handshake(job) : finish_segment(job);
  }
  result_.handshake_s += handshake_s;
  const double cpu_s = segment_cpu_s + handshake_s * cores;
  sample_.viewer_busy_time_total += from_seconds(segment_s + (segments_.empty() ? 0 : handshake_s));
  sample_.viewer_playing_time_total += from_seconds(segment_cpu_s / cores);
  sample_.viewer_active_time_total += from_seconds(cpu_s / cores);
  sample_.viewer_cpu_time_total += from_seconds(cpu_s);
}

void QueueingModel::play_media() {
  for (Viewer& viewer : viewers_) {
    if (!viewer.is_playing) continue;
    const double played_s = std::clamp(viewer.buffer_s, 0.0, to_seconds(kSampleInterval));
    viewer.buffer_s -= played_s;
    result_.played_s += played_s;
    result_.stalled_s += to_seconds(kSampleInterval) - played_s;
  }
  const int count = count_playing();
  peak_count_ = std::max(peak_count_, count);
  result_.min_playing_ratio =
      std::min(result_.min_playing_ratio, (count + 1.0) / (peak_count_ + 1.0));
}

}  // namespace vmesh::delivery
