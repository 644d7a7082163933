#include "delivery/relay/audience_meter.h"

namespace vmesh::delivery {
namespace {

// Requests arrive in one burst per segment, so the window is a whole number of segments.
constexpr int kWindowSegmentCount = 4;
constexpr Duration kWindow = kWindowSegmentCount * 2s;
constexpr Duration kResolution = 250ms;

}  // namespace

void AudienceMeter::add_requests(MonotonicTime now, std::uint32_t request_count) {
  std::erase_if(samples_, [&](const Sample& sample) { return now - sample.time >= kWindow; });
  if (samples_.empty() || now - samples_.back().time >= kResolution) samples_.push_back({now});
  samples_.back().request_count += request_count;
}

std::uint32_t AudienceMeter::get_viewer_count(MonotonicTime now) const {
  std::uint64_t request_count = kWindowSegmentCount / 2;  // Rounds to the nearest.
  for (const Sample& sample : samples_) {
    if (now - sample.time < kWindow) request_count += sample.request_count;
  }
  return static_cast<std::uint32_t>(request_count / kWindowSegmentCount);
}

}  // namespace vmesh::delivery
