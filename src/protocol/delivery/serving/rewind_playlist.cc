#include "delivery/serving/rewind_playlist.h"

#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <iterator>
#include <vector>

#include "codec/placeholder_tracks.h"
#include "core/channel.h"
#include "delivery/serving/cue_tags.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/responses.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

constexpr std::chrono::seconds kSkipBoundary = 6 * kTargetDuration;  // The least that HLS allows.

struct Entry {
  std::uint32_t duration_us = 0;
  std::uint64_t discontinuity_sequence = 0;
  const pb::MediaConfig* config = nullptr;  // Null for synthetic segments.
  const pb::HistorySpan* span = nullptr;
  std::int64_t date_us = 0;
};

std::vector<Entry> list_entries(const log::History& history) {
  std::vector<Entry> entries;
  const pb::MediaConfig* config = nullptr;
  for (const pb::HistorySpan& span : history) {
    if (config == nullptr || !log::repeats_config(span)) {
      config = span.has_config() ? &span.config() : nullptr;
    }
    std::int64_t offset_us = 0;
    for (int run = 0; run < span.durations_us_size(); ++run) {
      for (std::uint32_t index = 0; index < span.segment_counts(run); ++index) {
        entries.push_back({span.durations_us(run), span.discontinuity_sequence(), config, &span,
                           span.date_us() + offset_us});
        offset_us += span.durations_us(run);
      }
    }
  }
  return entries;
}

// A segment gets the tags and the date that it will have after it leaves the window.
log::History create_full_history(const pb::LiveEdge& live_edge) {
  log::History history = live_edge.history();
  for (const pb::SegmentInfo& info : live_edge.window()) log::append_to_history(history, info);
  return history;
}

// The history records no keyframes. Its segments count as aligned if the window has several of the
// same discontinuity sequence, and each of those starts with a keyframe.
bool starts_with_keyframe(const pb::LiveEdge& live_edge, Sequence sequence, const Entry& entry) {
  int segment_count = 0;
  bool is_aligned = true;
  for (const pb::SegmentInfo& info : live_edge.window()) {
    if (info.sequence() == sequence) return info.media().independent();
    if (info.discontinuity_sequence() != entry.discontinuity_sequence) continue;
    ++segment_count;
    is_aligned &= info.media().independent();
  }
  return is_aligned && segment_count > 1;
}

// Returns null if the result would not be smaller.
std::shared_ptr<const std::string> compress_text(std::string& text) {
  std::string output(text.size(), '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->gzip_flag = IGZIP_GZIP;
  stream->next_in = reinterpret_cast<std::uint8_t*>(text.data());
  stream->next_out = reinterpret_cast<std::uint8_t*>(output.data());
  stream->avail_in = stream->avail_out = text.size();
  if (isal_deflate_stateless(stream.get()) != COMP_OK) return nullptr;
  return std::make_shared<const std::string>(output, 0, stream->total_out);
}

}  // namespace

std::string format_rewind_playlist(const pb::LiveEdge& live_edge, const RewindQuery& query,
                                   const pb::ChannelConfig& config) {
  const log::History history = create_full_history(live_edge);
  std::vector<Entry> entries = list_entries(history);
  const Sequence base =
      std::max<Sequence>(live_edge.next_sequence() - entries.size(), get_first_sequence(config));
  const std::size_t first = std::max(query.first_sequence, base) - base;
  if (query.clip) entries.resize(query.clip->last_sequence + 1 - base);
  std::size_t index = query.is_delta ? entries.size() : first;
  for (std::int64_t listed_us = 0; index > first && listed_us < kSkipBoundary / 1us;) {
    listed_us += entries[--index].duration_us;
  }
  const auto get_discontinuity_sequence = [&](std::size_t entry_index) {
    return entries.empty() ? 0 : entries[entry_index].discontinuity_sequence;
  };
  std::string text = fmt::format(
      "#EXTM3U\n"
      "#EXT-X-VERSION:{}\n"
      "#EXT-X-TARGETDURATION:{}\n"
      "{}\n"
      "#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
      index > first ? 9 : 6,  // EXT-X-SKIP needs version 9.
      kTargetDuration.count(),
      query.clip ? "#EXT-X-PLAYLIST-TYPE:VOD"
                 : fmt::format("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL={}.0",
                               kSkipBoundary.count()),
      base + first, get_discontinuity_sequence(first));
  if (index > first) text += fmt::format("#EXT-X-SKIP:SKIPPED-SEGMENTS={}\n", index - first);
  std::uint64_t discontinuity_sequence =
      get_discontinuity_sequence(index > first ? index - 1 : first);
  const Entry* previous = nullptr;
  std::string map_name;
  std::string duration_tag;
  for (; index < entries.size(); previous = &entries[index++]) {
    const Entry& entry = entries[index];
    for (; discontinuity_sequence < entry.discontinuity_sequence; ++discontinuity_sequence) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (log::has_date(*entry.span) && (previous == nullptr || entry.span != previous->span)) {
      text += entry.config != nullptr
                  ? format_media_tags(*entry.config, entry.date_us / 1000, map_name)
                  : format_date_tag(entry.date_us / 1000);
    }
    if (previous == nullptr) text += format_earlier_ranges(live_edge, base + first, base + index);
    text += format_cue_tags(live_edge, base + index, entry.date_us / 1000);
    if (previous == nullptr || entry.duration_us != previous->duration_us) {
      duration_tag = format_duration_tag(entry.duration_us);
    }
    const fmt::format_int number(base + index);
    text.append(duration_tag).append(number.data(), number.size()).append(1, '.');
    text.append(get_segment_extension(config.codec())).append(1, '\n');
  }
  if (query.clip) text += kEndTag;
  return text;
}

std::vector<SegmentTime> list_segment_times(const pb::LiveEdge& live_edge) {
  const log::History history = create_full_history(live_edge);
  const std::vector<Entry> entries = list_entries(history);
  std::vector<SegmentTime> times;
  Sequence sequence = live_edge.next_sequence();
  // As in HLS, a date also applies backwards, up to a discontinuity.
  std::int64_t next_date_us = 0;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    --sequence;
    if (log::has_date(*entry->span)) {
      next_date_us = entry->date_us;
    } else if (next_date_us != 0) {
      const bool is_continued =
          std::prev(entry)->discontinuity_sequence == entry->discontinuity_sequence;
      next_date_us = is_continued ? next_date_us - entry->duration_us : 0;
    }
    if (next_date_us == 0 && entry->span->input_time_us() == 0) continue;
    const std::int64_t start_us =
        next_date_us != 0 ? next_date_us : entry->span->input_time_us() + entry->date_us;
    const auto previous = std::next(entry);
    const bool follows_discontinuity =
        previous == entries.rend()
            ? sequence == live_edge.first_sequence()
            : previous->discontinuity_sequence != entry->discontinuity_sequence;
    const bool may_continue_gop =
        entry->config != nullptr && codec::has_input_video(*entry->config) &&
        !follows_discontinuity && !starts_with_keyframe(live_edge, sequence, *entry);
    times.push_back(
        {sequence, start_us / 1000, (start_us + entry->duration_us) / 1000, may_continue_gop});
  }
  std::ranges::reverse(times);
  return times;
}

Sequence clamp_start(const pb::LiveEdge& live_edge, Sequence sequence) {
  if (live_edge.history().empty() || sequence <= live_edge.history(0).sequence()) return 0;
  return std::min<Sequence>(sequence, live_edge.window(0).sequence());
}

ViewerResponse RewindPlaylists::create_response(const ViewerRequest& request,
                                                const pb::ChannelConfig& config,
                                                const pb::LiveEdge& live_edge, bool is_ended) {
  RewindQuery query = request.rewind.value_or(RewindQuery());
  query.first_sequence = clamp_start(live_edge, query.first_sequence);
  std::erase_if(responses_, [&](const auto& entry) {
    const auto& [generation, first_sequence, is_delta] = entry.first;
    return generation == live_edge.generation() && first_sequence != query.first_sequence;
  });
  ViewerResponse& cached =
      responses_[{live_edge.generation(), query.first_sequence, query.is_delta}];
  if (!cached.body) {
    std::string text = format_rewind_playlist(live_edge, query, config);
    if (is_ended) text += kEndTag;
    auto gzip_body = compress_text(text);
    cached = create_text_response(request, std::move(text));
    cached.next_sequence = live_edge.next_sequence();
    cached.gzip_body = std::move(gzip_body);
  }
  cached.request_id = request.request_id;
  return cached;
}

}  // namespace vmesh::delivery
