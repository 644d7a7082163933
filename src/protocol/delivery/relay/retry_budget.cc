#include "delivery/relay/retry_budget.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr double kMebibyte = 1 << 20;
constexpr double kBaseReserveBytes = 16 * kMebibyte;
constexpr double kStreamReserveBytes = kMebibyte;
constexpr double kRefillBytesPerSecond = kMebibyte / 2;
constexpr double kDeliveredShare = 0.05;
// A message costs about as much CPU time as this many bytes.
constexpr std::size_t kMinChargedSize = 16 << 10;
constexpr double kBaseSourceChangeCount = 16;
constexpr double kSourceChangesPerSecond = 10;

double get_charged_size(std::size_t size) {
  return static_cast<double>(std::max(size, kMinChargedSize));
}

}  // namespace

RetryBudget::RetryBudget(Context& context)
    : context_(context),
      slow_bytes_(kBaseReserveBytes, kRefillBytesPerSecond),
      silent_bytes_(slow_bytes_),
      source_changes_(kBaseSourceChangeCount, kSourceChangesPerSecond) {}

void RetryBudget::set_stream_count(std::size_t stream_count) {
  const auto count = static_cast<double>(stream_count);
  silent_bytes_.set_capacity(kBaseReserveBytes + count * kStreamReserveBytes);
  source_changes_.set_capacity(kBaseSourceChangeCount + count);
}

void RetryBudget::record_delivery(std::size_t size) {
  slow_bytes_.add_tokens(kDeliveredShare * get_charged_size(size));
  silent_bytes_.add_tokens(kDeliveredShare * get_charged_size(size));
}

bool RetryBudget::try_repeat_fetch(std::size_t size, bool is_source_silent) {
  return (is_source_silent ? silent_bytes_ : slow_bytes_)
      .try_remove_tokens(get_charged_size(size), context_.get_time());
}

bool RetryBudget::try_change_source() {
  return source_changes_.try_remove_tokens(1, context_.get_time());
}

}  // namespace vmesh::delivery
