#include "log/scrubber.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace vmesh::log {
namespace {

constexpr Duration kMinPassInterval = 30s;
// Passes over many files are rarer, but start at least twice in the default retention.
constexpr Duration kPassIntervalPerFile = 200ms;
constexpr Duration kMaxPassInterval = 5min;
constexpr Duration kMinReadInterval = 40ms;
constexpr Duration kTimerSlack = 250ms;
constexpr std::size_t kMaxBurstFileCount = 16;
constexpr std::size_t kMaxBurstBytes = 2 << 20;
constexpr double kMaxBytesPerSecond = 16 << 20;
// The pause after a read, as a multiple of its duration. A slow disk is thus left to live traffic.
constexpr int kIdleFactor = 9;

}  // namespace

Scrubber::Scrubber(Context& context, SegmentReader& segments, KeyFinder find_key)
    : context_(context),
      segments_(segments),
      find_key_(std::move(find_key)),
      pass_start_time_(context.get_time() + kMinPassInterval) {
  timer_.schedule(pass_start_time_, kTimerSlack);
}

void Scrubber::start_burst() {
  burst_start_time_ = context_.get_time();
  std::vector<SegmentKey> keys;
  while (keys.size() < max_file_count_) {
    const std::optional<SegmentKey> key = find_key_(next_key_);
    if (!key) break;
    keys.push_back(*key);
    next_key_ = {key->log_id, key->sequence + 1};
  }
  if (keys.empty()) {
    const auto file_count = static_cast<std::int64_t>(std::exchange(pass_file_count_, 0));
    pass_start_time_ = std::max(burst_start_time_,
                                pass_start_time_ + std::clamp(file_count * kPassIntervalPerFile,
                                                              kMinPassInterval, kMaxPassInterval));
    next_key_ = {};
    return timer_.schedule(pass_start_time_, kTimerSlack);
  }
  pass_file_count_ += pending_read_count_ = burst_file_count_ = keys.size();
  burst_byte_count_ = 0;
  // The archive forgets a damaged segment, and backfill then replaces it.
  for (const SegmentKey key : keys) {
    segments_.read_segment(key, [this](const SegmentRead& result) { handle_read(result); });
  }
}

void Scrubber::handle_read(const SegmentRead& result) {
  if (result.segment) burst_byte_count_ += result.segment->body().size();
  if (--pending_read_count_ > 0) return;
  // The next files are probably of the same rendition.
  max_file_count_ = std::clamp<std::size_t>(
      kMaxBurstBytes * burst_file_count_ / (burst_byte_count_ + 1), 1, kMaxBurstFileCount);
  const MonotonicTime now = context_.get_time();
  const Duration pause =
      std::max({static_cast<std::int64_t>(burst_file_count_) * kMinReadInterval,
                from_seconds(static_cast<double>(burst_byte_count_) / kMaxBytesPerSecond),
                kIdleFactor * (now - burst_start_time_)});
  timer_.schedule(now + pause, std::min(pause / 4, kTimerSlack));
}

}  // namespace vmesh::log
