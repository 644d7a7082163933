#include "delivery/overload/confirmation_meter.h"

#include <algorithm>
#include <utility>

namespace vmesh::delivery {
namespace {

constexpr Duration kMinUsualDelay = 130ms;
constexpr int kUsualSampleCount = 20;
// So the few polls of a channel without a quorum change the mean little.
constexpr Duration kMaxWait = 1s;
constexpr Duration kWaitLifetime = 2s;

}  // namespace

void ConfirmationMeter::record_request(const ViewerRequest& request, MonotonicTime now) {
  if (request.kind == ViewerRequest::Kind::kPlaylist && !request.sequence && !request.rewind) {
    request_times_.emplace(request.request_id, now);
  }
}

void ConfirmationMeter::record_response(const ViewerResponse& response, MonotonicTime now) {
  const auto entry = request_times_.extract(response.request_id);
  if (!entry) return;
  const Duration wait = now - entry.mapped();
  // A quick failure has waited for no barrier.
  if (response.status != 200 && wait < kMaxWait) return;
  waits_.add_wait(std::min(wait, kMaxWait));
  response_time_ = now;
}

void ConfirmationMeter::add_sample(MonotonicTime now, bool is_loaded) {
  const WaitTotals waits = std::exchange(waits_, {});
  if (waits.count > 0 || now - response_time_ >= kWaitLifetime) {
    std::shift_left(mean_waits_.begin(), mean_waits_.end(), 1);
    mean_waits_.back() =
        waits.time / std::max<Duration::rep>(static_cast<Duration::rep>(waits.count), 1);
  }
  auto sorted_waits = mean_waits_;
  std::ranges::sort(sorted_waits);
  const Duration delay = sorted_waits.at(sorted_waits.size() / 2);
  if (!is_loaded && waits.count > 0) usual_delay_ += (delay - usual_delay_) / kUsualSampleCount;
  excess_ = is_loaded ? std::max(delay - std::max(usual_delay_, kMinUsualDelay), Duration::zero())
                      : Duration::zero();
}

}  // namespace vmesh::delivery
