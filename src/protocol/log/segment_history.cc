#include "log/segment_history.h"

#include <algorithm>
#include <cstdlib>

namespace vmesh::log {
namespace {

// A span's times are its first segment's plus the durations. These are the tolerated errors.
constexpr std::int64_t kMaxEvictionErrorUs = 3'000'000;  // Below kRetentionMargin.
constexpr std::int64_t kMaxDateErrorUs = 2'000;

std::int64_t get_duration_us(const pb::HistorySpan& span) {
  std::int64_t duration_us = 0;
  for (int index = 0; index < span.durations_us_size(); ++index) {
    duration_us += std::int64_t{span.durations_us(index)} * span.segment_counts(index);
  }
  return duration_us;
}

std::size_t get_byte_count(const History& history) {
  std::size_t byte_count = 0;
  for (const pb::HistorySpan& span : history) byte_count += span.ByteSizeLong();
  return byte_count;
}

bool continues_span(const pb::HistorySpan& span, const pb::HistorySpan& next) {
  const std::int64_t duration_us = get_duration_us(span);
  return span.discontinuity_sequence() == next.discontinuity_sequence() &&
         span.config().SerializeAsString() == next.config().SerializeAsString() &&
         std::abs(span.eviction_time_us() + duration_us - next.eviction_time_us()) <=
             kMaxEvictionErrorUs &&
         (!span.has_config() ||
          std::abs(span.date_us() + duration_us - next.date_us()) <= kMaxDateErrorUs);
}

// Removes `count` segments of the first run.
void remove_segments(History& history, std::int64_t count) {
  pb::HistorySpan& span = history[0];
  span.set_sequence(span.sequence() + count);
  span.set_eviction_time_us(span.eviction_time_us() + count * span.durations_us(0));
  if (span.has_config()) span.set_date_us(span.date_us() + count * span.durations_us(0));
  span.set_segment_counts(0, span.segment_counts(0) - count);
  if (span.segment_counts(0) > 0) return;
  span.mutable_durations_us()->erase(span.durations_us().begin());
  span.mutable_segment_counts()->erase(span.segment_counts().begin());
  if (span.durations_us().empty()) history.DeleteSubrange(0, 1);
}

}  // namespace

void append_to_history(History& history, const pb::SegmentInfo& info, std::int64_t unix_time_ms) {
  pb::HistorySpan next;
  next.set_sequence(info.sequence());
  next.set_discontinuity_sequence(info.discontinuity_sequence());
  next.set_date_us(info.media().unix_time_ms() * 1000);
  next.set_eviction_time_us(unix_time_ms * 1000);
  if (info.has_media()) *next.mutable_config() = info.media().config();
  if (history.empty() || !continues_span(*history.rbegin(), next)) *history.Add() = std::move(next);
  pb::HistorySpan& span = *history.rbegin();
  if (span.durations_us().empty() || *span.durations_us().rbegin() != info.duration_us()) {
    span.add_durations_us(info.duration_us());
    span.add_segment_counts(0);
  }
  ++*span.mutable_segment_counts()->rbegin();
}

void trim_history(History& history, Duration retention, std::int64_t unix_time_ms) {
  std::int64_t duration_us = 0;
  for (const pb::HistorySpan& span : history) duration_us += get_duration_us(span);
  while (!history.empty()) {
    const std::int64_t first_duration_us = history[0].durations_us(0);
    const std::int64_t excess_us =
        std::max(unix_time_ms * 1000 - history[0].eviction_time_us() - retention / 1us,
                 duration_us - std::min(retention, kMaxHistoryDuration) / 1us);
    if (excess_us <= 0 && get_byte_count(history) <= kMaxHistoryByteCount) return;
    const std::int64_t count = std::clamp<std::int64_t>(
        excess_us / std::max<std::int64_t>(first_duration_us, 1), 1, history[0].segment_counts(0));
    duration_us -= count * first_duration_us;
    remove_segments(history, count);
  }
}

Sequence find_first_evicted_after(const History& history, std::int64_t time_us) {
  Sequence result = 0;
  for (const pb::HistorySpan& span : history) {
    std::uint64_t sequence = span.sequence();
    std::int64_t age_us = time_us - span.eviction_time_us();
    for (int run = 0; run < span.durations_us_size() && age_us > 0; ++run) {
      const std::int64_t count = span.segment_counts(run);
      result = sequence + std::min(count, age_us / std::max(span.durations_us(run), 1U) + 1);
      sequence += span.segment_counts(run);
      age_us -= count * span.durations_us(run);
    }
  }
  return result;
}

}  // namespace vmesh::log
