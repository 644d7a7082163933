#include "transcode/rendition_demand.h"

#include <algorithm>

#include "codec/rendition_format.h"
#include "core/channel.h"
#include "core/channel_settings.h"

namespace vmesh::transcode {
namespace {

constexpr Duration kHoldDuration = 60s;
// Exceeds the interval of heartbeat replies. The viewers of a failed replica move to another.
constexpr Duration kReportLifetime = 3s;
// Delays make viewers repeat requests, so an overload would otherwise start further encoders.
constexpr std::uint64_t kSaturatedThresholdFactor = 4;

}  // namespace

RenditionDemand::RenditionDemand(const Context& context, LogId log_id,
                                 const pb::Checkpoint& checkpoint)
    : context_(context), log_id_(log_id) {
  if (checkpoint.demand_unix_time_ms() == 0) return;
  threshold_time_ = viewer_time_ =
      context.get_time() -
      std::clamp<Duration>(
          std::chrono::milliseconds(context.get_unix_time_ms() - checkpoint.demand_unix_time_ms()),
          {}, kHoldDuration);
}

const pb::ChannelConfig& RenditionDemand::get_channel() const {
  return *context_.get_directory().find_channel(log_id_.channel_id);
}

void RenditionDemand::handle_report(const NodeId& replica, const pb::Demand& demand) {
  const MonotonicTime now = context_.get_time();
  reports_[replica] = {demand, now};
  std::erase_if(reports_,
                [&](const auto& entry) { return now - entry.second.time >= kReportLifetime; });
  if (reaches_threshold()) threshold_time_ = now;
  if (get_audience() > 0) viewer_time_ = now;
}

void RenditionDemand::observe_input(const pb::FrameState& input) {
  // The size of the picture changes only at a keyframe, and takes effect at a segment's start.
  if (!input.has_media() || input.segment_frame_count() > 1) return;
  const pb::ChannelConfig& config = get_channel();
  const pb::MediaConfig& media = input.media().config();
  // A session without video runs no encoder anyway.
  is_unlisted_ = log_id_.number != kSourceLog && log_id_.number + 1 < get_log_count(config) &&
                 media.has_video() &&
                 codec::is_upscaled(media.video(), get_rendition(config, log_id_.number));
}

bool RenditionDemand::needs_viewers() const {
  return is_unlisted_ ||
         (log_id_.number != kSourceLog && get_channel().transcoding() == pb::TRANSCODING_ON_DEMAND);
}

bool RenditionDemand::is_required() const {
  return !needs_viewers() || get_demand_age() < kHoldDuration;
}

bool RenditionDemand::is_known() const {
  return context_.get_time() - start_time_ >= context_.get_settings().lease_duration;
}

void RenditionDemand::fill_checkpoint(pb::Checkpoint& checkpoint) const {
  const Duration age = get_demand_age();
  const bool is_held = needs_viewers() && age < kHoldDuration;
  checkpoint.set_demand_unix_time_ms(is_held ? context_.get_unix_time_ms() - age / 1ms : 0);
}

bool RenditionDemand::reaches_threshold() const {
  const pb::ChannelConfig& config = get_channel();
  const bool replaces_source = log_id_.number + 1 == get_log_count(config) &&
                               std::ranges::any_of(reports_, [](const auto& entry) {
                                 return entry.second.demand.is_source_unlisted();
                               });
  std::uint64_t threshold = replaces_source ? 1 : get_transcode_min_viewers(config);
  // At a threshold of 1, joins have listed the rendition already.
  if (threshold > 1 && context_.is_saturated() && get_demand_age() >= kHoldDuration) {
    threshold *= kSaturatedThresholdFactor;
  }
  return sum_reports(&pb::Demand::channel_audience) >= threshold;
}

std::uint64_t RenditionDemand::sum_reports(std::uint32_t (pb::Demand::*get_count)() const) const {
  std::uint64_t count = 0;
  for (const auto& [replica, report] : reports_) count += (report.demand.*get_count)();
  return count;
}

}  // namespace vmesh::transcode
