#include "delivery/serving/clip.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/channel.h"
#include "core/gop_limit.h"
#include "core/playback.h"
#include "core/rendition_names.h"
#include "core/rfc3339.h"
#include "delivery/serving/responses.h"
#include "delivery/serving/retained_variant.h"
#include "delivery/serving/rewind_playlist.h"

namespace vmesh::delivery {
namespace {

// The extra second covers the tolerance of ingest, and the rounding of times.
constexpr std::int64_t kMaxLeadInMs = std::int64_t{kMaxGopSeconds + 1} * 1000;

// Consecutive segments of one broadcast.
struct Selection {
  const RetainedBroadcast* broadcast = nullptr;
  SegmentTime first;
  SegmentTime last;
};

Sequence get_first_retained(const RetainedPlaylist& playlist) {
  const pb::LiveEdge& live_edge = *playlist.live_edge;
  const Sequence first_listed = live_edge.history().empty() ? live_edge.window(0).sequence()
                                                            : live_edge.history(0).sequence();
  return std::max(first_listed, playlist.retention_floor);
}

std::string format_name(const RetainedPlaylist& playlist) {
  return format_rendition_name(*playlist.config, playlist.number, playlist.live_edge->generation());
}

ViewerResponse create_expired(const ViewerRequest& request, std::string_view detail) {
  return create_error_response(
      request, kStatusGone, "clip_expired",
      fmt::format("the clip starts before the retention period{}", detail));
}

std::string format_variant(const Variant& variant, Sequence first, Sequence last) {
  return fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}{}\n{}/playlist.m3u8?{}={}-{}\n",
                     variant.bandwidth_bps, variant.attributes, variant.name, kClipParameterName,
                     first, last);
}

// Returns the last segment from which `times` certainly include the keyframe of `first`'s first
// picture, or nothing if they begin too late.
std::optional<Sequence> find_decoding_start(const std::vector<SegmentTime>& times, Sequence first) {
  auto time = std::ranges::lower_bound(times, first, {}, &SegmentTime::sequence);
  for (std::int64_t lead_in_ms = 0; time->may_continue_gop && lead_in_ms < kMaxLeadInMs;
       lead_in_ms += time->end_ms - time->start_ms) {
    if (time == times.begin()) return std::nullopt;
    --time;
  }
  return time->sequence;
}

// Unlike those of a transcoded rendition, the source's segments can start inside a GOP.
ViewerResponse create_source_variant(const ViewerRequest& request, const Selection& selection) {
  const RetainedPlaylist& source = selection.broadcast->playlists.front();
  std::vector<SegmentTime> times = list_segment_times(*source.live_edge);
  const Sequence first_retained = get_first_retained(source);
  std::erase_if(times, [&](const SegmentTime& time) { return time.sequence < first_retained; });
  if (const auto first = find_decoding_start(times, selection.first.sequence)) {
    const Sequence last = selection.last.sequence;
    const Variant variant =
        describe_retained_variant(*selection.broadcast, source, *first, last + 1).variant;
    return create_text_response(request, "#EXTM3U\n" + format_variant(variant, *first, last));
  }
  const auto earliest = std::ranges::find_if(times, [&](const SegmentTime& time) {
    return find_decoding_start(times, time.sequence).has_value();
  });
  return create_error_response(
      request, kStatusGone, "clip_expired",
      fmt::format(
          "only the source has the clip, and the keyframe before start may have expired; {}",
          earliest == times.end()
              ? "set the encoder's keyframe interval to 2 s"
              : "expected start at " + format_rfc3339(earliest->start_ms) + " or later"));
}

ViewerResponse create_variants(const ViewerRequest& request, const Selection& selection) {
  const Sequence end = selection.last.sequence + 1;
  std::string text = "#EXTM3U\n";
  bool has_transcoded_variant = false;
  for (const RetainedPlaylist& playlist : selection.broadcast->playlists) {
    const pb::LiveEdge& live_edge = *playlist.live_edge;
    if (get_first_retained(playlist) > selection.first.sequence ||
        live_edge.next_sequence() < end) {
      continue;
    }
    const auto [variant, is_offered] =
        describe_retained_variant(*selection.broadcast, playlist, selection.first.sequence, end);
    if (!is_offered || (playlist.number == kSourceLog && selection.first.may_continue_gop))
      continue;
    text += format_variant(variant, selection.first.sequence, selection.last.sequence);
    has_transcoded_variant |= playlist.number != kSourceLog;
  }
  return has_transcoded_variant ? create_text_response(request, std::move(text))
                                : create_source_variant(request, selection);
}

// Renditions save a segment at slightly different times. Returns the end of what all have saved,
// except those that are paused, or further behind.
Sequence get_common_end(const RetainedBroadcast& broadcast) {
  const Sequence source_end = broadcast.playlists.front().live_edge->next_sequence();
  const bool has_trailing_rendition =
      !broadcast.is_ended && std::ranges::any_of(broadcast.playlists, [&](const auto& playlist) {
        return !playlist.live_edge->paused() &&
               playlist.live_edge->next_sequence() + 1 == source_end;
      });
  return source_end - (has_trailing_rendition ? 1 : 0);
}

ViewerResponse create_join(const ViewerRequest& request, const ClipQuery& clip,
                           const std::vector<RetainedBroadcast>& broadcasts) {
  std::vector<Selection> selections;
  std::optional<SegmentTime> oldest;
  std::optional<SegmentTime> newest;
  bool has_expired_start = false;
  for (const RetainedBroadcast& broadcast : broadcasts) {
    const RetainedPlaylist& source = broadcast.playlists.front();
    if (source.number != kSourceLog) continue;
    const Sequence first = get_first_retained(source);
    const Sequence end = get_common_end(broadcast);
    for (const SegmentTime& time : list_segment_times(*source.live_edge)) {
      if (time.sequence < first || time.sequence >= end) continue;
      if (!oldest) oldest = time;
      newest = time;
      if (time.end_ms <= clip.start_ms || time.start_ms >= clip.end_ms) continue;
      if (selections.empty() || selections.back().broadcast != &broadcast) {
        selections.push_back({&broadcast, time});
        has_expired_start = time.sequence == first && first > source.live_edge->first_sequence() &&
                            time.start_ms > clip.start_ms;
      }
      selections.back().last = time;
    }
  }
  if (selections.size() > 1) {
    return create_error_response(
        request, kStatusBadRequest, "clip_spans_broadcasts",
        fmt::format("a broadcast begins at {}, expected start and end on one side of that",
                    format_rfc3339(selections.back().first.start_ms)));
  }
  if (!selections.empty() && !has_expired_start) return create_variants(request, selections[0]);
  if (!oldest) {
    return create_error_response(request, kStatusNotFound, "clip_empty",
                                 "the channel retains no segment");
  }
  // Numbers start at 0, so a higher one shows that segments have expired.
  if (has_expired_start || (clip.end_ms <= oldest->start_ms && oldest->sequence > 0)) {
    const SegmentTime& first = has_expired_start ? selections[0].first : *oldest;
    return create_expired(request,
                          ", expected start at " + format_rfc3339(first.start_ms) + " or later");
  }
  return create_error_response(
      request, kStatusNotFound, "clip_empty",
      fmt::format("no segment lies between start and end; the retained ones are from {} to {}",
                  format_rfc3339(oldest->start_ms), format_rfc3339(newest->end_ms)));
}

ViewerResponse create_playlist(const ViewerRequest& request, const ClipQuery& clip,
                               const std::vector<RetainedBroadcast>& broadcasts) {
  for (const RetainedBroadcast& broadcast : broadcasts) {
    const auto playlist = std::ranges::find(broadcast.playlists, request.rendition, format_name);
    if (playlist == broadcast.playlists.end()) continue;
    const pb::LiveEdge& live_edge = *playlist->live_edge;
    if (clip.first_sequence < live_edge.first_sequence() ||
        clip.last_sequence >= live_edge.next_sequence()) {
      // Only the source's barrier is certain to have passed.
      const bool may_trail =
          clip.first_sequence >= live_edge.first_sequence() && !playlist->is_confirmed;
      return create_error_response(
          request, may_trail ? kStatusUnavailable : kStatusNotFound,
          may_trail ? "unavailable" : "unknown_segment",
          fmt::format("expected a clip of the segments {} to {}", live_edge.first_sequence(),
                      live_edge.next_sequence() - 1));
    }
    if (clip.first_sequence < get_first_retained(*playlist)) return create_expired(request, "");
    ViewerResponse response = create_text_response(
        request,
        format_rewind_playlist(live_edge, {.first_sequence = clip.first_sequence, .clip = clip},
                               *playlist->config));
    require_policy(response, get_policy_version(live_edge));
    return response;
  }
  return create_error_response(request, kStatusGone, "clip_expired",
                               "the channel retains no segment of that rendition");
}

}  // namespace

ViewerResponse create_clip_response(const ViewerRequest& request,
                                    const std::vector<RetainedBroadcast>& broadcasts) {
  const ClipQuery clip = request.rewind.value_or(RewindQuery()).clip.value_or(ClipQuery());
  return request.kind == ViewerRequest::Kind::kJoin ? create_join(request, clip, broadcasts)
                                                    : create_playlist(request, clip, broadcasts);
}

}  // namespace vmesh::delivery
