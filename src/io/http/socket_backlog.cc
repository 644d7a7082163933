#include "http/socket_backlog.h"

#include <algorithm>

#include "http/client_socket.h"

namespace vmesh::http {
namespace {

constexpr Duration kMinMeasurementInterval = 25ms;
constexpr Duration kMaxMeasurementInterval = 125ms;
constexpr Duration kIntervalPerSocket = 50us;  // About 100 times the duration of its system call.

}  // namespace

void SocketBacklog::record_write(int descriptor, MonotonicTime now) {
  descriptors_.insert(descriptor);
  if (next_measurement_time_ == MonotonicTime::max()) {
    next_measurement_time_ = now + kMinMeasurementInterval;
  }
}

std::size_t SocketBacklog::measure_size(MonotonicTime now) {
  std::size_t total_size = 0;
  std::erase_if(descriptors_, [&](int descriptor) {
    const std::size_t size = query_unacknowledged_size(descriptor);
    total_size += size;
    return size == 0;
  });
  const Duration interval = std::clamp(kIntervalPerSocket * std::ssize(descriptors_),
                                       kMinMeasurementInterval, kMaxMeasurementInterval);
  next_measurement_time_ = descriptors_.empty() ? MonotonicTime::max() : now + interval;
  return total_size;
}

}  // namespace vmesh::http
