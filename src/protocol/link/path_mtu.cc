#include "link/path_mtu.h"

#include <algorithm>

namespace vmesh::link {
namespace {

constexpr std::size_t kMaxProbeInterval = 2048;
constexpr std::size_t kProbeBackoffFactor = 8;
// Random loss rarely takes as many in a row. After a burst or an outage, a probe soon follows.
constexpr std::size_t kMaxWideLossCount = 4;

}  // namespace

void PathMtu::handle_delivery(std::size_t size, MonotonicTime send_time) {
  if (size < kWidePacketSize) return;
  passes_wide_packets_ = true;
  passes_large_packets_ |= size == kLargePacketSize;
  if (send_time < proof_time_) return;
  proof_time_ = send_time;
  wide_loss_count_ = 0;
}

void PathMtu::handle_loss(std::size_t size, MonotonicTime send_time) {
  if (size > kWidePacketSize) {
    passes_large_packets_ = false;
  } else if (size > kBasePacketSize && send_time > proof_time_ && passes_wide_packets_ &&
             ++wide_loss_count_ >= kMaxWideLossCount) {
    passes_wide_packets_ = passes_large_packets_ = false;
    shard_packet_count_ = 0;
    probe_interval_ = kMinProbeInterval;
  }
}

std::optional<std::size_t> PathMtu::take_probe(bool is_clean) {
  if (shard_packet_count_ < probe_interval_ ||
      (passes_wide_packets_ && (passes_large_packets_ || !is_clean))) {
    return std::nullopt;
  }
  shard_packet_count_ = 0;
  probe_interval_ = std::min(kProbeBackoffFactor * probe_interval_, kMaxProbeInterval);
  return passes_wide_packets_ ? kLargePacketSize : kWidePacketSize;
}

std::size_t PathMtu::get_max_size(bool is_clean) const {
  if (!passes_wide_packets_) return kBasePacketSize;
  return is_clean && passes_large_packets_ ? kLargePacketSize : kWidePacketSize;
}

}  // namespace vmesh::link
