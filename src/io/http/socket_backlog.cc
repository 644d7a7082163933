#include "http/socket_backlog.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>

namespace vmesh::http {
namespace {

constexpr Duration kMinMeasurementInterval = 20ms;
constexpr Duration kMaxMeasurementInterval = 125ms;
constexpr Duration kIntervalPerSocket = 100us;  // Over 50 times the duration of its system calls.
constexpr Duration kStallTimeout = 2s;
// The uplink drains a shorter backlog before the next sample of the overload controller.
constexpr Duration kMinPacedBacklog = 250ms;
constexpr double kMinPacingRate = 3000;  // Two packets a second, so that no socket appears stalled.
constexpr double kMinRateChange = 0.1;

std::size_t query_queue_size(int descriptor, unsigned request) {
  unsigned size = 0;
  ioctl(descriptor, request, &size);
  return size;
}

}  // namespace

void SocketBacklog::record_write(int descriptor, std::size_t size, MonotonicTime now) {
  sockets_.try_emplace(descriptor, Socket{now}).first->second.unsent_size += size;
  if (next_measurement_time_ == MonotonicTime::max()) {
    next_measurement_time_ = now + kMinMeasurementInterval;
  }
}

void SocketBacklog::remove_socket(int descriptor) {
  if (auto entry = sockets_.extract(descriptor)) set_pacing_rate(descriptor, entry.mapped(), 0);
}

SocketBacklog::Measurement SocketBacklog::measure_sockets(MonotonicTime now) {
  Measurement measurement;
  for (auto entry = sockets_.begin(); entry != sockets_.end();) {
    auto& [descriptor, socket] = *entry++;
    const std::size_t size = query_queue_size(descriptor, SIOCOUTQ);
    const std::size_t unsent_size =
        size == 0 ? 0 : std::min(size, query_queue_size(descriptor, SIOCOUTQNSD));
    const std::size_t sent_size = socket.unsent_size - std::min(socket.unsent_size, unsent_size);
    const std::size_t paced_size = std::min(socket.paced_size, sent_size);
    if (sent_size > 0) socket.progress_time = now;
    socket.is_stalled = now - socket.progress_time >= kStallTimeout;
    socket.unsent_size = unsent_size;
    socket.paced_size = socket.is_stalled ? 0 : socket.paced_size - paced_size;
    measurement.paced_size += paced_size;
    measurement.total_size += size;
    // With nothing in flight, an unpaced socket waits for its viewer, not for the uplink.
    if (!socket.is_stalled && (size > unsent_size || socket.paced_size > 0)) {
      measurement.unsent_size += unsent_size;
      measurement.in_flight_size += size - unsent_size;
    }
    if (size == 0) remove_socket(descriptor);
  }
  const Duration interval = std::clamp(kIntervalPerSocket * std::ssize(sockets_),
                                       kMinMeasurementInterval, kMaxMeasurementInterval);
  next_measurement_time_ = sockets_.empty() ? MonotonicTime::max() : now + interval;
  return measurement;
}

void SocketBacklog::pace_sockets(double bytes_per_second, bool has_uplink_queue) {
  double total_size = 0;
  double paced_count = 0;
  for (auto& [descriptor, socket] : sockets_) {
    if (has_uplink_queue && socket.paced_size == 0 && !socket.is_stalled) {
      socket.paced_size = socket.unsent_size;
    }
    total_size += static_cast<double>(socket.paced_size);
    if (socket.paced_size > 0) ++paced_count;
  }
  const bool is_small = total_size < bytes_per_second * to_seconds(kMinPacedBacklog);
  for (auto& [descriptor, socket] : sockets_) {
    if (is_small) socket.paced_size = 0;
    set_pacing_rate(
        descriptor, socket,
        socket.paced_size == 0 ? 0 : std::max(bytes_per_second / paced_count, kMinPacingRate));
  }
}

bool SocketBacklog::is_paced(int descriptor) const {
  const auto entry = sockets_.find(descriptor);
  return entry != sockets_.end() && entry->second.paced_size > 0;
}

void SocketBacklog::set_pacing_rate(int descriptor, Socket& socket, double bytes_per_second) {
  if (std::abs(bytes_per_second - socket.pacing_rate) <= kMinRateChange * socket.pacing_rate)
    return;
  socket.pacing_rate = bytes_per_second;
  const std::uint64_t rate = bytes_per_second == 0 ? std::numeric_limits<std::uint64_t>::max()
                                                   : static_cast<std::uint64_t>(bytes_per_second);
  setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

}  // namespace vmesh::http
