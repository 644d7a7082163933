#include "sim/history.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "core/channel.h"
#include "core/merges.h"
#include "sim/playlist_parser.h"

namespace vmesh::sim {
namespace {

constexpr double kDurationToleranceSeconds = 0.002;

std::string format_segment(const RenditionKey& key, Sequence sequence) {
  return fmt::format("channel={}, rendition={}, sequence={}", key.channel, key.rendition, sequence);
}

// Returns 1 for "720p", and 2 for "720p.2".
std::uint64_t get_suffix(const std::string& rendition) {
  const std::size_t offset = rendition.find('.');
  return offset == std::string::npos ? 1 : std::stoull(rendition.substr(offset + 1));
}

bool is_merged_name(const std::string& rendition) {
  const LogNumber number =
      strip_generation(rendition) == kSourceRenditionName ? kSourceLog : kSourceLog + 1;
  return get_suffix(rendition) > get_generation_offset({}, number, 1);
}

// A merge keeps the state of the name that it replaces.
bool is_initial_state(const RenditionKey& key, const auto& state) {
  const auto matches = [&](const std::string& name) {
    return state == codec::create_initial_state(key.channel, name);
  };
  const std::string name = strip_generation(key.rendition);
  const std::uint64_t suffix =
      get_suffix(key.rendition) % get_generation_offset({}, kSourceLog + 1, 1);
  return matches(key.rendition) || (is_merged_name(key.rendition) &&
                                    (matches(name) || matches(fmt::format("{}.{}", name, suffix))));
}

// Throws Error(promise) if `check` throws Error.
template <typename Check>
void run_codec_check(const char* promise, const RenditionKey& key, const Check& check) {
  try {
    check();
  } catch (const Error& error) {
    throw Error(promise, "channel={}, rendition={}: {}", key.channel, key.rendition, error.what());
  }
}

}  // namespace

std::string strip_generation(const std::string& rendition) {
  return rendition.substr(0, rendition.find('.'));
}

std::optional<std::string> find_redirected_name(const ViewerResponse& response) {
  if (!response.location.starts_with(kSiblingLocationPrefix)) return std::nullopt;
  const std::string path = response.location.substr(kSiblingLocationPrefix.size());
  return path.substr(0, path.find('/'));
}

const SegmentHistory* History::find_segment(const RenditionKey& key, Sequence sequence) const {
  const auto rendition = renditions_.find(key);
  if (rendition == renditions_.end()) return nullptr;
  const auto segment = rendition->second.segments.find(sequence);
  return segment == rendition->second.segments.end() ? nullptr : &segment->second;
}

Duration History::compute_delay(const codec::SyntheticSegment& segment) const {
  const std::uint64_t last_index = segment.first_frame_index + segment.frames.size() - 1;
  return environment_.get_time() - sessions_.at(segment.session_id).start_time -
         from_seconds(static_cast<double>(last_index) / scenario_.fps);
}

std::uint64_t History::count_acknowledged_frames(const std::string& channel) const {
  std::uint64_t count = 0;
  for (const auto& [session_id, session] : sessions_) {
    if (session.channel == channel) count += session.acknowledged_count;
  }
  return count;
}

void History::record_lost_suffix(const std::string& channel) {
  for (auto& [session_id, session] : sessions_)
    session.has_lost_suffix |= session.channel == channel;
  for (auto& [key, rendition] : renditions_) rendition.has_lost_suffix |= key.channel == channel;
  std::erase_if(gop_keys_, [&](const auto& entry) { return entry.first.first == channel; });
}

void History::record_deletion(const std::string& channel) {
  deleted_channels_.insert(channel);
  for (auto& [key, rendition] : renditions_) {
    if (key.channel != channel) continue;
    for (auto& [sequence, segment] : rendition.segments) segment.retention_deadline = kDistantPast;
  }
}

void History::set_suspended(const std::string& channel, bool is_suspended) {
  suspension_times_[channel] = is_suspended ? environment_.get_time() : MonotonicTime::max();
}

MonotonicTime History::get_suspension_time(const std::string& channel) const {
  return may_be_suspended(channel) ? suspension_times_.at(channel) : MonotonicTime::max();
}

void History::record_expired_playlist(const RenditionKey& key) {
  for (const auto& [sequence, segment] : renditions_.at(key).segments)
    count_listed_frames(key, sequence);
}

void History::record_acknowledgement(std::uint64_t session_id, std::uint64_t frame_count) {
  SessionHistory& session = sessions_.at(session_id);
  require(frame_count <= session.payloads.size(), "P21",
          "session_id={}: next_frame_index={}, expected at most the {} frames sent", session_id,
          frame_count, session.payloads.size());
  require(frame_count >= session.acknowledged_count, "P7",
          "session_id={}: next_frame_index={}, expected at least the {} frames acknowledged",
          session_id, frame_count, session.acknowledged_count);
  for (std::uint64_t& index = session.acknowledged_count; index < frame_count; ++index) {
    require(oracle_.is_frame_saved(session_id, index, session.payloads[index]), "P7",
            "session_id={}, frame_index={} was acknowledged before two cabinets synced it",
            session_id, index);
  }
}

void History::record_ready(std::uint64_t session_id, std::uint64_t frame_count) {
  record_acknowledgement(session_id, frame_count);
  SessionHistory& session = sessions_.at(session_id);
  require(frame_count >= session.saved_count, "P21",
          "session_id={}: READY has next_frame_index={}, but segments hold {} frames", session_id,
          frame_count, session.saved_count);
  if (frame_count < session.payloads.size()) session.earlier_payloads.push_back(session.payloads);
  session.payloads.resize(frame_count);
}

void History::record_session_end(std::uint64_t session_id, std::uint64_t frame_count) {
  if (!sessions_.at(session_id).has_lost_suffix) record_ready(session_id, frame_count);
  sessions_.at(session_id).final_count = frame_count;
}

Sequence History::get_next_listed_sequence(const RenditionKey& key) const {
  const auto rendition = renditions_.find(key);
  return rendition == renditions_.end() ? Sequence{} : rendition->second.next_listed_sequence;
}

MediaId History::get_next_listed_part(const RenditionKey& key) const {
  const auto rendition = renditions_.find(key);
  return rendition == renditions_.end() ? MediaId(0, 0) : rendition->second.parts.get_next_part();
}

void History::record_response(const ViewerRequest& request, MonotonicTime request_time,
                              Sequence listed_sequence, const ViewerResponse& response) {
  require(response.status != 503 || response.retry_after_s > 0, "P10", "503 has no Retry-After");
  if (deleted_channels_.contains(request.channel)) return;
  require((response.status != 401 && response.status != 403) ||
              response.body->find("channel_suspended") != std::string::npos,
          "P31 refusal", "a valid session got {}", *response.body);
  const RenditionKey key{request.channel, request.rendition};
  if (request.kind == ViewerRequest::Kind::kSegment && response.status == 503 &&
      renditions_.contains(key)) {
    const RenditionHistory& rendition = renditions_.at(key);
    const SegmentHistory* segment = find_segment(key, request.sequence.value_or(0));
    const bool was_listed =
        request.part_index ? rendition.parts.was_listed(
                                 {request.sequence.value_or(0), *request.part_index}, request_time)
                           : segment != nullptr && segment->listing_time;
    require(!was_listed || rendition.has_lost_suffix ||
                response.body->find("rendition_shed") == std::string::npos,
            "P3", "{} or its part was listed, but is refused as shed",
            format_segment(key, request.sequence.value_or(0)));
  }
  if (const std::optional<std::string> name = find_redirected_name(response)) {
    record_redirect(key, *name);
  } else if (request.kind == ViewerRequest::Kind::kSegment && request.part_index) {
    record_part_response(request, request_time, response);
  } else if (request.kind == ViewerRequest::Kind::kSegment && response.status == 200) {
    record_segment(key, request.sequence.value_or(0), *response.body);
  } else if (request.kind == ViewerRequest::Kind::kSegment) {
    check_segment_error(request, request_time, response.status);
  } else if (request.kind == ViewerRequest::Kind::kPlaylist && response.status == 200) {
    record_playlist(request, request_time, listed_sequence, *response.body);
    if (observer_) observer_(request, *response.body);
  } else if (request.kind == ViewerRequest::Kind::kJoin || listed_sequence > 0) {
    const bool is_valid_reload = request.sequence.value_or(0) <= listed_sequence;
    require(response.status != 404 && (response.status != 400 || !is_valid_reload), "P8",
            "channel={}, rendition={} exists, but the response is {}", request.channel,
            request.rendition, *response.body);
  }
}

void History::record_redirect(const RenditionKey& key, const std::string& name) {
  // A merge or a recovery raises the suffix by at least one merge's offset.
  const std::uint64_t step = get_suffix(name) - get_suffix(key.rendition);
  require(strip_generation(name) == strip_generation(key.rendition) &&
              strip_generation(name) != kSourceRenditionName && step > 0 &&
              step < get_generation_offset({}, kSourceLog + 1, 1) / 2,
          "P8", "channel={}, rendition={} redirects to {}", key.channel, key.rendition, name);
  RenditionHistory& rendition = renditions_[key];
  rendition.redirect_time = std::min(rendition.redirect_time, environment_.get_time());
  Sequence& min_sequence = renditions_[{key.channel, name}].min_sequence;
  min_sequence = std::max({min_sequence, rendition.min_sequence, rendition.next_listed_sequence});
}

void History::record_part_response(const ViewerRequest& request, MonotonicTime request_time,
                                   const ViewerResponse& response) {
  const RenditionKey key{request.channel, request.rendition};
  const MediaId part(*request.sequence, *request.part_index);
  RenditionHistory& rendition = renditions_[key];
  if (response.status == 200) {
    return rendition.parts.record_part(part, *response.body, create_saved_predicate(key));
  }
  // A rename may abandon the segment in progress.
  if (!rendition.has_lost_suffix && rendition.parts.was_listed(part, request_time)) {
    check_segment_error(request, request_time, response.status);
  }
}

// PartHistory compares the parts of a saved segment with its body.
PartHistory::SavedPredicate History::create_saved_predicate(const RenditionKey& key) const {
  return [this, key](MediaId part, const std::string& body) {
    return oracle_.is_part_saved(key, part, body) ||
           oracle_.is_segment_saved(key, part.sequence, {});
  };
}

void History::check_segment_error(const ViewerRequest& request, MonotonicTime request_time,
                                  int status) const {
  const RenditionKey key{request.channel, request.rendition};
  const Sequence sequence = request.sequence.value_or(0);
  const SegmentHistory* segment = find_segment(key, sequence);
  if (segment == nullptr || !segment->listing_time) return;
  require(status != 404 || request_time < *segment->listing_time, "P3",
          "{} was listed, but status=404", format_segment(key, sequence));
  require(status != 410 || environment_.get_time() >= segment->retention_deadline, "P3",
          "{} has status=410 {:.3f} s before its retention ends", format_segment(key, sequence),
          to_seconds(segment->retention_deadline - environment_.get_time()));
}

void History::record_playlist(const ViewerRequest& request, MonotonicTime request_time,
                              Sequence listed_sequence, const std::string& text) {
  const RenditionKey key{request.channel, request.rendition};
  RenditionHistory& rendition = renditions_[key];
  const MediaPlaylist playlist = parse_media_playlist(text);
  const Sequence next_sequence = playlist.first_sequence + playlist.entries.size();
  // Any client's earlier playlist could have been this viewer's.
  const Sequence minimum = request.sequence && !playlist.has_ended
                               ? Sequence{*request.sequence + (request.part_index ? 0 : 1)}
                               : listed_sequence;
  require(next_sequence >= minimum, "P8", "playlist ends before {}",
          format_segment(key, minimum - 1));
  require(next_sequence <= rendition.end_sequence.value_or(next_sequence), "P8",
          "playlist continues after it ended before {}", format_segment(key, next_sequence - 1));
  if (playlist.has_ended) rendition.end_sequence = next_sequence;
  require(rendition.has_lost_suffix || (request_time <= rendition.redirect_time &&
                                        playlist.first_sequence >= rendition.min_sequence),
          "P8", "a viewer that has followed a redirect goes back to {}",
          format_segment(key, playlist.first_sequence));
  require(playlist.part_target_s.has_value() == (scenario_.low_latency && !request.omits_parts),
          "P27", "expected EXT-X-PART-INF if and only if the playlist has parts: {}", text);
  rendition.parts.record_playlist(request, request_time, environment_.get_time(), playlist,
                                  create_saved_predicate(key));
  if (playlist.entries.empty()) return;

  auto& first_sequences = rendition.first_sequences;
  const auto entry = first_sequences.try_emplace(next_sequence, playlist.first_sequence).first;
  require(
      entry->second == playlist.first_sequence &&
          (entry == first_sequences.begin() || std::prev(entry)->second <= entry->second) &&
          (std::next(entry) == first_sequences.end() || std::next(entry)->second >= entry->second),
      "P8", "first_sequence={} is out of order in the playlist that ends at {}",
      playlist.first_sequence, format_segment(key, next_sequence - 1));
  // A recovered channel continues at a much higher number.
  const Sequence first_known =
      rendition.segments.empty() ? playlist.first_sequence : rendition.segments.begin()->first;
  rendition.next_listed_sequence =
      std::max(rendition.next_listed_sequence, std::min(first_known, playlist.first_sequence));
  // A burst of segments can pass through the window between two reloads.
  for (Sequence& sequence = rendition.next_listed_sequence; sequence < next_sequence; ++sequence) {
    count_listed_frames(key, sequence);
  }

  const Duration retention =
      from_seconds(to_seconds(scenario_.retention) / scenario_.max_clock_rate);
  for (const PlaylistEntry& listed : playlist.entries) {
    SegmentHistory& segment = rendition.segments[listed.sequence];
    // A blocking reload may return a stale window, so only a plain one proves a time.
    if (!request.sequence && !playlist.has_ended) {
      segment.retention_deadline = std::max(segment.retention_deadline, request_time + retention);
    }
    if (segment.listing_time) {
      require(segment.duration == listed.duration &&
                  segment.discontinuity_sequence == listed.discontinuity_sequence,
              "P8", "{} has two different playlist entries", format_segment(key, listed.sequence));
      continue;
    }
    require(oracle_.is_segment_saved(key, listed.sequence, segment.body), "P1",
            "{} was listed before two cabinets synced it", format_segment(key, listed.sequence));
    segment.listing_time = environment_.get_time();
    segment.duration = listed.duration;
    segment.discontinuity_sequence = listed.discontinuity_sequence;
    check_neighbors(key, listed.sequence);
  }
}

void History::record_segment(const RenditionKey& key, Sequence sequence, const std::string& body) {
  SegmentHistory& segment = renditions_[key].segments[sequence];
  if (!segment.body.empty()) {
    require(segment.body == body, "P5", "{} has two versions", format_segment(key, sequence));
    return;
  }
  segment.body = body;
  run_codec_check("P6", key, [&] { segment.parsed = codec::parse_segment(segment.body); });
  require(segment.parsed.sequence == sequence, "P6", "{} has the body of sequence={}",
          format_segment(key, sequence), segment.parsed.sequence);
  require(oracle_.is_segment_saved(key, sequence, body), "P2",
          "{} was served or archived before two cabinets synced it", format_segment(key, sequence));
  require(sequence > 0 || is_initial_state(key, segment.parsed.initial_state), "P6",
          "{} does not start from the initial state", format_segment(key, sequence));
  check_frames(key, segment.parsed);
  if (scenario_.low_latency) renditions_[key].parts.record_segment(sequence, body);
  check_neighbors(key, sequence);
  if (sequence < get_next_listed_sequence(key)) count_listed_frames(key, sequence);
}

void History::check_frames(const RenditionKey& key, const codec::SyntheticSegment& segment) {
  const std::string name = format_segment(key, segment.sequence);
  const std::uint64_t end_index = segment.first_frame_index + segment.frames.size();
  SessionHistory& session = sessions_[segment.session_id];
  const auto rendition =
      std::ranges::find(scenario_.renditions, strip_generation(key.rendition), &Rendition::name);
  const auto check_payloads = [&](const std::vector<std::string>& payloads) {
    require(session.channel == key.channel && end_index <= payloads.size(), "P21",
            "{} has frames up to {} of session_id={}, expected at most {}", name, end_index,
            segment.session_id, payloads.size());
    run_codec_check("P6", key, [&] {
      codec::verify_segment(segment, rendition->bitrate_bps, scenario_.fps,
                            [&](std::uint64_t index) { return payloads.at(index); });
    });
  };
  const auto matches_payloads = [&](const std::vector<std::string>& payloads) {
    try {
      check_payloads(payloads);
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  // If the lost suffix includes a later attempt, the survivors hold an earlier attempt's frames.
  // All segments under the new names must then match the same attempt.
  if (session.has_lost_suffix && is_merged_name(key.rendition)) {
    std::erase_if(session.earlier_payloads, std::not_fn(matches_payloads));
    session.has_lost_last_attempt |= !matches_payloads(session.payloads);
    require(!session.has_lost_last_attempt || !session.earlier_payloads.empty(), "P6",
            "{} and the other merged segments match no single attempt of session_id={}", name,
            segment.session_id);
  } else {
    check_payloads(session.payloads);
  }
  session.saved_count = std::max(session.saved_count, end_index);

  const std::uint64_t gop_frames = 2 * scenario_.fps;
  require(segment.first_frame_index % gop_frames == 0 && segment.frames.size() <= gop_frames, "P20",
          "{} has first_frame_index={}, frame_count={}, expected one GOP", name,
          segment.first_frame_index, segment.frames.size());
  if (session.has_lost_suffix) return;
  const std::pair gop_key(segment.session_id, segment.first_frame_index);
  const std::pair gop(segment.sequence, segment.frames.size());
  require(gops_.try_emplace(gop_key, gop).first->second == gop, "P7",
          "{}: its frames are also in a segment with another sequence or frame count", name);
  require(gop_keys_.try_emplace({key.channel, segment.sequence}, gop_key).first->second == gop_key,
          "P20", "{} is not aligned with the other renditions", name);
}

void History::check_neighbors(const RenditionKey& key, Sequence sequence) {
  const SegmentHistory& segment = *find_segment(key, sequence);
  if (segment.body.empty()) return;
  const auto check_link = [&](const SegmentHistory* previous, const SegmentHistory* next) {
    if (previous == nullptr || next == nullptr || previous->body.empty() || next->body.empty()) {
      return;
    }
    run_codec_check("P4", key, [&] { codec::verify_link(previous->parsed, next->parsed); });
    const bool is_new_session = previous->parsed.session_id != next->parsed.session_id;
    require(!previous->listing_time || !next->listing_time ||
                (next->discontinuity_sequence > previous->discontinuity_sequence) == is_new_session,
            "P20", "{}: expected a discontinuity if and only if a session starts",
            format_segment(key, next->parsed.sequence));
  };
  check_link(find_segment(key, sequence - 1), &segment);
  check_link(&segment, find_segment(key, sequence + 1));
  if (!segment.listing_time) return;

  const codec::SyntheticSegment& parsed = segment.parsed;
  const double seconds = static_cast<double>(parsed.frames.size()) / scenario_.fps;
  require(std::abs(std::stod(segment.duration) - seconds) < kDurationToleranceSeconds, "P20",
          "{} has duration={}, expected {}", format_segment(key, sequence), segment.duration,
          seconds);
}

void History::count_listed_frames(const RenditionKey& key, Sequence sequence) {
  const SegmentHistory* segment = find_segment(key, sequence);
  if (strip_generation(key.rendition) != kSourceRenditionName || segment == nullptr ||
      segment->body.empty())
    return;
  const codec::SyntheticSegment& parsed = segment->parsed;
  std::uint64_t& listed_count = sessions_.at(parsed.session_id).listed_count;
  listed_count = std::max(listed_count, parsed.first_frame_index + parsed.frames.size());
}

}  // namespace vmesh::sim
