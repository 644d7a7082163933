#include "delivery/overload/confirmation_meter.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr Duration kMinUsualDelay = 200ms;
constexpr int kUsualSampleCount = 20;

}  // namespace

void ConfirmationMeter::record_request(const ViewerRequest& request, MonotonicTime now) {
  if (request.kind == ViewerRequest::Kind::kPlaylist && !request.sequence && !request.rewind) {
    request_times_.emplace(request.request_id, now);
  }
}

// A failure may mean that a channel has lost its quorum, which is no load.
void ConfirmationMeter::record_response(const ViewerResponse& response, MonotonicTime now) {
  const auto entry = request_times_.extract(response.request_id);
  if (entry && response.status == 200) waits_.add_wait(now - entry.mapped());
}

void ConfirmationMeter::add_sample(MonotonicTime now, bool is_loaded) {
  meter_.add_sample(now, waits_);
  const Duration delay = meter_.get_delay();
  if (!is_loaded && delay > 0s) usual_delay_ += (delay - usual_delay_) / kUsualSampleCount;
  excess_ = is_loaded ? std::max(delay - std::max(usual_delay_, kMinUsualDelay), Duration::zero())
                      : Duration::zero();
}

}  // namespace vmesh::delivery
