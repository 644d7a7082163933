#include "delivery/overload/audience_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "core/error_json.h"
#include "delivery/serving/responses.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kRequestLifetime = 10s;
constexpr std::size_t kMaxRequestsPerSample = 32;
constexpr Duration kStepInterval = 1s;
// Viewers fail if this share of their requests comes on new connections, in two successive steps.
// A cabinet loss moves each viewer only once.
constexpr double kMinFailingShare = 0.25;
constexpr double kPriorRequestCount = 4;
constexpr double kDecreaseGain = 0.2;  // The share that a step sheds if all viewers fail.
// Failures that outlast the loss of most viewers probably have another cause.
constexpr double kMinQuickShare = 0.4;
constexpr double kSlowDecreaseGain = 0.03;
constexpr double kSpareIncreaseFactor = 1.03;
constexpr double kIdleIncreaseFactor = 1.1;
constexpr Duration kMinRetryDelay = 6s;
constexpr Duration kMaxRetryDelay = 20s;

}  // namespace

void AudienceLimiter::add_sample(MonotonicTime now, const ViewerOrderSample& sample,
                                 std::uint64_t admission_total, Load load) {
  record_requests(now, sample);
  if (now - step_time_ < kStepInterval) return;
  step_time_ = now;
  const auto count_new = [](std::uint64_t total, std::uint64_t& previous_total) {
    return static_cast<double>(total - std::exchange(previous_total, total));
  };
  const double arrival_share = (count_new(sample.arrival_total, arrival_total_) -
                                count_new(admission_total, admission_total_)) /
                               (count_new(sample.served_total, served_total_) + kPriorRequestCount);
  const double failing_share =
      std::min(arrival_share, std::exchange(arrival_share_, arrival_share));
  const bool stays_late = std::min(load, std::exchange(load_, load)) == Load::kLate;
  if (stays_late || (load >= Load::kFull && failing_share >= kMinFailingShare)) {
    scale_audience(1 - std::max(failing_share, kMinFailingShare) *
                           (served_share_ > kMinQuickShare ? kDecreaseGain : kSlowDecreaseGain));
  } else if (load <= Load::kSpare && is_shedding()) {
    scale_audience(load == Load::kIdle ? kIdleIncreaseFactor : kSpareIncreaseFactor);
  }
}

Duration AudienceLimiter::get_retry_delay() const {
  return std::max(from_seconds((1 - served_share_) * to_seconds(kMaxRetryDelay)), kMinRetryDelay);
}

void AudienceLimiter::record_requests(MonotonicTime now, const ViewerOrderSample& sample) {
  while (!requests_.empty() && now - requests_.front().time >= kRequestLifetime) {
    requests_.pop_front();
  }
  const std::uint64_t new_count =
      sample.request_total - std::exchange(request_total_, sample.request_total);
  if (new_count == 0) return;
  const std::size_t count = std::min(sample.orders.size(), kMaxRequestsPerSample);
  for (std::size_t index = 0; index < count; ++index) {
    requests_.push_back({now, sample.orders[index * sample.orders.size() / count],
                         static_cast<double>(new_count) / static_cast<double>(count)});
  }
}

void AudienceLimiter::scale_audience(double factor) {
  std::vector<Request> requests(requests_.begin(), requests_.end());
  std::ranges::sort(requests, {}, &Request::order);
  double weight = 0;
  for (const Request& request : requests) {
    if (request.order <= max_order_) weight += factor * request.weight;
  }
  // An increase adds at least one viewer, and a decrease keeps the first.
  const ViewerOrder min_order = factor > 1 ? max_order_ + 1 : kUnorderedViewer;
  const auto last = std::ranges::find_if(requests, [&](const Request& request) {
    return (weight -= request.weight) <= 0 && request.order >= min_order;
  });
  served_share_ = std::min(served_share_ * factor, 1.0);
  max_order_ = last == requests.end() ? kLastViewerOrder : last->order;
  if (!is_shedding()) served_share_ = 1;
}

ViewerResponse create_shed_response(Duration retry_delay, std::uint64_t seed) {
  static const auto body = std::make_shared<const std::string>(format_error_json(
      "overloaded", "the node has capacity only for viewers that joined earlier"));
  const auto delay_s = static_cast<std::uint64_t>(retry_delay / 1s);
  return {.status = kStatusUnavailable,
          .body = body,
          .retry_after_s = static_cast<int>(delay_s / 2 + seed % (delay_s + 1))};
}

}  // namespace vmesh::delivery
