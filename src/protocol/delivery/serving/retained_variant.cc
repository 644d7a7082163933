#include "delivery/serving/retained_variant.h"

#include "codec/placeholder_tracks.h"
#include "codec/rendition_format.h"
#include "core/channel.h"
#include "delivery/serving/variants.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

std::uint64_t count_input_pixels(const pb::MediaConfig& config) {
  if (!codec::has_input_video(config)) return 0;
  return std::uint64_t{config.video().width()} * config.video().height();
}

// Returns the last of several, and null for synthetic segments.
const pb::MediaConfig* find_largest_config(const pb::LiveEdge& live_edge, Sequence begin,
                                           Sequence end) {
  const pb::MediaConfig* largest = nullptr;
  const auto compare_config = [&](const pb::MediaConfig* config, Sequence first, Sequence next) {
    if (config == nullptr || next <= begin || first >= end) return;
    if (largest == nullptr || count_input_pixels(*config) >= count_input_pixels(*largest)) {
      largest = config;
    }
  };
  const pb::MediaConfig* config = nullptr;
  for (const pb::HistorySpan& span : live_edge.history()) {
    if (!log::repeats_config(span)) config = span.has_config() ? &span.config() : nullptr;
    Sequence next = span.sequence();
    for (const std::uint32_t count : span.segment_counts()) next = next + count;
    compare_config(config, span.sequence(), next);
  }
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.has_media())
      compare_config(&info.media().config(), info.sequence(), info.sequence() + 1);
  }
  return largest;
}

}  // namespace

RetainedVariant describe_retained_variant(const RetainedBroadcast& broadcast,
                                          const RetainedPlaylist& playlist, Sequence begin,
                                          Sequence end) {
  const pb::ChannelConfig& config = *playlist.config;
  pb::LiveEdge live_edge;
  live_edge.set_generation(playlist.live_edge->generation());
  *live_edge.mutable_window() = playlist.live_edge->window();
  const pb::MediaConfig* largest = find_largest_config(*playlist.live_edge, begin, end);
  if (largest != nullptr && !live_edge.window().empty()) {
    pb::SegmentMedia& media = *live_edge.mutable_window()->rbegin()->mutable_media();
    *media.mutable_config() = *largest;
    const RetainedPlaylist& source = broadcast.playlists.front();
    const pb::MediaConfig* input = find_largest_config(*source.live_edge, begin, end);
    if (playlist.number != kSourceLog && source.number == kSourceLog && input != nullptr) {
      media.set_upscaled(
          codec::has_input_video(*input) &&
          codec::is_upscaled(input->video(), get_rendition(config, playlist.number)));
    }
  }
  return {describe_variant(config, playlist.number, live_edge),
          !find_unlisted_reason(config, playlist.number, live_edge)};
}

}  // namespace vmesh::delivery
