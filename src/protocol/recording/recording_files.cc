#include "recording/recording_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <nlohmann/json.hpp>
#include <set>

#include "core/rfc3339.h"
#include "delivery/serving/playlist.h"

namespace vmesh::recording {
namespace {

using Json = nlohmann::ordered_json;
using Segment = Recording::Segment;
// One segment for each number that any rendition has, so that all playlists stay aligned.
using Timeline = std::vector<const Segment*>;

// Durations are rounded to 1 ms, so their sum drifts from the dates.
constexpr std::int64_t kMaxDateErrorMs = 5;

std::string format_segment_name(Sequence sequence, std::uint64_t initialization_id) {
  return fmt::format("{}.{}", sequence,
                     delivery::get_segment_extension(initialization_id != 0 ? pb::CODEC_H264
                                                                            : pb::CODEC_SYNTHETIC));
}

std::string format_initialization_name(std::uint64_t initialization_id) {
  return fmt::format("init-{:016x}.mp4", initialization_id);
}

std::string format_header(const pb::RecordingHead& head) {
  return fmt::format("#EXTM3U\n# revision {}\n", head.revision());
}

// No playlist passes the source's, which never pauses, and so decides what the timeline lacks.
Sequence get_listed_end(const pb::RecordingHead& head, const pb::RecordedRendition& rendition) {
  if (head.state() != pb::RECORDING_STATE_RECORDING) return rendition.resolved_sequence();
  const pb::RecordedRendition& source = head.renditions(0);
  if (source.log_number() != kSourceLog) return 0;
  return std::min(source.resolved_sequence(), rendition.resolved_sequence());
}

Timeline create_timeline(const Recording& recording) {
  Timeline timeline;
  for (const pb::RecordedRendition& rendition : recording.get_head().renditions()) {
    const auto size = std::ssize(timeline);
    for (const Segment& segment : recording.get_segments(rendition.name())) {
      timeline.push_back(&segment);
    }
    std::ranges::inplace_merge(timeline, timeline.begin() + size, {}, &Segment::sequence);
    const auto has_same_sequence = [](const Segment* left, const Segment* right) {
      return left->sequence == right->sequence;
    };
    timeline.erase(std::unique(timeline.begin(), timeline.end(), has_same_sequence),
                   timeline.end());
  }
  return timeline;
}

// A live playlist repeats the EXT-X-DATERANGE of an open break before its first segment.
void append_tags(std::string& text, std::string_view tags, std::set<std::string_view>& ranges) {
  while (!tags.empty()) {
    const std::string_view line = tags.substr(0, std::min(tags.find('\n'), tags.size()) + 1);
    tags.remove_prefix(line.size());
    if (!line.starts_with("#EXT-X-DATERANGE:") || ranges.insert(line).second) text += line;
  }
}

// True if an ad break includes `previous`, and `next` neither continues nor ends one. Then the
// segment with its EXT-X-CUE-IN is lost.
bool lacks_cue_in(const Segment& previous, const Segment& next) {
  const auto has_tag = [](const Segment& segment, std::string_view prefix) {
    return segment.tags.find(prefix) != std::string::npos;
  };
  return has_tag(previous, "#EXT-X-CUE-OUT") && !has_tag(next, "#EXT-X-CUE-OUT-CONT") &&
         !has_tag(next, "#EXT-X-CUE-IN");
}

// Requires that `segments` has one below `end`.
std::string format_entries(const Timeline& timeline, const Recording::Segments& segments,
                           Sequence end) {
  std::string text;
  std::set<std::string_view> date_ranges;
  std::uint64_t initialization_id = 0;
  std::int64_t next_time_ms = 0;
  const Segment* previous = nullptr;
  auto next = segments.begin();
  for (const Segment* reference : timeline) {
    if (reference->sequence >= end) break;
    const bool is_gap = next == segments.end() || next->sequence != reference->sequence;
    const Segment& segment = is_gap ? *reference : *next++;
    const bool is_discontinuous =
        previous != nullptr &&
        (reference->sequence != previous->sequence + 1 ||
         reference->discontinuity_sequence != previous->discontinuity_sequence);
    if (is_discontinuous) text += "#EXT-X-DISCONTINUITY\n";
    // A gap keeps the map before it, or has that of the first segment.
    const std::uint64_t next_id = !is_gap               ? segment.initialization_id
                                  : previous == nullptr ? segments.front().initialization_id
                                                        : initialization_id;
    if (std::exchange(initialization_id, next_id) != next_id) {
      text += fmt::format("#EXT-X-MAP:URI=\"{}\"\n", format_initialization_name(next_id));
    }
    if (segment.unix_time_ms != 0 &&
        (is_discontinuous || std::abs(segment.unix_time_ms - next_time_ms) > kMaxDateErrorMs)) {
      next_time_ms = segment.unix_time_ms;
      text += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n", format_rfc3339(next_time_ms));
    }
    next_time_ms += segment.duration_ms;
    if (previous != nullptr && reference->sequence != previous->sequence + 1 &&
        lacks_cue_in(*previous, segment)) {
      text += "#EXT-X-CUE-IN\n";
    }
    append_tags(text, segment.tags, date_ranges);
    if (is_gap) text += "#EXT-X-GAP\n";
    text += delivery::format_duration_tag(1000 * segment.duration_ms);
    text += format_segment_name(segment.sequence, initialization_id) + '\n';
    previous = reference;
  }
  return text;
}

std::string format_media_playlist(const Recording& recording, const Timeline& timeline,
                                  const pb::RecordedRendition& rendition) {
  const pb::RecordingHead& head = recording.get_head();
  return fmt::format(
      "{}#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:{}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n{}{}",
      format_header(head), delivery::kTargetDuration.count(),
      head.state() == pb::RECORDING_STATE_ENDED ? "VOD" : "EVENT", timeline.front()->sequence,
      format_entries(timeline, recording.get_segments(rendition.name()),
                     get_listed_end(head, rendition)),
      head.state() == pb::RECORDING_STATE_RECORDING ? "" : delivery::kEndTag);
}

// A rendition that joins do not list is listed only if the others lack part of the broadcast.
std::string format_index(const Recording& recording, const std::vector<Gap>& gaps,
                         const std::vector<const pb::RecordedRendition*>& renditions) {
  const bool has_complete_offer = std::ranges::any_of(renditions, [&](const auto* rendition) {
    return rendition->variant().is_offered() && std::ranges::none_of(gaps, [&](const Gap& gap) {
             return gap.rendition == rendition->name() && !gap.is_lost;
           });
  });
  std::string text = format_header(recording.get_head());
  for (const pb::RecordedRendition* rendition : renditions) {
    const pb::RecordedVariant& variant = rendition->variant();
    if (!variant.is_offered() && has_complete_offer) continue;
    text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}{}\n{}/playlist.m3u8\n",
                        variant.bandwidth_bps(), variant.attributes(), rendition->name());
  }
  return text;
}

std::string format_summary(const Recording& recording, const Timeline& timeline,
                           const std::vector<Gap>& gaps) {
  const pb::RecordingHead& head = recording.get_head();
  std::uint64_t duration_ms = 0;
  for (const Segment* segment : timeline) duration_ms += segment->duration_ms;
  const std::int64_t start_ms = timeline.empty() ? 0 : timeline.front()->unix_time_ms;
  Json summary = {{"revision", head.revision()},
                  {"state", kStateNames.at(head.state())},
                  {"started_at", start_ms != 0 ? Json(format_rfc3339(start_ms)) : Json()},
                  {"duration_s", static_cast<double>(duration_ms) / 1000},
                  {"segment_counts", Json::object()},
                  {"gaps", Json::array()}};
  for (const pb::RecordedRendition& rendition : head.renditions()) {
    summary["segment_counts"][rendition.name()] = recording.get_segments(rendition.name()).size();
  }
  for (const Gap& gap : gaps) {
    summary["gaps"].push_back({{"rendition", gap.rendition},
                               {"first_sequence", std::uint64_t{gap.begin}},
                               {"segment_count", gap.end - gap.begin},
                               {"cause", gap.is_lost ? "lost" : "not_transcoded"}});
  }
  return summary.dump(2) + '\n';
}

// Splits the missing segments from `begin` to `end` at the boundaries of the rendition's names.
void add_gaps(const pb::RecordedRendition& rendition, Sequence begin, Sequence end,
              std::vector<Gap>& gaps) {
  const auto add_gap = [&](Sequence limit, bool is_lost) {
    limit = std::min(limit, end);
    if (begin >= limit) return;
    gaps.push_back({rendition.name(), std::exchange(begin, limit), limit,
                    is_lost || rendition.log_number() == kSourceLog});
  };
  for (const pb::SequenceRange& range : rendition.ranges()) {
    add_gap(range.begin(), /*is_lost=*/false);
    add_gap(range.end(), /*is_lost=*/true);
  }
  add_gap(end, /*is_lost=*/false);
}

}  // namespace

std::string format_segment_path(const pb::RecordedSegment& segment) {
  return segment.rendition() + '/' +
         format_segment_name(segment.sequence(), segment.initialization_id());
}

std::string format_initialization_path(const pb::RecordedSegment& segment) {
  return segment.rendition() + '/' + format_initialization_name(segment.initialization_id());
}

std::vector<Gap> list_gaps(const Recording& recording) {
  std::vector<Gap> gaps;
  const Sequence first_sequence = get_range(recording.get_head()).begin();
  for (const pb::RecordedRendition& rendition : recording.get_head().renditions()) {
    const Sequence end = rendition.resolved_sequence();
    Sequence next = first_sequence;
    for (const Segment& segment : recording.get_segments(rendition.name())) {
      if (next < segment.sequence) add_gaps(rendition, next, std::min(segment.sequence, end), gaps);
      next = segment.sequence + 1;
    }
    add_gaps(rendition, next, end, gaps);
  }
  return gaps;
}

std::vector<RecordingFile> format_files(const Recording& recording) {
  const Timeline timeline = create_timeline(recording);
  const std::vector<Gap> gaps = list_gaps(recording);
  std::vector<RecordingFile> files;
  std::vector<const pb::RecordedRendition*> renditions;
  for (const pb::RecordedRendition& rendition : recording.get_head().renditions()) {
    const Recording::Segments& segments = recording.get_segments(rendition.name());
    if (segments.empty() ||
        segments.front().sequence >= get_listed_end(recording.get_head(), rendition)) {
      continue;
    }
    renditions.push_back(&rendition);
    files.push_back({rendition.name() + "/playlist.m3u8",
                     format_media_playlist(recording, timeline, rendition)});
  }
  if (!renditions.empty())
    files.push_back({"index.m3u8", format_index(recording, gaps, renditions)});
  files.push_back({"recording.json", format_summary(recording, timeline, gaps)});
  return files;
}

std::uint64_t parse_revision(std::string_view text) {
  const std::size_t offset = text.find_first_of("0123456789", text.find("revision"));
  std::uint64_t revision = 0;
  if (offset != std::string_view::npos)
    std::from_chars(text.begin() + offset, text.end(), revision);
  return revision;
}

}  // namespace vmesh::recording
