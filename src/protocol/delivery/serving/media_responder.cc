#include "delivery/serving/media_responder.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/channel.h"
#include "core/defects.h"
#include "core/digest.h"
#include "core/merge_archive.h"
#include "core/merges.h"
#include "core/playback.h"
#include "core/rendition_names.h"
#include "delivery/relay/messages.h"
#include "delivery/serving/playlist.h"
#include "delivery/serving/rendition_return.h"
#include "delivery/serving/responses.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kMaxHeldCount = 65536;
constexpr Duration kBlockingTimeout = 3 * kTargetDuration;
// Below the time for which a stopping node redirects its clients.
constexpr Duration kStopBlockingTimeout = 2s;
constexpr Duration kTimeoutSlack = 5ms;
constexpr Duration kSegmentTimeout = 4s;
// A polling player that gets an empty playlist waits a whole target duration for the next one.
constexpr Duration kFirstSegmentTimeout = 400ms;
// Off air, video.js can repeat the reload of the last part, at intervals of that part's duration.
constexpr Duration kMinOffAirReloadInterval = 100ms;
constexpr std::string_view kUnconfirmedReason = "no quorum of replicas confirmed the live edge";
// The Advance Part Limit of HLS.
constexpr PartIndex kMaxAdvancePartCount = 3s / kPartTarget;

// True if the playlist ends with segment `sequence`, and its last part is very short.
bool ends_with_short_part(const pb::LiveEdge& live_edge, Sequence sequence) {
  if (live_edge.window().empty() || !live_edge.open_segment().parts().empty()) return false;
  const pb::SegmentInfo& last = *live_edge.window().rbegin();
  return last.sequence() == sequence && !last.parts().empty() &&
         last.parts().rbegin()->duration_us() < kMinOffAirReloadInterval / 1us;
}

ViewerResponse create_not_found(const ViewerRequest& request, std::string_view code) {
  return create_error_response(request, kStatusNotFound, code,
                               "the channel has no such rendition or saved segment");
}

ViewerResponse create_expired(const ViewerRequest& request) {
  return create_error_response(request, kStatusGone, "segment_expired",
                               "the segment is past its retention period");
}

ViewerResponse create_playlist_expired(const ViewerRequest& request) {
  return create_error_response(request, kStatusGone, "playlist_expired",
                               "the playlist no longer exists; reload the multivariant playlist");
}

ViewerResponse create_unavailable(const ViewerRequest& request, std::string_view code,
                                  std::string_view reason) {
  return create_error_response(request, kStatusUnavailable, code, reason);
}

ViewerResponse create_shed(const ViewerRequest& request) {
  return create_unavailable(request, "rendition_shed",
                            "the rendition is shed; reload the multivariant playlist");
}

ViewerResponse create_body_response(const ViewerRequest& request, const SegmentPointer& segment) {
  ViewerResponse response{.request_id = request.request_id,
                          .status = kStatusOk,
                          .body = {segment, &segment->body()},
                          .etag = encode_hex(segment->info().digest())};
  require_policy(response, segment->info().policy_version());
  return response;
}

ViewerResponse create_segment_response(const ViewerRequest& request, std::uint32_t generation,
                                       const SegmentPointer& segment) {
  const SegmentPointer body =
      request.part_index ? extract_part(*segment, *request.part_index) : segment;
  if (segment->info().generation() != generation || !body) {
    return create_not_found(request, "unknown_segment");
  }
  return create_body_response(request, body);
}

// The viewer requests it next, which its server thread then answers alone. After a merge, the name
// of a segment takes decide_segment to resolve.
void attach_last_segment(Stream& stream, const pb::ChannelConfig& config, std::uint32_t generation,
                         ViewerResponse& playlist) {
  if (!config.merges().empty() || is_merge_archive(config) ||
      playlist.next_sequence <= get_first_sequence(config)) {
    return;
  }
  const SegmentPointer segment = stream.find_segment(Sequence{playlist.next_sequence - 1});
  if (!segment || segment->info().generation() != generation) return;
  require_policy(playlist, segment->info().policy_version());
  playlist.last_segment = {.body = {segment, &segment->body()},
                           .etag = encode_hex(segment->info().digest()),
                           .fragmented_mp4 = config.codec() == pb::CODEC_H264,
                           .priority_rank = get_priority_rank(config.priority())};
}

bool lists_parts(const ViewerRequest& request, const pb::ChannelConfig& config) {
  return config.low_latency() && !request.omits_parts && !request.rewind;
}

// True if a client that has seen the playlist up to `next_part` cannot be waiting for `media_id`.
bool is_too_far_ahead(MediaId media_id, MediaId next_part) {
  if (media_id.sequence < next_part.sequence) return false;
  const PartIndex listed_count = media_id.sequence == next_part.sequence ? next_part.part_index : 0;
  return media_id.sequence > next_part.sequence + 1 ||
         (media_id.is_part() && media_id.part_index >= listed_count + kMaxAdvancePartCount);
}

// Returns null unless the playlist of `generation` is complete.
const pb::LiveEdge* find_ended_playlist(const pb::LiveEdge& live_edge, std::uint32_t generation) {
  if (generation == live_edge.generation() && live_edge.broadcast().ended()) return &live_edge;
  const auto ended = std::ranges::find(live_edge.ended(), generation, &pb::LiveEdge::generation);
  if (ended == live_edge.ended().end()) return nullptr;
  // An end during the broadcast would stop a player that can change its rendition instead.
  return ended->paused() && !ended->broadcast().ended() ? nullptr : &*ended;
}

// True if the playlist of the earlier name `generation` is past its retention, or was dropped.
bool is_playlist_expired(const pb::ChannelConfig& config, const pb::LiveEdge& live_edge,
                         std::uint32_t generation, Sequence retention_floor) {
  if (generation >= live_edge.generation()) return false;
  const auto& ended = live_edge.ended();
  if (ended.size() == log::kMaxEndedCount && generation < ended[0].generation()) return true;
  const auto entry = std::ranges::find_if(
      ended, [&](const pb::LiveEdge& playlist) { return playlist.generation() >= generation; });
  const pb::LiveEdge& next = entry != ended.end() ? *entry : live_edge;
  // The segments of a window leave it together, when the next name begins.
  if (next.generation() == generation) {
    return !next.window().empty() && retention_floor >= next.next_sequence();
  }
  return retention_floor > get_first_sequence(config) && retention_floor >= next.first_sequence();
}

ViewerResponse create_ended_playlist(const ViewerRequest& request, const pb::ChannelConfig& config,
                                     const pb::LiveEdge& ended) {
  ViewerResponse response = create_text_response(
      request, format_media_playlist(ended, ended.next_sequence(), config.codec(),
                                     lists_parts(request, config))
                   .append(kEndTag));
  response.next_sequence = ended.next_sequence() + 1;  // The tag counts as an entry.
  return response;
}

// After a merge, the excluded replica may have listed more than `playlist`. Only a blocking reload
// for one of its entries shows that the viewer has not seen that.
ViewerResponse create_unproven_playlist(const ViewerRequest& request,
                                        const pb::ChannelConfig& config,
                                        const pb::LiveEdge& playlist) {
  const bool has_parts = lists_parts(request, config);
  const PartCounts part_counts = has_parts ? get_part_counts(playlist) : PartCounts();
  if (request.rewind || !request.sequence ||
      !answers_reload(playlist.next_sequence(), part_counts, *request.sequence,
                      has_parts ? request.part_index : std::nullopt)) {
    return create_shed(request);
  }
  ViewerResponse response = create_text_response(
      request,
      format_media_playlist(playlist, playlist.next_sequence(), config.codec(), has_parts));
  response.next_sequence = playlist.next_sequence();
  return response;
}

bool is_before_window(const pb::LiveEdge& live_edge, Sequence sequence) {
  return sequence < live_edge.next_sequence() - static_cast<Sequence>(live_edge.window_size());
}

std::uint64_t estimate_segment_size(const pb::RenditionConfig& rendition,
                                    const pb::LiveEdge& live_edge) {
  std::uint64_t size = rendition.bitrate_bps() / 8 * kTargetDuration.count();
  for (const pb::SegmentInfo& info : live_edge.window())
    size = std::max<std::uint64_t>(size, info.size());
  return size;
}

// True if the committed log proves that `generation` never includes `sequence`.
bool is_outside_generation(const pb::LiveEdge& live_edge, std::uint32_t generation,
                           Sequence sequence) {
  const auto contains_sequence = [&](const pb::SequenceRange& range) {
    return range.begin() <= sequence && sequence < range.end();
  };
  if (std::ranges::any_of(live_edge.skipped_ranges(), contains_sequence)) return true;
  return sequence < live_edge.first_sequence() ? generation >= live_edge.generation()
                                               : generation < live_edge.generation();
}

}  // namespace

void MediaResponder::handle_request(const ViewerRequest& request, const pb::ChannelConfig& config,
                                    MonotonicTime arrival_time) {
  const RenditionName name = parse_rendition_name(config, request.rendition);
  Stream& stream = streams_.get_stream(config, name.number);
  if (name.is_obsolete && request.kind == ViewerRequest::Kind::kPlaylist) {
    context_.emit(create_playlist_expired(request));
    return;
  }
  const pb::LiveEdge* live_edge = stream.find_live_edge();
  const bool follows_live_edge =
      request.kind == ViewerRequest::Kind::kPlaylist ||
      (live_edge != nullptr && !is_before_window(*live_edge, request.sequence.value_or(0)));
  if (!request.recorder_token.empty()) {
    stream.demand_notices();  // It is no audience, so it keeps no on-demand encoder running.
  } else if (is_withdrawn(config, name.number, overload_.get_withdrawn_count(config))) {
    stream.cancel_segment_demand();
    stream.demand_notices();
  } else if (follows_live_edge && name.generation != kUnknownGeneration) {
    stream.demand_segments();
    const std::uint32_t count = request.kind == ViewerRequest::Kind::kSegment
                                    ? request.request_count
                                    : request.segment_request_count;
    if (count > 0) {
      stream.count_segment_requests(count);
      overload_.record_segment_requests(config, name.number, count);
    }
  } else {
    stream.demand_notices();
  }

  if (request.kind == ViewerRequest::Kind::kPlaylist && lists_parts(request, config)) {
    for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
      streams_.get_stream(config, number).demand_notices();  // For the rendition reports.
    }
  }

  HeldRequest held{request, arrival_time, get_first_epoch(config), name.generation};
  if (Decision response = decide_response(held, stream, {})) {
    context_.emit(std::move(*response));
  } else if (held_count_ >= kMaxHeldCount) {
    context_.emit(create_unavailable(request, "overloaded", "too many requests are waiting"));
  } else {
    hold_request(stream.get_log_id(), std::move(held));
  }
}

void MediaResponder::answer_held_requests(Stream& stream, const std::vector<FetchResult>& results) {
  review_requests(stream.get_log_id(), results, MonotonicTime::max());
}

void MediaResponder::handle_channel_change(ChannelId channel_id) {
  for (auto entry = held_requests_.lower_bound({channel_id, 0});
       entry != held_requests_.end() && entry->first.channel_id == channel_id;) {
    review_requests((entry++)->first, {}, MonotonicTime::max());
  }
}

void MediaResponder::review_held_requests() {
  for (auto entry = held_requests_.begin(); entry != held_requests_.end();) {
    review_requests((entry++)->first, {}, MonotonicTime::max());
  }
}

std::vector<ViewerRequest> MediaResponder::begin_stop() {
  blocking_deadline_ = context_.get_time() + kStopBlockingTimeout;
  std::vector<ViewerRequest> requests;
  for (auto& [log_id, held_requests] : held_requests_) {
    held_count_ -= std::erase_if(held_requests.requests, [&](const HeldRequest& held) {
      if (held.request.kind != ViewerRequest::Kind::kPlaylist) return false;
      requests.push_back(held.request);
      return true;
    });
  }
  review_held_requests();
  return requests;
}

void MediaResponder::hold_request(LogId log_id, HeldRequest held) {
  const auto review = [this, log_id] { review_requests(log_id, {}, context_.get_time()); };
  HeldRequests& entry =
      held_requests_.try_emplace(log_id, context_.get_timers(), review).first->second;
  entry.timer.schedule_by(held.wakeup_time, kTimeoutSlack);
  entry.requests.push_back(std::move(held));
  ++held_count_;
}

void MediaResponder::review_requests(LogId log_id, const std::vector<FetchResult>& results,
                                     MonotonicTime time) {
  const auto entry = held_requests_.find(log_id);
  if (entry == held_requests_.end()) return;
  Stream* stream = streams_.find_stream(log_id);
  std::vector<HeldRequest>& requests = entry->second.requests;
  MonotonicTime wakeup_time = MonotonicTime::max();
  for (HeldRequest& held : std::exchange(requests, {})) {
    Decision response;
    if (stream == nullptr) {
      response = create_unavailable(held.request, "unavailable",
                                    "the channel was deleted or replaced during the request");
    } else if (held.wakeup_time <= time) {
      response = decide_response(held, *stream, results);
    }
    if (response) {
      context_.emit(std::move(*response));
      --held_count_;
    } else {
      wakeup_time = std::min(wakeup_time, held.wakeup_time);
      requests.push_back(std::move(held));
    }
  }
  if (requests.empty()) {
    held_requests_.erase(entry);
  } else {
    entry->second.timer.schedule(wakeup_time, kTimeoutSlack);
  }
}

bool MediaResponder::is_due(HeldRequest& held, MonotonicTime time) const {
  if (context_.get_time() >= time) return true;
  held.wakeup_time = std::min(held.wakeup_time, time);
  return false;
}

MediaResponder::Decision MediaResponder::decide_response(HeldRequest& held, Stream& stream,
                                                         const std::vector<FetchResult>& results) {
  const pb::ChannelConfig& config =
      *context_.get_directory().find_channel(stream.get_log_id().channel_id);
  if (config.suspended() && held.request.recorder_token.empty())
    return create_challenge(held.request);
  if (get_first_epoch(config) != held.first_epoch) {
    // held.ticket belongs to a stream that no longer exists.
    held = {held.request,    held.arrival_time, get_first_epoch(config),
            held.generation, std::nullopt,      held.is_renamed};
  }
  held.wakeup_time = MonotonicTime::max();
  // Only the configuration tells what a merge has renamed. An archive of 0.3.0 has no merges.
  if (const pb::LiveEdge* live_edge = stream.find_live_edge();
      live_edge != nullptr && live_edge->merge_number() > get_last_merge(config).number() &&
      !config.membership().replicas().empty()) {
    return check_timeout(held, ReadBarrier::kTimeout, "this node has not learned of a merge");
  }
  if (held.request.kind == ViewerRequest::Kind::kPlaylist) {
    Decision response = decide_playlist(held, stream, config);
    if (response && response->status == kStatusOk) {
      require_policy(*response, get_policy_version(*stream.find_live_edge()));
    }
    return response;
  }
  Decision response = decide_segment(held, stream, config, results);
  if (response) response->priority_rank = get_priority_rank(config.priority());
  // The new name exists only once a primary has committed a record after the merge.
  if (held.is_renamed && response && response->status == kStatusNotFound) {
    return create_unavailable(held.request, "unavailable", "the rendition has not resumed");
  }
  return response;
}

MediaResponder::Decision MediaResponder::decide_playlist(HeldRequest& held, Stream& stream,
                                                         const pb::ChannelConfig& config) {
  const ViewerRequest& request = held.request;
  if (held.generation != kUnknownGeneration &&
      is_withdrawn(config, stream.get_log_id().number, overload_.get_withdrawn_count(config))) {
    stream.cancel_segment_demand();
    return create_unavailable(request, "overloaded",
                              "the node is overloaded; use a lower rendition");
  }
  const pb::LiveEdge* live_edge = stream.find_live_edge();
  if (live_edge != nullptr && is_name_starting(config, *live_edge, held.generation) &&
      !is_stopping() && !is_due(held, held.arrival_time + kRenditionStartTimeout)) {
    held.has_blocked = true;
    if (!held.ticket) held.ticket = stream.issue_ticket();
    return std::nullopt;
  }
  if (live_edge == nullptr || held.generation > live_edge->generation()) {
    if (!confirm_live_edge(held, stream)) return await_confirmation(held);
    return live_edge != nullptr && is_next_name(config, *live_edge, held.generation)
               ? create_shed(request)
               : create_not_found(request, "unknown_rendition");
  }
  if (Decision redirect = find_name_redirect(request, config, stream.get_log_id().number,
                                             *live_edge, held.generation)) {
    return redirect;
  }
  if (is_playlist_expired(config, *live_edge, held.generation, stream.get_retention_floor())) {
    return create_playlist_expired(request);
  }
  const bool has_parts = lists_parts(request, config);
  const pb::LiveEdge* ended = find_ended_playlist(*live_edge, held.generation);
  const pb::LiveEdge& playlist = ended != nullptr ? *ended : *live_edge;
  const bool has_joined_after_merge =
      ended != nullptr && request.rewind &&
      is_renamed_by_merge(config, stream.get_log_id().number, held.generation,
                          request.rewind->merge_number);
  if (!has_joined_after_merge && !is_end_proven(config, stream.get_log_id().number, playlist)) {
    if (playlist.generation() != held.generation) return create_shed(request);
    return create_unproven_playlist(request, config, playlist);
  }
  if (ended != nullptr) {
    // The viewer has seen media that the merge lacks, so this playlist would go backwards.
    if (MediaId(request.sequence.value_or(0), request.part_index.value_or(0)) >
            get_next_part(*ended) &&
        is_renamed_segment(config, stream.get_log_id().number, held.generation,
                           ended->next_sequence())) {
      return create_shed(request);
    }
    // The end is final, but the channel may have been deleted, and rewind's start advances.
    if ((!request.sequence || request.rewind) && !confirm_live_edge(held, stream)) {
      return await_confirmation(held);
    }
    if (request.rewind) return decide_rewind(held, stream, config, *ended, /*is_ended=*/true);
    return create_ended_playlist(request, config, *ended);
  }
  if (live_edge->paused() || held.generation < live_edge->generation()) {
    // A pause can end, and stock players give up on the first 503.
    if (held.generation == live_edge->generation() && !confirm_live_edge(held, stream)) {
      return check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
    }
    return create_shed(request);
  }

  const Sequence next_sequence =
      std::max<Sequence>(live_edge->next_sequence(), get_first_sequence(config));
  const PartCounts part_counts = has_parts ? get_part_counts(*live_edge) : PartCounts();
  const MediaId next_part(next_sequence, part_counts.open_segment);
  const std::optional<PartIndex> part_index = has_parts ? request.part_index : std::nullopt;
  const bool is_too_far =
      request.sequence &&
      is_too_far_ahead({*request.sequence, part_index.value_or(MediaId::kWholeSegment)}, next_part);
  const bool must_block = request.sequence && !answers_reload(next_sequence, part_counts,
                                                              *request.sequence, part_index);
  if (must_block && !is_too_far) {
    held.has_blocked = true;
    if (!held.ticket) held.ticket = stream.issue_early_ticket();
    return check_blocking_timeout(held, "no such segment within 3 target durations");
  }
  // Whatever its _HLS_msn is, the viewer may have seen a later playlist at another node.
  if ((is_too_far || !has_defect("stale_playlist")) && !confirm_live_edge(held, stream)) {
    return await_confirmation(held);
  }
  if (is_too_far) {
    return create_error_response(
        request, kStatusBadRequest, "bad_request",
        fmt::format("expected _HLS_msn of at most {}, and _HLS_part at most {} after the last part",
                    next_sequence + 1, kMaxAdvancePartCount));
  }
  if (live_edge->window().empty() && part_counts.open_segment == 0 &&
      !is_due(held, held.arrival_time + kFirstSegmentTimeout)) {
    return std::nullopt;
  }
  if (request.sequence && part_index && ends_with_short_part(*live_edge, *request.sequence) &&
      held.arrival_time > stream.get_advance_time() + kPartTarget &&
      !is_due(held, held.arrival_time + kMinOffAirReloadInterval)) {
    return std::nullopt;
  }
  if (request.rewind) return decide_rewind(held, stream, config, *live_edge, /*is_ended=*/false);
  std::string text = format_media_playlist(*live_edge, next_sequence, config.codec(), has_parts);
  if (has_parts) {
    text += format_preload_hint(next_part, config.codec()) +
            format_rendition_reports(config, stream.get_log_id().number);
  }
  ViewerResponse response = create_text_response(request, std::move(text));
  response.next_sequence = next_sequence;
  if (!has_parts) attach_last_segment(stream, config, held.generation, response);
  return response;
}

// Each replica raises its retention floor at its own time. A playlist starts at a floor only once a
// quorum has it, so that the barrier of every later request returns at least that floor.
MediaResponder::Decision MediaResponder::decide_rewind(HeldRequest& held, Stream& stream,
                                                       const pb::ChannelConfig& config,
                                                       const pb::LiveEdge& playlist,
                                                       bool is_ended) {
  if (!held.retention_floor) held.retention_floor = stream.get_retention_floor();
  if (clamp_start(playlist, *held.retention_floor) >
      clamp_start(playlist, stream.get_confirmed_floor())) {
    if (!stream.awaits_barrier()) std::ignore = stream.issue_ticket();
    return await_confirmation(held);
  }
  ViewerRequest request = held.request;
  request.rewind.value().first_sequence = stream.get_confirmed_floor();
  ViewerResponse response =
      stream.get_rewind_playlists().create_response(request, config, playlist, is_ended);
  if (is_ended) ++response.next_sequence;
  return response;
}

std::string MediaResponder::format_rendition_reports(const pb::ChannelConfig& config,
                                                     LogNumber excluded_number) {
  std::string text;
  for (LogNumber number = kSourceLog; number < get_log_count(config); ++number) {
    const pb::LiveEdge* live_edge = streams_.get_stream(config, number).find_live_edge();
    if (number == excluded_number || live_edge == nullptr || live_edge->paused()) continue;
    text += format_rendition_report(format_rendition_name(config, number, live_edge->generation()),
                                    *live_edge);
  }
  return text;
}

MediaResponder::Decision MediaResponder::decide_segment(HeldRequest& held, Stream& stream,
                                                        const pb::ChannelConfig& config,
                                                        const std::vector<FetchResult>& results) {
  const ViewerRequest& request = held.request;
  const Sequence sequence = request.sequence.value_or(0);
  // A generation that this node has not learned of may have another codec, or parts.
  if (request.kind == ViewerRequest::Kind::kInitialization ||
      get_generation(sequence) > config.generation()) {
    if (confirm_live_edge(held, stream)) return create_not_found(request, "unknown_segment");
    return check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
  }
  if (sequence < get_first_sequence(config)) return create_expired(request);
  if (request.fragmented_mp4 != (config.codec() == pb::CODEC_H264)) {
    return create_error_response(
        request, kStatusNotFound, "unknown_segment",
        fmt::format("the channel's segments end in .{}", get_segment_extension(config.codec())));
  }
  if (request.part_index && !config.low_latency())
    return create_not_found(request, "unknown_segment");
  const std::optional<std::uint32_t> generation =
      resolve_generation(config, stream.get_log_id().number, held.generation,
                         {sequence, request.part_index.value_or(MediaId::kWholeSegment)});
  if (!generation) return create_shed(request);
  held.is_renamed |= std::exchange(held.generation, *generation) != *generation;
  const pb::LiveEdge* live_edge = stream.find_live_edge();
  if (live_edge != nullptr && is_outside_generation(*live_edge, held.generation, sequence)) {
    return find_name_redirect(request, config, stream.get_log_id().number, *live_edge,
                              held.generation)
        .value_or(create_not_found(request, "unknown_segment"));
  }
  if (request.part_index && live_edge != nullptr && sequence >= live_edge->next_sequence()) {
    return decide_open_part(held, stream, {sequence, *request.part_index}, results);
  }
  if (live_edge != nullptr && !held.fetching && !held.is_rewind_admitted &&
      request.recorder_token.empty() && is_before_window(*live_edge, sequence)) {
    const pb::RenditionConfig& rendition = get_rendition(config, stream.get_log_id().number);
    held.is_rewind_admitted =
        overload_.admit_rewind(config, estimate_segment_size(rendition, *live_edge));
    if (!held.is_rewind_admitted) {
      return create_unavailable(request, "overloaded", "the node is too busy for rewind");
    }
  }
  const auto respond = [&](const SegmentPointer& segment) -> Decision {
    // A merge that this node has not learned of may have replaced the segment.
    const bool is_unknown_name = live_edge == nullptr || held.generation > live_edge->generation();
    if (held.generation > segment->info().generation() && is_unknown_name &&
        !confirm_live_edge(held, stream)) {
      return check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
    }
    return create_segment_response(request, held.generation, segment);
  };
  // The archive of a recovery has no live edge, and only parts of its last segment.
  const bool is_archived_part = request.part_index && config.membership().replicas().empty();
  const MediaId part(sequence, request.part_index.value_or(0));
  for (const FetchResult& result : results) {
    if (is_archived_part && result.media_id == part && result.segment &&
        resolve_generation(config, stream.get_log_id().number, result.segment->info().generation(),
                           part) == held.generation) {
      return create_body_response(request, result.segment);
    }
    if (result.media_id != MediaId(sequence)) continue;
    if (result.segment) return respond(result.segment);
    if (result.expired) return create_expired(request);
    if (held.was_known_saved) {
      return create_unavailable(request, "unavailable", "no replica supplied the segment");
    }
  }
  if (const SegmentPointer segment = stream.find_segment(sequence)) return respond(segment);
  if (is_archived_part && !held.fetching && !overload_.is_refusing_rewind(config)) {
    stream.get_fetcher().start_fetch(part, false);
  }
  return fetch_segment(held, stream, config);
}

// A part's name is that of the live edge that lists its digest. A request for one of the next parts
// follows a preload hint, and waits for it.
MediaResponder::Decision MediaResponder::decide_open_part(HeldRequest& held, Stream& stream,
                                                          MediaId part,
                                                          const std::vector<FetchResult>& results) {
  const pb::LiveEdge* live_edge = stream.find_live_edge();
  if (held.generation > live_edge->generation() ||
      is_too_far_ahead(part, get_next_part(*live_edge))) {
    if (confirm_live_edge(held, stream)) return create_not_found(held.request, "unknown_segment");
    return check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
  }
  const std::string* digest = find_digest(*live_edge, part);
  if (digest != nullptr) {
    const auto result = std::ranges::find(results, part, &FetchResult::media_id);
    const SegmentPointer found =
        result != results.end() ? result->segment : stream.find_segment(part);
    if (found && found->info().digest() == *digest)
      return create_body_response(held.request, found);
    if (result != results.end() || !stream.get_fetcher().start_fetch(part, false)) {
      return create_unavailable(held.request, "unavailable", "no replica supplied the part");
    }
  } else if (live_edge->broadcast().ended()) {
    return create_not_found(held.request, "unknown_segment");
  }
  return check_blocking_timeout(held, "no such part within 3 target durations");
}

MediaResponder::Decision MediaResponder::fetch_segment(HeldRequest& held, Stream& stream,
                                                       const pb::ChannelConfig& config) {
  const Sequence sequence = held.request.sequence.value_or(0);
  const pb::LiveEdge* live_edge = stream.find_live_edge();
  const bool is_saved = live_edge != nullptr && sequence < live_edge->next_sequence() &&
                        held.generation <= live_edge->generation();
  if (!is_saved && confirm_live_edge(held, stream)) {
    return create_not_found(held.request, "unknown_segment");
  }
  // Without a live edge the fetch runs beside the barrier. That saves a round trip, and works while
  // the replicas have no quorum. But only the live edge shows whether the request is a rewind.
  const bool is_speculative = live_edge == nullptr && !held.fetching &&
                              held.generation != kUnknownGeneration &&
                              !overload_.is_refusing_rewind(config);
  if (is_speculative || (is_saved && !held.was_known_saved)) {
    if (!stream.get_fetcher().start_fetch(sequence, false)) {
      return create_unavailable(held.request, "overloaded", "too many fetches are in progress");
    }
    held.fetching = true;
    held.was_known_saved = is_saved;
  }
  return is_saved ? check_timeout(held, kSegmentTimeout, "no replica supplied the segment in time")
                  : check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
}

bool MediaResponder::confirm_live_edge(HeldRequest& held, Stream& stream) {
  if (!held.ticket) held.ticket = stream.issue_ticket(held.request.is_playing);
  if (stream.is_confirmed(*held.ticket)) return true;
  if (held.has_blocked) stream.pursue_tickets();
  return false;
}

MediaResponder::Decision MediaResponder::await_confirmation(HeldRequest& held) const {
  if (!held.has_blocked) return check_timeout(held, ReadBarrier::kTimeout, kUnconfirmedReason);
  return check_blocking_timeout(held, kUnconfirmedReason);
}

MediaResponder::Decision MediaResponder::check_timeout(HeldRequest& held, Duration timeout,
                                                       std::string_view reason) const {
  if (!is_due(held, held.arrival_time + timeout)) return std::nullopt;
  return create_unavailable(held.request, "unavailable", reason);
}

MediaResponder::Decision MediaResponder::check_blocking_timeout(HeldRequest& held,
                                                                std::string_view reason) const {
  if (is_due(held, blocking_deadline_)) {
    return create_unavailable(held.request, "unavailable", "the node is stopping");
  }
  return check_timeout(held, kBlockingTimeout, reason);
}

}  // namespace vmesh::delivery
