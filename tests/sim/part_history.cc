#include "sim/part_history.h"

#include <algorithm>

#include "codec/synthetic_format.h"

namespace vmesh::sim {
namespace {

constexpr double kMinDurationRatio = 0.85;
constexpr double kToleranceSeconds = 1e-6;

std::string format_part(MediaId part) {
  return fmt::format("sequence={}, part_index={}", part.sequence, part.part_index);
}

}  // namespace

bool PartHistory::was_listed(MediaId media_id, MonotonicTime time) const {
  const auto part = parts_.find(media_id);
  return part != parts_.end() && part->second.entry && part->second.listing_time < time;
}

void PartHistory::record_playlist(const ViewerRequest& request, MonotonicTime request_time,
                                  MonotonicTime now, const MediaPlaylist& playlist,
                                  const SavedPredicate& is_saved) {
  if (!playlist.part_target_s) return require(playlist.parts.empty(), "P27", "no EXT-X-PART-INF");
  const MediaId next_part = playlist.next_part;
  // Any client's earlier playlist could have been this viewer's.
  require((request.sequence && !playlist.has_ended) || !was_listed(next_part, request_time), "P27",
          "the playlist ends before {}", format_part(next_part));
  if (request.part_index && !playlist.has_ended) {
    const MediaId awaited(*request.sequence, *request.part_index);
    require(playlist.parts.lower_bound(awaited) != playlist.parts.end() ||
                awaited.sequence < playlist.first_sequence,
            "P27", "the reload ends before {}", format_part(awaited));
  }
  next_part_ = std::max(next_part_, next_part);
  for (const auto& [media_id, entry] : playlist.parts) {
    const bool is_final = media_id.sequence < next_part.sequence &&
                          !playlist.parts.contains({media_id.sequence, media_id.part_index + 1});
    require(
        entry.duration_s <= *playlist.part_target_s &&
            (is_final || entry.independent ||
             entry.duration_s + kToleranceSeconds >= kMinDurationRatio * *playlist.part_target_s),
        "P27", "{} has duration={}", format_part(media_id), entry.duration_s);
    record_entry(media_id, entry, now, is_saved);
    std::optional<PartIndex>& count = segments_[media_id.sequence].part_count;
    if (!is_final || count == media_id.part_index + 1) continue;
    require(!count, "P27", "sequence={} has two part counts", media_id.sequence);
    count = media_id.part_index + 1;
    check_segment(media_id.sequence);
  }
}

void PartHistory::record_entry(MediaId media_id, const PartEntry& entry, MonotonicTime now,
                               const SavedPredicate& is_saved) {
  Part& part = parts_[media_id];
  if (part.entry) {
    return require(part.entry == entry, "P27", "{} has two playlist entries",
                   format_part(media_id));
  }
  require(is_saved(media_id, part.body), "P27", "{} was listed before two cabinets synced it",
          format_part(media_id));
  part.entry = entry;
  part.listing_time = now;
}

void PartHistory::record_part(MediaId media_id, const std::string& body,
                              const SavedPredicate& is_saved) {
  Part& part = parts_[media_id];
  if (!part.body.empty()) {
    return require(part.body == body, "P27", "{} has two versions", format_part(media_id));
  }
  require(!body.empty() && is_saved(media_id, body), "P27",
          "{} was served before two cabinets synced it", format_part(media_id));
  part.body = body;
  check_segment(media_id.sequence);
}

void PartHistory::record_segment(Sequence sequence, const std::string& body) {
  const codec::SyntheticSegment parsed = codec::parse_segment(body);
  std::string& frames = segments_[sequence].frames;
  for (const codec::SyntheticFrame& frame : parsed.frames) {
    codec::append_integer(frames, frame.salt);
    codec::append_integer(frames, static_cast<std::uint32_t>(frame.data.size()));
    frames += frame.data;
  }
  check_segment(sequence);
}

// The position of a part is known only while all earlier ones have been fetched.
void PartHistory::check_segment(Sequence sequence) {
  const Segment& segment = segments_[sequence];
  if (segment.frames.empty()) return;
  std::string joined;
  PartIndex joined_count = 0;
  for (auto entry = parts_.lower_bound({sequence, 0});
       entry != parts_.end() && entry->first.sequence == sequence; ++entry) {
    const auto& [media_id, part] = *entry;
    if (!part.body.empty() && media_id.part_index == joined_count) {
      joined += part.body;
      ++joined_count;
    }
    require(media_id.part_index < segment.part_count.value_or(kMaxPartCount) &&
                segment.frames.find(part.body) != std::string::npos &&
                segment.frames.starts_with(joined),
            "P27", "{} is not in its segment", format_part(media_id));
  }
  require(segment.part_count != joined_count || joined == segment.frames, "P27",
          "sequence={} has frames that none of its parts has", sequence);
}

}  // namespace vmesh::sim
