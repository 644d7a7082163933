#pragma once

// The one order in which every node sheds viewers that play: lower priorities first, and among
// them the newest. A viewer's playlist URLs carry its position, so nodes need no state per viewer.

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <limits>
#include <vector>

#include "core/channel_settings.h"

namespace vmesh {

// A higher value is shed sooner.
using ViewerOrder = std::uint64_t;

// Of a request without a position, such as a proxy's. It is never shed.
inline constexpr ViewerOrder kUnorderedViewer = 0;
inline constexpr ViewerOrder kLastViewerOrder = std::numeric_limits<ViewerOrder>::max();
inline constexpr int kJoinTimeBitCount = 44;
inline constexpr ViewerOrder kJoinTimeMask = (ViewerOrder{1} << kJoinTimeBitCount) - 1;

// `join_time_ms` is a Unix time. Clocks that differ only change who is shed first.
[[nodiscard]] constexpr ViewerOrder create_viewer_order(int priority_rank,
                                                        std::uint64_t join_time_ms) {
  return static_cast<ViewerOrder>(kPriorityCount - priority_rank) << kJoinTimeBitCount |
         (join_time_ms & kJoinTimeMask);
}

struct ViewerOrderSample {
  std::vector<ViewerOrder> orders;  // Of the last requests.
  std::uint64_t request_total = 0;
  std::uint64_t served_total = 0;
  // The part of served_total on connections that do not play yet. A viewer that times out opens
  // one.
  std::uint64_t arrival_total = 0;
};

// Keeps the orders of the last playlist requests. One thread writes, and any thread reads.
class ViewerOrderSampler {
 public:
  void record_request(ViewerOrder order, bool is_served, bool is_playing) {
    if (order == kUnorderedViewer) return;
    if (is_served) served_total_.fetch_add(1, std::memory_order_relaxed);
    if (is_served && !is_playing) arrival_total_.fetch_add(1, std::memory_order_relaxed);
    const std::uint64_t total = total_.load(std::memory_order_relaxed);
    orders_.at(total % orders_.size()).store(order, std::memory_order_relaxed);
    total_.store(total + 1, std::memory_order_release);
  }

  void add_to(ViewerOrderSample& sample) const {
    const std::uint64_t total = total_.load(std::memory_order_acquire);
    sample.request_total += total;
    sample.served_total += served_total_.load(std::memory_order_relaxed);
    sample.arrival_total += arrival_total_.load(std::memory_order_relaxed);
    for (std::size_t index = 0; index < std::min(total, orders_.size()); ++index) {
      sample.orders.push_back(orders_.at(index).load(std::memory_order_relaxed));
    }
  }

 private:
  std::array<std::atomic<ViewerOrder>, 32> orders_{};
  std::atomic<std::uint64_t> total_ = 0;
  std::atomic<std::uint64_t> served_total_ = 0;
  std::atomic<std::uint64_t> arrival_total_ = 0;
};

}  // namespace vmesh
