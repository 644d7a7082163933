#include "transcode/cpu_governor.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/channel.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kStarvedBacklog = 500ms;
constexpr int kStarvedSampleCount = 4;
// After this long, the configured capacity is tried again.
constexpr Duration kMeasurementLifetime = 6s;
// Leaves time to work off a backlog.
constexpr double kMeasuredUtilization = 0.8;
constexpr double kResumeUtilization = 0.95;
// Standbys may have offered the same cores to several primaries, so a rendition does not move on at
// once.
constexpr Duration kMinTenure = 5s;

}  // namespace

bool CpuGovernor::is_starved() const {
  return context_.get_time() - starvation_time_ < kMeasurementLifetime;
}

double CpuGovernor::get_capacity() const {
  const double configured_cores = context_.get_settings().self.cores();
  return is_starved() ? std::min(configured_cores, measured_cores_) : configured_cores;
}

double CpuGovernor::get_load() const {
  double cores = 0;
  for (const auto& [log_id, transcoder] : transcoders_) {
    const Primary* primary = transcoder.find_primary();
    if (primary != nullptr && primary->is_running()) cores += primary->get_required_cores();
  }
  return cores;
}

bool CpuGovernor::is_pausable(LogId log_id) const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id.channel_id);
  return log_id.number != kSourceLog && log_id.number + 1 != get_log_count(config);
}

// Returns the primaries in the order in which they are shed: from the top of the ladder.
std::vector<LogId> CpuGovernor::rank_primaries() const {
  std::vector<LogId> log_ids;
  for (const auto& [log_id, transcoder] : transcoders_) {
    if (transcoder.find_primary() != nullptr) log_ids.push_back(log_id);
  }
  std::ranges::stable_sort(
      log_ids, {}, [&](LogId log_id) { return std::pair(!is_pausable(log_id), log_id.number); });
  return log_ids;
}

void CpuGovernor::handle_tick() {
  const Duration interval = context_.get_time() - sample_time_;
  if (interval < kSampleInterval) return;
  sample_time_ = context_.get_time();
  measure_capacity(interval);
  shed_load();
  restore_load();
}

void CpuGovernor::measure_capacity(Duration interval) {
  std::map<LogId, Sample> samples;
  Duration encoded_cost{};
  bool starved = false;
  for (const auto& [log_id, transcoder] : transcoders_) {
    const Primary* primary = transcoder.find_primary();
    if (primary == nullptr) continue;
    Sample& sample = samples[log_id] = {primary->get_writer().get_epoch(), primary->get_backlog(),
                                        primary->get_encoded_cost()};
    const auto previous = samples_.find(log_id);
    if (previous == samples_.end() || previous->second.epoch != sample.epoch) continue;
    encoded_cost += sample.encoded_cost - previous->second.encoded_cost;
    if (primary->is_encoding() && primary->get_required_cores() > 0 &&
        sample.backlog >= previous->second.backlog) {
      sample.growth_count = previous->second.growth_count + 1;
    }
    // A hung encoder says nothing about the CPU. Pausing it would exempt it from progress_timeout.
    starved |= sample.encoded_cost > previous->second.encoded_cost &&
               sample.backlog >= kStarvedBacklog && sample.growth_count >= kStarvedSampleCount;
  }
  samples_ = std::move(samples);
  const double cores = kMeasuredUtilization * to_seconds(encoded_cost) / to_seconds(interval);
  // A broadcaster that sends faster than real time also builds a backlog, at no loss of capacity.
  if (starved && cores < get_load()) {
    measured_cores_ = cores;
    starvation_time_ = context_.get_time();
    for (auto& [log_id, sample] : samples_) sample.growth_count = 0;
  }
}

bool CpuGovernor::hand_over(Transcoder& transcoder) {
  const std::optional<NodeId> successor = transcoder.find_standby_with_capacity(
      transcoder.find_primary()->get_required_cores() / kMeasuredUtilization);
  if (!successor) return false;
  transcoder.release("cpu_overload", *successor);
  return true;
}

void CpuGovernor::shed_load() {
  if (get_spare_cores() >= 0) return;
  for (const LogId log_id : rank_primaries()) {
    const double spare_cores = get_spare_cores();
    if (spare_cores >= 0) return;
    Transcoder& transcoder = transcoders_.at(log_id);
    Primary& primary = *transcoder.find_primary();
    if (!primary.is_running() || primary.get_required_cores() == 0) continue;
    const bool settled = context_.get_time() - transcoder.get_acquisition_time() >= kMinTenure;
    if ((settled && hand_over(transcoder)) || !is_pausable(log_id)) continue;
    context_.report({.severity = Severity::kWarning,
                     .name = "rendition_paused",
                     .log_id = log_id,
                     .epoch = primary.get_writer().get_epoch(),
                     .detail = fmt::format("load={:.2f} cores, expected at most capacity={:.2f}",
                                           get_load(), get_capacity())});
    primary.pause();
  }
}

void CpuGovernor::restore_load() {
  const std::vector<LogId> log_ids = rank_primaries();
  for (auto log_id = log_ids.rbegin(); log_id != log_ids.rend(); ++log_id) {
    Transcoder& transcoder = transcoders_.at(*log_id);
    Primary& primary = *transcoder.find_primary();
    // The first heartbeat replies tell a new primary its backlog.
    const Duration tenure = context_.get_time() - transcoder.get_acquisition_time();
    if (primary.is_running() || primary.has_failed() || tenure < kSampleInterval) continue;
    if (!is_pausable(*log_id) ||
        get_load() + primary.get_required_cores() <= kResumeUtilization * get_capacity()) {
      primary.resume();
    } else if (tenure >= kMinTenure) {
      hand_over(transcoder);
    }
  }
}

}  // namespace vmesh::transcode
