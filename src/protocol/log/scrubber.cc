#include "log/scrubber.h"

#include <algorithm>
#include <utility>

namespace vmesh::log {
namespace {

constexpr Duration kMinPassInterval = 30s;
constexpr Duration kMinReadInterval = 40ms;
constexpr double kMaxBytesPerSecond = 16 << 20;
// The pause after a read, as a multiple of its duration. A slow disk is thus left to live traffic.
constexpr int kIdleFactor = 9;

}  // namespace

Scrubber::Scrubber(Context& context, SegmentReader& segments, KeyFinder find_key)
    : context_(context),
      segments_(segments),
      find_key_(std::move(find_key)),
      pass_start_time_(context.get_time() + kMinPassInterval),
      read_time_(pass_start_time_) {}

void Scrubber::handle_tick() {
  const MonotonicTime now = context_.get_time();
  if (!read_time_ || now < *read_time_) return;
  const std::optional<SegmentKey> key = find_key_(next_key_);
  if (!key) {
    next_key_ = {};
    read_time_ = pass_start_time_ = std::max(now, pass_start_time_ + kMinPassInterval);
    return;
  }
  next_key_ = {key->log_id, key->sequence + 1};
  read_time_.reset();
  // The archive forgets a damaged segment, and backfill then replaces it.
  segments_.read_segment(*key, [this, start_time = now](const SegmentRead& result) {
    const auto size = static_cast<double>(result.segment ? result.segment->body().size() : 0);
    const MonotonicTime end_time = context_.get_time();
    read_time_ = end_time + std::max({kMinReadInterval, from_seconds(size / kMaxBytesPerSecond),
                                      kIdleFactor * (end_time - start_time)});
  });
}

}  // namespace vmesh::log
