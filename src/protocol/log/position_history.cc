#include "log/position_history.h"

#include "codec/media_config.h"

namespace vmesh::log {
namespace {

constexpr std::int64_t kSampleInterval = codec::kTicksPerSecond / 10;
constexpr std::size_t kMaxSampleCount = 256;

}  // namespace

void PositionHistory::add_tail(const pb::FrameState& state, MonotonicTime arrival_time) {
  if (state.broadcast().ended()) return samples_.clear();
  if (!state.has_stream_position()) return;
  const std::int64_t time = state.stream_position().picture_time() + state.media().time_offset();
  samples_.erase(samples_.lower_bound(time), samples_.end());
  if (samples_.size() >= 2) {
    const auto last = std::prev(samples_.end());
    if (last->first - std::prev(last)->first < kSampleInterval) samples_.erase(last);
  }
  samples_[time] = {state.stream_position(), state.media().time_offset(), arrival_time};
  while (samples_.size() > kMaxSampleCount) samples_.erase(samples_.begin());
}

void PositionHistory::fill_reply(pb::TailReply& reply, MonotonicTime now) const {
  for (const auto& [time, sample] : samples_) {
    const Duration age = std::min<Duration>(now - sample.arrival_time, 1h);
    if (age > kMaxDelay && time != samples_.rbegin()->first) continue;
    pb::PositionSample& entry = *reply.add_history();
    *entry.mutable_position() = sample.position;
    entry.set_time_offset(sample.time_offset);
    entry.set_age_ms(age / 1ms);
  }
}

void PositionHistory::merge_reply(const pb::TailReply& reply, MonotonicTime now) {
  for (const pb::PositionSample& entry : reply.history()) {
    const std::int64_t time = entry.position().picture_time() + entry.time_offset();
    if (samples_.empty() || time > samples_.rbegin()->first) return;
    samples_[time] = {entry.position(), entry.time_offset(), now - entry.age_ms() * 1ms};
  }
}

}  // namespace vmesh::log
