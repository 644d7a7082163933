#include "delivery/relay/audience_meter.h"

#include <algorithm>
#include <array>

namespace vmesh::delivery {
namespace {

// Requests arrive in one burst per segment, so they are counted in intervals of one segment.
constexpr Duration kSegmentDuration = 2s;
constexpr int kWindowSegmentCount = 4;
constexpr Duration kWindow = kWindowSegmentCount * kSegmentDuration;
constexpr int kMaxStartSegmentCount = 4;
constexpr Duration kResolution = 250ms;
// A burst that is early or late briefly makes a window count one too many or too few, and each
// change costs a renewal. The median of three windows this far apart ignores that.
constexpr Duration kWindowOffset = 500ms;

}  // namespace

void AudienceMeter::add_requests(MonotonicTime now, std::uint32_t request_count) {
  std::erase_if(samples_, [&](const Sample& sample) {
    return now - sample.time >= kWindow + 2 * kWindowOffset;
  });
  if (samples_.empty() || now - samples_.back().time >= kResolution) samples_.push_back({now});
  samples_.back().request_count += request_count;
}

std::uint32_t AudienceMeter::get_viewer_count(MonotonicTime now) const {
  std::array counts = {estimate_viewers(now), estimate_viewers(now - kWindowOffset),
                       estimate_viewers(now - 2 * kWindowOffset)};
  std::ranges::sort(counts);
  return static_cast<std::uint32_t>(counts[1]);
}

// A new player fetches up to four segments at once. So the busiest interval proves only a quarter
// of its count, and the second busiest all of it.
std::uint64_t AudienceMeter::estimate_viewers(MonotonicTime end_time) const {
  std::array<std::uint64_t, kWindowSegmentCount> counts{};
  for (const Sample& sample : samples_) {
    if (sample.time <= end_time && end_time - sample.time < kWindow)
      counts.at((end_time - sample.time) / kSegmentDuration) += sample.request_count;
  }
  std::ranges::sort(counts, std::greater());
  return std::max(counts[0] / kMaxStartSegmentCount, counts[1]);
}

}  // namespace vmesh::delivery
