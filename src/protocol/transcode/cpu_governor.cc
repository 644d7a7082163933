#include "transcode/cpu_governor.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <tuple>

#include "core/channel.h"
#include "core/rendition_cost.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr Duration kSampleSlack = 750ms;  // While the node has the CPU time for its primaries.
// An encoder is starved if it has been lagging for this long, which also measures the capacity.
constexpr Duration kStarvationTime = 750ms;
// A pause withdraws a rendition for many seconds, so a brief starvation does not cause one.
constexpr Duration kPauseBacklog = 1500ms;
// After this long, the node again keeps any load within its configured capacity.
constexpr Duration kMeasurementLifetime = 6s;
// Until this long after a starvation, it adds load only as far as its encoders have sped up.
constexpr Duration kProbationTime = 60s;
constexpr Duration kSpeedWindow = 2s;  // One segment.
// Leaves time to work off a backlog.
constexpr double kMeasuredUtilization = 0.8;
constexpr double kResumeUtilization = 0.95;
constexpr Duration kMaxProcessingDelay = 100ms;  // The default period of a CPU quota.
// A node that shed load for its protocol thread seems idle until it has resumed that load.
constexpr Duration kRecoveryDuration = 2 * kMeasurementLifetime;
// A delay that outlasts a saturation by this long, without causing another, is no overload.
constexpr Duration kMaxResumeDelay = 6s;
constexpr int kMaxOfferedRenditionCount = 8;  // Fits a datagram.

bool is_protocol_thread_late(const Context& context) {
  return context.get_link(context.get_node_id()).processing_delay > kMaxProcessingDelay;
}

}  // namespace

CpuGovernor::CpuGovernor(Context& context, Transcoders& transcoders)
    : context_(context), transcoders_(transcoders) {
  sample_timer_.schedule(context_.get_time(), kSampleSlack);
}

void CpuGovernor::handle_takeover() {
  sample_timer_.schedule_by(context_.get_time() + kSampleInterval);
}

bool CpuGovernor::is_starved() const {
  // Around a saturation, encoders also wait for the protocol thread, which says little about them.
  const bool was_waiting = starvation_time_ - saturation_time_ < kRecoveryDuration;
  return context_.get_time() - starvation_time_ <
         (was_waiting ? kSpeedWindow : kMeasurementLifetime);
}

pb::CoreOffer CpuGovernor::create_offer() const {
  const bool has_backlog = context_.get_time() - saturation_time_ < kRecoveryDuration ||
                           context_.get_link(context_.get_node_id()).processing_delay >
                               context_.get_settings().heartbeat_interval;
  pb::CoreOffer offer;
  const double spare_cores = get_admission_limit() - get_load();
  offer.set_spare_cores(has_backlog ? std::min(spare_cores, 0.0) : spare_cores);
  if (has_backlog) return offer;
  for (const LogId log_id : rank_primaries()) {
    if (!is_pausable(log_id) || offer.pausable_renditions_size() == kMaxOfferedRenditionCount)
      break;
    const Primary& primary = *transcoders_.at(log_id).find_primary();
    if (!primary.is_running()) continue;
    pb::CoreOffer::Rendition& rendition = *offer.add_pausable_renditions();
    rendition.set_log_number(log_id.number);
    rendition.set_audience(primary.get_audience());
    rendition.set_cores(primary.get_load());
  }
  return offer;
}

double CpuGovernor::get_capacity() const {
  const double configured_cores = context_.get_settings().self.cores();
  return is_starved() ? std::min(configured_cores, measured_cores_) : configured_cores;
}

double CpuGovernor::get_admission_limit() const {
  if (context_.get_time() - starvation_time_ >= kProbationTime) return get_capacity();
  const double busy_cores = get_rate(&Work::run_time, kSpeedWindow);
  if (busy_cores == 0) return get_capacity();  // No job shows a shortage.
  const double speed = get_rate(&Work::cost, kSpeedWindow) / busy_cores;
  const double cores = kMeasuredUtilization * speed * context_.get_settings().self.cores();
  return std::min(get_capacity(), std::max(measured_cores_, cores));
}

double CpuGovernor::get_load() const {
  double cores = 0;
  for (const auto& [log_id, transcoder] : transcoders_) cores += transcoder.get_load();
  return cores;
}

bool CpuGovernor::is_pausable(LogId log_id) const {
  const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id.channel_id);
  return log_id.number != kSourceLog && log_id.number + 1 != get_log_count(config);
}

bool CpuGovernor::is_settled(const Transcoder& transcoder) const {
  return context_.get_time() - transcoder.get_acquisition_time() >= kSampleInterval;
}

std::vector<LogId> CpuGovernor::rank_primaries() const {
  std::vector<LogId> log_ids;
  for (const auto& [log_id, transcoder] : transcoders_) {
    if (transcoder.find_primary() != nullptr && is_settled(transcoder)) log_ids.push_back(log_id);
  }
  std::ranges::stable_sort(log_ids, {}, [&](LogId log_id) {
    return std::tuple(!is_pausable(log_id), log_id.number,
                      transcoders_.at(log_id).find_primary()->get_audience());
  });
  return log_ids;
}

void CpuGovernor::take_sample() {
  assign_decoder_costs();
  measure_capacity();
  if (context_.is_saturated()) {
    saturation_time_ = context_.get_time();
    pause_top_rendition();
  }
  shed_load();
  restore_load();
  update_shedding();
  const bool is_urgent =
      context_.refuses_broadcast(0) || get_spare_cores() < 0 ||
      std::ranges::any_of(transcoders_, [&](const auto& entry) {
        const Primary* primary = entry.second.find_primary();
        return primary != nullptr && (!primary->is_running() || !is_settled(entry.second));
      });
  sample_timer_.schedule(context_.get_time() + kSampleInterval,
                         is_urgent ? Duration::zero() : kSampleSlack);
}

// The paused renditions get free CPU time before a new broadcast does.
void CpuGovernor::update_shedding() {
  const MonotonicTime now = context_.get_time();
  const bool has_paused_rendition = std::ranges::any_of(transcoders_, [](const auto& entry) {
    const Primary* primary = entry.second.find_primary();
    return primary != nullptr && primary->is_on_air() && !primary->is_running() &&
           !primary->has_failed();
  });
  if (has_paused_rendition && now - saturation_time_ < kRecoveryDuration) shedding_time_ = now;
  // A resumed rendition takes a segment to show its load.
  context_.set_shedding(now - shedding_time_ < kSpeedWindow, 0);
}

// A channel's lowest running rendition, which is shed last, pays for the decoder.
void CpuGovernor::assign_decoder_costs() {
  std::optional<ChannelId> decoded_channel_id;
  for (const auto& [log_id, transcoder] : boost::adaptors::reverse(transcoders_)) {
    Primary* primary = transcoder.find_primary();
    if (primary == nullptr) continue;
    const pb::ChannelConfig& config = *context_.get_directory().find_channel(log_id.channel_id);
    if (!has_decoder(get_rendition(config, log_id.number))) continue;
    primary->set_shares_decoder(decoded_channel_id == log_id.channel_id);
    if (primary->is_running()) decoded_channel_id = log_id.channel_id;
  }
}

double CpuGovernor::get_rate(Duration Work::*field, Duration duration) const {
  const MonotonicTime end_time = work_history_.back().first;
  auto start = work_history_.rbegin();
  while (start + 1 != work_history_.rend() && end_time - start->first < duration) ++start;
  return to_seconds(total_work_.*field - start->second.*field) /
         to_seconds(end_time - start->first);
}

void CpuGovernor::measure_capacity() {
  const MonotonicTime now = context_.get_time();
  std::map<LogId, Sample> samples;
  bool starved = false;
  max_backlog_ = {};
  for (const auto& [log_id, transcoder] : transcoders_) {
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
    starved = true;
  }
  samples_ = std::move(samples);
  work_history_.emplace_back(now, total_work_);
  while (work_history_.size() > 2 && now - work_history_[1].first >= kSpeedWindow) {
    work_history_.pop_front();
  }
  if (!starved) return;
  const double cores = kMeasuredUtilization * get_rate(&Work::cost, kStarvationTime);
  // A broadcaster that sends faster than real time also builds a backlog, at no loss of capacity.
  if (cores < get_load()) {
    measured_cores_ = cores;
    starvation_time_ = now;
    if (is_protocol_thread_late(context_)) saturation_time_ = now;
    const double thread_cores = std::min(1.0, context_.get_settings().self.cores());
    were_encoders_idle_ =
        get_rate(&Work::run_time, kStarvationTime) < kMeasuredUtilization * thread_cores;
  }
}

bool CpuGovernor::request_handover(Transcoder& transcoder) {
  const Primary& primary = *transcoder.find_primary();
  // Encoders that idle in spite of a backlog wait for the protocol thread, which a move loads more.
  if (is_starved() && were_encoders_idle_) return false;
  // A move spares the rendition a pause.
  return primary.get_move_policy().is_worth_moving(kPauseBacklog) &&
         transcoder.request_handover(primary.get_required_cores() / kMeasuredUtilization);
}

void CpuGovernor::pause_rendition(LogId log_id, std::string cause) {
  Primary& primary = *transcoders_.at(log_id).find_primary();
  context_.report({.severity = Severity::kWarning,
                   .name = "rendition_paused",
                   .log_id = log_id,
                   .epoch = primary.get_writer().get_epoch(),
                   .detail = std::move(cause)});
  primary.pause();
}

// The protocol thread's time per rendition is unknown, so each sample pauses one.
void CpuGovernor::pause_top_rendition() {
  for (const LogId log_id : rank_primaries()) {
    const Primary& primary = *transcoders_.at(log_id).find_primary();
    if (is_pausable(log_id) && primary.is_running() && !primary.is_pausing() && primary.is_on_air())
      return pause_rendition(log_id, "the protocol thread is saturated");
  }
}

void CpuGovernor::shed_load() {
  if (get_spare_cores() >= 0) return;
  double leaving_cores = 0;
  for (const auto& [log_id, transcoder] : transcoders_) {
    if (!is_settled(transcoder)) leaving_cores += transcoder.get_load();  // It may rank first.
  }
  for (const LogId log_id : rank_primaries()) {
    if (get_spare_cores() + leaving_cores >= 0) return;
    Transcoder& transcoder = transcoders_.at(log_id);
    Primary& primary = *transcoder.find_primary();
    if (!primary.is_running() || primary.get_required_cores() == 0) continue;
    if (primary.is_pausing() || request_handover(transcoder)) {
      leaving_cores += primary.get_load();
      continue;
    }
    if (!is_pausable(log_id)) continue;
    if (get_load() - leaving_cores <= context_.get_settings().self.cores() &&
        max_backlog_ < kPauseBacklog)
      continue;
    pause_rendition(log_id, fmt::format("load={:.3g} cores, expected at most capacity={:.3g}",
                                        get_load(), get_capacity()));
    if (primary.is_pausing()) leaving_cores += primary.get_load();
  }
}

void CpuGovernor::restore_load() {
  // After a saturation, renditions return one at a time, while the protocol thread keeps up.
  const Duration saturation_age = context_.get_time() - saturation_time_;
  const bool was_saturated = saturation_age < kProbationTime;
  bool may_resume = saturation_age >= kMaxResumeDelay ||
                    (!context_.is_saturated() && !is_protocol_thread_late(context_));
  const std::vector<LogId> log_ids = rank_primaries();
  for (const LogId& log_id : boost::adaptors::reverse(log_ids)) {
    Transcoder& transcoder = transcoders_.at(log_id);
    Primary& primary = *transcoder.find_primary();
    if (primary.is_running() || primary.has_failed()) continue;
    if (!is_pausable(log_id)) {
      primary.resume();
    } else if (get_load() + primary.get_load() <= kResumeUtilization * get_admission_limit()) {
      if (!may_resume) continue;
      primary.resume();
      may_resume = !was_saturated;
    } else if (!context_.is_saturated()) {
      request_handover(transcoder);
    }
  }
}

}  // namespace vmesh::transcode
