#include "ingest/pacer.h"

#include <algorithm>
#include <utility>

#include "codec/media_config.h"
#include "core/ingest_protocol.h"

namespace vmesh::ingest {
namespace {

using std::chrono::milliseconds;

// A publisher's clock may be this much faster than the node's without ever being delayed.
constexpr double kMaxClockRate = 1.002;
constexpr Duration kMaxGroupLead = 1s;
// Exceeds what that and one frame add to a lead of kMaxLead.
constexpr Duration kMaxOvershoot = 2 * std::chrono::seconds(kSegmentSeconds);
// Small frames and audio packets cost more than their bytes. Counting each as this many bytes at
// least limits their rates to about 2,000 and 12,000 a second.
constexpr std::size_t kMinFrameByteCount = 6 << 10;
constexpr std::size_t kMinAudioPacketByteCount = 1 << 10;

Duration get_initial_lead(const pb::FrameState& state, std::int64_t unix_time_ms, bool is_retry) {
  const bool resumes = state.next_frame_index() > 0;
  const Duration min_lead = resumes || is_retry ? -Pacer::kMaxBacklog : Duration::zero();
  milliseconds lead(state.schedule_unix_time_ms() - unix_time_ms);
  // No pacer permits such a lead, so the clocks of two nodes differ.
  if (lead > Pacer::kMaxLead + kMaxOvershoot) return min_lead;
  // A lead never grows without frames, although this node's clock may be behind the writer's.
  lead = std::min(lead, milliseconds(state.lead_ms()));
  return std::max<milliseconds>(lead, std::chrono::duration_cast<milliseconds>(min_lead));
}

double get_initial_byte_count(const pb::FrameState& state, std::int64_t unix_time_ms) {
  const std::int64_t frame_time_ms = state.schedule_unix_time_ms() - state.lead_ms();
  const double seconds = std::max(static_cast<double>(unix_time_ms - frame_time_ms) / 1000, 0.0);
  return std::max(state.burst_byte_count() - seconds * Pacer::kMaxBytesPerSecond, 0.0);
}

std::size_t get_audio_packet_count(const pb::FrameState& previous, const pb::FrameState& state) {
  const bool is_same_segment =
      previous.segment_frame_count() > 0 &&
      previous.media().segment_start_time() == state.media().segment_start_time();
  return state.media().segment_audio_packet_count() -
         (is_same_segment ? previous.media().segment_audio_packet_count() : 0);
}

}  // namespace

Duration get_frame_duration(const pb::FrameState& previous, const pb::FrameState& state) {
  if (!state.has_media()) return Duration(1s) / state.fps();
  const pb::MediaState& media = state.media();
  const bool is_first = previous.next_frame_index() == 0;
  const std::int64_t start_time = is_first ? media.frame_time() : previous.media().end_time();
  const milliseconds date_step(
      is_first ? 0 : media.unix_time_offset_ms() - previous.media().unix_time_offset_ms());
  return date_step +
         from_seconds(static_cast<double>(media.end_time() - start_time) / codec::kTicksPerSecond);
}

Pacer::Pacer(Context& context, Timer& timer, const pb::FrameState& state, bool is_retry)
    : context_(context),
      timer_(timer),
      unix_time_ms_(context.get_unix_time_ms()),
      lead_(get_initial_lead(state, unix_time_ms_, is_retry)),
      byte_count_(get_initial_byte_count(state, unix_time_ms_)) {}

void Pacer::add_frame(const pb::FrameState& previous, pb::FrameState& state,
                      std::size_t byte_count) {
  add_input(get_frame_duration(previous, state), byte_count,
            get_audio_packet_count(previous, state));
  state.set_schedule_unix_time_ms(unix_time_ms_ + lead_ / 1ms);
  state.set_lead_ms(lead_ / 1ms);
  state.set_burst_byte_count(static_cast<std::uint32_t>(byte_count_));
}

void Pacer::add_input(Duration duration, std::size_t byte_count, std::size_t audio_packet_count) {
  apply_elapsed_time();
  lead_ += duration;
  byte_count_ += static_cast<double>(
      std::max(byte_count, kMinFrameByteCount + audio_packet_count * kMinAudioPacketByteCount));
}

bool Pacer::accepts_frame(bool is_in_group) {
  return accepts_lead(is_in_group ? kMaxGroupLead : Duration::zero());
}

bool Pacer::accepts_lead(Duration extra_lead) {
  apply_elapsed_time();
  const Duration max_lead = kMaxLead + extra_lead;
  const Duration delay =
      std::max(lead_ - max_lead, from_seconds((byte_count_ - kBurstBytes) / kMaxBytesPerSecond));
  if (delay <= Duration::zero()) return true;
  timer_.schedule_by(context_.get_time() + delay);
  return false;
}

// Uses the wall clock, which dates the segments, and ignores its steps backwards.
void Pacer::apply_elapsed_time() {
  const std::int64_t previous_time_ms = std::exchange(unix_time_ms_, context_.get_unix_time_ms());
  const double seconds = to_seconds(std::max(milliseconds(unix_time_ms_ - previous_time_ms), 0ms));
  lead_ = std::max(lead_ - from_seconds(seconds * kMaxClockRate), -kMaxBacklog);
  byte_count_ = std::max(byte_count_ - seconds * kMaxBytesPerSecond, 0.0);
}

}  // namespace vmesh::ingest
