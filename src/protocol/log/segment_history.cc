#include "log/segment_history.h"

#include <algorithm>
#include <cstdlib>

namespace vmesh::log {
namespace {

// A span's dates are its first segment's plus the durations. This is the tolerated error.
constexpr std::int64_t kMaxDateErrorUs = 2'000;

std::int64_t get_duration_us(const pb::HistorySpan& span) {
  std::int64_t duration_us = 0;
  for (int index = 0; index < span.durations_us_size(); ++index) {
    duration_us += std::int64_t{span.durations_us(index)} * span.segment_counts(index);
  }
  return duration_us;
}

// Every notice carries the history. A discontinuity takes up to 30 bytes, a new format 100, and
// each change of the duration 4. The limits rise with the listed duration, which a publisher cannot
// raise faster than real time.
constexpr std::size_t kMinByteLimit = 16 << 10;
constexpr std::size_t kMaxByteLimit = 256 << 10;
constexpr std::size_t kSharedBytesPerSecond = 3;
// Only the span itself can use these, so that hours of regular input admit no burst of short spans.
constexpr std::size_t kSpanBytesPerSecond = 30;

// `duration_us` is that of all spans.
bool fits_byte_limit(const History& history, std::int64_t duration_us) {
  std::size_t byte_count = 0;
  for (const pb::HistorySpan& span : history) byte_count += span.ByteSizeLong();
  if (byte_count <= kMinByteLimit + duration_us / 1'000'000 * kSharedBytesPerSecond) return true;
  if (byte_count > kMaxByteLimit) return false;
  for (const pb::HistorySpan& span : history) {
    byte_count -= std::min<std::size_t>(span.ByteSizeLong(),
                                        get_duration_us(span) * kSpanBytesPerSecond / 1'000'000);
  }
  return byte_count <= kMinByteLimit;
}

bool has_last_config(const History& history, const pb::MediaConfig& config) {
  const auto last = std::find_if_not(history.rbegin(), history.rend(), repeats_config);
  return last != history.rend() && last->config().SerializeAsString() == config.SerializeAsString();
}

bool continues_span(const pb::HistorySpan& span, const pb::HistorySpan& next) {
  const std::int64_t duration_us = get_duration_us(span);
  return span.discontinuity_sequence() == next.discontinuity_sequence() &&
         next.config().ByteSizeLong() == 0 &&
         (span.input_time_us() != 0 || next.input_time_us() == 0) &&
         ((!has_date(span) && !has_date(next)) ||
          std::abs(span.date_us() + duration_us - next.date_us()) <= kMaxDateErrorUs);
}

// Removes `count` segments of the first run.
void remove_segments(History& history, std::int64_t count) {
  pb::HistorySpan& span = history[0];
  span.set_sequence(span.sequence() + count);
  if (has_date(span)) span.set_date_us(span.date_us() + count * span.durations_us(0));
  if (span.input_time_us() != 0) {
    span.set_input_time_us(span.input_time_us() + count * span.durations_us(0));
  }
  span.set_segment_counts(0, span.segment_counts(0) - count);
  if (span.segment_counts(0) > 0) return;
  span.mutable_durations_us()->erase(span.durations_us().begin());
  span.mutable_segment_counts()->erase(span.segment_counts().begin());
  if (!span.durations_us().empty()) return;
  if (history.size() > 1 && repeats_config(history[1]))
    *history[1].mutable_config() = span.config();
  history.DeleteSubrange(0, 1);
}

}  // namespace

void append_to_history(History& history, const pb::SegmentInfo& info) {
  pb::HistorySpan next;
  next.set_sequence(info.sequence());
  next.set_discontinuity_sequence(info.discontinuity_sequence());
  next.set_date_us(get_unix_time_ms(info) * 1000);
  next.set_input_time_us(info.input_time_ms() * 1000);
  if (info.has_media()) {
    const pb::MediaConfig& config = info.media().config();
    *next.mutable_config() = has_last_config(history, config) ? pb::MediaConfig() : config;
  }
  if (history.empty() || !continues_span(*history.rbegin(), next)) *history.Add() = std::move(next);
  pb::HistorySpan& span = *history.rbegin();
  if (span.durations_us().empty() || *span.durations_us().rbegin() != info.duration_us()) {
    span.add_durations_us(info.duration_us());
    span.add_segment_counts(0);
  }
  ++*span.mutable_segment_counts()->rbegin();
}

void trim_history(History& history, Duration retention, Sequence floor) {
  while (!history.empty() && history[0].sequence() < floor) {
    remove_segments(history, static_cast<std::int64_t>(std::min<std::uint64_t>(
                                 floor - history[0].sequence(), history[0].segment_counts(0))));
  }
  std::int64_t duration_us = 0;
  for (const pb::HistorySpan& span : history) duration_us += get_duration_us(span);
  while (!history.empty()) {
    const std::int64_t first_duration_us = history[0].durations_us(0);
    const std::int64_t excess_us = duration_us - std::min(retention, kMaxHistoryDuration) / 1us;
    if (excess_us <= 0 && fits_byte_limit(history, duration_us)) return;
    const std::int64_t count = std::clamp<std::int64_t>(
        excess_us / std::max<std::int64_t>(first_duration_us, 1), 1, history[0].segment_counts(0));
    duration_us -= count * first_duration_us;
    remove_segments(history, count);
  }
}

}  // namespace vmesh::log
