#include "log/break_history.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "log/segment_history.h"

namespace vmesh::log {
namespace {

// Every notice carries the breaks. One takes 40 bytes, its id and its SCTE-35 sections.
constexpr std::size_t kMaxByteCount = 64 << 10;

}  // namespace

void add_breaks(pb::LiveEdge& live_edge, const pb::SegmentCues& cues) {
  auto& breaks = *live_edge.mutable_ad_breaks();
  for (const pb::AdBreak& added : cues.ad_breaks()) {
    const auto known = std::ranges::find_if(breaks, [&](const pb::AdBreak& entry) {
      return entry.start_sequence() == added.start_sequence() && entry.id() == added.id();
    });
    (known == breaks.end() ? *breaks.Add() : *known) = added;
  }
}

void trim_breaks(pb::LiveEdge& live_edge) {
  auto& breaks = *live_edge.mutable_ad_breaks();
  if (breaks.empty()) return;
  const Sequence window_start = live_edge.window(0).sequence();
  Sequence floor =
      live_edge.history().empty() ? window_start : Sequence{live_edge.history(0).sequence()};
  std::size_t byte_count = 0;
  for (const pb::AdBreak& entry : boost::adaptors::reverse(breaks)) {
    byte_count += entry.ByteSizeLong();
    if (byte_count > kMaxByteCount && entry.has_end_sequence())
      floor = std::clamp<Sequence>(entry.end_sequence() + 1, floor, window_start);
  }
  if (byte_count > kMaxByteCount)
    trim_history(*live_edge.mutable_history(), kMaxHistoryDuration, floor);
  const auto precedes_floor = [&](const pb::AdBreak& entry) {
    return entry.has_end_sequence() && entry.end_sequence() < floor;
  };
  breaks.erase(std::remove_if(breaks.begin(), breaks.end(), precedes_floor), breaks.end());
}

}  // namespace vmesh::log
