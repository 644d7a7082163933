#include "delivery/thumbnail/picture_selection.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "codec/display.h"
#include "codec/placeholder_tracks.h"
#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

// The date of a segment that ends further in the future says nothing about its age.
constexpr Duration kMaxDateLead = 3s;
constexpr int kMaxRoundingError = 2;  // In pixels.

// Dates follow the publisher's clock, which drifts, and lead after an initial burst of frames. So
// the next segment may be due whatever they say. The barrier's bound needs no clock.
MonotonicTime estimate_start_time(const pb::SegmentInfo& info, const AgeEvidence& evidence) {
  const Duration duration = std::chrono::microseconds(info.duration_us());
  const Duration end_age =
      std::chrono::milliseconds(evidence.unix_time_ms - info.media().unix_time_ms()) - duration;
  MonotonicTime start_time = kDistantPast;
  if (end_age >= -kMaxDateLead) {
    start_time = evidence.now - std::max<Duration>(end_age, kTargetDuration) - duration;
  }
  // Segment next_sequence itself has no bound: a session's timeout saves it long after its frames.
  if (info.sequence() > evidence.next_sequence) {
    start_time = std::max(start_time, evidence.barrier_time);
  }
  return start_time;
}

int round_to_even(double size) { return std::max(2, 2 * static_cast<int>(std::lround(size / 2))); }

std::optional<PictureSelection> select_in_rendition(const pb::LiveEdge& live_edge,
                                                    const pb::LiveEdge& source,
                                                    const AgeEvidence& evidence) {
  if (live_edge.window().empty()) return std::nullopt;
  const pb::SegmentInfo& newest = *live_edge.window().rbegin();
  // Only the source has the input's shape, since other renditions are padded.
  const auto input =
      std::ranges::find(source.window(), newest.sequence(), &pb::SegmentInfo::sequence);
  PictureSelection selection{.picture_time = estimate_start_time(newest, evidence)};
  if (input == source.window().end() || !codec::has_input_video(input->media().config()) ||
      evidence.now - selection.picture_time > kMaxSelectedAge) {
    return std::nullopt;
  }
  const codec::DisplaySize size = codec::get_display_size(input->media().config().video());
  const double scale = std::min(1.0, kMaxThumbnailSize / std::max(size.width, size.height));
  selection.width = round_to_even(scale * size.width);
  selection.height = round_to_even(scale * size.height);
  for (auto info = live_edge.window().rbegin();
       info != live_edge.window().rend() &&
       info->discontinuity_sequence() == newest.discontinuity_sequence();
       ++info) {
    selection.segments.push_back(*info);
    if (info->media().independent()) break;
  }
  return selection;
}

// A lower cost is better.
std::tuple<bool, bool, double> get_cost(const PictureSelection& selection) {
  const pb::SegmentMedia& media = selection.segments.front().media();
  const codec::DisplaySize size = codec::get_display_size(media.config().video());
  const bool is_too_small = size.width + kMaxRoundingError < selection.width ||
                            size.height + kMaxRoundingError < selection.height;
  const double pixel_count = size.width * size.height;
  return {!media.independent(), is_too_small, is_too_small ? -pixel_count : pixel_count};
}

}  // namespace

std::optional<PictureSelection> select_picture(std::span<const pb::LiveEdge* const> live_edges,
                                               const AgeEvidence& evidence) {
  std::optional<PictureSelection> best;
  for (LogNumber index = 0; index < live_edges.size(); ++index) {
    auto selection = select_in_rendition(*live_edges[index], *live_edges.front(), evidence);
    // Of two equal pictures, the later rendition has the lower bitrate.
    if (!selection || (best && get_cost(*best) < get_cost(*selection))) continue;
    selection->number = kSourceLog + index;
    best = std::move(selection);
  }
  return best;
}

}  // namespace vmesh::delivery
