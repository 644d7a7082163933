#include "http/uplink_pacer.h"

#include <algorithm>

namespace vmesh::http {
namespace {

// TCP, IP and Ethernet headers take 4.4% at an MTU of 1,500 bytes. The rest lets a queue drain.
constexpr double kPayloadShare = 0.94;
constexpr double kUnlimitedBytesPerSecond = 1e15;
constexpr Duration kQuantumDuration = 2ms;
constexpr std::size_t kMinQuantumSize = 4096;
// Bounds the uplink's queue, and is how late a worker may wake without losing throughput.
constexpr Duration kBurstDuration = 25ms;
constexpr Duration kMaxDebtDuration = 500ms;
constexpr int kMaxViewerSlowdown = 4;

}  // namespace

UplinkPacer::UplinkPacer(std::uint64_t uplink_bps) : bytes_per_second_(kUnlimitedBytesPerSecond) {
  if (uplink_bps > 0) set_rate(static_cast<double>(uplink_bps));
}

void UplinkPacer::set_rate(double uplink_bps) {
  bytes_per_second_ = kPayloadShare * uplink_bps / 8;
}

MonotonicTime UplinkPacer::reserve_bytes(std::size_t size, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  const Duration duration = add_bytes(size, now);
  const MonotonicTime start_time =
      std::min(drain_time_.load() - kBurstDuration, std::max(guaranteed_time_, now));
  guaranteed_time_ = std::max(start_time, now) + kMaxViewerSlowdown * duration;
  return start_time;
}

void UplinkPacer::charge_peer_bytes(std::size_t size, MonotonicTime now) { add_bytes(size, now); }

std::size_t UplinkPacer::get_quantum_size() const {
  return std::max(static_cast<std::size_t>(bytes_per_second_ * to_seconds(kQuantumDuration)),
                  kMinQuantumSize);
}

Duration UplinkPacer::add_bytes(std::size_t size, MonotonicTime now) {
  const auto duration = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(static_cast<double>(size) / bytes_per_second_));
  MonotonicTime time = drain_time_;
  while (!drain_time_.compare_exchange_weak(
      time, std::min(std::max(time, now) + duration, now + kMaxDebtDuration))) {
  }
  return duration;
}

}  // namespace vmesh::http
