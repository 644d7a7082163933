#include "delivery/relay/audience_meter.h"

#include <algorithm>
#include <array>

namespace vmesh::delivery {
namespace {

// Requests arrive in one burst per segment, so the window is a whole number of segments.
constexpr int kWindowSegmentCount = 4;
constexpr Duration kWindow = kWindowSegmentCount * 2s;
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
  std::array counts = {count_requests(now), count_requests(now - kWindowOffset),
                       count_requests(now - 2 * kWindowOffset)};
  std::ranges::sort(counts);
  // Rounds to the nearest.
  return static_cast<std::uint32_t>((counts[1] + kWindowSegmentCount / 2) / kWindowSegmentCount);
}

std::uint64_t AudienceMeter::count_requests(MonotonicTime end_time) const {
  std::uint64_t request_count = 0;
  for (const Sample& sample : samples_) {
    if (sample.time <= end_time && end_time - sample.time < kWindow)
      request_count += sample.request_count;
  }
  return request_count;
}

}  // namespace vmesh::delivery
